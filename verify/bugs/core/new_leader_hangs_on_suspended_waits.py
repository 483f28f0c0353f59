"""A new leader must serve its shard, however many workflows have been suspended there.

1. Start the shipped example `seats`, with the usual 1 GiB of memory.
2. Make 200,000 reservations. Each waits on disk for its confirmation.
3. Confirm all but 100 of them, and wait 30 s.
4. Kill the leader of Booking. (The control leaves it alone.)
5. From 3 s later, send ten new bookings a second for 20 s, each once.

Expected: at least nine in ten are booked, each within a second. One usually takes 10 ms.
Promises: P43, "A killed leader is replaced within 300 ms", and P157, "Waits are kept on disk, so any number can be open".
docs/operations/workflows.md: "any number can wait without keeping others out"."""

import asyncio

from _common import CONTROL, Client, leaders, now, send_all, verdict
from rig import Rig

WAITS, LEFT = 200_000, 100


async def book(name):
    client, began = Client(), now()
    status, body = await client.once("PUT", f"/bookings/{name}", {"seats": {"stalls": 1}})
    client.close()
    return status == 200 and body["status"] == "booked", now() - began


async def probe(prefix, seconds):
    tasks = []
    for n in range(10 * seconds):
        tasks.append(asyncio.create_task(book(f"{prefix}{n}")))
        await asyncio.sleep(0.1)
    results = await asyncio.gather(*tasks)
    good = sum(booked and took < 1 for booked, took in results)
    text = f"{good} of {len(results)} bookings were made within 1 s, {sum(not booked for booked, _ in results)} failed, median {sorted(took for _, took in results)[len(results) // 2]:.2f} s"
    print(prefix, text, flush=True)
    return good >= 0.9 * len(results), text


async def main():
    with Rig(open("examples/seats/seats.calm").read(), memory="1GiB", secrets=["admin_token"]) as rig:
        sections, began = [f"s{n}" for n in range(200)], now()
        await send_all(
            ("POST", f"/sections/{name}/seats", {"id": "first", "seats": 100_000}) for name in [*sections, "stalls"]
        )
        held = (
            await send_all(
                (
                    ("PUT", f"/reservations/r{n}", {"seats": {sections[n % 200]: 1}})
                    for n in range(WAITS)
                    if now() < began + 80
                ),
                200,
            )
        ).count(202)
        await asyncio.sleep(10)
        sold = (
            await send_all(
                (("PUT", f"/reservations/r{n}/confirmation", {}) for n in range(LEFT, held) if now() < began + 180),
                2000,
            )
        ).count(200)
        print(f"{held} reservations, of which {sold} were confirmed, in {now() - began:.0f} s", flush=True)
        if sold < WAITS * 0.9:
            return f"unknown: only {sold} reservations were made and confirmed in time"
        await asyncio.sleep(30)
        if not (before := await probe("before", 3))[0]:
            return f"unknown: even before the kill, {before[1]}"
        if not CONTROL:
            [leader] = leaders(rig, "booking")
            rig.stop(leader)
        await asyncio.sleep(3)
        is_fine, text = await probe("after", 20)
        print(rig.status())
        return f"{'ok' if is_fine else 'BUG'}: after {sold} waits had ended, {'with no kill' if CONTROL else 'from 3 s to 23 s after the leader was killed'}, {text}"


verdict(main)
