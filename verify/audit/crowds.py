"""The rules about very large carts, about secrets, and about what some clients may not do to the others."""

from collections import Counter
from math import inf

from client import NO_ANSWER
from history import Finding, facts_told
from shoppers import FULL
from timing import dropped, gateway_ran, hung_up, timed


def limit(history, cart):
    """Racing writes may pass the limit, but each replica admits no more than that, and no later write gets in."""
    most = FULL * (2 * history.world.majority - 1)
    if len(cart.known) > most:
        yield Finding("limit", cart.key, f"it has {len(cart.known)} facts, where its replicas can have admitted {most}", None)
    if len(cart.known) > FULL:
        filled = sorted(cart.known.values())[FULL - 1]
        if late := [fact for fact in cart.known if cart.possible.get(fact, inf) > filled]:
            yield Finding("stays-full", cart.key, f"it took {late[:3]}, first sent when it was known to be full", None)


def held_unpaid(history, cart):
    """With every node up, a cart is held for over 10 s only once its payment has begun."""
    called = min((call["t"] for checkout in cart.checkouts.values() for call in checkout.calls), default=inf)
    kept_out = [a for a in cart.attempts if a["op"] == "add" and a["status"] == 504 and a["t1"] < called
                and (history.world.steady(a["t0"], a["t1"]) or {}).get("only_the_provider_is_slow")]
    if len(cart.checkouts) == 1 and kept_out and kept_out[-1]["t0"] - kept_out[0]["t1"] > 10:
        yield timed(history, "holds", kept_out[-1], "held for over 10 s before the provider was called")


def secrets(checkout):
    """The first of the provider's addresses has the old secret, and the second the new one."""
    if wrong := [call for call in checkout.calls if call["event"] == "called" and call["door"] != call["new_secret"]]:
        yield Finding("secret", checkout.cart.key, f"{checkout.id} took one provider's secret to the other", wrong)


def beside_an_attack(history):
    for a in history.attempts:
        states = history.world.during(a["t0"], a["t1"])
        if "expect" not in a and not hung_up(a) and gateway_ran(history, a) and any(state.get("attack") for state in states):
            yield a


def check(history):
    one_secret_each = any(state.get("one_secret_each") for state in history.world.states)
    for cart in history.carts.values():
        yield from limit(history, cart)
        yield from held_unpaid(history, cart)
        for checkout in cart.checkouts.values() if one_secret_each else ():
            yield from secrets(checkout)
    for a in beside_an_attack(history):
        if a["status"] <= NO_ANSWER or dropped(history, a):
            attacks = {state.get("attack") for state in history.world.during(a["t0"], a["t1"])} - {None}
            yield timed(history, "cut-off", a, f"an honest {a['op']} lost its connection beside {' and '.join(sorted(attacks))}")


def effects(history):
    seen = Counter()
    for a in history.attempts:
        seen["attempts over TLS"] += "tls" in a and a["status"] > 0
        seen["writes to full carts"] += a["status"] == 413 and "expect" not in a
        seen["requests refused in an overload"] += a["status"] == 503 and "overload" in history.world.at(a["t0"])["name"]
        if a["op"] == "view" and a["reply"].get("state") == "sealed":
            seen["views of sealed carts that are past their limit"] += len(facts_told(a)) > FULL
    seen["attempts beside an attack"] = sum(1 for _ in beside_an_attack(history))
    return +seen
