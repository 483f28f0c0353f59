"""1. Three machines and a spare, with `--replace-after 40`.
2. The agent of machine 3 is stopped. Its nodes serve on for 45 s, and rightly nothing is replaced.
3. Its replica pauses for 5 s, as in a restart or a short break of the network.

Expected: scaling.md: a spare takes over "when a machine has been dead for five minutes, or for `--replace-after SECONDS`" (P122).
What happens: the machine is replaced within those 5 s. Its healthy replica is stopped, and the shard has two copies until a blank one has caught up.
With --control, the replica does not pause."""

import os
import signal
import time

from _fleet import CONTROL, bug, main, need, ok, until


def case(f):
    f.found()
    f.fill()
    f.add(6)
    f.must_scale(*f.listing((1, 2, 3), spares=(6,)), "--replace-after", 40)

    def is_replaced():
        return f.duty(6, asking=1) == "Serving"

    f.kill_agent(3)
    time.sleep(45)
    need(not is_replaced() and f.ready(10), "the machine did not serve on without its agent")
    if not CONTROL:
        pid = int(next(f.dir(3).glob("pids/pad-*")).read_text())
        os.kill(pid, signal.SIGSTOP)
        time.sleep(5)
        os.kill(pid, signal.SIGCONT)
    if until(is_replaced, 15):
        bug("with --replace-after 40, a machine was replaced whose replica had been silent for at most 5 s")
    need(f.ready(20), "the cluster is not ready")
    ok("nothing is replaced")


main(case)
