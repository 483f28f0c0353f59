"""What docs/operations/backups.md promises of a restored cut, given all that clients have sent and got."""

from collections.abc import Iterable, Iterator
from math import inf
from typing import Any, NamedTuple

from history import STORED_NOTHING, lower, order_in

Json = dict[str, Any]


class Restore(NamedTuple):
    """An earlier restore. It may have forgotten a line, which its cart did not take again if that was marked as sealed."""

    backup_began: float
    began: float
    marked_carts: set[str]

    def may_have_lost(self, add: Json) -> bool:
        return add["key"] in self.marked_carts and bool(self.backup_began <= add["t1"] <= self.began)


def broken_rules(
    attempts: list[Json], began: float, exported: list[Json], restores: Iterable[Restore] = ()
) -> Iterator[str]:
    """`exported` has the lines of an export of the carts, from a restore of the backup that `began` then."""
    earlier = [restore for restore in restores if restore.began < began]
    sent: dict[tuple[str, str], float] = {}
    acknowledged: dict[tuple[str, str], float] = {}
    for add in (it for it in attempts if it["op"] == "add"):
        if add["status"] not in STORED_NOTHING:
            lower(sent, (add["key"], add["body"]["id"]), add["t0"])
        if add["status"] == 200 and not any(restore.may_have_lost(add) for restore in earlier):
            lower(acknowledged, (add["key"], add["body"]["id"]), add["t1"])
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
