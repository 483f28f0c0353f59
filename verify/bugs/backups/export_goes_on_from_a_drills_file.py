"""A backup is taken, and every key then gets a second note. A drill's copy is exported with --to, and that is cut short, since one of
its two shards is down. The real cluster is then exported to the same name.

Expected: it refuses the other cluster's partial file, as it does for any other cluster, or has every acknowledged write (P115).
With --control the partial file is deleted first."""

import json
import os
import signal

from _ops import CONTROL, NOTES, WORK, becalm, conclude, in_parallel, must, read, up, write

KEYS = 1500


def run():
    write("v1/notes.calm", NOTES)
    cluster = up("v1 --dir dir --nodes page=6")

    def note(text):
        assert all(
            it == {} for it in in_parallel(range(KEYS), lambda i: cluster.ask("POST", f"/pages/p{i}", {"text": text}))
        )

    note("x" * 1000)
    must("backup dir --to place")
    note("second")
    must("restore folder --from place --dir drill")
    drill = up("drill/program --dir drill --quiet-seconds 1", host=2)
    listed = json.loads(read("drill/cluster.json"))
    for node in listed["nodes"] if isinstance(listed, dict) else listed:
        if node["name"] in ("page-4", "page-5", "page-6"):
            os.kill(node["pid"], signal.SIGKILL)
    assert (
        becalm("export drill notes --to notes.jsonl --wait 3").returncode
        and json.loads(read("notes.jsonl.progress"))[2] > 0
    )
    drill.stop()
    if CONTROL:
        os.remove(f"{WORK}/notes.jsonl.partial")
    export = becalm("export dir notes --to notes.jsonl")
    print(export.stderr)
    if export.returncode:
        assert "partial" in export.stderr and not CONTROL
        return
    stale = sum("second" not in json.loads(line)["value"] for line in read("notes.jsonl").splitlines())
    if stale:
        return f"the real cluster's export succeeded, and {stale} of its {KEYS} lines are the drill's, which lack an acknowledged write"


conclude(run, "no line of the drill is in the real cluster's export")
