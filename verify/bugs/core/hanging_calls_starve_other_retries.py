"""Calls that hang must not keep other calls from being retried.

1. Start a program with the example of docs/language.md that calls a warehouse after an early answer.
2. Place 1,000 orders that the warehouse takes and never answers. (In the control it answers them 503 at once.)
3. When those are being retried, place 50 good orders. The warehouse answers the first attempt of each with 503, and any other with 200.

Expected: each good order is retried within a minute. This allows 90 s. No node fails.
Promises: P50, "A stuck call keeps nothing else waiting", and docs/operations/workflows.md, "A call waits at most a minute"."""

import asyncio
import collections
import json

from _common import CONTROL, gauge, now, send_all, serve, verdict
from _desk import PROGRAM
from rig import Rig

HANGING, GOOD, ALLOWED = 1000, 50, 90


async def main():
    attempts = collections.defaultdict(list)

    async def warehouse(path, body):
        order = json.loads(body)["order"]
        attempts[order].append(now())
        if order.startswith("bad"):
            return (503, {}) if CONTROL else None
        return 200 if len(attempts[order]) > 1 else 503, {}

    with Rig(PROGRAM, memory="1GiB") as rig:
        async with await serve(rig, warehouse):
            placed = (await send_all((("PUT", f"/orders/bad{n}", {}) for n in range(HANGING)), 10)).count(202)
            await asyncio.sleep(36)  # An attempt is given up after 30 s.
            if placed < HANGING or not attempts:
                return f"unknown: {placed} orders were placed, and {len(attempts)} were called"
            good = [f"good{n}" for n in range(GOOD)]
            if (await send_all((("PUT", f"/orders/{it}", {}) for it in good), 5)).count(202) < GOOD:
                return "unknown: a good order was not placed"
            began, left = now(), lambda: [it for it in good if len(attempts[it]) < 2]
            while left() and now() < began + ALLOWED:
                await asyncio.sleep(0.25)
            print(
                f"{sum(bool(attempts[it]) for it in good)} good orders had a first attempt; calls in flight: {gauge(rig, 'calls_in_flight')}"
            )
            if left():
                return f"BUG: beside {HANGING} calls that hang, {len(left())} of {GOOD} calls that had failed once were not retried in {ALLOWED} s"
            return f"ok: all {GOOD} calls were retried within {now() - began:.0f} s"


verdict(main)
