"""Carts that are very large or very busy. Each fault is dealt only when named, and shows that it took effect."""

import asyncio
import random
import time
from collections import Counter

from client import NOT_FINAL, UNKNOWN, Client
from courtesy import Courtesy
from shoppers import FULL, Shoppers


def outcomes(attempts):
    return dict(Counter(a["reply"].get("reason") or a["reply"].get("status") or a["status"] for a in attempts))


async def send_through(shop, gateway, op, cart, body, client=None, **options):
    """One attempt at a gateway of our choice. If its outcome is unknown, it is sent again when the visit is settled."""
    got = await (client or shop.client).attempt(gateway, op, cart, body, **options)
    if got["status"] in UNKNOWN and op != "view":
        shop.unsettled[op, cart, repr(body)] = op, cart, body
    return got


async def filled_carts(shop, rng, count, sku=None):
    """New carts, each with one line."""
    carts = [shop.new_cart() for _ in range(count)]
    await shop.each(lambda cart: shop.insist(rng, "add", cart, {"id": "a0", "sku": sku or shop.staples[0], "qty": 1}), carts)
    return carts


class GatedClient(Client):
    """While its gate is shut, it gets each attempt ready and sends none. So thousands can go out within moments."""

    def __init__(self, *given):
        super().__init__(*given)
        self.gate = asyncio.Event()
        self.gate.set()

    async def connect(self, gateway, entry):
        connection = await super().connect(gateway, entry)
        if not self.gate.is_set():
            await self.gate.wait()
            entry["t0"] = time.monotonic()
        return connection


class LargeCarts(Courtesy):
    def visit(self, work, new_client=Client):
        """Runs `work(shop, rng)` with shoppers of its own, and settles them. Their record is checked like any other.

        `work` must leave the cluster healed."""
        c, name, rng = self.cluster, f"wy{next(self.numbers)}", random.Random(self.rng.random())
        doors = {name: node.door.netloc for name, node in c.nodes.items() if name in (*c.gateways, *c.fronts, c.spare)}

        async def main(out):
            shop = Shoppers(name, None, new_client(doors, out))
            shop.staples[-1] = shop.staples[-1].ljust(64, "_")
            watch = asyncio.create_task(shop.client.watch_own_delay())
            await shop.open_shop(rng)
            await work(shop, rng)
            await shop.settle(rng)
            watch.cancel()

        with open(c.folder.with_name(f"{name}.jsonl"), "w") as out:
            asyncio.run(main(out))

    def overfull_carts(self):
        """Each gateway is left with one replica just as it has found room for a cartful of the largest lines. The cart is then read and bought."""
        c = self.cluster
        if len(c.gateways) != c.replicas or len(c.shards["cart"]) > 1:
            raise SystemExit("overfull_carts needs gateways, and one shard of carts")
        c.wanted.append("views of sealed carts that are past their limit")
        sides, sizes = list(zip(c.gateways, c.shards["cart"][0])), []

        async def work(shop, rng):
            cart = shop.new_cart()
            # So that the connections are open, and the adds arrive before a gateway knows that it is cut off.
            await asyncio.gather(*(send_through(shop, gateway, "view", cart, {}) for gateway, _ in sides for _ in range(FULL)))
            shop.client.gate.clear()
            adds = asyncio.gather(*(send_through(shop, gateway, "add", cart, shop.longest_line(n * len(sides) + place))
                                    for n in range(FULL) for place, (gateway, _) in enumerate(sides)))
            await asyncio.sleep(0.3)
            with c.change("the gateways paused, while the adds arrive"):
                c.pause(c.gateways)
            shop.client.gate.set()
            await asyncio.sleep(0.4)
            with c.change("the cart replicas paused, while every add asks them for room", 0.05):
                c.pause(c.of("cart"))
                c.revive(c.gateways)
            with c.change("the gateways paused, while every add is told that there is room", 0.05):
                c.pause(c.gateways)
                c.revive(c.of("cart"))
            with c.change("each gateway has one cart replica, and each of those is alone"):
                c.cut(*((side, sum(sides[n + 1:], ())) for n, side in enumerate(sides[:-1])))
                c.revive(c.gateways)
            await adds
            await asyncio.to_thread(self.heal, 7)
            lines = (await shop.insist(rng, "view", cart, {}))["reply"].get("lines", [])
            sizes.append(len(lines))
            await shop.insist(rng, "add", cart, shop.longest_line(10**6))
            await shop.insist(rng, "checkout", cart, shop.order(rng, declines=1))
            await shop.insist(rng, "checkout", cart, shop.order(rng, declines=0))
            for gateway, _ in sides:
                await send_through(shop, gateway, "view", cart, {})
            shop.at_once = 3  # More would overload this one key, whose requests may then be refused.

        for _ in range(2):
            time.sleep(3)
            self.visit(work, GatedClient)
        self.expect(max(sizes, default=0) > 2 * FULL, f"racing adds leave a cart with over twice its limit: {sizes} lines")

    def just_filled(self) -> None:
        """A replica misses a cart's last facts, for too short a time to be missed itself, and no peer can repair it. New lines
        must get 413 at once: beside that replica, and just as one of the full ones goes silent."""
        c = self.cluster
        if not c.gateways or len(c.shards["cart"]) > 1:
            raise SystemExit("just_filled needs gateways, and one shard of carts")

        async def add(shop, rng, cart, numbers):
            return outcomes(await asyncio.gather(*(shop.once(rng, "add", cart, shop.longest_line(n)) for n in numbers)))

        async def work(shop, rng):
            for stale, silent, *_ in (rng.sample(c.shards["cart"][0], c.replicas) for _ in range(4)):
                cart, peers = shop.new_cart(), [name for name in c.shards["cart"][0] if name != stale]
                await shop.each(lambda n: shop.insist(rng, "add", cart, shop.longest_line(n)), range(FULL - 10))
                with c.change("a cart replica cut off for a moment"):
                    c.cut(([stale], self.others([stale])))
                self.expect((said := await add(shop, rng, cart, range(FULL - 10, FULL))) == {200: 10}, f"a cart is filled: {said}")
                with c.change("a cart replica cut off from its peers"):
                    c.cut(([stale], peers))
                said = await add(shop, rng, cart, range(FULL, FULL + 20))
                with c.change("a cart replica cut off from its peers, and one of those paused"):
                    c.pause([silent])
                beside_one = await add(shop, rng, cart, range(FULL + 20, FULL + 40))
                self.expect(said == beside_one == {413: 20}, f"a cart that has just filled says so: {said}, and then {beside_one}")
                await asyncio.to_thread(self.heal, 3)

        self.visit(work)

    def queued_checkouts(self):
        """Thousands of checkouts of one cart at once, with nothing failing: of an empty cart, and of one whose cards are declined."""
        async def check_out(shop, rng, cart):
            order = shop.order(rng, declines=1)
            for _ in range(5):
                if (got := await shop.once(rng, "checkout", cart, order))["status"] not in NOT_FINAL:
                    break
            return got

        async def work(shop, rng):
            for cart, count in (shop.new_cart(), 3000), (*await filled_carts(shop, rng, 1), 600):
                await asyncio.sleep(6)
                said = outcomes(await asyncio.gather(*(check_out(shop, rng, cart) for _ in range(count))))
                self.expect(said.keys() & {"empty_cart", "contended"}, f"{count} checkouts of one cart are answered: {said}")
                await shop.insist(rng, "add", cart, {"id": "a1", "sku": shop.staples[1], "qty": 1})

        self.visit(work)

    ALL = [*Courtesy.ALL, overfull_carts, just_filled, queued_checkouts]
