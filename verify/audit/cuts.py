"""What docs/operations/backups.md promises of a restored cut, given all that clients have sent and got."""

from collections.abc import Iterator
from math import inf
from typing import Any

from history import STORED_NOTHING, lower, order_in

Json = dict[str, Any]


def broken_rules(attempts: list[Json], began: float, exported: list[Json], was_restored: bool = False) -> Iterator[str]:
    """`exported` has the lines of an export of the carts, from a restore of the backup that `began` then."""
    sent: dict[tuple[str, str], float] = {}
    acknowledged: dict[tuple[str, str], float] = {}
    for add in (it for it in attempts if it["op"] == "add"):
        if add["status"] not in STORED_NOTHING:
            lower(sent, (add["key"], add["body"]["id"]), add["t0"])
        if add["status"] == 200:
            lower(acknowledged, (add["key"], add["body"]["id"]), add["t1"])
        elif was_restored and add["t1"] < began and add["reply"].get("code") in ("cart_sealed", "lost"):
            # An earlier restore forgot this line, and its cart was marked as sealed before the line was sent again.
            acknowledged.pop((add["key"], add["body"]["id"]), None)
    kept = {(cart["key"], line["id"]) for cart in exported for line in cart["value"]["lines"]}
    lost = {line: time for line, time in acknowledged.items() if line not in kept}
    if strange := kept - sent.keys():
        yield f"it has lines that were never sent, or only refused: {sorted(strange)[:3]}"
    if early := [line for line, time in lost.items() if time < began]:
        yield f"it lacks {len(early)} lines that were acknowledged before it began: {early[:3]}"
    first_lost = min(lost.values(), default=inf)
    if late := [line for line in kept & sent.keys() if sent[line] > first_lost]:
        yield f"no power cut could have left it: {late[:3]} were sent after {min(lost, key=lost.__getitem__)} got 200"
    # A request's last answer counts, since an earlier restore may have forgotten the others.
    answers = {(it["key"], it["body"]["id"]): it for it in attempts if is_an_answer(it) and it["t1"] < began}
    orders = {cart["key"]: cart.get("sealed") for cart in exported}
    confirmed = {it["key"]: order["charge_id"] for it in answers.values() if (order := order_in(it))}
    if gone := [cart for cart, charge in confirmed.items() if (orders.get(cart) or {}).get("charge_id") != charge]:
        yield f"it lacks {len(gone)} orders that were confirmed before it began: {gone[:3]}"


def is_an_answer(attempt: Json) -> bool:
    return attempt["op"] == "checkout" and attempt["status"] in (200, 409, 500)
