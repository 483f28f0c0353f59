"""A `?` field that an edit adds after an enum is read as a `?` field of the enum's payload.

Steps: `Payment` ends in a `Method`, whose payload `card` has `holder?: Text`. An edit adds `note?: Text` to `Payment`.
Merge a payment with a note and no holder, and read it.
Expected: it reads as it was written (edits.md, Adding a field; P123). It has the note as its holder.
Control: the payment has the variant `cash`, with no payload."""

from _edits import CONTROL, Up, bug, edited, main, need, ok

V1 = """
role Shop by shop: Text, replicas 3
enum Method { cash, card({ last4: Text, holder?: Text }) }
type Payment = { id: Int, method: Method }
state payments at Shop: Set<Payment>
request pay(shop: Text, id: Int, method: Method) = POST "/shops/{shop}"
request list(shop: Text) = GET "/shops/{shop}"
pay |> merge { id, method } into payments[shop] |> reply {}
list |> read payments[shop] as all |> reply so far { all }
"""


def test():
    with Up() as it:
        it.start(V1)
        it.edit(
            edited(
                V1,
                "method: Method }",
                "method: Method, note?: Text }",
                "method: Method)",
                "method: Method, note: Option<Text>)",
                "{ id, method }",
                "{ id, method, note }",
            )
        )
        payment = {"id": 1, "method": "cash" if CONTROL else {"card": {"last4": "4242"}}, "note": "a gift"}
        need(it.ask("POST", "/shops/a", payment) == {}, "the merge failed")
        got = it.ask("GET", "/shops/a")
        need(isinstance(got, dict), f"the read got {got}")
        if got != {"all": [payment]}:
            bug(f"{payment} was acknowledged, and reads as {got['all']}")
        ok("the payment reads as it was written")


main(test)
