"""A new machine dies just after it has got its replicas, and the operator goes back to the old list. The replicas are put back beside
their retained data, and their withdrawn anchors are never deleted. Those have erased bytes, and `status` fails for good.

Promise: erasure (`within`); "Its agent deletes that once every replica that now has its keys passes `status --ready`" (scaling.md).
With --control the new machine dies only after the change has ended."""

import os
import threading
import time

from _volumes import SHELVES
from recoveries._fleet import CONTROL, bug, main, need, ok, say, until


def case(f):
    f.found(SHELVES)
    secret = f"secret-{os.urandom(8).hex()}"
    for key in range(20):
        need(
            f.ask(1, "POST", "/notes", {"keys": [key], "text": secret if key == 7 else "plain"})[0] == 200,
            "a write failed",
        )
    f.add(6)
    scale = f.begin("scale", "cluster.toml", *f.listing([1, 2, 6]))
    # Keeps the note in the anchors' copies of the log's last writes.
    is_done = []

    def write():
        while not is_done:
            f.once(1, "POST", "/notes", {"keys": [7], "text": secret + os.urandom(4).hex()})
            time.sleep(0.02)

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    if CONTROL:
        need(f.end(scale, 120)[0] == 0, "the change failed")
    else:
        need(until(lambda: "`shelf-3` has moved" in f.log(3), 90, 0.001), "nothing moved")
    f.kill(6)
    scale.kill()
    time.sleep(4)
    is_done.append(1)
    writer.join()
    f.scale("--cancel", limit=20)
    code, said = f.scale(*f.listing([1, 2, 3]), limit=150)
    need(code == 0, said)
    say(said[-700:])
    need(f.ready(), "the cluster is not ready")
    need(f.ask(1, "DELETE", "/notes/7")[0] == 200, "the erasure failed")
    time.sleep(80)
    counts = [f.ask(3, "GET", f"/notes/{key}") for key in range(20)]
    say(counts)
    left = [it for m in (1, 2, 3) for it in f.files_with(f.dir(m), secret)]
    anchors = [it.name for it in f.dir(3).glob("anchors/*.withdrawn")]
    code, said = f.status()
    say(said[-900:])
    seen = f"80 s after an erasure `within 1 minutes`, the note is in {left}; the withdrawn anchors are {anchors}; `status` gives {code}"
    bug(seen) if left or anchors else ok(seen)


main(case)
