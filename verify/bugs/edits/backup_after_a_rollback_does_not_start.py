"""A backup that is taken after a rollback cannot be started by the command that `becalm restore folder` prints.

Steps: `becalm upgrade` adds a state. `becalm rollback`. Take a backup, and follow the drill in operations/backups.md.
Expected: the copy comes up, and has the data (backups.md, A drill).
Control: no rollback."""

import re

from _edits import CONTROL, Live, Up, bug, main, need, ok
from _fund import BASE, LOOK, PLEDGE, REQUEST


def test():
    with Live() as it, Up() as copy:
        it.start(BASE + PLEDGE)
        need(it.ask(*REQUEST) == {}, "the pledge failed")
        need(it.upgrade(BASE + PLEDGE + "state closed at Fund: Flag\n").returncode == 0, "the upgrade failed")
        if not CONTROL:
            need(it.rollback().returncode == 0, "the rollback failed")
        it.must("backup", it.cluster, "--to", f"{copy.dir}/place")
        it.stop()
        copy.must("backups", "place", "--verify")
        command = re.search(r"becalm up (.*)", copy.must("restore", "folder", "--from", "place", "--dir", "d"))
        if not copy.run(*command[1].split()):
            bug(f"the backup verifies, but `becalm up` of its copy says: {copy.said.strip().splitlines()[-1]}")
        got = copy.ask(*LOOK)
        if got != {"cents": 100, "all": []}:
            bug(f"the copy answers {got}")
        ok("the copy has the pledge")


main(test)
