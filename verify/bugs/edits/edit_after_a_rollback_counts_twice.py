"""An edit after a rollback is not checked for repeats against the version that was rolled back.

Steps: `becalm upgrade` adds a request that counts `by id`. Pledge 100. `becalm rollback`. Then `becalm upgrade`, with no option, to a mended
version that counts `by "pledge/{id}"`. The client, which got 503 during the rollback, sends the same bytes again.
Expected: the total stays 100 (P124), or the edit needs `--accept-repeats`.
Control: no rollback in between. The same edit is then refused."""

from _edits import CONTROL, Live, bug, edited, main, need, ok
from _fund import BASE, LOOK, PLEDGE, REQUEST


def test():
    with Live() as it:
        it.start(BASE)
        need(it.upgrade(BASE + PLEDGE).returncode == 0, "the first upgrade failed")
        need(it.ask(*REQUEST) == {}, "the pledge failed")
        if not CONTROL:
            need(it.rollback().returncode == 0, "the rollback failed")
            it.ask(*REQUEST, patience=0)
        third = it.upgrade(BASE + edited(PLEDGE, "by id", 'by "pledge/{id}"'))
        if third.returncode:
            need("--accept-repeats" in third.stdout, "the last upgrade failed")
            ok("the edit needs `--accept-repeats`")
        it.ask(*REQUEST)
        got = it.ask(*LOOK)
        need(isinstance(got, dict), f"the read got {got}")
        if got["cents"] != 100:
            bug(f"`upgrade` asked for no `--accept-repeats`, and one pledge of 100, sent twice, makes {got['cents']}")
        ok("the pledge counts once")


main(test)
