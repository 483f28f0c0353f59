"""A `?` field after an enum is decoded as a `?` field of the payload, of another type, and nodes panic. No edit is needed.

Steps: an `Ordered` list of `{ id, method: Method, tip?: Int }`, where the payload `card` has `holder?: Text`.
Append a payment by card with a tip, and then one in cash, and then one at another shop.
Expected: all three get 200, and no node panics (guarantees.md; language.md, The guarantee).
Control: the first payment has no tip."""

from _edits import CONTROL, Up, bug, main, need, ok

PROGRAM = """
role Shop by shop: Text, replicas 3
enum Method { cash, card({ last4: Text, holder?: Text }) }
type Payment = { id: Int, method: Method, tip?: Int }
state payments at Shop: Ordered<List<Payment>> = []
request pay(shop: Text, id: Int, method: Method, tip: Option<Int>) = POST "/shops/{shop}"
pay
  |> once id at Shop[shop] ordered "the first body counts"
  |> fold payments[shop] from before to after = concat(before, [{ id, method, tip }]) ordered "in order of arrival"
  |> reply { payments: count(after) }
"""


def test():
    with Up() as it:
        it.start(PROGRAM)
        need(
            it.ask("POST", "/shops/z", {"id": 1, "method": "cash", "tip": 5}) == {"payments": 1},
            "a plain payment failed",
        )
        got = [
            it.ask(
                "POST",
                "/shops/a",
                {"id": 1, "method": {"card": {"last4": "4242"}}} | ({} if CONTROL else {"tip": 5}),
                patience=12,
            ),
            it.ask("POST", "/shops/a", {"id": 2, "method": "cash"}, patience=12),
            it.ask("POST", "/shops/b", {"id": 1, "method": "cash"}, patience=12),
        ]
        if it.panics():
            bug(f"the three payments got {got}; panics: {it.panics()}")
        need(not {503, 504} & {each for each in got if isinstance(each, int)}, f"no panic, but the payments got {got}")
        if got != [{"payments": 1}, {"payments": 2}, {"payments": 1}]:
            bug(f"the three payments got {got}")
        ok("all three payments are stored")


main(test)
