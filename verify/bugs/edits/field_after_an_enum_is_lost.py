"""A `?` field is lost if the field before it is an enum whose payload is a record. No edit is needed.

Steps: run a program with `type Payment = { id: Int, method: Method, note?: Text }`, where `Method` has `card({ last4: Text })`.
Merge a payment with a note, get 200, and read it.
Expected: the note is there (guarantees.md: a read shows all that was acknowledged before it began).
Control: the payment has the variant `cash`, with no payload."""

from _edits import CONTROL, Up, bug, main, need, ok

PROGRAM = """
role Shop by shop: Text, replicas 3
enum Method { cash, card({ last4: Text }) }
type Payment = { id: Int, method: Method, note?: Text }
state payments at Shop: Set<Payment>
request pay(shop: Text, id: Int, method: Method, note: Option<Text>) = POST "/shops/{shop}"
request list(shop: Text) = GET "/shops/{shop}"
pay |> merge { id, method, note } into payments[shop] |> reply {}
list |> read payments[shop] as all |> reply so far { all }
"""


def test():
    with Up() as it:
        it.start(PROGRAM)
        payment = {"id": 1, "method": "cash" if CONTROL else {"card": {"last4": "4242"}}, "note": "a gift"}
        need(it.ask("POST", "/shops/a", payment) == {}, "the merge failed")
        got = it.ask("GET", "/shops/a")
        need(isinstance(got, dict), f"the read got {got}")
        if got != {"all": [payment]}:
            bug(f"{payment} was acknowledged, and reads as {got['all']}")
        ok("the payment has its note")


main(test)
