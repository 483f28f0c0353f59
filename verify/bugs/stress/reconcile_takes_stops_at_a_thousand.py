"""Unchanged Quillmart, on three machines, with nodes for each role.

1. One checkout replica is down. 2,500 checkouts each take a unit, and wait for a provider that answers 503 and charges nothing.
2. The other two checkout replicas lose their disks.
3. Force the recovery, and run `reconcile takes` and `reconcile list`. Look again for 40 s.

Expected: no further take turns up once both have succeeded. docs/operations/workflows.md: `reconcile takes` "commits every such take".
With --control there are 900 checkouts."""

import os
import re
import shutil
import time

from _common import CONTROL, QUILLMART, conclude, say, until
from _flood import send_all
from rig import NET, PORT, Rig

TAKES = 900 if CONTROL else 2500


def run():
    with Rig(QUILLMART, "256MiB", ("admin_token", "payments_key")) as rig:
        address, carts = (f"{NET}.1", PORT + 80), {f"c{n}" for n in range(TAKES)}
        rig.provider.respond = lambda *_: (503, {})
        assert (
            rig.ask("PUT", "/items/s", {"price_cents": 100, "version": 1})
            == {}
            == rig.ask("POST", "/items/s/restocks", {"id": "r", "qty": 5000})
        )
        send_all(address, [("POST", f"/carts/{cart}/lines", {"id": "l", "sku": "s", "qty": 1}) for cart in carts])
        rig.stop("checkout-3")
        for _ in range(20):
            left = carts - {attempt[3]["description"].split("/")[0] for attempt in list(rig.provider.attempts)}
            if left:
                send_all(
                    address,
                    [("POST", f"/carts/{cart}/checkouts", {"id": "k", "payment_method": "pm"}) for cart in left],
                    200,
                    0.5,
                )
                time.sleep(1)
        assert rig.ask("GET", "/items/s")["available"] == 5000 - TAKES
        lost = ["checkout-1", "checkout-2"]
        rig.stop(*lost)
        for name in lost:
            shutil.rmtree(f"{rig.dir}/data/{name}")
            os.remove(f"{rig.dir}/anchors/{name}")
        rig.prepare(*lost)
        rig.start(*lost, "checkout-3")
        assert until(lambda: rig.becalm("force-recover cluster.toml checkout-3 --accept-loss").returncode == 0, 30, 1)
        rig.must("status cluster.toml --ready --wait 60")

        def committed():
            r = rig.becalm("reconcile takes cluster.toml")
            return r.returncode == 0 and re.search(r"count as sold: (\d+)", r.stdout + r.stderr)

        first = until(committed, 120)[1]
        say("committed:", first)
        listed = rig.becalm("reconcile list cluster.toml")
        say(listed.stdout, listed.stderr)
        if listed.returncode:
            return
        time.sleep(40)
        more = int(until(committed, 60)[1])
        return (
            more
            and f"`reconcile takes` succeeded after {first} of {TAKES} forgotten takes, and `reconcile list` said that nothing was left. 40 s later there were {more} more"
        )


conclude(run, "no take turned up after `reconcile list` had succeeded")
