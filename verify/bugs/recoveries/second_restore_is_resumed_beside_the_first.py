"""A second restore of one backup is resumed while the first, which has replaced the original, serves on the same computer.

Steps: back up a cluster of `up`, and stop it. Restore it into `first`, and resume that. Restore it again into `second`, and resume that.
Expected: `reconcile calls` and `resume` refuse while `first` runs. The user's cache lists both.
Promise: docs/operations/backups.md, "the commands look for it"; the brief, "Each checkout is charged exactly once".
--control: `first` is restarted after `second` has started, which is when it tells `second` its addresses."""

from _fleet import CONTROL, bug, main, need, ok
from _ups import Ups


def case(fleet):
    with Ups(fleet) as ups:
        ups.back_up()
        ups.restore("first", 2)
        need(not ups.resume("first"), "the first restore was not resumed")
        ups.restore("second", 3)
        if CONTROL:
            ups.stop("first")
            ups.up("first", 2)
        if refusal := ups.resume("second"):
            need("still answers" in refusal, refusal)
            ok(refusal)
        need(ups.writes(2, 3) == [200, 200], "a write failed")
        bug(f"`resume` needed no waiver, both acknowledge writes to one key, and `status` gives {ups.statuses()}")


main(case)
