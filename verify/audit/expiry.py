"""The contract's rules of expiry, for one cart of a Quillmart whose lifetimes are `programs.SHORT_LIFETIMES`."""

from collections.abc import Iterator
from math import inf
from typing import Any

from client import NOT_FINAL
from history import Cart
from programs import ANSWER_LIFETIME, IDLE_LIFETIME, SEALED_LIFETIME

Entry = dict[str, Any]


def earliest_end(cart: Cart) -> float:
    """No sooner than this can the cart have gone. A checkout holds it from before a call until after the call's answer."""
    if (charged := min((it.charged for it in cart.checkouts.values()), default=inf)) < inf:
        return charged + SEALED_LIFETIME
    born = min([*cart.possible.values(), *(it.start for it in cart.checkouts.values())], default=inf)
    changed = max([born, *(cart.possible.get(fact, inf) for fact in cart.known)])
    return max([changed + IDLE_LIFETIME, *(it.calls[0]["t"] for it in cart.checkouts.values() if it.calls)])


def broken_rules(key: str, attempts: list[Entry], ledger: list[Entry]) -> Iterator[str]:
    """`ledger` has the provider's entries for this cart."""
    calls: dict[str, list[Entry]] = {}
    for call in ledger:
        calls.setdefault(call["form"]["description"].partition("/")[2], []).append(call)
    cart, finals = Cart(key, attempts, calls), [a for a in attempts if a["status"] not in NOT_FINAL]
    may_go = earliest_end(cart)
    gone = min((a["t1"] for a in finals if a["status"] == 410 and a["op"] != "checkout"), default=inf)
    if any(a["status"] == 410 and (a["reply"].get("status"), a["reply"].get("code")) != (410, "expired") for a in finals):
        yield "a 410 is malformed"
    if gone < may_go:
        yield "the cart expired early"
    if any(a["op"] != "checkout" and a["t0"] > gone and a["status"] != 410 for a in finals):
        yield "the cart came back"
    if sum(len(it.charges) for it in cart.checkouts.values()) > 1:
        yield "the cart was charged twice"
    for checkout in cart.checkouts.values():
        given = [a for a in checkout.finals if a["status"] != 410]
        expired = min((a["t1"] for a in checkout.finals if a["status"] == 410), default=inf)
        may_expire = max([checkout.start, *(call["t"] for call in checkout.calls[:1])]) + ANSWER_LIFETIME
        if expired < (may_expire if given or checkout.calls else min(may_expire, may_go)):
            yield "an answer expired early"
        if any(a["t0"] > expired or checkout.start > gone and a["reply"].get("reason") != "unavailable" for a in given):
            yield "a checkout was answered after its end"
        if any((a["status"], a["reply"]) != (given[0]["status"], given[0]["reply"]) for a in given):
            yield "a checkout got two answers"
        if checkout.calls and checkout.calls[0]["t"] > expired:
            yield "a checkout ran after its answer had expired"
