"""Carts and answers that expire within seconds, while nodes fail and shards are recut. It needs a run to itself."""

import asyncio
import random
import time
from collections import defaultdict
from typing import Any

from client import NOT_FINAL, Client
from expiry import Entry, broken_rules
from history import APART, read_lines
from programs import SEALED_LIFETIME
from recuts import Recuts
from scaler import Scaler
from shoppers import OPENING_STOCK

SKU, PRICE = f"{APART}-item", 100
Request = tuple[str, str, Entry]


class Visitors:
    """Shoppers who come back to their carts at about the time that those are due, with old requests and with new ones."""

    def __init__(self, client: Client, rng: random.Random) -> None:
        self.client, self.rng = client, rng
        self.stored: list[Request] = []

    async def send(self, request: Request) -> int:
        status = (await self.client.attempt(self.rng.choice(sorted(self.client.gateways)), *request))["status"]
        if status == 200 and request[0] in ("add", "checkout"):
            self.stored.append(request)
        return status

    async def insist(self, request: Request, wanted: int) -> bool:
        deadline = time.monotonic() + 90
        while (status := await self.send(request)) != wanted and time.monotonic() < deadline:
            await asyncio.sleep(1)
        return status == wanted

    async def visit(self, cart: str) -> None:
        sent: list[Request] = [("view", cart, {})]
        for n in range(8):
            method = self.rng.choice(["pm_good", "pm_good", "pm_declined", "pm_authenticate"])
            new: list[Request] = [("add", cart, {"id": f"a{n}", "sku": SKU, "qty": 1})]
            new += [("checkout", cart, {"id": f"k{n}", "payment_method": method})] if n else []
            sent.append(self.rng.choice(new if n < 2 else new + sent))
            await self.send(sent[-1])
            await asyncio.sleep(self.rng.choice([0, 0, self.rng.uniform(5, 16)]))


class Lifetimes(Recuts):
    def outlast_lifetimes(self) -> None:
        c = self.cluster
        with c.change("a column killed for longer than any lifetime", SEALED_LIFETIME + 15):
            c.kill(self.columns()[0])
            self.provider.withhold(0.1, 1, SEALED_LIFETIME)
        self.provider.release()
        self.heal(0)
        for fault in self.relay_of_kills, self.blackout, self.relay_of_pauses:
            fault()
            self.heal(8)
        for shards in 2, 1:
            with c.change("shards are being recut", only_a_delay=True):
                pass
            Scaler(c, self.rng).scale(shards)
            with c.change("calm", SEALED_LIFETIME):
                pass

    async def shop_through_faults(self, visitors: Visitors) -> None:
        await visitors.insist(("price", SKU, {"price_cents": PRICE, "version": 0}), 200)
        await visitors.insist(("restock", SKU, {"id": "opening", "qty": OPENING_STOCK}), 200)
        tasks = [asyncio.create_task(asyncio.to_thread(self.outlast_lifetimes))]
        while not tasks[0].done():
            tasks.append(asyncio.create_task(visitors.visit(f"{APART}-cart{len(tasks)}")))
            await asyncio.sleep(0.03)
        await asyncio.gather(*tasks)
        left = list(visitors.stored)
        while left and await visitors.insist(left[-1], 410):
            left.pop()
        self.expect(not left, f"every add and checkout gets 410 in the end{left[-1:] or ''}")
        await visitors.insist(("item", SKU, {}), 200)

    def short_lifetimes(self) -> None:
        c, record = self.cluster, self.cluster.folder.with_name(f"{APART}.jsonl")
        c.wanted.clear()  # That is asked of the usual shoppers' records, and this run has none.
        with open(record, "w") as out:
            client = Client({name: c.nodes[name].door.netloc for name in c.gateways}, out)
            asyncio.run(self.shop_through_faults(Visitors(client, random.Random(self.rng.random()))))
        attempts, ledger = read_lines(record), read_lines(c.folder.with_name("ledger.jsonl"))
        carts: dict[str, tuple[list[Entry], list[Entry]]] = defaultdict(lambda: ([], []))
        for attempt in (it for it in attempts if it["key"] != SKU):
            carts[attempt["key"]][0].append(attempt)
        for call in ledger:
            carts[call["form"]["description"].partition("/")[0]][1].append(call)
        c.troubles += [f"{key}: {rule}" for key, entries in carts.items() for rule in broken_rules(key, *entries)]
        sold = sum(int(call["form"]["amount"]) // PRICE for call in ledger if call["event"] == "charged")
        self.expect(0 < sold == OPENING_STOCK - attempts[-1]["reply"]["available"], f"just the {sold} units that were paid for are taken")
        statuses = {it["status"] for it in attempts} - set(NOT_FINAL)
        self.expect(statuses == {200, 409, 410}, f"{len(attempts)} attempts at {len(carts)} short-lived carts got {statuses}")

    ALL: list[Any] = [*Recuts.ALL, short_lifetimes]
