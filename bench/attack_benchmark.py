#!/usr/bin/env python3
"""Hostile clients beside the standard traffic. Each part has a fresh cluster, and says whether the shoppers noticed.

nothing    the control
costly     requests that go over their budget
unpaid     full carts that are never paid for
waiters    large workflows that wait at a threshold
amplify    small checkouts of large carts of unknown items
impostor   forged admin commands and peers, and malformed heads (needs libxxhash)
hogs       uploads that stall
repeats    repeats of one open payment, of every size
hangups    2,500 repeats a second of one open payment, whose client hangs up
reminders  1,000 open payments of full carts, each asked about every 9.5 s
declined   300 declined checkouts a second of full carts
stuck      1,100 checkouts a second to which the provider answers 500; then a leader is killed, and the provider fixed
silent     the same with 10,000 in all, to which it does not answer

A part passes if the shoppers keep their limits, no answer is wrong, and every node stays within its memory budget.
"""

import asyncio
import json
import os
import resource
import sys
import tempfile
import time
import traceback
from collections import Counter
from contextlib import contextmanager
from itertools import count
from pathlib import Path

import attacks
import payment_attacks
from attacks import ROUTES, STOCK
from payment_attacks import Buyers
from shop import EXAMPLE, MIB, arguments, main, opened

KINDS = ("view", "add", "removal", "stock_read", "checkout")
ATTACKS = {**attacks.ATTACKS, **payment_attacks.ATTACKS}
# Each has a payment method, and the number of its buyers in a run of so many seconds.
OUTAGES = {"stuck": ("pm_card_stuck", lambda seconds: 1100 * seconds), "silent": ("pm_card_silent", lambda _: 10_000)}


def measure(args):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    rows = []
    for part in args.parts or [*ATTACKS, *OUTAGES]:
        began = time.time()
        rows.append({"part": part, **try_part(args, part), "took_s": round(time.time() - began)})
        print(json.dumps(rows[-1], separators=(",", ":")), *lines(rows[-1]), sep="\n", file=sys.stderr, flush=True)
    print(f"\nbeside {args.rate}/s; p99 ms of {'/'.join(KINDS)}; each node's peak MiB, of {args.memory}")
    print(*(line for row in rows for line in lines(row)), sep="\n", flush=True)
    broken = sum(sum(row["wrong"].values()) + sum(run["violations"] for run in row["runs"]) for row in rows)
    passed = all(not row["wrong"] and all(run["verdict"] == "pass" for run in row["runs"]) for row in rows)
    return {"violations": broken, "passed": passed, "rate": args.rate, "budget_mib": args.memory, "parts": rows}


def try_part(args, part):
    """A part that cannot be finished counts as wrong, and the others still run."""
    try:
        with under_attack(args, runs=3 if part in OUTAGES else 1) as shop:
            return asyncio.run((outage if part in OUTAGES else attack)(shop, args, part))
    except (Exception, SystemExit) as error:
        if isinstance(error, SystemExit) and isinstance(error.code, int):
            raise  # this process was told to stop
        traceback.print_exc()
        return {"runs": [], "wrong": {f"not finished: {error!r}": 1}}


def lines(row):
    for stage, run in enumerate(row["runs"], 1):
        name = row["part"] + (f".{stage}" if len(row["runs"]) > 1 else "")
        p99s = "/".join("never" if ms is None else f"{ms:.0f}" for ms in run["p99_ms"].values())
        peaks = " ".join(f"{role} {'/'.join(map(str, nodes.values()))}" for role, nodes in run["peak_mib"].items())
        yield f"{name:9} {run['verdict']:4} {p99s:14} {peaks}"
    for what, times in row["wrong"].items():
        yield f"{row['part']:9} WRONG {what} ({times})"


@contextmanager
def under_attack(args, runs):
    """Meanwhile this process, which is the attacker, keeps off the cores of the service and the generator."""
    cores = os.sched_getaffinity(0)
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder, "quillmart.calm")
        program.write_text((EXAMPLE / "quillmart.calm").read_text() + ROUTES)
        with opened(args, f"--memory={args.memory}MiB", program=program) as shop:
            needed = int(0.045 * args.rate * (args.warm_up + args.seconds) * runs)
            shop.fill(max(args.carts, needed), args.carts // 20)
            os.sync()
            os.sched_setaffinity(0, shop.load_cores[threads(shop, args) :])
            try:
                yield shop
            finally:
                os.sched_setaffinity(0, cores)


def threads(shop, args):
    return min(2 + args.rate // 20_000, max(1, len(shop.load_cores) - 3))


async def attack(shop, args, part):
    async def keep_on(attacker):
        traffic.add_done_callback(lambda _: attacker.over.set())
        await send_attack(attacker, count(), attacker.rate * args.force)
        await attacker.check()

    attackers = {name: ATTACKS[name](shop) for name in part.split("+")}
    await asyncio.gather(*(attacker.prepare() for attacker in attackers.values()))
    traffic = asyncio.create_task(shoppers(shop, args))
    run, *_ = await asyncio.gather(traffic, *map(keep_on, attackers.values()))
    wrong = sum((attacker.wrong for attacker in attackers.values()), Counter())
    return {"runs": [run], "delivered": {name: it.delivered for name, it in attackers.items()}, "wrong": wrong}


async def send_attack(attacker, numbers, rate):
    """Begins an attack for each number, on time if a client is free, until the shoppers have finished."""
    began, free = time.time(), asyncio.Semaphore(attacker.clients)
    async with asyncio.TaskGroup() as under_way:
        for number in numbers if attacker.clients else ():
            await asyncio.sleep(began + number / rate - time.time())
            await free.acquire()
            if attacker.over.is_set():
                break
            under_way.create_task(attacker.send_attack(number)).add_done_callback(lambda _: free.release())
    attacker.delivered["seconds"] = round(time.time() - began)


async def shoppers(shop, args, *options):
    """One checked run of the standard traffic. Memory is the most that any node of a role has had since it started."""
    leaders, looked = [], time.time()

    def watch():
        nonlocal looked
        if time.time() > looked + 1:
            leaders.append((shop.leader("checkout"), shop.leader("stock")))
            looked = time.time()

    timing = args.rate, args.warm_up, args.seconds
    report = await asyncio.to_thread(shop.run, *timing, "--pin", *options, watch=watch, threads=threads(shop, args))
    kinds, roles = report["by_kind"], sorted({node["role"] for node in shop.nodes.values()})
    peaks = {role: {name: peak(shop.nodes[name]["pid"]) // MIB for name in shop.named(role)} for role in roles}
    is_over = any(mib > args.memory for nodes in peaks.values() for mib in nodes.values())
    faults = {"WRONG": report["violations"], "MISS": not report["passed"], "OVER": is_over}
    run = {
        "verdict": "+".join(name for name, found in faults.items() if found) or "pass",
        "misses": report["misses"],
        "violations": report["violations"],
        "p99_ms": {kind: tenths(kinds[kind]["p99_ms"]) for kind in KINDS},
        "p999_ms": tenths(max((kinds[kind]["p999_ms"] for kind in KINDS[:-1]), key=lambda it: it or float("inf"))),
        "unanswered": sum(kinds[kind]["unanswered"] for kind in KINDS),
        "lag_p99_ms": tenths(report["generator_lag"]["p99_ms"]),
        "slow_checkout_s": sum((row["checkout_p99_ms"] or 0) > 100 for row in report["timeline"]),
        "turned_away": sum(report["rejected"].get(reason, 0) for reason in ("unavailable", "contended")),
        "leaders": len({name for names in leaders for name in names} - {None}),
        "workflows": workflows(shop),
        "peak_mib": peaks,
    }
    print(json.dumps(run), file=sys.stderr, flush=True)
    return run


def tenths(number):
    return number and round(number, 1)


def peak(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10


def workflows(shop):
    return max(shop.status(name).get("workflows_in_flight", 0) for name in shop.named("checkout"))


async def outage(shop, args, name):
    """Three runs: while the buyers arrive; while all are stuck; and with the leader killed and the provider fixed."""
    (method, buyers_in), seconds = OUTAGES[name], args.warm_up + args.seconds
    buyers, total = Buyers(shop, method), int(buyers_in(seconds) * args.force)
    await buyers.stock("ink")
    resident = [max(map(shop.resident, shop.named("checkout"))) // MIB]

    async def beside(event, *options):
        run, _ = await asyncio.gather(shoppers(shop, args, *options), event)
        resident.append(max(map(shop.resident, shop.named("checkout"))) // MIB)
        return run

    runs = [await beside(send_attack(buyers, range(total), total / seconds))]
    runs.append(await beside(asyncio.sleep(0)))
    buyers.delivered["units held"] = STOCK - (await buyers.item("ink"))["available"]
    runs.append(await beside(recover(buyers, args.warm_up), "--outside-fault", "the checkouts' leader is killed"))
    # The backlog has 300 s from when the provider was fixed, which was as the measured time began.
    buyers.delivered["drained s after the last run"] = shop.wait_for("quiescent", timeout=300 - args.seconds)
    await buyers.audit(total)
    return {"runs": runs, "checkout_mib": resident, "delivered": buyers.delivered, "wrong": buyers.wrong}


async def recover(buyers, warm_up):
    """The leader is down in the middle of the warm-up, and the backlog begins to drain as the measured time does."""
    shop = buyers.shop
    await asyncio.sleep(warm_up / 3)
    leader = shop.leader("checkout")
    shop.kill(leader)
    await asyncio.sleep(warm_up / 3)
    shop.restart(leader)
    await asyncio.sleep(warm_up / 3)
    buyers.provider("/unstick/siege", b"")


if __name__ == "__main__":
    parser = arguments(__doc__, "attacks")
    parser.add_argument("parts", nargs="*", metavar="PART", help="default: all; A+B makes two attacks at once")
    parser.add_argument("--rate", type=int, default=90_000, help="of the standard traffic (default: 90000)")
    parser.add_argument("--force", type=float, default=1, help="multiplies an attack's rate, or the number stuck")
    parser.add_argument("--memory", type=int, default=1024, metavar="MIB", help="each node's budget (default: 1024)")
    parser.add_argument("--carts", type=int, default=1_000_000)
    parser.add_argument("--warm-up", type=int, default=30, metavar="SECONDS")
    parser.add_argument("--seconds", type=int, default=60)
    args = parser.parse_args()
    if unknown := [it for it in args.parts if it not in OUTAGES and not set(it.split("+")) <= set(ATTACKS)]:
        parser.error(f"no such part: {', '.join(unknown)}")
    main(args, measure)
