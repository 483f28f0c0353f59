"""An edit may send a request to another increment, so long as the old one is still written somewhere in it.

Steps: pledge 100. An edit adds a `once`, and after it a branch that doubles pledges of 100 or more. (With no `once` that edit is refused,
with the hint "put the new test after the `once`".) Send the same bytes again.
Expected: the total stays 100 (edits.md, Repeats; P124), or the edit is refused. It is 300, which neither version gives.
Control: an edit that only adds a request."""

from _edits import edited, main, repeat_across
from _fund import BASE, LOOK, PLEDGE, REQUEST


def test():
    v2 = edited(
        BASE + PLEDGE,
        "pledge |>",
        """pledge
  |> once id at Fund[fund] ordered "the first amount counts"
  |> if cents >= 100 => merge 2 * cents into total[fund] by id |> reply {}
  |>""",
    )
    repeat_across([BASE + PLEDGE, v2], REQUEST, LOOK)


main(test)
