"""A copy that keeps failing through the fault of its destination makes the planner give up the healthy source, and place it blank there.

1. Three machines are healthy. A new one, which is to replace the third, still has another cluster's `data/pad-3`.
2. After 100 s the operator cancels. Then the second machine is killed, and a client writes.

Promise (P118, P543): only a replica that is stuck starts blank, and `--cancel` ends a change. With --control the new machine is empty."""

import shutil

from recoveries._fleet import CONTROL, PADS, bug, main, ok, say


def case(f):
    f.found(PADS)
    f.fill()
    f.kill(1, 2, 3)
    shutil.move(f.dir(3) / "data/pad-3", f.root / "foreign")
    for folder in [f.op, *map(f.home, (1, 2, 3))]:
        shutil.rmtree(folder)
    f.op.mkdir()
    f.found(PADS)
    f.fill(padding=30_000)
    data = f.dir(6) / "data"
    if not CONTROL:
        data.mkdir(parents=True)
        shutil.move(f.root / "foreign", data / "pad-3")
    f.add(6)
    code, said = f.end(f.begin("scale", "cluster.toml", *f.listing([1, 2, 6])), 100)
    say("scale:", code, said[-1200:])
    if code != 0:
        f.scale("--cancel", limit=20)
    is_ready = f.ready(20)
    say(f.status()[1][-600:])
    f.kill(2)
    write = f.ask(1, "POST", "/pads/late", {"note": "x"}, patience=15)[0]
    seen = (
        f"`status --ready` {'passes' if is_ready else 'fails'}, and with the second machine down a write gets {write}"
    )
    ok(seen) if is_ready and write == 200 else bug(
        f"the healthy pad-3 was given up for the new machine's fault: {seen}"
    )


main(case)
