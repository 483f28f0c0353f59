"""A leader that drains while one call hangs sends no other call for 10 s, which is as long as a gateway waits.

1. 20 checkouts a second go to a provider that takes 50 ms. One call takes 20 s. (In the control it takes 50 ms too.)
2. The leader gets SIGTERM, as in a rolling restart.
3. Every checkout of the next 10 s waits, with its units held and its cart frozen, and the first get 504.

Promise: P54; upgrades.md, clients see only a delay."""

import os
import signal
import time

from _checkouts import Flow, gaps, leader, open_shop
from _common import CONTROL, Folder, judge


def case():
    with Folder() as folder:
        open_shop(folder, 1, 360)
        node = leader(folder)
        flow = Flow(20, 360, lambda n: "pm_20000" if n == 40 and not CONTROL else "pm_50")
        time.sleep(3)
        at = time.time()
        os.kill(node["pid"], signal.SIGTERM)
        done = [it for it in flow.join() if it[3] == "pm_50"]
        slow, failed = [it for it in done if it[1] > 3], [it[2] for it in done if it[2] != 200]
        return (
            len(slow) > 40,
            f"of {len(done)} checkouts whose calls take 50 ms, {len(slow)} took over 3 s, the slowest {max(it[1] for it in done):.1f} s; failed: {failed}; pauses at the provider: {gaps(at)}",
        )


judge(case)
