"""1. On machine 3, the replica's folder `DIR/data/NODE` is a symbolic link to a folder on another volume.
2. Machine 6 takes the place of machine 3. Nothing fails.

Expected: scaling.md, step 6: "Turn off the machines that have left. Their data has been deleted" (P120). Refusing such a link would do too.
What happens: the agent logs "deleted the data", but has deleted only the link.
With --control, it is a plain folder."""

import re
import time

from _fleet import CONTROL, bug, last, main, need, ok, say


def case(f):
    f.found()
    f.fill()
    f.add(6)
    if not CONTROL:
        f.kill(3)
        data = next(f.dir(3).glob("data/pad-*"))
        data.rename(f.home(3) / "volume")
        data.symlink_to(f.home(3) / "volume")
        f.start(3, must=False)
        if not f.ready(30):
            need("link" in f.log(3) + f.node_log(3, data.name), "the replica is not ready")
            ok("the link is refused")
    code, said = f.scale(*f.listing((1, 2, 6)))
    time.sleep(5)
    if "link" in said:
        ok(f"`scale` tells of the link: {last(said)}")
    need(code == 0, f"the change failed: {last(said)}")
    left = f.files_with(f.home(3), *(note[5:] for note in f.notes.values()))
    say(*re.findall("deleted the data.*", f.log(3)))
    if left:
        bug(f"`scale` succeeded, and the machine that left still has the data, in {left[0]}")
    ok("the data is deleted")


main(case)
