"""More work than the cluster can do. Each fault is dealt only when named, and shows that it took effect."""

import asyncio
import contextlib
import multiprocessing
import selectors
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import surge
from attacks import header_bomb
from client import encode
from hostile import Hostile, address
from large_carts import filled_carts, outcomes, send_through

DEPTH = 200  # Requests that each connection of a flood keeps unanswered.


def flood(door, until, op, connections, served):
    """Keeps its connections full of requests. They are about carts of its own, and are not recorded."""
    body = {"add": {"id": "a0", "sku": "flood", "qty": 1}, "view": {}, "checkout": {"id": "k", "payment_method": "pm_good"}}[op]
    request, owed, sent = encode(op, f"flood-{time.monotonic_ns():040}-%d", body, None, None), {}, 0
    while time.monotonic() < until:
        with contextlib.suppress(OSError):
            for _ in range(min(20, connections - len(owed))):
                owed[socket.create_connection(door, timeout=0.1)] = 0
        for connection in list(owed):
            try:
                connection.setblocking(False)
                if owed[connection] < DEPTH:
                    connection.sendall(b"".join(request % n for n in range(sent, sent + DEPTH)))
                    owed[connection], sent = owed[connection] + DEPTH, sent + DEPTH
                with contextlib.suppress(BlockingIOError):
                    if not (answers := connection.recv(1 << 20)):
                        raise ConnectionResetError
                    owed[connection] -= answers.count(b"HTTP/1.1 ")
                    served.value += answers.count(b"HTTP/1.1 200")
            except OSError:
                del owed[connection]
        time.sleep(0.05)


def newcomers(door, count):
    """So many connect within a second, and each asks for a cart. Gives the seconds until each was answered or refused, up to 8."""
    start, waiting, waits = time.monotonic(), {}, []
    with selectors.DefaultSelector() as selector:
        while len(waits) < count and time.monotonic() < start + 8:
            for _ in range(min(50, int(count * min(1, time.monotonic() - start)) - len(waiting) - len(waits))):
                connection = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                waiting[connection] = time.monotonic()
                connection.connect_ex(door)
                selector.register(connection, selectors.EVENT_WRITE)
            for key, _ in selector.select(0.002):
                with contextlib.suppress(OSError):
                    if key.events == selectors.EVENT_WRITE:
                        key.fileobj.send(encode("view", "newcomer", {}, None, None))
                        selector.modify(key.fileobj, selectors.EVENT_READ)
                        continue
                waits.append(time.monotonic() - waiting.pop(key.fileobj))
                selector.unregister(key.fileobj).fileobj.close()
    for connection in waiting:
        connection.close()
    return waits + [8] * len(waiting)


class Overload(Hostile):
    def pour(self, node, op, seconds, connections):
        """Gives the number of requests that got 200."""
        served = multiprocessing.RawValue("q")
        source = multiprocessing.get_context("spawn").Process(
            target=flood, args=(address(node), time.monotonic() + seconds, op, connections, served), daemon=True)
        source.start()
        source.join(seconds + 10)
        source.kill()
        return served.value

    def ballast(self, op, seconds):
        """Enough requests to fill a small node's cache, but too few at once to overload it."""
        c = self.cluster
        self.pour(c.nodes[self.rng.choice([name for name in c.gateways + c.fronts if name not in c.down])], op, seconds, 8)

    def floods(self):
        """One gateway gets all the views, adds and checkouts that it can take, and then more. Any request may be refused meanwhile,
        but in time, and nothing may be wrong. Every rule holds again when the flood is over."""
        c = self.cluster
        for op in "view", "add", "checkout":
            victim = c.nodes[self.rng.choice(c.gateways or c.fronts)]
            before = victim.metric("becalm_requests_shed_total") + victim.metric("becalm_refused_total")
            with c.change(f"an overload of {op}s"):
                c.unsure.update(c.nodes)
            with ThreadPoolExecutor() as pool:
                # A gateway takes a connection's pipelined requests in turn, so those alone seldom overload it.
                pouring = pool.submit(self.pour, victim, op, 12, 400)
                _, turned_away = surge.rates([address(victim)], op, 400, 9)
                pouring.result()
            self.expect(turned_away > 0, f"the flood of {op}s is an overload: {turned_away} a second are refused")
            refused = victim.metric("becalm_requests_shed_total") + victim.metric("becalm_refused_total") - before
            c.notes.append(f"{refused:.0f} requests were refused in an overload of {op}s")
            time.sleep(2)
            if not self.heal(10):
                return
        c.wanted.append("requests refused in an overload")
        self.expect_within_budget(c.nodes, "after the floods")

    def surges(self):
        """Every gateway gets 100,000 requests at once, and a new one for each that it refuses. Most of what the cluster serves when it is
        merely busy must still be served. Any request may be refused meanwhile, but in time, and every rule holds again when it is over."""
        c = self.cluster
        doors = [address(c.nodes[name]) for name in c.gateways + c.fronts]
        c.wanted.append("requests refused in an overload")
        for op in surge.REQUESTS:
            with c.change(f"many {op}s"):
                c.unsure.update(c.nodes)
            capacity, _ = surge.rates(doors, op, 4, 5)
            with c.change(f"an overload of {op}s"):
                pass
            served, refused = surge.rates(doors, op, 400, 10)
            self.expect(refused > capacity / 2, f"the surge of {op}s is an overload: {refused} a second are refused")
            self.expect(served > capacity / 2, f"of the {capacity} {op}s a second that can be served, a surge leaves most: {served}")
            time.sleep(2)
            if not self.heal(10):
                return
        self.expect_within_budget(c.nodes, "after the surges")

    def busy_carts(self):
        """One gateway gets 50,000 views at once of a few large carts, while their shoppers go on writing to them, and then buy half.
        Hundreds of those writes must be refused. They are never sent again, so none may appear."""
        c = self.cluster
        victim = self.rng.choice(c.gateways or c.fronts)

        async def write(shop, rng, cart, n):
            await asyncio.sleep(2 + n / 25)
            op, body = ("remove", {"id": f"a{n}"}) if n % 4 == 0 else ("add", {"id": f"b{n}", "sku": shop.staples[0], "qty": 1})
            return await send_through(shop, rng.choice([victim, rng.choice(shop.gateways)]), op, cart, body)

        async def buy(shop, rng, cart):
            await asyncio.sleep(rng.uniform(9, 12))
            await shop.once(rng, "checkout", cart, shop.order(rng))

        async def work(shop, rng):
            prefix = shop.fresh("busy")
            shop.carts += (carts := [f"{prefix}{n:012}" for n in range(4)])
            lines = [(cart, {"id": f"a{n}", "sku": shop.staples[-1], "qty": 1}) for cart in carts for n in range(250)]
            await shop.each(lambda line: shop.insist(rng, "add", *line), lines)
            with c.change("an overload of a few carts"):
                c.unsure.update(c.nodes)
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                views = pool.apply_async(surge.keep_viewing, (address(c.nodes[victim]), prefix, len(carts), 200, time.monotonic() + 14))
                buying = asyncio.gather(*(buy(shop, rng, cart) for cart in carts[:2]))
                writes = await asyncio.gather(*(write(shop, rng, cart, n) for cart in carts for n in range(250)))
                await buying
                c.notes.append(f"views of the busy carts: {dict(await asyncio.to_thread(views.get, 30))}")
                pool.close()
                await asyncio.to_thread(pool.join)
            said = Counter(got["status"] for got in writes)
            self.expect(min(said[200], said[503]) >= 100, f"at least 100 writes to the busy carts are taken, and 100 refused: {dict(said)}")
            await asyncio.sleep(2)
            await asyncio.to_thread(self.heal, 10)

        self.visit(work)
        self.expect_within_budget(c.nodes, "after the busy carts")

    def newcomers_in_a_flood(self):
        """Thousands connect at once to a gateway that has no time to spare. Each may be refused, but none may be left waiting."""
        c = self.cluster
        victim = c.nodes[self.rng.choice(c.gateways or c.fronts)]
        with c.change("an overload of views, and of new connections"):
            c.unsure.update(c.nodes)
        with ThreadPoolExecutor() as pool:
            pool.submit(self.pour, victim, "view", 20, 1500)
            time.sleep(10)
            waits = newcomers(address(victim), 6000)
        late = sum(wait > 2 for wait in waits)
        self.expect(not late, f"newcomers are answered or refused within 2 s: {late} were not, and the slowest took {max(waits):.1f} s")
        time.sleep(2)
        self.heal(10)

    def busy_beside_a_bomb(self):
        """A gateway that is busy must serve nearly as much while one connection sends it headers that are costly to decode."""
        c = self.cluster
        victim = c.nodes[self.rng.choice(c.gateways or c.fronts)]
        with c.change("many views"):
            c.unsure.update(c.nodes)
        alone = self.pour(victim, "view", 8, 6)
        attacker = multiprocessing.get_context("spawn").Process(
            target=header_bomb, args=(address(victim), time.monotonic() + 9), daemon=True)
        attacker.start()
        beside = self.pour(victim, "view", 8, 6)
        attacker.kill()
        self.expect(beside > alone * 2 / 3, f"of the {alone} views that were served alone, most are served beside a bomb: {beside}")

    def slow_provider(self):
        """Thousands check out at once while every payment takes 4 s. No cart may be held for long before its payment begins."""
        c = self.cluster

        async def watch(shop, rng, cart):
            await asyncio.sleep(1)
            for _ in range(10):
                if (await shop.once(rng, "add", cart, {"id": "a1", "sku": shop.staples[1], "qty": 1}))["status"] != 504:
                    break

        async def work(shop, rng):
            carts = await filled_carts(shop, rng, 6000)
            with c.change("an overload of the provider", only_the_provider_is_slow=True):
                self.provider.delay.value = 4
            paying, watching = [], []
            for n, cart in enumerate(carts):
                paying.append(asyncio.create_task(shop.once(rng, "checkout", cart, shop.order(rng))))
                if n % 50 == 0:
                    watching.append(asyncio.create_task(watch(shop, rng, cart)))
                    await asyncio.sleep(0.025)
            c.notes.append(f"checkouts at a slow provider: {outcomes(await asyncio.gather(*paying))}")
            await asyncio.gather(*watching)
            self.provider.delay.value = 0
            await asyncio.sleep(10)
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)
        self.expect_within_budget(c.nodes, "after a slow provider")

    ALL = [*Hostile.ALL, floods, surges, busy_carts, newcomers_in_a_flood, busy_beside_a_bomb, slow_provider]
