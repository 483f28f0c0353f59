"""After one restart, a fit leader holds back all calls for a handover, calls it off, and begins again, for as long as a few calls are slow.

1. One shard has three groups. 30 checkouts a second go to a provider that takes 50 ms, but 6 s for one in 17. (The control has no slow call.)
2. One replica is restarted by SIGTERM.
3. From 20 s later on, the checkouts whose calls are quick are timed.

Promise: P50: one slow call holds up no other. workflows.md says only that the leader keeps the group."""

import random
import time

from _checkouts import Flow, leader, leaders, open_shop, restart
from _common import CONTROL, Folder, judge


def case():
    with Folder() as folder:
        open_shop(folder, 3, 2400)
        _before, draw = leaders(folder, 3), random.Random(1)
        flow = Flow(30, 2400, lambda n: "pm_6000" if draw.random() < 1 / 17 and not CONTROL else "pm_50")
        time.sleep(3)
        at = time.time()
        restart(folder, leader(folder))
        at = time.time()
        seen = []
        while flow.thread.is_alive():
            if (now := "".join(leaders(folder, 3))) != (seen or [(0, 0)])[-1][1]:
                seen.append((round(time.time() - at), now))
            time.sleep(0.5)
        done = [it for it in flow.join() if it[3] == "pm_50" and it[0] > at + 20]
        slow = [it for it in done if it[1] > 1]
        return len(slow) > len(done) / 20, (
            f"from 20 s after the restart, {len(slow)} of {len(done)} quick checkouts took over 1 s, the slowest {max(it[1] for it in done):.1f} s, "
            f"in the seconds {sorted({int(it[0] - at) for it in slow})}; leaders by second: {seen}"
        )


judge(case)
