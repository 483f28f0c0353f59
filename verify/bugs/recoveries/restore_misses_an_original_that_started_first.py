"""An original that is at other addresses by its restore's first start is never found, although both are on one computer.

Steps: back up a cluster of `up`. Restart it with another `--host`. Restore the backup, start that, reconcile and resume.
Expected: `reconcile calls` and `resume` refuse, since the original runs.
Promise: docs/operations/backups.md, "the commands look for it"; the brief, "Each checkout is charged exactly once".
--control: the original starts after the restore."""

from _fleet import CONTROL, bug, main, need, ok
from _ups import Ups


def case(fleet):
    with Ups(fleet) as ups:
        ups.back_up()
        if not CONTROL:
            ups.up("old", 3)
        ups.restore("new", 2)
        if CONTROL:
            ups.up("old", 3)
        if refusal := ups.resume("new"):
            need("still answers" in refusal, refusal)
            ok(refusal)
        need(ups.writes(2, 3) == [200, 200], "a write failed")
        bug(f"`resume` needed no waiver, both acknowledge writes to one key, and `status` gives {ups.statuses()}")


main(case)
