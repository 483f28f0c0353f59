"""An edit may change the type of a counter's identity, so a repeat is stored as other bytes, and counts again.

Steps: pledges count `by receipt`, a record that the client sends. An edit gives that record an `Option` field. Send the same bytes again.
Expected: the total stays 100 (edits.md, Repeats; P124), or the edit is refused.
Control: an edit that only adds a request."""

from _edits import edited, main, repeat_across
from _fund import BASE, LOOK, PLEDGE


def test():
    v1 = (
        BASE
        + "type Receipt = { till: Text, number: Int }"
        + edited(PLEDGE, "id: Int", "receipt: Receipt", "by id", "by receipt")
    )
    request = ("POST", "/funds/a/pledges", {"receipt": {"till": "north", "number": 7}, "cents": 100})
    repeat_across([v1, edited(v1, "number: Int }", "number: Int, branch: Option<Text> }")], request, LOOK)


main(test)
