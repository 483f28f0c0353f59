"""An edit that adds a type of identity to a counter renumbers the others, so new increments are taken for repeats of stored ones.

Steps: workflows add to a balance `by { order: id }` and `by { refund: id }`. Store order 7, of 10. An edit adds a request that adds
`by { gift: id }`. Send gift 7, of 10. No request is repeated.
Expected: the balance is 20, "the sum of its distinct (identity, amount) pairs" (language.md, State), or the edit is refused (P123).
Control: the program has all three requests from the start."""

from _edits import CONTROL, HARMLESS, Up, bug, main, need, ok


def credit(kind):
    return f"""
request {kind}(user: Text, id: Int, cents: Int(1..999)) = POST "/users/{{user}}/{kind}s"
{kind} |> once id at User[user] ordered "the first amount counts" |> merge cents into balance[user] by {{ {kind}: id }} |> reply {{ credited: cents }}
"""


V1 = (
    """
role User by user: Text, replicas 3
state balance at User: Counter
request show(user: Text) = GET "/users/{user}"
show |> read balance[user] as cents |> reply so far { cents }
"""
    + credit("order")
    + credit("refund")
)
V2 = V1 + credit("gift")


def test():
    with Up() as it:
        it.start(V2 + HARMLESS if CONTROL else V1)
        need(it.ask("POST", "/users/a/orders", {"id": 7, "cents": 10}) == {"credited": 10}, "the order failed")
        it.edit(V2)
        need(it.ask("POST", "/users/a/gifts", {"id": 7, "cents": 10}) == {"credited": 10}, "the gift failed")
        got = it.ask("GET", "/users/a")
        need(isinstance(got, dict), f"the read got {got}")
        if got != {"cents": 20}:
            bug(f"an order of 10 and a gift of 10 were both confirmed, and the balance is {got}")
        ok("both count")


main(test)
