"""Faults that show only when another follows them. Each is dealt only when named, and shows that it took effect."""

import asyncio
import time
from math import inf

from large_carts import filled_carts, outcomes
from outages import Outages, buy, new_orders
from provider import KEY, NEW_KEY


class Aftermath(Outages):
    def rejected_then_killed(self):
        """Checkouts find no majority of their carts, and are rejected. The carts' replicas come back only when no checkout node is left."""
        c, (a, b, _) = self.cluster, self.columns(["cart"])

        async def work(shop, rng):
            carts = await filled_carts(shop, rng, 20)
            with c.change("two cart columns paused"):
                c.pause(a + b)
            answers = await asyncio.gather(*(shop.once(rng, "checkout", cart, shop.order(rng)) for cart in carts))
            c.notes.append(f"checkouts without their carts: {outcomes(answers)}")
            with c.change("every checkout node killed"):
                c.kill(c.of("checkout"))
                c.revive(a + b)
            await asyncio.sleep(3)
            rejected = [got["key"] for got in answers if got["reply"].get("status") == "rejected"]
            for op, body in ("view", {}), ("add", {"id": "a1", "sku": shop.staples[1], "qty": 1}):
                said = outcomes(await asyncio.gather(*(shop.once(rng, op, cart, body) for cart in rejected)))
                self.expect(said.keys() <= {200}, f"carts whose checkouts were rejected answer a {op}: {said}")
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def started_without_stock(self):
        """A gateway that starts while the stock service is dead can serve carts, and must say so."""
        c, gateway = self.cluster, self.rng.choice(self.cluster.gateways)
        with c.change("every stock node killed, a gateway restarted", 3):
            c.kill([*c.of("stock"), gateway])
            c.revive([gateway])
        self.expect((status := c.nodes[gateway].healthz()) == 200, f"/healthz is 200 while stock is down: {status}")

    def late_after_a_power_cut(self):
        """One checkout column comes back late, and only once payments are open and another has died. They must be retried."""
        c, late = self.cluster, self.columns(["checkout"])[0]

        async def work(shop, rng):
            carts = await filled_carts(shop, rng, 10)
            self.blackout()
            with c.change("everything restarted but a checkout column"):
                c.revive(self.others(late))
            await asyncio.sleep(6)
            with c.change("payments withheld, a checkout column still off"):
                self.provider.withhold(1, inf)
            orders = new_orders(shop, rng, carts)
            await asyncio.gather(*(shop.once(rng, "checkout", cart, order, patience=2) for cart, order in orders.items()))
            leaders = self.one_leader_each("checkout")
            with c.change("the late column restarted, and another killed"):
                c.kill([next(name for name in shard if name not in late + leaders) for shard in c.shards["checkout"]])
                time.sleep(1)
                c.revive(late)
            await asyncio.sleep(5)
            self.provider.release()
            said = await buy(shop, rng, orders, tries=4)
            self.expect(said == {"confirmed": len(carts)}, f"recent payments are retried with a replica away: {said}")
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def use_provider(self, number):
        folder, urls = self.cluster.folder, self.provider.urls
        (folder / "cluster.toml").write_text((folder / "cluster.toml").read_text().replace(urls[1 - number], urls[number]))
        (folder / "secrets/payments_key").write_text([KEY, NEW_KEY][number])

    def new_provider(self):
        """The address and the secret change together, with payments open and no pause. Neither provider may get the other's secret.

        The old payments then cannot be sent, so the operator goes back, this time with the pause that the manual asks for."""
        c = self.cluster
        if not c.gateways or any(state["name"].startswith("new settings") for state in c.states):
            raise SystemExit("new_provider needs gateways, and a run without new_settings")
        c.wanted += ["calls at the new address", "calls with the new secret"]
        with c.change("payments withheld", 3, one_secret_each=True):
            self.provider.withhold(0.3, inf)
        self.use_provider(1)
        for n, column in enumerate(self.columns()):
            self.restart("a new provider", column + c.gateways[n::3], lambda node: None)
            self.expect(c.is_safe_to_stop(wait=20), "`status --ready` does not wait for payments to the old provider")
        with c.change("a new provider everywhere", 5):
            self.provider.release()
        with c.change("every gateway killed", 25):
            c.kill(c.gateways)
        self.use_provider(0)
        self.restart("the old provider again", c.of("checkout"), lambda node: None)

    ALL = [*Outages.ALL, rejected_then_killed, started_without_stock, late_after_a_power_cut, new_provider]
