"""Quillmart on three machines, with `retry for 20 seconds` and a provider that keeps a key for 30 s. These stand for 23 and 24 hours.

1. Machine 1's clock is a day ahead for a second, and is put right. Then the same happens to machine 2. (The control leaves both out.)
   Only the nodes see the wrong time, through verify/audit/clock.c. From here on every clock is right, and `status` passes.
2. A checkout is charged. Every node is killed before the response comes, as by a power cut.
3. Start the nodes 35 s later.

Expected: the call is not sent again. P26: "No call is sent after `retry for`". docs/guarantees.md: "one clock in a shard may be wrong in
any way", and "a right one never gives too low an age". No two clocks were wrong at once, and none was while the call existed."""

import os
import pathlib
import sys
import threading
import time

from _common import CONTROL, QUILLMART, WORK, conclude, say, until
from rig import Rig

sys.path.insert(0, "verify/audit")
import clocks

KEPT, OUTAGE = 30, 35


def run():
    assert "retry for 23 hours" in QUILLMART
    rig, library = (
        Rig(QUILLMART.replace("retry for 23 hours", "retry for 20 seconds"), "64MiB", ("admin_token", "payments_key")),
        clocks.compile_preload(pathlib.Path(WORK)),
    )
    of_machine, start = {m: clocks.Clock(library, pathlib.Path(f"{WORK}/clock{m}")) for m in "123"}, rig.start

    def start_with_clocks(*nodes):
        for node in nodes:
            os.environ.update(of_machine[node[-1]].environment)
            start(node)
            del os.environ["LD_PRELOAD"]

    rig.start, charged_at, is_killed = start_with_clocks, [], threading.Event()

    def respond(*call):
        if not charged_at or time.time() > charged_at[-1] + KEPT:
            charged_at.append(time.time())
        is_killed.wait()
        return rig.provider.charge(*call)

    rig.provider.respond = respond
    with rig:
        for m in "" if CONTROL else "12":
            of_machine[m].set(wall=86400)
            time.sleep(1)
            of_machine[m].set(wall=0)
            time.sleep(3)
            assert of_machine[m].readings()
        say("healthy:", rig.healthy(20))
        assert (
            rig.ask("PUT", "/items/s", {"price_cents": 100, "version": 1})
            == {}
            == rig.ask("POST", "/items/s/restocks", {"id": "r", "qty": 9})
        )
        assert rig.ask("POST", "/carts/c/lines", {"id": "l", "sku": "s", "qty": 1}) == {}
        threading.Thread(
            target=rig.once, args=("POST", "/carts/c/checkouts", {"id": "k", "payment_method": "pm"}), daemon=True
        ).start()
        assert until(lambda: charged_at, 20)
        rig.stop(*rig.nodes)
        is_killed.set()
        time.sleep(OUTAGE)
        rig.start(*rig.nodes)
        rig.must("status cluster.toml --ready --wait 60")
        until(lambda: charged_at[1:], 15)
        say(rig.workflows())
        return (
            charged_at[1:]
            and f"a call with `retry for 20 seconds` was sent again after {charged_at[1] - charged_at[0]:.0f} s, and charged twice, while every clock was right"
        )


conclude(run, "the call was not sent after its `retry for`")
