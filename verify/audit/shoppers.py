"""The traffic of one load process. Its carts and items are its own, so that its record can be checked by itself."""

import asyncio
import itertools
import random
import time

from client import NOT_FINAL, UNKNOWN, Client, Session

MOST_VISITS = 500  # At once. It keeps the open files within bounds during a long outage.
FULL = 1024  # Facts in a cart.
OPENING_STOCK = 10**9  # Units of each staple.


class Shoppers:
    def __init__(self, name, seed, client, watchers=False):
        self.name, self.seed, self.client, self.watchers = name, seed, client, watchers
        self.gateways = sorted(client.gateways)
        self.numbers = itertools.count()
        self.tasks = set()
        self.crashes = []
        self.staples = [f"{name}-staple{n}" for n in range(12)]
        self.scarce = []
        self.carts = []
        self.sessions = []  # Of finished visits, to be taken up again much later.
        self.replayable = []
        self.unsettled = {}
        self.at_once = 32  # Requests, when there is a list to get through.

    def fresh(self, kind):
        return f"{self.name}-{kind}{next(self.numbers)}"

    def new_cart(self):
        self.carts.append(self.fresh("cart"))
        return self.carts[-1]

    def spawn(self, work):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.crashes.append(task.exception())

        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(done)

    async def once(self, rng, op, key, body, session=None, **options):
        got = await self.client.attempt(rng.choice(self.gateways), op, key, body, session, **options)
        if op not in ("view", "item"):
            if got["status"] in UNKNOWN:
                self.unsettled[op, key, repr(body)] = op, key, body
            elif got["status"] not in NOT_FINAL:
                self.replayable.append((op, key, body))
        return got

    async def duplicate(self, rng, *request):
        await asyncio.sleep(rng.choice([0, 0.001, 0.05, 1, 8]) * rng.random())
        await self.once(rng, *request)

    async def send(self, rng, op, key, body, session=None):
        """As a storefront would: with retries, impatience and duplicates. Some give up, so some are only refused."""
        if op not in ("view", "item") and rng.random() < 0.08:
            self.spawn(self.duplicate(random.Random(rng.random()), op, key, body))
        for _ in range(rng.choice([1, 2, 4])):
            patience = rng.choice([0.002, 0.02, 0.5]) if rng.random() < 0.04 else None
            got = await self.once(rng, op, key, body, session, patience=patience)
            if got["status"] not in NOT_FINAL:
                break
            await asyncio.sleep(rng.random() * 0.5)
        return got

    async def insist(self, rng, op, key, body, **notes):
        """Only while nothing is failing. The last attempt is marked if a minute brings no final answer."""
        deadline = time.monotonic() + 60
        while True:
            last = time.monotonic() > deadline
            got = await self.client.attempt(rng.choice(self.gateways), op, key, body, last_try=last, **notes)
            if last or got["status"] not in NOT_FINAL:
                return got
            await asyncio.sleep(0.5)

    def order(self, rng, seen=None, declines=0.2, id=None):
        """Each body has a payment method of its own, so the ledger tells which body counted."""
        kind = rng.choice(["declined", "authenticate", "invalid"]) if rng.random() < declines else "good"
        body = {"id": id or f"k{next(self.numbers)}", "payment_method": f"pm_{kind} &=+%é{next(self.numbers)}"}
        return body if seen is None else {**body, "seen": seen}

    async def browse(self, rng, cart, session, steps, ids, pause, checkouts):
        seen = []
        for _ in range(steps):
            luck = rng.random()
            if luck < checkouts:
                id = rng.choice([None, None, "same"])
                await self.send(rng, "checkout", cart, self.order(rng, rng.choice([None, seen]), 0.5, id), session)
            elif luck < 0.5:
                sku = self.staples[0] if rng.random() < 0.3 else rng.choice(self.staples)
                line = {"id": f"a{rng.randrange(ids)}", "sku": sku, "qty": rng.randint(1, 2)}
                await self.send(rng, "add", cart, line, session)
            elif luck < 0.62:
                id = rng.choice(seen) if seen and rng.random() < 0.7 else f"a{rng.randrange(ids)}"
                await self.send(rng, "remove", cart, {"id": id}, session)
            else:
                got = await self.send(rng, "view", cart, {}, session if rng.random() < 0.7 else None)
                seen = [line["id"] for line in got["reply"].get("lines", []) if not line["removed"]]
            await asyncio.sleep(rng.random() * pause)
        return seen

    async def lone_shopper(self, rng):
        cart, session = self.new_cart(), Session(self.fresh("s"))
        seen = await self.browse(rng, cart, session, rng.randint(2, 10), 1000, rng.choice([0, 0.3, 1]), 0)
        for _ in range(rng.choice([0, 1, 1, 2])):
            await self.send(rng, "checkout", cart, self.order(rng, rng.choice([None, seen])), session)
        await self.browse(rng, cart, session, 2, 1000, 0, 0)
        self.sessions.append((cart, session))

    async def family(self, rng):
        """Several sessions on one cart, with clashing line ids and racing checkouts."""
        cart, ids, pause = self.new_cart(), rng.choice([6, 1000]), rng.choice([0, 0.02, 0.5])
        await asyncio.gather(*(
            self.browse(random.Random(rng.random()), cart, Session(self.fresh("s")), 10, ids, pause, 0.07)
            for _ in range(4)))

    async def rush(self, rng):
        """Eight buyers for a few units of two items, while prices and stock change; then quiet, and a count."""
        skus = [self.fresh("scarce"), self.fresh("scarce")]
        self.scarce += skus

        async def supply(rng, sku, delay):
            await asyncio.sleep(delay)
            await self.send(rng, "price", sku, {"price_cents": rng.randint(1, 9999), "version": rng.randrange(3)})
            await self.send(rng, "restock", sku, {"id": f"r{rng.randrange(2)}", "qty": rng.randint(2, 7)})

        async def buy(rng):
            cart = self.new_cart()
            for n in range(rng.randint(1, 3)):
                await self.send(rng, "add", cart, {"id": f"a{n}", "sku": rng.choice(skus), "qty": rng.randint(1, 2)})
            for _ in range(2):
                got = await self.send(rng, "checkout", cart, self.order(rng, declines=0.35))
                await self.send(rng, "item", rng.choice(skus), {})
                if got["reply"].get("status") != "rejected":
                    break
                await asyncio.sleep(rng.choice([0, 1]) * rng.random())

        await asyncio.gather(*(supply(random.Random(rng.random()), sku, 0) for sku in skus))
        await asyncio.gather(*(buy(random.Random(rng.random())) for _ in range(8)),
                             *(supply(random.Random(rng.random()), sku, rng.random()) for sku in skus))
        await asyncio.sleep(5.05)
        for sku in skus * 2:
            await self.send(rng, "item", sku, {})
            await asyncio.sleep(rng.random() * 2)

    async def walk_away(self, rng):
        """Starts a checkout, hangs up, and comes back when the cart should be free or sealed."""
        cart = self.new_cart()
        await self.send(rng, "add", cart, {"id": "a0", "sku": rng.choice(self.staples), "qty": 1})
        await self.once(rng, "checkout", cart, self.order(rng, declines=0.5), patience=rng.choice([0.005, 0.05]))
        await asyncio.sleep(10.3)
        await self.once(rng, "add", cart, {"id": "a1", "sku": self.staples[1], "qty": 1})
        await self.once(rng, "view", cart, {})

    async def watcher(self, rng):
        """Reads its cart again and again while it pays, and hangs up on the checkout. Half also write, some as it is sealed."""
        cart, order = self.new_cart(), self.order(rng, declines=0.4)
        writes_from = rng.choice([0, 0.7, 99, 99])

        async def pay(rng):
            for patience in *rng.choice([[], [0.003], [0.05, 0.3, 0.3]]), None:
                await self.once(rng, "checkout", cart, order, patience=patience)

        async def write(rng):
            await asyncio.sleep(writes_from)
            for n in range(2, 5):
                line = {"id": f"a{n}", "sku": self.staples[n], "qty": 1}
                await self.once(rng, "add", cart, line, patience=rng.choice([0.002, 0.2, None]))

        for n in range(2):
            await self.send(rng, "add", cart, {"id": f"a{n}", "sku": rng.choice(self.staples), "qty": 1})
        await asyncio.sleep(0.6)
        paying = asyncio.create_task(pay(random.Random(rng.random())))
        if writes_from < 99:
            self.spawn(write(random.Random(rng.random())))
        pause = 0.01
        while not paying.done():
            await self.once(rng, "view", cart, {})
            await asyncio.sleep(pause := min(pause * 1.5, 0.3))
        await paying
        for _ in range(3):
            await self.once(rng, "view", cart, {})

    async def probe(self, rng):
        """One add that is never retried, and a read straight after it."""
        cart = self.new_cart()
        await self.once(rng, "add", cart, {"id": "a0", "sku": self.staples[0], "qty": 1})
        await self.once(rng, "view", cart, {})

    async def come_back(self, rng):
        """Old data is what a bad disk loses: read it, take up an old session, and replay old requests."""
        if not (self.sessions and self.replayable):
            return
        await self.once(rng, "view", rng.choice(self.carts), {})
        await self.once(rng, "view", rng.choice(self.carts[-300:]), {})
        await self.once(rng, "item", rng.choice(self.scarce + self.staples), {})
        for op, key, body in (rng.choice(self.replayable), rng.choice(self.replayable[-2000:])):
            await self.once(rng, op, key, self.order(rng, id=body["id"]) if op == "checkout" else body)
        if self.sessions:
            cart, session = self.sessions.pop(rng.randrange(len(self.sessions)))
            await self.browse(rng, cart, session, 3, 1000, 0, 0.2)
            self.sessions.append((cart, session))

    async def vandal(self, rng):
        cart, sku, line = self.new_cart(), rng.choice(self.staples), {"id": "a0", "sku": "x", "qty": 1}
        op, key, body, options = rng.choice([
            ("add", cart, {**line, "qty": rng.choice([0, -1, 1000])}, {"expect": 400}),
            ("add", cart, {**line, "id": rng.choice(["", "a b", "x" * 65])}, {"expect": 400}),
            ("add", cart, {**line, "padding": "x" * 66000}, {"expect": 413}),
            ("checkout", cart, {"id": "k", "payment_method": ""}, {"expect": 400}),
            ("restock", sku, {"id": "stolen", "qty": 5}, {"expect": 401, "bearer": "wrong"}),
            ("price", sku, {"price_cents": 1, "version": 2**53}, {"expect": 401, "bearer": ""}),
            ("price", sku, {"price_cents": 0, "version": 2**53}, {"expect": 400}),
        ])
        await self.client.attempt(rng.choice(self.gateways), op, key, body, **options)

    async def reprice(self, rng):
        body = {"price_cents": rng.randint(1, 10**9), "version": next(self.numbers) + rng.randrange(2000)}
        await self.send(rng, "price", rng.choice(self.staples), body)

    async def hoarder(self, rng):
        """500 lines and their removals, which must fit, and then more than fits."""
        cart = self.new_cart()

        async def fill(rng, numbers, remove):
            for n in numbers:
                await self.send(rng, "add", cart, {"id": f"a{n}", "sku": self.staples[n % 12], "qty": 999})
                if remove:
                    await self.send(rng, "remove", cart, {"id": f"a{n}"})

        for start, end in ((0, 500), (500, 620)):
            await asyncio.gather(*(fill(random.Random(rng.random()), range(start + n, end, 20), start == 0)
                                   for n in range(20)))
            await self.send(rng, "view", cart, {})
        await self.send(rng, "checkout", cart, self.order(rng))

    def longest_line(self, number):
        return {"id": f"{number:064}", "sku": self.staples[-1], "qty": 1}

    async def collector(self, rng, stop):
        """Fills a cart with the longest ids, goes on writing to it and reading it for half a minute, and buys it."""
        while not stop.is_set():
            cart, session, numbers = self.new_cart(), Session(self.fresh("s")), itertools.count(FULL)
            await self.each(lambda n: self.send(rng, "add", cart, self.longest_line(n)), range(FULL))
            until = time.monotonic() + 30
            while time.monotonic() < until and not stop.is_set():
                line = self.longest_line(next(numbers) if rng.random() < 0.8 else rng.randrange(FULL))
                op, body = rng.choices([("add", line), ("remove", {"id": line["id"]}), ("view", {})], [16, 3, 1])[0]
                await self.once(rng, op, cart, body, session)
                await asyncio.sleep(rng.random() * 0.2)
            await self.send(rng, "checkout", cart, self.order(rng), session)
            await self.send(rng, "view", cart, {}, session)

    async def open_shop(self, rng):
        for sku in self.staples:
            await self.insist(rng, "price", sku, {"price_cents": rng.randint(1, 9999), "version": 0})
            await self.insist(rng, "restock", sku, {"id": "opening", "qty": OPENING_STOCK})

    async def shop(self, rate, stop):
        visits = {self.lone_shopper: 25, self.family: 6, self.rush: 2, self.walk_away: 4, self.probe: 35,
                  self.come_back: 25, self.vandal: 1, self.reprice: 2, self.hoarder: 0.03, self.watcher: 15 * self.watchers}
        rng, due = random.Random(f"{self.seed}/{self.name}"), time.monotonic()
        while not stop.is_set():
            due += rng.expovariate(rate)
            await asyncio.sleep(max(0, due - time.monotonic()))
            visit, own = rng.choices(list(visits), visits.values())[0], random.Random(rng.random())
            if len(self.tasks) < MOST_VISITS or visit == self.probe:
                self.spawn(visit(own))
        while self.tasks:
            await asyncio.sleep(0.1)

    async def each(self, work, items):
        queue = iter(list(items))

        async def drain():
            for item in queue:
                await work(item)

        await asyncio.gather(*(drain() for _ in range(self.at_once)))

    async def settle(self, rng):
        """Reads everything, learns every unknown outcome, reads again, and buys what is said to be left."""
        async def read_cart(cart):
            await self.insist(rng, "view", cart, {})

        async def buy_the_rest(sku):
            left = (await self.insist(rng, "item", sku, {}))["reply"].get("available", 0)
            for qty in (left, 1):
                if 0 < qty < 1000:
                    cart = self.new_cart()
                    await self.insist(rng, "add", cart, {"id": "a0", "sku": sku, "qty": qty})
                    await self.insist(rng, "checkout", cart, self.order(rng, declines=0))

        await self.each(read_cart, self.carts)
        await self.each(lambda request: self.insist(rng, *request), self.unsettled.values())
        await self.each(read_cart, sorted({key for op, key, _ in self.unsettled if op not in ("price", "restock")}))
        await asyncio.sleep(5.05)
        await self.each(lambda sku: self.insist(rng, "item", sku, {}), self.scarce + self.staples)
        await self.each(buy_the_rest, rng.sample(self.scarce, min(32, len(self.scarce))))


def run(name, seed, rate, gateways, path, stop, watchers=False, new_client=Client, full_carts=False):
    async def main(out):
        client, rng = new_client(gateways, out), random.Random(f"{seed}/{name}/ends")
        shoppers = Shoppers(name, seed, client, watchers)
        watch = asyncio.create_task(client.watch_own_delay())
        await shoppers.open_shop(rng)
        for n in range(2 * full_carts):
            shoppers.spawn(shoppers.collector(random.Random(f"{seed}/{name}/collector{n}"), stop))
        await shoppers.shop(rate, stop)
        await shoppers.settle(rng)
        watch.cancel()
        if shoppers.crashes:
            raise shoppers.crashes[0]

    with open(path, "w") as out:
        asyncio.run(main(out))
