"""In a shard of five, a peer that goes down during a move makes the copy fail ("its shard cannot do without"). After a minute the planner
takes the *healthy* source for stuck, and starts it blank, while that peer is still down. With --control no peer goes down."""

import signal
import time

from recoveries._fleet import CONTROL, PADS, bug, main, need, ok, say, until


def case(f):
    f.zones = 5
    f.found(PADS.replace("replicas 3", "replicas 5"), machines=(1, 2, 3, 4, 5))
    f.fill()
    f.add(8)
    scale = f.begin("scale", "cluster.toml", *f.listing([1, 2, 4, 5, 8]))
    need(until(lambda: f.map(8)["moves"], 60, 0.001), "no move began")
    f.agents[8].send_signal(signal.SIGSTOP)
    need("for its move" not in f.log(3), "too late")
    if not CONTROL:
        f.kill(5)
        time.sleep(3)
    f.agents[8].send_signal(signal.SIGCONT)
    code, said = f.end(scale, 90)
    say(code, said[-700:])
    blank = [line for m in (1, 2, 3, 4, 8) for line in f.log(m).splitlines() if "starts blank" in line]
    bug(f"with pad-5 down, the healthy pad-3 was given up: {blank[0]}") if blank else ok("no replica was given up")


main(case)
