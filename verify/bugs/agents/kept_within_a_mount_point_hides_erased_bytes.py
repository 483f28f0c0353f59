"""What an agent keeps *within* a mount point is never named by `status`, although it has erased bytes.

1. The data folder of shelf-1 is a mount point. Two replicas find damage, and the shard is recovered by force, so `damaged/1` stays.
2. The shard is split. The agents keep those folders as `NODE.kept-ID`. A note is erased.
3. The operator deletes every copy that `status` names, as expiry.md says.

Promise: "`becalm status` fails, and names the node and the copy, when one is about to outstay its time" (expiry.md, which lists
`NODE.kept-...`). With --control it is a plain folder."""

import os
import re
import shutil
import subprocess
import time

from _volumes import SHELVES, volume
from recoveries._fleet import CONTROL, bug, main, need, ok, say, until
from replicas import own_mounts

own_mounts()


def case(f):
    data, secret = f.dir(1) / "data/shelf-1", f"secret-{os.urandom(8).hex()}"
    if not CONTROL:
        volume(data, 3000)
    try:
        f.found(SHELVES)
        need(f.ask(1, "POST", "/notes", {"keys": [7], "text": secret})[0] == 200, "a write failed")
        time.sleep(1)
        f.kill(1, 2, 3)
        for m in (1, 2):
            with open(f.dir(m) / f"data/shelf-{m}/store/current", "r+b") as file:
                file.write(b"\xff" * 16)
        for m in (1, 2, 3):
            f.start(m)
        need(
            until(lambda: f.run("force-recover", "cluster.toml", "shelf-3", "--accept-loss")[0] == 0, 30, 1),
            "the recovery cannot be forced",
        )
        need(f.ready(), "the shard does not catch up")
        said = f.must("reconcile", "list", "cluster.toml")
        f.must("resume", "cluster.toml", *re.search(r"becalm resume \S+ (.*)", said)[1].split())
        f.must_scale("--shards", 2)
        need(f.ask(1, "DELETE", "/notes/7")[0] == 200, "the erasure failed")
        time.sleep(70)
        for path in set(re.findall(r"(/\S+\.kept-\w+)", f.status()[1])):
            say("status names", path)
            shutil.rmtree(path)
        time.sleep(3)
        code, said = f.status()
        left = [it for m in (1, 2, 3) for it in f.files_with(f.dir(m), secret)]
        seen = f"73 s after an erasure `within 1 minutes`, `status` gives {code}, and the note is in {left}"
        bug(seen) if left and code == 0 else ok(seen)
    finally:
        f.kill(1)
        subprocess.run(["umount", "-l", data], capture_output=True)


main(case)
