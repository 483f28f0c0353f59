"""A disk that is reverted to before its agent's first start passes for one that never had an agent, and votes again for the first map.

Steps: a cluster runs under `becalm start`. Machine 2 gets a snapshot, and then agents are started. Machine 3 goes down, and the first change
is agreed by machines 1 and 2. Machine 1 goes down, machine 2 is reverted in place, and 2 and 3 start. Another change is given from a second
operator's folder.
Expected: that is refused until machine 1 answers.
Promise: an agent with an old disk has no vote (journal/bugs/1564), so that each version of the map is agreed once.
--control: the snapshot is taken just after the agents' start."""

import shutil
import time

from _fleet import CONTROL, NET, bug, last, main, need, ok


def case(fleet):
    def start_by_hand(m):
        fleet.must("start", "cluster.toml", "--machine", f"{NET}.{m}", "--bin", "bin", "--dir", "run", cwd=fleet.home(m))

    snapshot, start_agent, fleet.start = fleet.home(2) / "snapshot", fleet.start, start_by_hand
    fleet.found()
    fleet.start = start_agent
    fleet.fill()
    if not CONTROL:
        shutil.copytree(fleet.dir(2), snapshot)
    for m in 1, 2, 3:
        fleet.start(m)
    time.sleep(3)
    if CONTROL:
        shutil.copytree(fleet.dir(2), snapshot)
    fleet.kill(3)
    fleet.must_scale("--replace-after", 201)
    first = fleet.map(1)
    fleet.kill(1, 2)

    for path in sorted(fleet.dir(2).rglob("*"), reverse=True):
        if not (snapshot / path.relative_to(fleet.dir(2))).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    shutil.copytree(snapshot, fleet.dir(2), dirs_exist_ok=True)
    (fleet.op / "cluster.map").unlink()
    fleet.start(2)
    fleet.start(3)
    time.sleep(2)
    need("version" not in fleet.map(2), "machine 2 has heard of the first change")
    code, said = fleet.scale("--replace-after", 202, limit=30)
    if code:
        need("--trust-disks" in said, said)
        ok(last(said))
    (key,) = (key for key in first if first[key] == 201)
    maps = [(it["version"], it[key]) for it in (first, fleet.map(2))]
    need(maps[1][0] <= maps[0][0] and maps[1][1] == 202, f"the second map may follow the first: {maps}")
    bug(f"both changes were confirmed, as maps with these versions and `{key}`: {maps}")


main(case)
