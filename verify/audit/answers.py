"""The rules about what may be answered. A finding here is a wrong answer, however slow the machine was."""

from collections import defaultdict
from math import inf

from client import NEVER_SENT, NO_ANSWER
from history import Finding, fact_of, facts_in, facts_told, missing_from, tells_sealed

CODES = {400: "invalid", 401: "unauthorized", 404: "not_found", 409: "cart_sealed", 413: "too_large",
         500: "lost", 503: "refused", 504: "unknown"}
STATUSES = {"add": (409, 413), "remove": (409, 413), "checkout": (409,), "item": (404,)}


def may_be_lost(history, a):
    """Whether this is of a checkout that was in flight when its role was forced to recover. The survivor may have logged its rejection
    and not the commit of that. The rules `final` and `reason` still hold, so no answer that was told may be lost, and none after a call."""
    checkout = a["op"] == "checkout" and "expect" not in a and history.carts[a["key"]].checkouts[a["body"]["id"]]
    return bool(checkout) and history.world.recovered("checkout", checkout.start, checkout.end)


def form(history):
    for a in history.attempts:
        status, reply, headers = a["status"], a["reply"], a.get("headers")
        if status in (NEVER_SENT, NO_ANSWER):
            continue
        if a.get("may_be_cached") and history.world.judges_caching:
            yield Finding("no-store", a["key"], "an answer lacks `Cache-Control: no-store`", a)
        fitting = (503, 504, *([a["expect"]] if "expect" in a else [200, *STATUSES.get(a["op"], ())]))
        if status not in fitting and not (status == 500 and may_be_lost(history, a)):
            yield Finding("form", a["key"], f"the status {status} does not fit the request", a)
        elif status != 200 and not (
                reply.get("status") == status and reply.get("code") == CODES[status] and reply.get("detail")
                and headers["content-type"] == "application/problem+json"
                and (status != 503 or headers["retry-after"])):
            yield Finding("form", a["key"], "a malformed problem document", a)


def reads(cart):
    for a in cart.attempts:
        if a["status"] != 200 or "lines" not in a["reply"]:
            continue
        lines = a["reply"]["lines"]
        if len({(line["id"], line["sku"], line["qty"]) for line in lines}) != len(lines):
            yield Finding("once-only", cart.key, "a line is there twice", a)
        if ghosts := [fact for fact in facts_in(lines) if cart.possible.get(fact, inf) > a["t1"]]:
            yield Finding("refused-appears", cart.key, f"never sent, or only refused so far: {ghosts}", a)
        if a["op"] != "view":
            continue
        if a["reply"]["state"] != ("sealed" if "order" in a["reply"] else "open"):
            yield Finding("form", cart.key, "the state and the order disagree", a)
        if "order" in a["reply"] and facts_in(lines) != facts_in(a["reply"]["order"]["lines"]):
            yield Finding("sealed-exactly", cart.key, "the lines are not the order's", a)
        if not a["token"]:
            if lost := missing_from(lines, [fact for fact, t in cart.known.items() if t < a["t0"]]):
                yield Finding("saved", cart.key, f"a read without a token lacks {lost}", a)
            if cart.sealed < a["t0"] and a["reply"]["state"] == "open":
                yield Finding("sealed-for-good", cart.key, "open after it was told to be sealed", a)


def sessions(cart):
    told, sealed = defaultdict(set), set()
    for a in cart.attempts:
        if not (session := a["session"]):
            continue
        if a["op"] == "view" and a["status"] == 200:
            if lost := missing_from(a["reply"]["lines"], told[session]):
                yield Finding("session", cart.key, f"the session's cart shrank by {lost}", a)
            if session in sealed and a["reply"]["state"] == "open":
                yield Finding("session", cart.key, "the session saw it sealed, and now open", a)
        told[session] |= facts_told(a)
        if tells_sealed(a):
            sealed.add(session)


def seal(cart):
    charged = min((checkout.charged for checkout in cart.checkouts.values()), default=inf)
    if cart.sealed < charged:
        yield Finding("sealed-unpaid", cart.key, "told to be sealed before any charge", cart.sealed)
    if any(order != cart.orders[0] for order in cart.orders):
        yield Finding("one-order", cart.key, "two different orders", cart.orders)
    if not cart.orders:
        return
    order = cart.orders[0]
    if lost := missing_from(order["lines"], cart.known):
        yield Finding("sealed-exactly", cart.key, f"acknowledged or shown, but not in the order: {lost}", order)
    inside = facts_in(order["lines"])
    for a in cart.attempts:
        if a["op"] in ("add", "remove") and a["status"] == 409 and (fact_of(a) in inside or fact_of(a) in cart.known):
            yield Finding("sealed-exactly", cart.key, "answered cart_sealed, yet in the order or acknowledged", a)


def fullness(cart):
    for a in cart.attempts:
        if a["status"] == 413:
            facts = {fact for fact, t in cart.possible.items() if t < a["t1"]} | {fact_of(a)}
            if max(sum(fact[0] == kind for fact in facts) for kind in ("line", "removal")) <= 500:
                yield Finding("room", cart.key, "full, with no more than 500 lines and 500 removals", a)


def money(history, checkout):
    key, reply, calls = checkout.cart.key, checkout.reply, checkout.calls
    answers = [(a["status"], a["reply"] if a["status"] == 200 else None) for a in checkout.finals]
    if any(answer != answers[0] for answer in answers) or reply.get("id", checkout.id) != checkout.id:
        yield Finding("final", key, f"{checkout.id} got different answers", checkout.finals)
    if any((call["key"], call["form"]) != (calls[0]["key"], calls[0]["form"]) for call in calls):
        yield Finding("charged-once", key, f"{checkout.id} was sent with different keys or fields", calls)
    if any(not (call.get("proper", True) and call["key"] and call["form"].get("currency") == "usd"
                and call["form"].get("confirm") == "true") for call in calls):
        yield Finding("form", key, "a malformed call to the provider", calls)
    if calls and (calls[0]["t"] < checkout.start or not checkout.bodies()):
        yield Finding("refused-appears", key, f"the provider was called for {checkout.id}, with no live attempt", calls)
    order = next((order for order in checkout.cart.orders if order["id"] == checkout.id), None)
    expected = [(order["charge_id"], str(order["total_cents"]))] if order else []
    if [(charge["charge"], charge["form"]["amount"]) for charge in checkout.charges] != expected:
        yield Finding("charged-once", key, f"{checkout.id} should have the charges {expected}", checkout.charges)
    if order and checkout.finals and reply != order:
        yield Finding("final", key, f"{checkout.id} is the order, but was answered otherwise", reply)
    declined = any(call["event"] == "declined" and call["t"] < checkout.end for call in calls)
    # A workflow from before a forced recovery sends no call, so its operator declines one that the provider has never had.
    declined |= not calls and any(t < checkout.end and history.world.recovered("checkout", checkout.start, t) for t in checkout.refusals)
    if checkout.finals and not order and (not declined if reply.get("reason") == "payment_declined" else calls or checkout.refusals):
        yield Finding("reason", key, f"{checkout.id}: the answer does not fit the provider's ledger", [reply, calls])


def names_exactly(body, ids):
    return "seen" not in body or sorted(set(body["seen"])) == sorted(ids)


def confirmed(history, cart):
    if not cart.orders:
        return
    order = cart.orders[0]
    if not (checkout := cart.checkouts.get(order["id"])):
        yield Finding("one-order", cart.key, "an order that nobody asked for", order)
        return
    bought = [line for line in order["lines"] if not line["removed"]]
    if not bought or not any(names_exactly(body, [line["id"] for line in bought]) for body in checkout.bodies()):
        yield Finding("seen", cart.key, "confirmed though empty, or not what was seen", [order, checkout.bodies()])
    if (order["total_cents"] != sum(line["qty"] * line.get("price_cents", 0) for line in bought)
            or any(("price_cents" in line) == line["removed"] for line in order["lines"])):
        yield Finding("total", cart.key, "the total is not the sum of the lines bought", order)
    for sku, price in {(line["sku"], line.get("price_cents")) for line in bought}:
        if price not in history.items[sku].allowed_prices(checkout.start, checkout.charged):
            yield Finding("price", cart.key, f"{sku} was sold at a beaten or unknown price", order)


def contention(history, checkout, holding):
    """Whether checkouts that `holding` accepts could have held this cart, or left it too few units."""
    def rival(other):
        return other is not checkout and other.start < checkout.end

    if any(rival(other) and holding(other, 0) for other in checkout.cart.checkouts.values()):
        return True
    for sku, wanted in checkout.may_want().items():
        item = history.items[sku]
        if (units := item.least_restocked(checkout.start)) >= 10**9:
            continue  # More than a run can buy.
        held = sum(qty for other, qty in item.claims if rival(other) and holding(other, 5))
        if held and units - item.sold(checkout.end) - held < wanted:
            return True
    return False


def rejection(history, checkout):
    reason, start, end = checkout.reply.get("reason"), checkout.start, checkout.end
    if checkout.reply.get("status") != "rejected":
        return
    surely, maybe = checkout.cart.live_lines(start, end)

    def short(sku):
        item, wanted = history.items[sku], checkout.may_want()[sku]
        return wanted and (not item.known_price(start) or item.least_restocked(start) - item.sold(end) < wanted)

    if reason == "empty_cart":
        true = not surely
    elif reason == "cart_changed":
        true = any("seen" in body and (surely != maybe or not names_exactly(body, [line[1] for line in surely]))
                   for body in checkout.bodies())
    elif reason == "out_of_stock":
        true = checkout.reply.get("skus") and all(map(short, checkout.reply["skus"]))
    elif reason == "contended":
        true = contention(history, checkout, lambda other, grace: True)
    else:
        true = reason in ("payment_declined", "unavailable")
    if not true:
        yield Finding("reason", checkout.cart.key, f"{reason} cannot have been true", checkout.finals[0])
    if checkout.cart.sealed < start and reason != "unavailable":
        yield Finding("sealed-for-good", checkout.cart.key, f"{reason}, not 409, on a cart told to be sealed before",
                      checkout.finals[0])


def stock(sku, item):
    sold = 0
    for checkout, units in sorted(item.sales, key=lambda sale: sale[0].charged):
        sold += units
        if sold > item.most_restocked(checkout.charged):
            yield Finding("oversold", sku, f"{sold} sold, with the order of {checkout.cart.key}", checkout.reply)
    for a in item.attempts:
        if a["op"] == "item" and a["status"] == 200:
            if not 0 <= a["reply"]["available"] <= item.most_restocked(a["t1"]):
                yield Finding("oversold", sku, "available is negative, or more than was ever restocked", a)
            if a["reply"]["price_cents"] not in item.allowed_prices(-inf, a["t1"]):
                yield Finding("price", sku, "a price that was never set", a)


def check(history):
    yield from form(history)
    for cart in history.carts.values():
        for rule in (reads, sessions, seal, fullness):
            yield from rule(cart)
        yield from confirmed(history, cart)
        for checkout in cart.checkouts.values():
            yield from money(history, checkout)
            yield from rejection(history, checkout)
    for sku, item in list(history.items.items()):
        yield from stock(sku, item)
