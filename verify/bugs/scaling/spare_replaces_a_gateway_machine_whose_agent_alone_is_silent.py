"""1. Four machines and a spare. Machine 4 has a gateway and no replica, as `scale` lays four machines out.
2. Only the agent of machine 4 is stopped. Its gateway goes on serving.

Expected: "Nothing is replaced if only an agent is silent" (P122; scaling.md, Spares).
What happens: the spare replaces the machine. The living gateway gives 503 from then on, and the spare is used up.
With --control, the agent of a machine with a replica is stopped instead."""

import time

from _fleet import CONTROL, bug, main, need, ok, until


def case(f):
    f.found()
    f.fill()
    f.add(4, 7)
    f.must_scale(*f.listing((1, 2, 3, 4), spares=(7,)), "--replace-after", 8)
    bare = [m for m in (1, 4) if not list(f.dir(m).glob("data/pad*"))]
    need(len(bare) == 1, "no machine has only a gateway")
    m = 5 - bare[0] if CONTROL else bare[0]
    f.kill_agent(m)
    need(f.all_right(m), "its gateway does not serve")
    if until(lambda: f.duty(7, asking=2) == "Serving", 35):
        time.sleep(5)
        bug(
            f"the spare has replaced a machine whose gateway was serving; that gateway now gives {f.once(m, 'GET', '/pads/p0')[0] or 'no answer'}"
        )
    need(f.all_right(m), "its gateway has stopped")
    ok("nothing is replaced")


main(case)
