"""1. Three machines and a spare. Clients write 40 pads, and each machine's `--dir` is backed up, with its map, as scaling.md says.
2. The cluster grows twice: `becalm scale --shards 2`, and later `--shards 4`. Then the three disks are lost.
3. The operator restores the three folders, runs `becalm prepare --restored`, and starts the agents. No `init` or `force-recover` is run.

Expected: the restored data is kept. The pads may be back, or wait for the operator.
Promise: docs/operations/recovery.md, "Lattices keep all that any surviving disk has acknowledged"; scaling.md, "Back the map up with the data".
What happens: each agent gets the later map from the spare, and at once deletes the restored replica, although no node has its data.
With --control, the cluster grows only once."""

import shutil
import subprocess
import time

from _fleet import CONTROL, OPEN, bug, main, need, ok, say, until


def case(f):
    f.found(OPEN, secrets=["admin_token"])
    f.add(4)
    f.must_scale(*f.listing((1, 2, 3), spares=(4,)))
    f.fill()
    time.sleep(2)
    f.kill(1, 2, 3)

    def kept():
        return sum(any(f.files_with(f.dir(m), note[5:]) for m in (1, 2, 3)) for note in f.notes.values())

    for m in (1, 2, 3):
        subprocess.run(["cp", "-a", "run", "backup"], cwd=f.home(m), check=True)
        f.start(m)
    need(f.ready(), "the cluster is not ready")
    for shards in (2,) if CONTROL else (2, 4):
        f.must_scale("--shards", shards)
    f.kill(1, 2, 3)
    for m in (1, 2, 3):
        shutil.rmtree(f.dir(m))
        (f.home(m) / "backup").rename(f.dir(m))
        f.prepare(m, "--restored")
    need(kept() == 40, "the search does not find the notes that were restored")
    for m in (1, 2, 3):
        f.start(m, must=False)
    until(lambda: not kept(), 20, 2)
    left, seen = kept(), f.survey(patience=3)
    say(f.log(1)[-700:])
    if not left and set(seen) != {"right"}:
        bug(
            f"the agents deleted the restored data as they started: the disks have 0 of 40 notes, and the pads read as {seen}"
        )
    ok(f"the disks have {left} of 40 notes, and the pads read as {seen}")


main(case)
