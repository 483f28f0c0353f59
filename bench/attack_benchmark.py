#!/usr/bin/env python3
"""Hostile clients beside the standard traffic. Each part has a fresh cluster, and says whether the shoppers noticed.

nothing   the control
costly    requests that go over their budget
unpaid    full carts that are never paid for
waiters   large workflows that wait at a threshold
amplify   small checkouts of large carts of unknown items
impostor  forged admin commands and peers, and malformed heads (needs libxxhash)
hogs      uploads that stall
stuck     100,000 checkouts to which the provider answers 500, a leader killed, and then the provider fixed
silent    the same with 10,000 to which it does not answer at all
"""

import asyncio
import json
import os
import resource
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from itertools import count, takewhile
from pathlib import Path

from attacks import ATTACKS, ROUTES, STOCK, Attack, each
from shop import DIRECT, EXAMPLE, MIB, arguments, main, opened

KINDS = ("view", "add", "removal", "stock_read", "checkout")
OUTAGES = {"stuck": ("pm_card_stuck", 100_000), "silent": ("pm_card_silent", 10_000)}
LEDGER_PAGES = 256


def measure(args):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    rows = []
    for part in args.parts or [*ATTACKS, *OUTAGES]:
        with under_attack(args, runs=3 if part in OUTAGES else 1) as shop:
            row = asyncio.run((outage if part in OUTAGES else attack)(shop, args, part))
        rows.append({"part": part, "force": args.force, **row})
        print(json.dumps(rows[-1], separators=(",", ":")), flush=True)
    broken = sum(sum(row["wrong"].values()) + sum(run["violations"] for run in row["runs"]) for row in rows)
    return {"violations": broken, "parts": rows}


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
            yield shop
    os.sched_setaffinity(0, cores)


def threads(shop, args):
    return min(2 + args.rate // 20_000, max(1, len(shop.load_cores) - 3))


async def attack(shop, args, part):
    async def keep_on(attacker):
        await send_attack(attacker, takewhile(lambda _: not traffic.done(), count()), attacker.rate * args.force)
        await attacker.check()

    attackers = {name: ATTACKS[name](shop) for name in part.split("+")}
    await asyncio.gather(*(attacker.prepare() for attacker in attackers.values()))
    traffic = asyncio.create_task(shoppers(shop, args))
    run, *_ = await asyncio.gather(traffic, *map(keep_on, attackers.values()))
    wrong = sum((attacker.wrong for attacker in attackers.values()), Counter())
    return {"runs": [run], "delivered": {name: it.delivered for name, it in attackers.items()}, "wrong": wrong}


async def send_attack(attacker, numbers, rate):
    async def on_time(number):
        await asyncio.sleep(began + number / rate - time.time())
        await attacker.send_attack(number)

    began = time.time()
    await each(numbers, attacker.clients, on_time)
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
    run = {
        "passed": report["passed"],
        "violations": report["violations"],
        "p99_ms": {kind: tenths(kinds[kind]["p99_ms"]) for kind in KINDS},
        "p999_ms": tenths(max((kinds[kind]["p999_ms"] for kind in KINDS[:-1]), key=lambda it: it or float("inf"))),
        "unanswered": sum(kinds[kind]["unanswered"] for kind in KINDS),
        "lag_p99_ms": tenths(report["generator_lag"]["p99_ms"]),
        "slow_checkout_s": sum((row["checkout_p99_ms"] or 0) > 100 for row in report["timeline"]),
        "turned_away": sum(report["rejected"].get(reason, 0) for reason in ("unavailable", "contended")),
        "leaders": len({name for names in leaders for name in names} - {None}),
        "workflows": workflows(shop),
        "peak_mib": {role: max(peak(shop.nodes[name]["pid"]) for name in shop.named(role)) // MIB for role in roles},
    }
    print(json.dumps(run), file=sys.stderr, flush=True)
    return run


def tenths(number):
    return number and round(number, 1)


def peak(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10


def workflows(shop):
    return max(shop.status(name).get("workflows_in_flight", 0) for name in shop.named("checkout"))


class Buyers(Attack):
    """Each buys one unit of the same item, and hangs up after a second. There is one shard, so all wait in it."""

    clients = 2000

    def __init__(self, shop, method):
        super().__init__(shop)
        self.method = method

    async def send_attack(self, number):
        await self.insist("POST", f"/carts/buyer{number}/lines", id="a", sku="ink", qty=1)
        await self.checkout(f"buyer{number}", "siege", self.method, timeout=1)

    def provider(self, path, body=None):
        with DIRECT.open(f"http://{self.shop.provider}{path}", body) as answer:
            return json.load(answer)

    def ledger(self):
        """By idempotency key: a second key for one checkout would be a second entry."""
        return [entry for page in range(LEDGER_PAGES) for entry in self.provider(f"/ledger/siege/{page}")]

    async def audit(self, total):
        """The ledger is read before any buyer asks again, so the shop must have finished each by itself."""
        entries = self.ledger()
        self.expect(len(entries) == len({it["description"] for it in entries}) == total, "not one key for each")

        async def compare(entry):
            path = f"/carts/{entry['description'].partition('/')[0]}/checkouts"
            _, answer = await self.insist("POST", path, id="siege", payment_method=self.method)
            if entry["decision"] in ("declined", "undecided"):
                agrees = entry["decision"] == "declined" and answer.get("reason") == "payment_declined"
            else:
                agrees = answer.get("charge_id") == f"pi_{entry['decision']['charged']:016x}" and entry["amount"] == 900
            self.expect(agrees and not entry["misused"], "an answer differs from the ledger")
            self.delivered[answer.get("status")] += 1

        await each(entries, 64, compare)
        self.expect(Counter(map(str, self.ledger())) == Counter(map(str, entries)), "asking again reached the provider")
        sold = self.delivered["units sold"] = STOCK - (await self.item("ink"))["available"]
        self.expect(sold == self.delivered["confirmed"], "the stock is not exact")


async def outage(shop, args, name):
    """Three runs: while the buyers arrive; while all are stuck; and with the leader killed and the provider fixed."""
    buyers, total = Buyers(shop, OUTAGES[name][0]), int(OUTAGES[name][1] * args.force)
    await buyers.stock("ink")
    resident = [max(map(shop.resident, shop.named("checkout"))) // MIB]

    async def beside(event, *options):
        run, _ = await asyncio.gather(shoppers(shop, args, *options), event)
        resident.append(max(map(shop.resident, shop.named("checkout"))) // MIB)
        return run

    runs = [await beside(send_attack(buyers, range(total), total / (args.warm_up + args.seconds)))]
    runs.append(await beside(asyncio.sleep(0)))
    buyers.delivered["units held"] = STOCK - (await buyers.item("ink"))["available"]
    runs.append(await beside(recover(buyers, args.warm_up), "--outside-fault", "the checkouts' leader is killed"))
    await buyers.audit(total)
    return {"runs": runs, "checkout_mib": resident, "delivered": buyers.delivered, "wrong": buyers.wrong}


async def recover(buyers, warm_up):
    """The leader is down in the middle of the warm-up, and the backlog drains in the measured time."""
    shop = buyers.shop
    await asyncio.sleep(warm_up / 3)
    leader = shop.leader("checkout")
    shop.kill(leader)
    await asyncio.sleep(warm_up / 3)
    shop.restart(leader)
    await asyncio.sleep(warm_up / 3)
    buyers.provider("/unstick/siege", b"")
    began = time.time()
    while any(shop.status(name).get("workflows_suspended") for name in shop.named("checkout")):
        if time.time() > began + 300:
            sys.exit("the backlog has not drained after 300 s")
        await asyncio.sleep(1)
    buyers.delivered["drained in s"] = round(time.time() - began)
    await asyncio.sleep(5)


if __name__ == "__main__":
    parser = arguments(__doc__, "siege")
    parser.add_argument("parts", nargs="*", metavar="PART", help="default: all; A+B makes two attacks at once")
    parser.add_argument("--rate", type=int, default=90_000, help="of the standard traffic (default: 90000)")
    parser.add_argument("--force", type=float, default=1, help="multiplies an attack's rate, or the number stuck")
    parser.add_argument("--memory", type=int, default=1024, metavar="MIB", help="each node's budget (default: 1024)")
    parser.add_argument("--carts", type=int, default=1_000_000)
    parser.add_argument("--warm-up", type=int, default=30, metavar="SECONDS")
    parser.add_argument("--seconds", type=int, default=60)
    main(parser.parse_args(), measure)
