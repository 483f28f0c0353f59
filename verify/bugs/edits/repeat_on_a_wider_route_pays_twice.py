"""A new request whose route overlaps that of a retired one takes its repeats, and charges them a second time.

Steps: pay at `/payments/card/{id}`. One edit retires that request, and declares one at `/payments/{kind}/{id}`. Send the same bytes again.
Expected: one charge (P124), or the edit is refused, as it is if the two routes are spelt alike.
Control: an edit that only adds a request."""

from _edits import CONTROL, HARMLESS, Up, bug, edited, main, need, ok
from rig import Provider

V1 = """
setting pay_url: Text
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request by_card(id: Text, cents: Int) = PUT "/payments/card/{id}"
by_card
  |> once id at Till[id] ordered "the first amount counts"
  |> call charge(cents) as payment
  |> reply { charge: payment.id }
"""


def test():
    provider, request = Provider(), ("PUT", "/payments/card/a", {"cents": 500})
    with Up() as it:
        it.start(V1)
        first = it.ask(*request)
        need(isinstance(first, dict) and len(provider.charges) == 1, f"the first try got {first}")
        it.edit(
            V1 + HARMLESS
            if CONTROL
            else edited(V1, "by_card(", "by_card(kind: Text, ", "/card/", "/{kind}/", "by_card", "pay")
            + "retired request by_card\n"
        )
        second = it.ask(*request)
        need(second not in (503, 504), f"the repeat got {second}")
        if len(provider.charges) > 1:
            bug(
                f"the edit is accepted; one request, sent twice, got {first} and {second}, and made {len(provider.charges)} charges"
            )
        ok("one charge")


main(test)
