"""If a lifetime is a setting, every node of a build that carries two versions panics as it starts. So no edit can go out, not even to a comment.

Steps: `becalm up` a program whose keys expire `after idle_days days`, as in language.md, Expiry. Store a note. Add a comment, and run `up` again.
If that fails, undo the edit, and run `up` once more.
Expected: it comes up, with the note (edits.md; up.md: "Edit it, and run `up` again"; P87, P125).
Control: the lifetime is written as `30 days`."""

from _edits import CONTROL, Up, bug, edited, main, need, ok

V1 = """
setting idle_days: Int(1..365) = 30
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
  expires after idle_days days at Pad ordered "a note at the last moment saves the pad, or gets 410"
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
write |> merge note into notes[pad] |> reply {}
show |> read notes[pad] as all |> reply so far { all }
"""


def test():
    v1 = edited(V1, "after idle_days", "after 30", "setting idle_days: Int(1..365) = 30", "") if CONTROL else V1
    with Up() as it:
        it.start(v1)
        need(it.ask("POST", "/pads/a", {"note": "hello"}) == {}, "the merge failed")
        if not it.up(v1 + "// A comment.\n"):
            found = it.panics()
            need(found, f"`up` failed: {it.said[-300:]}")
            bug(
                f"after an edit to a comment, `up` fails; with the edit undone it {'works' if it.up(v1) else 'still fails'}; panics: {found}"
            )
        got = it.ask("GET", "/pads/a")
        if got != {"all": ["hello"]}:
            bug(f"after the edit, the read gets {got}; panics: {it.panics()}")
        ok("the edited program is up, with its data")


main(test)
