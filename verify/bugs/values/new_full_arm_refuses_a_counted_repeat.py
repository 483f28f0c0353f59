"""An edit that needs no option puts a merge with a `full` arm before an old merge. The repeat of a counted request then gets 413.

Steps: give 100. Add a merge into a set with a `limit`, before the increment. Another request fills the set. Repeat the first.
Expected: the edit needs --accept-repeats, or the repeat gets 200 (docs/edits.md, Repeats). Control: a harmless edit."""

from _edits import Up, bug, main, need, ok
from _repeats import V1, V2


def test():
    with Up() as it:

        def give(id):
            return it.ask("POST", "/give/a", {"id": id, "cents": 100})

        it.start(V1)
        need(give("k") == {}, "the gift failed")
        it.edit(V2)
        need(give("other") == {}, "the other gift failed")
        second = give("k")
        if second != {}:
            bug(
                f"the edit is accepted; the repeat gets {second}, though both gifts are counted: {it.ask('GET', '/show/a')}"
            )
        ok("the repeat got 200")


main(test)
