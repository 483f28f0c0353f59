"""1. Machine 4, which has only a gateway, is removed. That gateway is paused for a few seconds meanwhile.
2. The machine is kept as a spare. Later machine 1 dies.

Expected: the gateway is stopped when it wakes ("A gateway is stopped: it drains"), and the spare takes machine 1's place (P122).
What happens: the agent takes one missed answer for the gateway's end. It serves on, unknown to `status` and `upgrade`, and keeps ports
that the map calls free. The spare is given the replica, which can never start.
With --control, the gateway is not paused."""

import os
import signal
import time

from _fleet import CONTROL, bug, last, main, need, ok, say, until


def case(f):
    f.found()
    f.fill()
    f.add(4)
    f.must_scale(*f.listing((1, 2, 3, 4)))
    pid = int(next(f.dir(4).glob("pids/gateway-*")).read_text().split()[0])
    if not CONTROL:
        os.kill(pid, signal.SIGSTOP)
    removal = f.begin("scale", "cluster.toml", *f.listing((1, 2, 3)))
    time.sleep(6)
    if not CONTROL:
        os.kill(pid, signal.SIGCONT)
    need(f.end(removal, 60)[0] == 0, f"the removal failed: {removal.said()}")
    time.sleep(20)
    served = f.survey(4, patience=0)
    say("the removed gateway gives", served)
    f.must_scale(*f.listing((1, 2, 3), (4,)), "--replace-after", 10)
    f.kill(1)
    need(until(lambda: f.duty(4, 2) == "Serving", 60), "the spare does not take over")
    if not f.ready(40):
        bug(
            f"the removed gateway still runs, and gives {served}. The spare's replica cannot start: {last(f.node_log(4, 'pad-1'))}"
        )
    ok("the gateway has stopped, and the spare serves")


main(case)
