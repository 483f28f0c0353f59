"""A lot is closed once, on just the bids that were acknowledged, and its winner is charged once."""

import json
from collections import Counter
from math import inf

from chat import ISSUER
from program import EXAMPLES, Program
from record import sure, table

BIDDERS = [f"b{n}" for n in range(41)]


def outcome(bids, reserve, barred):
    """The card, the winner and the price, or None if the lot is unsold."""
    valid = [bid for bid in bids if bid[0] >= reserve and bid[1] not in barred]
    if not valid:
        return None
    _, winner, card = max(valid)
    return card, winner, max((amount for amount, bidder, _ in valid if bidder != winner), default=reserve)


class Auction(Program):
    source = EXAMPLES / "auction/auction.calm"
    routes = {"list": ("PUT /lots/{lot}", 201, 409), "bid": ("POST /lots/{lot}/bids", 201, 409),
              "hammer": ("POST /lots/{lot}/close", 200, 402, 404, 409), "show": ("GET /lots/{lot}", 200),
              "wins": ("GET /bidders/{bidder}/wins", 200)}
    writes = ("bid", "list", "hammer")
    lies = {"show": "bids", "wins": "lots"}
    secrets = {"bidder_keys": ISSUER["key_set"](b"audit" * 7)}

    def token(self, op: str, args: dict) -> str | None:
        return ISSUER["token"](self.secrets["bidder_keys"], args["bidder"]) if op == "bid" else None

    def __init__(self, rng):
        super().__init__(rng)
        self.lots = ["l0"]

    def request(self):
        rng = self.rng
        op, lot, bidder = self.kind(list=6, bid=54, hammer=10, show=23, wins=7), rng.choice(self.lots[-25:]), rng.choice(BIDDERS)
        return self.other_body(op, {
            "list": {"lot": self.fresh()[:10] if self.chance(0.85) else lot, "reserve": rng.randint(1, 700)},
            "bid": {"lot": lot, "bidder": bidder, "amount": rng.randint(1, 1000),
                    "card": f"{self.kind(good=7, bad=3)}-{lot}-{bidder}"},
            "hammer": {"lot": rng.choice(self.lots[-30:][:12]), "attempt": self.fresh(6)},
            "show": {"lot": lot}, "wins": {"bidder": bidder}}[op])

    def other_body(self, op, args):
        return op, {**args, "barred": [bidder for bidder in BIDDERS if self.chance(0.3)]} if op == "hammer" else args

    def notice(self, a):
        if a.op == "list" and a.succeeded and a.args["lot"] not in (*self.lots, "large"):
            self.lots.append(a.args["lot"])

    def large_key(self):
        bids = [("bid", {"lot": "large", "bidder": BIDDERS[n % 41], "amount": n + 1, "card": "good-large-".ljust(32, "x")})
                for n in range(1500)]
        return [[("list", {"lot": "large", "reserve": 1})], bids, [("hammer", {"lot": "large", "attempt": "a", "barred": []})]]

    def releases(self, record):
        listed = {a.args["lot"] for a in record.successes("list")}
        return [("list", {"lot": lot, "reserve": 1}) for lot in record.values_of("lot") if lot not in listed]

    def last_requests(self, record):
        """A last close shows that no lot is still held."""
        for lot in record.values_of("lot"):
            yield "hammer", {"lot": lot, "attempt": "last", "barred": BIDDERS}
            yield "show", {"lot": lot}
        yield from (("wins", {"bidder": bidder}) for bidder in BIDDERS)

    def check(self, record):
        listings, closed = {}, {}
        for (lot, reserve), listing in record.workflows("list", "lot", "reserve").items():
            if listing.status == 201:
                record.need(lot not in listings, "listed twice", lot)
                listings[lot] = reserve, listing
        closes = record.workflows("hammer", "lot", "attempt")
        for (lot, attempt), close in closes.items():
            record.need(close.status != 404 or lot not in listings or close.t0 < listings[lot][1].t1, "a listed lot was not found", close)
            record.need(attempt != "last" or close.status == 200 or close.reply["code"] == "closed", "a lot is still held", close)
            if close.status == 200:
                record.need(lot not in closed, "closed twice", lot)
                closed[lot] = close
        for (lot, _), close in closes.items():
            if close.status == 409 and close.reply["code"] == "closed":
                record.need(lot in closed and closed[lot].t0 < close.t1, "closed by nobody", close)
        bids = record.facts("bid", "lot", "amount", "bidder", "card")
        self.check_sales(record, closed, bids, listings)
        self.check_bids(record, closed, bids)
        declined = Counter(bodies[0]["card"].split("-")[1] for bodies in record.charges.values() if bodies[0]["card"].startswith("bad"))
        record.need(declined == Counter(lot for (lot, _), close in closes.items() if close.status == 402), "not one key for each decline")

    def check_sales(self, record, closed, bids, listings):
        won, receipts = table(), set()
        for lot, close in closed.items():
            outcomes = [outcome(sure(bids[lot]), listings[lot][0], body["barred"]) for body in close.bodies]
            if close.reply == "unsold":
                record.need(None in outcomes, "unsold although there was a bid", lot, outcomes)
                continue
            sale = close.reply["sold"]
            charge = record.charges.get(sale["receipt"], [{}])[0]
            is_right = (charge.get("card"), sale["winner"], sale["price"]) in outcomes and charge["amount"] == sale["price"]
            record.need(is_right, "a wrong sale", lot, sale, charge, outcomes)
            won[sale["winner"]][lot, sale["price"]] = close.times
            receipts.add(sale["receipt"])
        for receipt, bodies in record.charges.items():
            record.need(len(bodies) == 1, "two bodies under one key", bodies)
            record.need(bodies[0]["card"].startswith("bad") or receipt in receipts, "a charge with no sale", bodies)
        record.grows("wins", "bidder", lambda reply: {(win["lot"], win["price"]) for win in reply["lots"]}, won, set)

    def check_bids(self, record, closed, bids):
        for a in record.by_op["bid"]:
            lot, bid = a.args["lot"], (a.args["amount"], a.args["bidder"], a.args["card"])
            if a.status == 409 and a.reply["code"] != "full":
                record.need(lot in closed and closed[lot].t0 < a.t1 and bid not in sure(bids[lot]), "a bid was wrongly refused", a)
        record.full_only_past(1000, "bid", "lot")
        outcomes = table()
        for lot, close in closed.items():
            bids[lot] = {bid: times for bid, times in bids[lot].items() if times[1] < inf}
            record.need(all(sent < close.t1 for sent, _ in bids[lot].values()), "a bid was taken after the close", lot)
            outcomes[lot][json.dumps(close.reply)] = close.times
        record.grows("show", "lot", lambda reply: reply["bids"], bids, len)
        record.grows("show", "lot", lambda reply: {json.dumps(reply["outcome"])} if "outcome" in reply else set(), outcomes, set)
