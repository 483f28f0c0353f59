"""The rules about carts that a payment holds, about drains and about quick elections."""

from collections import Counter
from math import inf

from client import NEVER_SENT, NO_ANSWER, NOT_FINAL
from history import RECOVERY, Finding, facts_in
from timing import gateway_ran, hung_up, may_hold, timed

AT_ONCE = 0.5  # Seconds. It is also how far from the seal a write must be, not to have raced with it.
ELECTION = 0.3
SILENCE = 1.5  # Seconds in which checkouts resume, if their leader has failed without dying.


def payment(checkout):
    """From the provider's first call until it first gives the outcome. The cart is held for at least so long."""
    return checkout.calls[0]["t"], min((call["t"] for call in checkout.calls if call["event"] in ("told", "looked_up")), default=inf)


def views_during_payments(history):
    for cart in history.carts.values():
        for checkout in cart.checkouts.values():
            if checkout.calls:
                start, end = payment(checkout)
                yield checkout, [a for a in cart.attempts if a["op"] == "view" and start < a["t0"] < end]


def shown_while_held(checkout, views):
    return [a for a in views if a["status"] == 200 and a["t1"] < payment(checkout)[1]]


def held(checkout, views):
    cart, (start, end) = checkout.cart, payment(checkout)
    if taken := [fact for fact, t in cart.known.items() if t < end and start < cart.possible.get(fact, 0)]:
        yield Finding("held", cart.key, f"it took {taken} during the payment of {checkout.id}", checkout.calls)
    views = shown_while_held(checkout, views)
    if any(a["reply"]["state"] != "open" for a in views):
        yield Finding("held", cart.key, f"sealed before the provider had answered {checkout.id}", views)
    values = [a["reply"] for a in views] + [order for order in cart.orders[:1] if order["id"] == checkout.id]
    if len({frozenset(facts_in(value["lines"])) for value in values}) > 1:
        yield Finding("held", cart.key, f"a view during the payment of {checkout.id} is not what the seal gave", values)


def due_at_once(history, checkout, a):
    """The documents let the view wait if a replica is away or has restarted, or if a write raced with the seal."""
    cart, world, (start, _) = checkout.cart, history.world, payment(checkout)
    writes = [w for w in cart.attempts if w["op"] in ("add", "remove") and w["t0"] < a["t1"]]
    return (len(cart.checkouts) == 1 and not hung_up(a) and gateway_ran(history, a)
            and not any(w["t0"] < start + AT_ONCE and (w["status"] != 200 or w["t1"] > checkout.start - AT_ONCE) for w in writes)
            and world.untouched("cart", cart.attempts[0]["t0"] - RECOVERY, a["t1"])
            and a["gateway"] not in world.touched(a["t0"] - RECOVERY, a["t1"]))


def is_late(history, a, limit):
    return a["status"] in NOT_FINAL or a["t1"] - a["t0"] > limit + history.own_delay(a["t0"], a["t1"])


def in_drains(history):
    for a in history.attempts:
        states = history.world.during(a["t0"], a["t1"])
        if "expect" not in a and not hung_up(a) and states[0].get("drains") and all(s.get("drains") for s in states):
            yield a


def failed_in_a_drain(history, a):
    if a["status"] in (NEVER_SENT, NO_ANSWER) and not gateway_ran(history, a):
        # It may refuse a connection, and a request may cross the closing of an idle one, which then breaks at once.
        return a["status"] == NO_ANSWER and a["t1"] - a["t0"] > 0.1 + history.own_delay(a["t0"], a["t1"])
    cart = history.carts.get(a["key"])
    if a["op"] == "checkout":
        checkout = cart.checkouts[a["body"]["id"]]
        if a["status"] == 504 and checkout.calls:
            return payment(checkout)[1] < a["t1"] - 1
        return a["status"] in NOT_FINAL or (a["reply"].get("reason") == "unavailable" and checkout.start == a["t0"])
    return a["status"] in NOT_FINAL and not (cart and (
        history.world.excuses_as_full(cart, a) or any(may_hold(history, checkout, a) for checkout in cart.checkouts.values())))


def after_a_death(history):
    return in_need_of_a_leader(history, "quick_election", ELECTION)


def after_a_silence(history):
    return in_need_of_a_leader(history, "silent_leader", 0)


def in_need_of_a_leader(history, mark, seconds_into):
    """Reads of stock, and checkouts that wait for no rival, each with the time at which it was seen to have a leader."""
    for a in history.attempts:
        state = history.world.steady(a["t0"] - seconds_into, a["t0"] + ELECTION)
        if not (state and state.get(mark)) or "expect" in a or a["impatient"] or not gateway_ran(history, a):
            continue
        if a["op"] == "item":
            yield a, inf if a["status"] in NOT_FINAL else a["t1"]
        elif a["op"] == "checkout":
            cart = history.carts[a["key"]]
            checkout = cart.checkouts[a["body"]["id"]]
            if len(cart.checkouts) == 1 and checkout.attempts[0] is a and all("staple" in sku for sku in checkout.may_want()):
                failed = a["status"] in NOT_FINAL or a["reply"].get("reason") == "unavailable"
                yield a, checkout.calls[0]["t"] if checkout.calls else inf if failed else a["t1"]


def check(history):
    for checkout, views in views_during_payments(history):
        yield from held(checkout, views)
        for a in views:
            if is_late(history, a, AT_ONCE) and due_at_once(history, checkout, a):
                yield timed(history, "held-view", a, "a view waited for a payment")
    for a in in_drains(history):
        if failed_in_a_drain(history, a):
            yield timed(history, "drain", a, f"{a['op']} got {a['status']} {a['reply'].get('reason', '')} in a rolling restart")
    for a, served in after_a_death(history):
        if served - a["t0"] > ELECTION + history.own_delay(a["t0"], a["t1"]):
            yield timed(history, "election", a, f"{a['op']} still waited for a leader")
    for a, served in after_a_silence(history):
        # Until then, a request may also be turned away.
        resumes = history.world.at(a["t0"])["from"] + SILENCE
        if min(served, a["t1"]) > max(resumes, a["t0"] + ELECTION) + history.own_delay(a["t0"], a["t1"]) or (served == inf and a["t0"] > resumes):
            yield timed(history, "resumption", a, f"{a['op']} still waited for a leader after {SILENCE} s")


def effects(history):
    world, seen = history.world, Counter()
    for checkout, views in views_during_payments(history):
        shown = shown_while_held(checkout, views)
        seen["views during a payment"] += len(shown)
        seen["views during a payment, due at once"] += sum(due_at_once(history, checkout, a) for a in shown)
        seen["views during a payment whose leader is down"] += sum(
            "every checkout node killed" in world.at(a["t0"])["name"] for a in shown)
    for a in in_drains(history):
        seen["requests answered in a drain"] += a["status"] not in NOT_FINAL
        seen["requests finished by a draining gateway"] += a["status"] == 200 and a["gateway"] in world.at(a["t1"])["down"]
        seen["requests that crossed a draining gateway's close"] += a["status"] == NO_ANSWER
    seen["requests just after a leader's death"] = sum(1 for _ in after_a_death(history))
    seen.update(f"requests with {world.at(a['t0'])['name']}" for a, _ in after_a_silence(history))
    seen["attempts over HTTP/2"] = sum("http2" in a for a in history.attempts)
    return +seen
