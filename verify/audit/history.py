"""A record, indexed for checking: what was certainly stored by some time, and what could have been."""

import bisect
import json
from collections import defaultdict, namedtuple
from itertools import combinations
from math import inf

from client import NEVER_SENT, NOT_FINAL
from shoppers import FULL

STORED_NOTHING = (NEVER_SENT, 400, 401, 404, 413, 503)
APART = "apart"  # It begins the names of carts that a fault judges by itself, since they are in no shopper's record.
RECOVERY = 5  # Seconds after a fault's end in which the cluster is not yet held to "while nothing is failing".

Finding = namedtuple("Finding", "rule key why evidence timed", defaults=[False])


def read_lines(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def lower(times, key, t):
    times[key] = min(times.get(key, inf), t)


def fact_of(attempt):
    body = attempt["body"]
    return ("line", body["id"], body["sku"], body["qty"]) if attempt["op"] == "add" else ("removal", body["id"])


def facts_in(lines):
    return ({("line", line["id"], line["sku"], line["qty"]) for line in lines}
            | {("removal", line["id"]) for line in lines if line["removed"]})


def missing_from(lines, facts):
    """The facts that these lines fail to show. A removal shows only on the lines that have its id."""
    shown, live = facts_in(lines), {line["id"] for line in lines if not line["removed"]}
    return [fact for fact in facts if (fact[1] in live if fact[0] == "removal" else fact not in shown)]


def order_in(attempt):
    if attempt["status"] == 200 and attempt["reply"].get("status") == "confirmed":
        return attempt["reply"]
    return attempt["reply"].get("order")


def tells_sealed(attempt):
    return attempt["status"] == 409 or order_in(attempt) is not None


def facts_told(attempt):
    if attempt["status"] != 200:
        return set()
    if attempt["op"] in ("add", "remove"):
        return {fact_of(attempt)}
    return facts_in(attempt["reply"].get("lines", []))


class Checkout:
    def __init__(self, cart, id, attempts, calls):
        self.cart, self.id, self.attempts = cart, id, attempts
        self.calls = [call for call in calls if call["event"] != "never_came"]
        # When an operator was told to decline it, because the provider had had no call of it.
        self.refusals = [call["t"] for call in calls if call["event"] == "never_came"]
        self.live = [a for a in attempts if a["status"] not in STORED_NOTHING]
        self.finals = sorted((a for a in self.live if a["status"] not in NOT_FINAL), key=lambda a: a["t1"])
        self.start = min((a["t0"] for a in self.live), default=inf)
        self.end = self.finals[0]["t1"] if self.finals else inf
        self.reply = self.finals[0]["reply"] if self.finals else {}
        self.charges = [call for call in calls if call["event"] == "charged"]
        self.charged = self.charges[0]["t"] if self.charges else inf

    def bodies(self):
        """The bodies that may be the one that counted."""
        bodies = [a["body"] for a in self.live if a["t0"] < self.end]
        if self.calls:
            return [b for b in bodies if b["payment_method"] == self.calls[0]["form"].get("payment_method")]
        return bodies

    def may_want(self):
        wanted = defaultdict(int)
        for _, _, sku, qty in self.cart.live_lines(self.start, self.end)[1]:
            wanted[sku] += qty
        return wanted


class Cart:
    def __init__(self, key, attempts, calls):
        self.key, self.attempts = key, attempts
        self.known, self.possible = {}, {}  # For each fact: when it was first told, and first able to be stored.
        self.sealed = min((a["t1"] for a in attempts if tells_sealed(a)), default=inf)
        self.orders = [order for order in map(order_in, attempts) if order]
        by_id = {id: [] for id in calls}
        for attempt in attempts:
            for fact in facts_told(attempt):
                lower(self.known, fact, attempt["t1"])
            if attempt["op"] == "checkout":
                by_id.setdefault(attempt["body"]["id"], []).append(attempt)
            elif attempt["op"] != "view" and attempt["status"] not in STORED_NOTHING:
                lower(self.possible, fact_of(attempt), attempt["t0"])
        self.checkouts = {id: Checkout(self, id, tries, calls.get(id, [])) for id, tries in by_id.items()}

    def live_lines(self, start, end):
        """The lines that were there, not removed, for certain all through this time; and those that may have been."""
        def lines(added, added_by, removed, removed_by):
            return {fact for fact, t in added.items()
                    if fact[0] == "line" and t < added_by and removed.get(("removal", fact[1]), inf) >= removed_by}

        return lines(self.known, start, self.possible, end), lines(self.possible, end, self.known, start)


class Item:
    def __init__(self, attempts=()):
        self.attempts = attempts
        self.sales = []  # (checkout, units)
        self.claims = []  # (checkout, the most units that it can have wanted)
        self.known = {"price": {}, "restock": {}}
        self.possible = {"price": {}, "restock": {}}
        for a in attempts:
            if a["op"] != "item" and a["status"] not in STORED_NOTHING:
                body = a["body"]
                fact = (body["version"], body["price_cents"]) if a["op"] == "price" else (body["id"], body["qty"])
                lower(self.possible[a["op"]], fact, a["t0"])
                if a["status"] == 200:
                    lower(self.known[a["op"]], fact, a["t1"])

    def least_restocked(self, t):
        return sum(qty for (_, qty), since in self.known["restock"].items() if since < t)

    def most_restocked(self, t):
        return sum(qty for (_, qty), since in self.possible["restock"].items() if since < t)

    def sold(self, t):
        return sum(units for checkout, units in self.sales if checkout.charged < t)

    def known_price(self, t):
        return max((price for price, since in self.known["price"].items() if since < t), default=None)

    def allowed_prices(self, start, end):
        floor = self.known_price(start) or (0, 0)
        return {price[1] for price, since in self.possible["price"].items() if since < end and price >= floor}


class World:
    """The faults. A state holds from the moment that it was fully in force until the next change began."""

    def __init__(self, timeline):
        self.roles, self.shards, self.states = timeline["roles"], timeline["shards"], timeline["states"]
        self.starts = [state["from"] for state in self.states]
        self.retry_for, self.polls = timeline.get("retry_for"), timeline.get("polls", [])
        self.recoveries, self.slow_fsyncs = timeline.get("recoveries", []), timeline.get("slow_fsyncs", [])
        self.judges_full_carts = timeline.get("judges_full_carts")
        self.judges_caching = timeline.get("judges_caching")  # Not where the first release has given some of the answers.
        self.majority = len(self.shards["cart"][0]) // 2 + 1 if self.shards.get("cart") else 2

    def at(self, t):
        return self.states[max(0, bisect.bisect(self.starts, t) - 1)]

    def steady(self, start, end):
        state = self.at(start)
        return state if state["from"] <= start and end <= state["to"] else None

    def during(self, start, end):
        """Every state that can have been in force, if only in part, in this time."""
        first, last = (max(0, bisect.bisect(self.starts, t) - 1) for t in (start, end))
        return self.states[first:last + 1 + (end > self.states[last]["to"])]

    def calm(self, start, end):
        state = self.steady(start - RECOVERY, end)
        return bool(state) and state["name"] == "calm"

    def reached(self, state, gateway, role, unsure_count):
        """For each shard of the role, how many replicas this gateway can talk to."""
        def counts(node):
            cut = [gateway, node] in state["cuts"] or [node, gateway] in state["cuts"]
            unsure = node in state["unsure"] or (cut and state["one_way"])
            return node not in state["down"] and (unsure_count if unsure else not cut)

        return [sum(map(counts, shard)) for shard in state.get("shards", self.shards)[role]]

    def quorate(self, role, start, end):
        """Whether each shard of the role had a majority of sound replicas in touch with each other, at all of these times."""
        def sound(state, a, b):
            cut = [a, b] in state["cuts"] or [b, a] in state["cuts"]
            return not cut and not {a, b} & {*state["down"], *state["unsure"]}

        return all(any(all(sound(state, *pair) for pair in combinations(some, 2)) for some in combinations(shard, self.majority))
                   for state in self.during(start, end) for shard in state.get("shards", self.shards)[role])

    def touched(self, start, end):
        return {node for state in self.during(start, end)
                for node in state["down"] + state["unsure"] + sum(state["cuts"], [])}

    def untouched(self, role, start, end):
        return not any(role in self.roles[node].split("+") for node in self.touched(start, end))

    def only_hubs_fail(self, start, end):
        """Whether one fault held all this time, and nothing but hubs had failed for a while before it."""
        def of_hubs(state):
            parts = [[node] for node in state["down"] + state["unsure"]] + state["cuts"]
            return all(any(self.roles[node] == "hub" for node in part) for part in parts)

        state = self.steady(start, end)
        return (bool(state) and bool(state["down"] or state["cuts"])
                and all(map(of_hubs, self.during(start - RECOVERY, end))))

    def excuses_as_full(self, cart, a):
        """Whether this is a write to a cart that may be full, just after a replica may have gone silent. See the known issues."""
        return (a["op"] in ("add", "remove") and a["status"] in (413, 504) and len(cart.possible) >= FULL
                and not self.steady(a["t0"] - 1.2, a["t1"]) and not self.judges_full_carts)

    def recovered(self, role, start, end):
        """Whether some shard of the role was forced to recover in this time."""
        return any(start < it["t"] < end and role in self.roles[it["node"]].split("+") for it in self.recoveries)

    def serves_first(self, start, end):
        """Whether every gateway had been told to serve the first edition, at all of these times."""
        return all(state.get("serves_first") for state in self.during(start, end))

    def had_quiet_spell(self, start, end):
        return any(state["name"] == "calm" and min(end, state["to"]) - max(start, state["from"]) >= RECOVERY
                   for state in self.during(start, end))


class History:
    def __init__(self, entries, ledger, timeline):
        self.world = World(timeline)
        self.stalls = [e for e in entries if e["op"] == "stall"]
        self.attempts = sorted((e for e in entries if e["op"] != "stall"), key=lambda a: a["t0"])
        carts, items, calls = defaultdict(list), defaultdict(list), defaultdict(dict)
        for a in self.attempts:
            if "expect" not in a:
                (items if a["op"] in ("item", "price", "restock") else carts)[a["key"]].append(a)
        for call in ledger:
            cart, _, id = call["form"].get("description", "").partition("/")
            calls[cart].setdefault(id, []).append(call)
        self.carts = {key: Cart(key, carts[key], calls[key]) for key in sorted({*carts, *calls})}
        self.items = defaultdict(Item, {key: Item(attempts) for key, attempts in items.items()})
        for cart in self.carts.values():
            for checkout in cart.checkouts.values():
                for sku, units in checkout.may_want().items() if checkout.live else ():
                    self.items[sku].claims.append((checkout, units))
            for order in cart.orders[:1]:
                for line in order["lines"]:
                    if not line["removed"] and order["id"] in cart.checkouts:
                        self.items[line["sku"]].sales.append((cart.checkouts[order["id"]], line["qty"]))

    def own_delay(self, start, end):
        """For how long in this time the recording process was itself behind."""
        first = bisect.bisect(self.stalls, start, key=lambda stall: stall["t1"])
        last = bisect.bisect(self.stalls, end, key=lambda stall: stall["t0"])
        return sum(min(end, stall["t1"]) - max(start, stall["t0"]) for stall in self.stalls[first:last])
