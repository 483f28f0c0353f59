"""Long outages, and sick disks. Each fault is dealt only when named, and shows that it took effect."""

import asyncio
import subprocess
import time
from math import inf
from pathlib import Path

import rush
from client import NOT_FINAL
from cluster import ROLES
from hostile import address
from large_carts import filled_carts, outcomes
from overload import Overload

RUSH = 300_000  # Checkouts.


async def buy(shop, rng, orders, tries=3):
    """Counts the last answers to these checkouts, which are given by their carts."""
    async def one(cart, order):
        for _ in range(tries):
            if (got := await shop.once(rng, "checkout", cart, order))["status"] not in NOT_FINAL:
                break
            await asyncio.sleep(0.5)
        return got

    return outcomes(await asyncio.gather(*(one(*checkout) for checkout in orders.items())))


def new_orders(shop, rng, carts):
    return {cart: shop.order(rng, declines=0) for cart in carts}


class Outages(Overload):
    def shard_down_for_long(self):
        """One shard of carts is dead for most of a minute, while its shoppers try again and again. The others' carts must be served."""
        c = self.cluster
        if len(c.shards["cart"]) < 2:
            raise SystemExit("shard_down_for_long needs two shards of each role")

        async def keep_trying(shop, rng, cart, until):
            while time.monotonic() < until:
                await asyncio.gather(shop.once(rng, "checkout", cart, shop.order(rng, declines=1)), asyncio.sleep(2))

        async def work(shop, rng):
            carts, line = await filled_carts(shop, rng, 2400), {"id": "a1", "sku": shop.staples[1], "qty": 1}
            with c.change("one cart shard killed"):
                c.kill(self.rng.choice(c.shards["cart"]))
            await asyncio.sleep(3)
            added = await asyncio.gather(*(shop.once(rng, "add", cart, line) for cart in carts))
            spared, lost = ([a["key"] for a in added if (a["status"] == 200) == so] for so in (True, False))
            self.expect(min(len(spared), len(lost)) > 200, f"{len(spared)} carts are served, and {len(lost)} are not")
            await asyncio.gather(*(keep_trying(shop, rng, cart, time.monotonic() + 35) for cart in lost))
            added = outcomes(await asyncio.gather(*(shop.once(rng, "add", cart, {**line, "id": "a2"}) for cart in spared[:40])))
            self.expect(added == {200: 40}, f"the other shards' carts take adds: {added}")
            said = await buy(shop, rng, new_orders(shop, rng, spared[:40]))
            self.expect(said == {"confirmed": 40}, f"the other shards' carts are bought: {said}")
            self.expect_within_budget(c.nodes, "with a shard down for long")
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def stock_down_for_long(self):
        """One shard of stock is dead for long, and then has no leader, so that its prices can be read but its units not taken.
        Thousands of carts want its items. Carts with other items must be bought."""
        c = self.cluster
        if len(c.shards["stock"]) < 2:
            raise SystemExit("stock_down_for_long needs two shards of stock")
        a, b, *rest = shard = self.rng.choice(c.shards["stock"])

        async def work(shop, rng):
            with c.change(f"one stock shard {name}", 3):
                harm()
            read = await asyncio.gather(*(shop.once(rng, "item", sku, {}) for sku in shop.staples))
            spared, lost = ([got["key"] for got in read if (got["status"] == 200) == so] for so in (True, False))
            if self.expect(spared and lost, f"{len(spared)} items are served, and {len(lost)} are not"):
                for n in range(8):
                    orders = new_orders(shop, rng, await filled_carts(shop, rng, 1000, lost[n % len(lost)]))
                    await asyncio.gather(*(shop.once(rng, "checkout", *checkout, patience=4) for checkout in orders.items()))
                said = await buy(shop, rng, new_orders(shop, rng, await filled_carts(shop, rng, 40, spared[0])))
                self.expect(said == {"confirmed": 40}, f"with a stock shard {name}, the other shards' items are bought: {said}")
                self.expect_within_budget(c.nodes, f"with a stock shard {name}")
            await asyncio.to_thread(self.heal, 5)

        for name, harm in ("killed", lambda: c.kill(shard)), ("cut apart", lambda: c.cut(([a], [b, *rest]), ([b], rest))):
            self.visit(work)

    def provider_down_for_long(self):
        """No payment is settled for over a minute, while thousands more begin. All must then finish by themselves."""
        c = self.cluster
        c.wanted.append("payments that settled after over a minute")

        async def work(shop, rng):
            carts = await filled_carts(shop, rng, 3000)
            with c.change("the provider down"):
                self.provider.withhold(1, inf)
            for n in range(0, len(carts), 50):
                await asyncio.gather(asyncio.sleep(1.1), *(shop.once(rng, "checkout", cart, shop.order(rng), patience=0.5)
                                                           for cart in carts[n:n + 50]))
            self.expect_within_budget(c.nodes, "with the provider down for long")
            with c.change("the provider back"):
                self.provider.release()
            await asyncio.to_thread(self.soon, lambda: len(c.workflows()) < 100, "the payments finish by themselves", 70)
            await asyncio.to_thread(c.wait_until_healthy)
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def provider_down_in_a_rush(self):
        """The provider refuses connections while hundreds of thousands check out. Their carts are not recorded, and it declines
        them at once when it is back. No node may grow with them, and each call must be retried within a minute."""
        c, port = self.cluster, self.provider.listeners[0].getsockname()[1]

        def waiting():
            return max(c.nodes[name].metric("becalm_workflows_in_flight ") for name in c.of("checkout"))

        async def stock_up(shop, rng):
            await shop.insist(rng, "price", rush.SKU, {"price_cents": 1, "version": 0})
            await shop.insist(rng, "restock", rush.SKU, {"id": "opening", "qty": 10**9})

        self.visit(stock_up)
        with c.change("the provider refuses connections, in an overload"):
            c.filter([f"ip daddr 127.0.0.1 tcp dport {port} reject with tcp reset"])
            c.unsure.update(c.nodes)
        with rush.shoppers([address(c.nodes[name]) for name in c.gateways + c.fronts]):
            self.soon(lambda: waiting() > RUSH, f"{RUSH} checkouts wait for the provider", 150)
        self.expect_within_budget(c.nodes, f"with {waiting():.0f} checkouts waiting")
        with c.change("the provider back"):
            c.filter([])
        start = time.monotonic()
        self.soon(lambda: waiting() < 1000, "the payments of a rush finish within 70 s", 70)
        c.notes.append(f"{waiting():.0f} were left after {time.monotonic() - start:.0f} s")
        self.soon(lambda: waiting() < 1000, "the payments of a rush finish", 150)

    def fit_sick_disks(self):
        c, library = self.cluster, self.cluster.folder / "disk.so"
        if library.exists():
            return
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("disk.c")], check=True)
        for name in c.of(*ROLES):
            c.nodes[name].environment = {"LD_PRELOAD": str(library), "AUDIT_DISK": str(c.folder / f"{name}.disk")}
        self.roll("disks that can be made sick")

    def sicken(self, names, milliseconds=0, stuck=False):
        c = self.cluster
        for name in names:
            (c.folder / "next.disk").write_text(f"{milliseconds} {stuck:d}")
            (c.folder / "next.disk").rename(c.folder / f"{name}.disk")
        c.unsure.update(names)

    def expect_purchases(self, when):
        async def work(shop, rng):
            said = await buy(shop, rng, new_orders(shop, rng, await filled_carts(shop, rng, 10)))
            self.expect(said == {"confirmed": 10}, f"carts are bought {when}: {said}")
            self.sicken(self.cluster.unsure.copy())
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def slow_disks(self):
        """The leaders' disks are slow. Then all the disks of checkouts are very slow, and their leaders restart."""
        c = self.cluster
        self.fit_sick_disks()
        slow = self.one_leader_each("checkout", "stock") + self.columns(["cart"])[0]
        with c.change("the leaders' disks slow", 8, data_is_whole=True):
            self.sicken(slow, 200)
        self.expect(not set(slow) & set(self.leaders("checkout", "stock")), "no slow disk leads")
        self.expect_purchases("with one slow disk in each shard")
        with c.change("every checkout disk very slow", 5, data_is_whole=True):
            self.sicken(c.of("checkout"), 620)
        self.restart("every checkout disk very slow", self.one_leader_each("checkout"), lambda node: None)
        self.soon(lambda: len(self.leaders("checkout")) == c.groups * len(c.shards["checkout"]), "slow disks elect leaders", 30)
        self.expect_purchases("after an election on very slow disks")

    def leaders_silenced(self):
        """The leaders of checkouts, and then those of the stock, fail in each way that leaves their connections open."""
        c = self.cluster
        self.fit_sick_disks()
        for role in "checkout", "stock":
            for how, harm in (("paused", c.pause), ("cut off", lambda side: c.cut((side, self.others(side)))),
                              ("on slow disks", lambda side: self.sicken(side, 200)), ("on failed disks", lambda side: self.sicken(side, -1))):
                self.heal(6)
                victims, name = self.one_leader_each(role), f"the {role} leaders {how}"
                c.wanted.append(f"requests with {name}")
                with c.change(name, 4, silent_leader=True):
                    harm(victims)
                self.sicken(victims)
                if how == "on failed disks":
                    self.expect(self.raised("becalm_disk_failed", victims) == victims, f"{name} say so")
                    self.restart("disks that had failed", victims, lambda node: None)

    def idle_slow_disks(self):
        """Elections on very slow disks, with no load. Nothing then varies the time that a vote takes, so none is won by luck."""
        c = self.cluster
        self.fit_sick_disks()
        with c.change("every gateway killed, every checkout disk very slow", 15, data_is_whole=True):
            c.kill(c.gateways)
            time.sleep(5)
            self.sicken(c.of("checkout"), 620)
        for _ in range(3):
            self.restart("idle disks that are very slow", self.one_leader_each("checkout"), lambda node: None)
            if not self.soon(lambda: len(self.leaders("checkout")) == c.groups * len(c.shards["checkout"]), "idle disks elect leaders", 30):
                break
        self.sicken(c.of("checkout"))

    def stuck_disks(self):
        """The leaders' stores stop syncing, though their logs go on, and enough is then written to fill their caches."""
        c = self.cluster
        if c.budget() > 16 << 20:
            raise SystemExit("stuck_disks needs a --memory of 16MiB")
        self.fit_sick_disks()
        with c.change("the leaders' stores stuck", data_is_whole=True):
            self.sicken(self.one_leader_each("checkout", "stock") + self.columns(["cart"])[0], stuck=True)
        self.ballast("checkout", 30)
        time.sleep(10)
        self.expect_purchases("with one stuck store in each shard")

    ALL = [*Overload.ALL, shard_down_for_long, stock_down_for_long, provider_down_for_long, provider_down_in_a_rush, slow_disks,
           leaders_silenced, idle_slow_disks, stuck_disks]
