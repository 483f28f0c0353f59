"""A replica whose data folder is a mount point is moved away, and later moved back. The move gets its verdict and the source is deleted,
but the copy cannot be renamed onto the mount point: the replica stays down, and `scale` never ends.

Promise: "A folder that is a link or a mount point is emptied where it is" (scaling.md); P118. With --control it is a plain folder."""

import subprocess
import time

from _volumes import volume
from recoveries._fleet import CONTROL, PADS, bug, last, main, ok, say
from replicas import own_mounts

own_mounts()


def case(f):
    data = f.dir(3) / "data/pad-3"
    if not CONTROL:
        volume(data, 3000)
    try:
        f.found(PADS)
        f.fill()
        f.add(6)
        say(f.must_scale(*f.listing([1, 2, 6]))[-300:])
        time.sleep(3)
        say([str(it.relative_to(data)) for it in data.rglob("*")][:12])
        code, said = f.scale(*f.listing([1, 2, 3]), limit=100)
        say([it.name for it in data.glob("*")])
        ok("the replica is back") if code == 0 and f.ready(10) else bug(
            f"after 100 s no machine runs pad-3: {last(said)}"
        )
    finally:
        f.kill(3)
        subprocess.run(["umount", "-l", data], capture_output=True)


main(case)
