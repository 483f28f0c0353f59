"""1. Three machines and a spare. Clients write 40 pads, and each machine's `--dir` is backed up, with its map, as scaling.md says.
2. `becalm scale --shards 2`. Then the three disks are lost.
3. The operator restores the three folders, runs `becalm prepare --restored`, starts the agents, and runs what `status` asks for.

Expected: the 40 pads are back. guarantees.md, "Forced recovery": only what "the missing data had is forgotten", and "the present data gives up nothing".
recovery.md: "Lattices keep all that any surviving disk has acknowledged". Waiting, with the restored data kept, would do too.
What happens: the agents get the later map from the spare. The heirs start blank, and the restored data is deleted.
With --control, there is no split."""

import shutil
import subprocess
import time

from _fleet import CONTROL, bug, main, need, ok, say


def case(f):
    f.found()
    f.add(4)
    f.must_scale(*f.listing((1, 2, 3), spares=(4,)))
    f.fill()
    time.sleep(2)
    f.kill(1, 2, 3)
    for m in (1, 2, 3):
        subprocess.run(["cp", "-a", "run", "backup"], cwd=f.home(m), check=True)
        f.start(m)
    need(f.ready(), "the cluster is not ready")
    if not CONTROL:
        f.must_scale("--shards", 2)
    f.kill(1, 2, 3)
    for m in (1, 2, 3):
        shutil.rmtree(f.dir(m))
        (f.home(m) / "backup").rename(f.dir(m))
        f.prepare(m, "--restored")
        f.start(m)
    asked = [] if f.ready(15) else f.recover_as_status_says()
    f.ready(30)
    time.sleep(5)
    seen = f.survey()
    left = f.files_with(f.root, *(note[5:] for note in f.notes.values()))
    say(f.log(1)[-700:])
    if "empty" in seen or not left:
        bug(
            f"after the restore, `status` asked for {asked}; the pads read as {seen}, and {len(left)} files have any of them"
        )
    ok(f"the restored data is kept, and the pads read as {seen}")


main(case)
