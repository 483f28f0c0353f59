"""A wait must end about 5 s after its deadline, even while calls wait for a service that is down.

1. Start a program with the two examples of docs/language.md: a call after an early answer, and a wait of 10 s.
2. The warehouse answers 503. (In the control it answers 200.) Place 60,000 orders, whose calls wait on disk.
3. Begin 20 waits, one a second. Nobody pays. See when each takes its `late` arm.

Expected: about 5 s after its deadline. This allows 15 s. No node fails, and no leader changes.
Promises: P156, "A wait ends about 5 s after its deadline", and P50, "A stuck call keeps nothing else waiting"."""

import asyncio

from _common import CONTROL, Client, gauge, leaders, now, send_all, serve, verdict
from _desk import PROGRAM
from rig import Rig

ORDERS, DEADLINE, ALLOWED, PATIENCE = 60_000, 10, 15, 70


async def lateness(n):
    await asyncio.sleep(n)
    client = Client()
    status, _ = await client.ask("PUT", f"/offers/w{n}", {})
    assert status == 202, status
    due = now() + DEADLINE
    while now() < due + PATIENCE and await client.ask("GET", f"/offers/w{n}") != (200, {"has_lapsed": True}):
        await asyncio.sleep(0.25)
    client.close()
    return now() - due


async def main():
    attempts = [0]

    async def warehouse(path, body):
        attempts[0] += 1
        return 200 if CONTROL else 503, {}

    with Rig(PROGRAM, memory="1GiB") as rig:
        async with await serve(rig, warehouse):
            began, led = now(), leaders(rig, "desk")
            placed = (
                await send_all((("PUT", f"/orders/o{n}", {}) for n in range(ORDERS) if now() < began + 90), 50)
            ).count(202)
            await asyncio.sleep(10)
            waiting = gauge(rig, "workflows_suspended")
            print(
                f"{placed} orders in {now() - began - 10:.0f} s, {attempts[0]} attempts, {waiting} suspended",
                flush=True,
            )
            if placed < ORDERS * 0.8 or not attempts[0]:
                return f"unknown: {placed} orders were placed, and {attempts[0]} calls made"
            late = sorted(await asyncio.gather(*map(lateness, range(20))))
            print("seconds after the deadline:", [round(it) for it in late])
            if leaders(rig, "desk") != led:
                return "unknown: the leader changed"
            return f"{'BUG' if late[-1] > ALLOWED else 'ok'}: beside {placed} orders for a warehouse that is {'up' if CONTROL else 'down'}, 20 waits ended {late[0]:.0f} s to {late[-1]:.0f} s{' or more' * (late[-1] >= PATIENCE)} after their deadlines"


verdict(main)
