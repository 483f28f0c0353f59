"""A cluster loses a record's `?` field, or gives it to another record, if the field before it is an enum that carries a record.

Steps: serve a program with `type Order = { id: Int, delivery: Delivery, note?: Text }`, where a variant of `Delivery` carries a record.
No edit, no fault. Store orders with a note in a `Set`, send one through a `once`, and keep one in an `Ordered`. Read them back.
Expected: the answers of `becalm run`, in which each order has its note.
Promise (docs/language.md, The guarantee): "The split program gives only answers that the single one could give".
With --control every order has a variant that carries no record."""

import json

from _twins import CONTROL, Twins, Unknown, verdict

PROGRAM = """
enum Delivery { pickup, locker(Int), post({ street: Text }), courier({ firm: Text, shown_to_driver?: Text }) }
type Order = { id: Int, delivery: Delivery, note?: Text }

role Desk by desk: Text, replicas 3
state orders at Desk: Set<Order>
state latest at Desk: Ordered<Option<Order>> = none

request add(desk: Text, order: Order) = POST "/desks/{desk}/orders"
request list(desk: Text) = GET "/desks/{desk}/orders"
request place(desk: Text, order: Order) = PUT "/desks/{desk}/latest"
request show(desk: Text) = GET "/desks/{desk}/latest"

add |> merge order into orders[desk] |> reply {}
list |> read orders[desk] as all |> reply so far all
place |> once order at Desk[desk] |> last order into latest[desk] as now ordered "the last one wins" |> reply {}
show |> read latest[desk] as now ordered "it may be replaced" |> reply now
"""
DELIVERIES = ["pickup", {"locker": 7}] if CONTROL else [{"post": {"street": "Elm"}}, {"courier": {"firm": "Swift"}}]


def answers(server):
    found = []
    for desk, delivery in enumerate(DELIVERIES):
        body = {"order": {"id": 1, "delivery": delivery, "note": "private"}}
        for method, path in ("POST", f"/desks/{desk}/orders"), ("PUT", f"/desks/{desk}/latest"):
            stored = server.ask(method, path, body)
            if stored[0] != 200:
                raise Unknown(f"{method} {path} gave {stored}")
            found.append(server.ask("GET", path))
    return found


def main():
    with Twins(PROGRAM) as twins:
        if why := twins.refusal():
            return f"ok: the program is rejected: {why}"
        meant = answers(twins.run())
        if not all("private" in json.dumps(answer) for answer in meant):
            raise Unknown(f"`run` gave {meant}")
        wrong = [(a, b) for a, b in zip(meant, answers(twins.up()), strict=False) if a != b]
        for a, b in wrong:
            print("run:    ", a, "\ncluster:", b)
        if wrong:
            return f"BUG: {len(wrong)} of {len(meant)} acknowledged orders came back changed, such as {json.dumps(wrong[0][1][1])}, which had a note"
        return f"ok: all {len(meant)} orders came back as under `run`"


verdict(main)
