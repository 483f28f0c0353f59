"""Clients must see a split only as a short wait, however many workflows are suspended.

1. Run the shipped example `seats` under `becalm up`.
2. Make 300,000 reservations, which wait on disk for their confirmations. (The control makes as many bookings, which do not wait.)
3. Send twenty bookings a second, each once. Meanwhile run `becalm scale --shards 2`. Nothing fails.

Expected: every booking is made.
Promise: P117, "Clients see a split or a merge only as a wait". docs/operations/scaling.md: "that does not take longer with more" data."""

import asyncio
import collections
import os
import shutil
import subprocess
import tempfile

from _common import CONTROL, Client, now, send_all, verdict
from rig import NET, PORT

WAITS, BECALM = 300_000, os.environ["BECALM"]


async def book(name):
    client, began = Client(), now()
    status, body = await client.once("PUT", f"/bookings/{name}", {"seats": {"stalls": 1}})
    client.close()
    return body["status"] if status == 200 else status, began, now()


async def split(folder):
    if (await Client().ask("GET", "/sections/stalls", patience=120))[0] != 200:
        return "unknown: the cluster did not come up"
    sections, began, route = [f"s{n}" for n in range(200)], now(), "bookings" if CONTROL else "reservations"
    await send_all(
        ("POST", f"/sections/{name}/seats", {"id": "first", "seats": 100_000}) for name in [*sections, "stalls"]
    )
    statuses = await send_all(
        (("PUT", f"/{route}/r{n}", {"seats": {sections[n % 200]: 1}}) for n in range(WAITS) if now() < began + 100), 200
    )
    if (made := statuses.count(200 if CONTROL else 202)) < WAITS * 0.7:
        return f"unknown: only {made} {route} were made in time"
    await asyncio.sleep(8)
    scale, tasks, end = subprocess.Popen([BECALM, "scale", folder, "--shards", "2"]), [], now() + 60
    try:
        while now() < end:
            if scale.poll() is not None:
                end = min(end, now() + 5)
            tasks.append(asyncio.create_task(book(f"b{len(tasks)}")))
            await asyncio.sleep(0.05)
        if scale.poll() != 0:
            return "unknown: the split did not finish"
    finally:
        scale.kill()
        scale.wait()
    results = await asyncio.gather(*tasks)
    failed, made_at = (
        collections.Counter(it[0] for it in results if it[0] != "booked"),
        sorted(it[2] for it in results if it[0] == "booked"),
    )
    pause = max(b - a for a, b in zip(made_at, made_at[1:], strict=False))
    return f"{'BUG' if failed else 'ok'}: after {made} {route}, a split paused the shard for {pause:.1f} s, and {failed.total()} of {len(results)} bookings failed {dict(failed) or ''}"


async def main():
    folder = tempfile.mkdtemp(prefix="becalm")
    words = f"up examples/seats/seats.calm --dir {folder}/up --listen {NET}.1:{PORT + 80} --host {NET}.1 --first-port {PORT + 100} --memory 1GiB --nodes gateway=1 --nodes section+booking=3 --set-env admin_token=TOKEN"
    up = subprocess.Popen(
        [BECALM, *words.split()], env=os.environ | {"TOKEN": "the-admin_token"}, stdout=subprocess.DEVNULL
    )
    try:
        return await split(f"{folder}/up")
    finally:
        up.terminate()
        up.wait()
        shutil.rmtree(folder)


verdict(main)
