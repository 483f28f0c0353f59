"""Workflows keep to a `limit`, `full` stores nothing, and a purchase has just the acknowledged items. See basket.calm."""

from pathlib import Path

from program import Program
from record import maybe, table

LIMIT = 20


class Basket(Program):
    source = Path(__file__).with_suffix(".calm")
    routes = {"add": ("PUT /baskets/{basket}/{item}", 200, 409, 413), "show": ("GET /baskets/{basket}", 200),
              "buy": ("POST /baskets/{basket}", 200, 402, 409)}
    writes, waits = ("add", "buy"), ("add",)
    lies = {"show": "items", "buy": "items"}

    def request(self):
        op, basket = self.kind(add=85, show=12, buy=3), self.recent("b", 2, 6, 0.2)
        card = f"{'bad' if basket == 'bhot' else self.kind(bad=9, good=1)}-{self.fresh()}"
        return op, {"basket": basket, **{"add": {"item": self.rng.randrange(10**6)}, "buy": {"card": card}}.get(op, {})}

    def last_requests(self, record):
        return [(op, {"basket": basket, "card": "good-last"}) for basket in record.values_of("basket") for op in ("buy", "show")]

    def check(self, record):
        adds, items, tried, bought = record.workflows("add", "basket", "item"), table(), table(), {}
        for (basket, item), add in adds.items():
            tried[basket][item] = add.times
            if add.status == 200:
                items[basket][item] = add.times
        for basket, some in items.items():
            record.need(len(some) <= 3 * LIMIT, "more items than the replicas can have admitted", basket, len(some))
        record.grows("show", "basket", lambda reply: set(reply["items"]), items, set)
        for (basket, card), buy in record.workflows("buy", "basket", "card").items():
            if buy.status == 200:
                record.need(bought.setdefault(basket, buy) is buy, "bought twice", basket)
                record.need(set(buy.reply["items"]) == set(items[basket]), "not just the acknowledged items were bought", basket, buy)
                charge = [{"card": card, "amount": len(buy.reply["items"])}]
                record.need(record.charges.get(buy.reply["receipt"]) == charge, "a wrong charge", buy)
        receipts = {buy.reply["receipt"] for buy in bought.values()}
        for receipt, bodies in record.charges.items():
            record.need(bodies[0]["card"].startswith("bad") or receipt in receipts, "a charge with no purchase", bodies)
        for (basket, _), add in adds.items():
            record.need(add.status != 409 or basket in bought and bought[basket].t0 < add.t1, "sealed by nobody", add)
            record.need(add.status != 413 or len(maybe(tried[basket], add.t1)) > LIMIT, "full too soon", add)
        for basket in record.values_of("basket"):
            record.need(basket in bought, "a basket could not be bought at the end", basket)
