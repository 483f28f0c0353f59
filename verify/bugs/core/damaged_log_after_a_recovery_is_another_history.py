"""1. A shard with enough data for a checkpoint loses two anchors. The operator forces its recovery and resumes it. `status` passes.
2. Later one machine goes down, and a page of its newest log file is damaged. It starts again. Both peers are whole.

Expected: "The node then keeps that file as a leftover, and catches up from its peers" (disks.md; P82, P3, P42).
What happens: the recovery is only in the log, so the node falls back to the earlier founding. It waits for an operator, as
"data of another history". With --control there is no recovery, and the same damage."""

import re
import shutil
import time

from _fleet import CONTROL, bug, main, need, ok, say, until

PROGRAM = """
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
write |> merge note into notes[pad] |> reply {}
show |> read notes[pad] as all ordered "others are writing" |> reply all
"""


def case(f):
    f.found(PROGRAM)
    f.fill(1500, 30000)
    data = f.dir(3) / "data/pad-3"
    need(until(lambda: list(data.glob("store/tables/*")), 20), "there is no checkpoint")
    if not CONTROL:
        f.kill(1, 2)
        for m in (1, 2):
            shutil.rmtree(f.dir(m) / "anchors")
            f.prepare(m)
            f.start(m)
        need(until(f.recover_as_status_says, 20, 1) and f.ready(), "no recovery")
        f.must(*re.search("becalm (resume.*)", f.must("reconcile", "list", "cluster.toml"))[1].split())
    f.must("status", "cluster.toml", "--wait", 30)
    time.sleep(10)
    f.kill(3)
    with open(max(data.glob("log/*.log")), "r+b") as log:
        log.seek(4096)
        log.write(b"\xff" * 4096)
    f.start(3)
    time.sleep(2)
    if f.ready(45):
        need(f.all_right(), "a note is missing")
        ok("the replica has caught up by itself")
    say(said := f.status()[1])
    need("different foundings" in said, "it is not ready, for another reason")
    bug(
        '45 s after its start, the replica with a damaged log still waits as data "from different foundings", beside two whole peers'
    )


main(case)
