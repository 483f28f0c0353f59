"""An edit after a rollback may put an expiry on what the rolled-back version has stored, without `--accept-expiry`.

Steps: `becalm upgrade` adds the state `notes`, which is kept for ever. Store a note. `becalm rollback`. Then `becalm upgrade`, with no
option, to a version in which `notes` expires after 5 seconds.
Expected: that is refused: an edit "that deletes data needs `--accept-expiry`" (P123; edits.md).
Control: no rollback in between. The same edit is then refused."""

import time

from _edits import CONTROL, HARMLESS, Live, bug, edited, main, need, ok, until

V1 = (
    """
role Pad by pad: Text, replicas 3
state unused at Pad: Ordered<Int> = 0
"""
    + HARMLESS
)
V2 = (
    V1
    + """
state notes at Pad: Set<Text>
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
write |> merge note into notes[pad] |> reply {}
show |> read notes[pad] as all |> reply so far { all }
"""
)


def test():
    with Live() as it:
        it.start(V1)
        need(it.upgrade(V2).returncode == 0, "the first upgrade failed")
        need(it.ask("POST", "/pads/a", {"note": "keep this"}) == {}, "the merge failed")
        if not CONTROL:
            need(it.rollback().returncode == 0, "the rollback failed")
        third = it.upgrade(
            edited(V2, "Set<Text>", 'Set<Text> expires after 5 seconds at Pad ordered "a late note may get 410"')
        )
        if third.returncode:
            need("--accept-expiry" in third.stdout, "the last upgrade failed")
            ok("the edit needs `--accept-expiry`")
        if until(lambda: time.sleep(2) or it.ask("GET", "/pads/a") == 410, 90):
            bug("`upgrade` asked for no `--accept-expiry`, and a note that was stored to be kept for ever now gets 410")
        need(it.ask("GET", "/pads/a") == {"all": ["keep this"]}, "the note cannot be read")
        ok("the note is kept")


main(test)
