"""A restore that is resumed through a copy of its cluster file does not keep its original out.

Steps: back up a cluster of `up`, and stop it. Restore it. Copy its `cluster.*` files to another folder of the same
computer.
Reconcile and resume it with that copy, and no waiver. Start the original with no option.
Expected: `resume` or `up` refuses.
Promise: docs/operations/backups.md, "On one computer, `up` refuses the old folder once its restore has been resumed
without that waiver".
--control: the commands are given the cluster file in the restore's folder."""

import shutil

from _fleet import CONTROL, bug, last, main, need, ok
from _ups import Ups


def case(fleet):
    with Ups(fleet) as ups:
        ups.back_up()
        ups.restore("new", 2)
        (fleet.op / "desk").mkdir()
        for file in (fleet.op / "new").glob("cluster.*"):
            shutil.copy(file, fleet.op / "desk")
        need(not ups.resume("new/cluster.toml" if CONTROL else "desk/cluster.toml"), "the restore was not resumed")
        has_started, said = ups.tries("old", 1)
        if not has_started:
            need("has taken the place" in said, said)
            ok(last(said))
        need(ups.writes(1, 2) == [200, 200], "a write failed")
        bug(f"the original starts, and both acknowledge writes to one key. `status` gives {ups.statuses()}")


main(case)
