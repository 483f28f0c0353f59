"""1. Each of five reservations waits for a payment, `within 40 seconds`. None is paid.
2. The leader's clock runs at 0.6 times the rate. Both followers' clocks are right. Nothing else fails.

Expected: each wait ends "about 5 s after its deadline" (language.md, Deadlines; P156). Two right clocks are there to time it.
What happens: the group's time runs no faster than its leader's clock, and the leader stays. The wait is over 30 s late.
With the argument `follower`, the slow clock is each follower's in turn. With --control the same library is loaded, and the rate is 1."""

import os
import sys
import time

import _clocks
from _fleet import CONTROL, bug, main, need, ok, say, until
from _nodes import leader

PROGRAM, RATE = (
    """
role Desk by id: Text, replicas 3
state paid at Desk: Flag
state lapsed at Desk: Flag
request hold(id: Text) = POST "/holds/{id}"
request pay(id: Text) = POST "/holds/{id}/paid"
request show(id: Text) = GET "/holds/{id}"
hold
  |> once id at Desk[id]
  |> early reply {}
  |> read paid[id] as is_paid until is_paid within 40 seconds ordered "a later payment may not count"
       else late => merge true into lapsed[id] |> done
  |> done
pay |> merge true into paid[id] |> reply {}
show |> read lapsed[id] as is_over ordered "it may lapse" |> reply is_over
""",
    1 if CONTROL else float(os.environ.get("RATE", 0.6)),
)


def case(f):
    library, clocks, start = _clocks.compile_preload(f.root), {}, f.start

    def start_with_a_clock(m):
        clocks[m] = _clocks.Clock(library, f.root / f"clock-{m}")
        os.environ.update(clocks[m].environment)
        start(m)
        [os.environ.pop(it) for it in clocks[m].environment]

    f.start = start_with_a_clock
    f.found(PROGRAM)
    time.sleep(5)
    name, m, _ = leader(f, "desk")
    results = []
    for slow in [m] if "follower" not in sys.argv else sorted({1, 2, 3} - {m}):
        clocks[slow].set(rate=RATE)
        ids = [f"h{slow}-{n}" for n in range(5)]
        for id in ids:
            need(f.ask(m, "POST", f"/holds/{id}", {})[0] == 200, "a hold failed")
        began = time.time()
        until(lambda: any(f.ask(m, "GET", f"/holds/{id}") == (200, True) for id in ids), 150, 0.5)  # noqa: B023
        results.append(late := time.time() - began - 40)
        code = f.status()[0]
        clocks[slow].set()
        say(f"machine {slow} at {RATE}, {name} leads: the first wait ended {late:.1f} s late; status gave {code}")
        if late > 15:
            need(leader(f, "desk")[0] == name, "the leader has changed")
            bug(
                f"with one {'leader' if slow == m else 'follower'}'s clock at {RATE} times the rate, waits of 40 s ended at least {late:.0f} s late, and `status` gave {code}"
            )
    ok(f"the waits ended at most {max(results):.1f} s late")


main(case)
