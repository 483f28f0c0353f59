"""1. Clients write 40 pads. `becalm scale --shards 2` begins, and all machines stop just after the split is committed.
2. The operator moves each `--dir` to another disk, by the steps of disks.md: copy, `becalm prepare --moved`, start. No data is lost or old.
   `prepare` fails for want of the heirs' folders. The operator starts the agents, which make those: by disks.md, nodes that start too soon "have only waited".
3. If `status` then asks for a command, the operator runs it.

Expected: all 40 pads are there (P2, P116; disks.md, "To move replicas to other disks or machines"; P118).
What happens: `prepare --moved` passes over the retired sources, which have the only data. They take themselves for rolled back, so the heirs start blank
on every machine. Once those are founded, as `status` asks, the agents delete the sources.
With --control, the folders are not moved."""

import subprocess
import time

from _fleet import CONTROL, NET, bug, main, need, ok, say, unknown, until


def case(f):
    f.found()
    f.fill()
    for shards in (2, 1, 2, 1, 2, 1):
        before = len(f.map(1)["recuts"])
        scaling = f.begin("scale", "cluster.toml", "--shards", shards)
        need(
            until(lambda: all(len(f.map(m)["recuts"]) > before for m in (1, 2, 3)), 40, 0),  # noqa: B023
            f"nothing was committed: {scaling.said()}",
        )
        f.kill(1, 2, 3)
        f.end(scaling, 0)
        heirs = [node["name"] for node in f.map(1)["nodes"][-3 * shards :]]
        if not any(path.name.split(".")[0] in heirs for m in (1, 2, 3) for path in f.dir(m).glob("anchors/*")):
            break
        for m in (1, 2, 3):
            f.start(m)
        f.must_scale()
    else:
        unknown("the heirs were always finished before the machines stopped")
    for m in () if CONTROL else (1, 2, 3):
        subprocess.run("mv run old && cp -a old run && rm -r old", shell=True, cwd=f.home(m), check=True)
        say(f.run("prepare", "cluster.toml", "--machine", f"{NET}.{m}", "--dir", "run", "--moved", cwd=f.home(m)))
    for m in (1, 2, 3):
        f.start(m)
    f.scale(limit=20)
    asked = [] if f.ready(15) else f.recover_as_status_says()
    f.ready(30)
    time.sleep(5)
    seen = f.survey()
    left = f.files_with(f.root, *(note[5:] for note in f.notes.values()))
    say(f.log(1)[-700:])
    if set(seen) != {"right"}:
        bug(
            f"after the folders were moved, `status` asked for {asked}; the pads read as {seen}, and {len(left)} files have any of them"
        )
    ok("all 40 pads are there")


main(case)
