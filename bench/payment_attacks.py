"""Hostile clients for attack_benchmark.py that abuse payments which stay open, or that are declined."""

import asyncio
import json
import os
import socket
import string
from collections import Counter
from contextlib import suppress
from itertools import islice, product

from attacks import STOCK, Attack, connect, each, request, response
from shop import DIRECT

STUCK = "pm_card_stuck"
LEDGER_PAGES = 256
FULL_CART = 1024
# A gateway answers a checkout within this many seconds, so that is how often a patient client asks again.
PATIENCE = 9.5


class OpenPayment(Attack):
    """The attacks that keep asking one gateway about one payment, which the provider never settles."""

    async def prepare(self):
        self.gateways = self.gateways[:1]
        await self.stock("nib")
        await self.insist("POST", "/carts/open/lines", id="a", sku="nib", qty=1)
        await self.checkout("open", "siege", STUCK, timeout=1)

    def repeat(self, **fields):
        return request("POST", "/carts/open/checkouts", id="siege", payment_method=STUCK, **fields)

    async def check(self):
        self.expect((await self.item("nib"))["available"] == STOCK - 1, "one payment does not hold one unit")


class Repeats(OpenPayment):
    """Large repeats until one is answered, and then ever smaller ones, to take whatever room is left."""

    rate, clients = 1, 1
    BURST = 8

    async def prepare(self):
        await super().prepare()
        letters = string.ascii_letters + string.digits
        ids = ["".join(it) for length in (1, 2, 3) for it in islice(product(letters, repeat=length), 11_000)]
        self.ladder = [self.repeat(seen=ids[:count]) for count in (11_000, 2000, 400, 80, 10, 0)]

    async def send_attack(self, _number):
        await self.until_over(self.climb_down())

    async def climb_down(self):
        async with asyncio.TaskGroup() as waiting:
            for repeat in self.ladder:
                answered = asyncio.Event()
                while not answered.is_set():
                    await self.burst(waiting, repeat, answered, pause=0.015)
            # Honest checkouts give their room back as they end.
            for _ in range(4):
                await self.burst(waiting, self.ladder[-1], answered, pause=0.3)

    async def burst(self, waiting, repeat, answered, pause):
        async def ask():
            self.delivered["repeats"] += 1
            self.delivered[f"checkout {(await self.exchange(repeat))[0]}"] += 1
            answered.set()

        for _ in range(self.BURST):
            waiting.create_task(ask())
        await asyncio.sleep(pause)


class Hangups(OpenPayment):
    """Repeats whose client hangs up at once. A gateway that kept their sockets would soon have no room for others."""

    rate, clients = 2500, 64

    async def prepare(self):
        await super().prepare()
        self.honest = [await connect(self.gateways[0]) for _ in range(20)]

    async def send_attack(self, number):
        if number % (10 * self.rate) == 0:
            await self.use_honest_connections()
        loop = asyncio.get_running_loop()
        with socket.socket() as link, suppress(OSError):
            link.setblocking(False)
            # An orderly close keeps its port for a minute, so these come from many addresses.
            link.bind((f"127.0.1.{number % 250 + 1}", 0))
            await asyncio.wait_for(loop.sock_connect(link, self.gateways[0]), 1)
            await loop.sock_sendall(link, self.repeat())
            self.delivered["hung up"] += 1

    async def use_honest_connections(self):
        for reader, writer in list(self.honest):
            try:
                writer.write(request("GET", "/carts/kept"))
                await asyncio.wait_for(response(reader), 5)
            except (OSError, EOFError):
                self.expect(False, "an honest connection was cut")
                self.honest.remove((reader, writer))

    async def check(self):
        await self.use_honest_connections()
        await super().check()


class FullCarts(Attack):
    """The attacks that check out carts of 1,024 items, each of which is in stock."""

    carts = None

    async def prepare(self):
        skus = [f"wide-{number}" for number in range(FULL_CART)]
        await each(skus, 64, self.stock)
        adds = b"".join(request("POST", "/carts/?/lines", id=os.urandom(32).hex(), sku=sku, qty=1) for sku in skus)
        await each(range(self.carts), 500, lambda cart: self.fill(adds.replace(b"?", b"full%d" % cart)))

    async def fill(self, adds):
        """There are up to a million answers, so they are counted in bulk, and all are sent again if any failed."""
        for _ in range(5):
            reader, writer = await connect(self.any_gateway())
            writer.write(adds)
            answers = b""
            while answers.count(b"HTTP/1.1 ") < FULL_CART and not reader.at_eof():
                writer.transport.pause_reading()
                await asyncio.sleep(0.2)
                writer.transport.resume_reading()
                answers += await reader.read(1 << 20)
            writer.close()
            if answers.count(b"HTTP/1.1 200") == FULL_CART:
                return
        self.expect(False, "a cart could not be filled")


class Reminders(FullCarts):
    """Full carts whose payments stay open, each asked about again whenever it is answered 504."""

    carts = 1000
    rate, clients = carts / PATIENCE, 2 * carts

    def __init__(self, shop):
        super().__init__(shop)
        self.rejections = Counter()

    async def send_attack(self, number):
        await self.until_over(self.remind(f"full{number % self.carts}"))

    async def remind(self, cart):
        """A checkout that was rejected is over, so the next one has a new id."""
        rejections = self.rejections[cart]
        answer = await self.checkout(cart, f"siege{rejections}", STUCK)
        if (answer or {}).get("status") == "rejected":
            self.rejections[cart] = rejections + 1


class Declined(FullCarts):
    """Full carts that are checked out again and again, with a card that is declined."""

    carts = 300
    rate, clients = 300, 3000

    async def send_attack(self, number):
        await self.checkout(f"full{number % self.carts}", f"siege{number}", "pm_card_chargeDeclined")

    async def check(self):
        await asyncio.to_thread(self.shop.wait_for, "quiescent")
        self.expect((await self.item("wide-0"))["available"] == STOCK, "a declined card holds stock")


ATTACKS = {kind.__name__.lower(): kind for kind in (Repeats, Hangups, Reminders, Declined)}


class Buyers(Attack):
    """Each buys one unit of the same item, and hangs up after a second. There is one shard, so all wait in it."""

    clients = 2000

    def __init__(self, shop, method):
        super().__init__(shop)
        self.method = method

    async def send_attack(self, number):
        await self.insist("POST", f"/carts/buyer{number}/lines", id="a", sku="ink", qty=1)
        for _ in range(20):
            answer = await self.checkout(f"buyer{number}", "siege", self.method, timeout=1)
            if (answer or {}).get("code") != "refused":
                break
            await asyncio.sleep(1)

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
