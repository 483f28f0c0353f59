"""An export is piped to a slow reader. Meanwhile the shard is split, by `becalm scale --shards 2`. The cluster is healthy, and the reader goes on.

Expected: the export ends, with each key once. "A majority of each shard is enough" and "An export waits wherever a read would" (docs/operations/export.md).
With --control there is no split."""

import json
import subprocess

from _ops import BECALM, CONTROL, ENDINGS, NOTES, WORK, conclude, in_parallel, last, must, up, write

KEYS = 1500


def run():
    write("v1/notes.calm", NOTES)
    cluster = up("v1 --dir dir --nodes page=3")
    assert all(
        it == {} for it in in_parallel(range(KEYS), lambda i: cluster.ask("POST", f"/pages/p{i}", {"text": "x" * 1000}))
    )
    export = subprocess.Popen(
        [BECALM, *"export dir notes --wait 20".split()],
        cwd=WORK,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    ENDINGS.append(export.kill)
    lines = [export.stdout.readline()]
    if not CONTROL:
        must("scale dir --shards 2")
    must("status dir --wait 60")
    assert export.poll() is None
    lines += export.stdout.readlines()
    said = last(export.stderr.read())
    keys = {json.loads(line)["key"] for line in lines}
    if export.wait() or len(keys) != KEYS or len(lines) != KEYS:
        return f"the cluster is healthy, but the export gave {len(lines)} of {KEYS} keys: {said}"


conclude(run, "the export has each key once")
