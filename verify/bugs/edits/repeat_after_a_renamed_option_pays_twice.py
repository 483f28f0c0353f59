"""After an `Option` parameter is renamed with `was`, a repeat comes to another `once` identity, and is charged a second time.

Steps: `pay` has `once attempt at Till[order]`, where `attempt` is an `Option<Int>`. Send `{"attempt": 2, "cents": 500}`.
An edit renames the parameter, as edits.md says: `round was attempt`. Send the same bytes again. The old name is now ignored, so it is `none`.
Expected: one charge. "A repeat under another version comes to the same `once`, and is given the first answer" (edits.md; P124).
Control: an edit that only adds a request."""

from _edits import CONTROL, HARMLESS, Up, bug, edited, main, need, ok
from rig import Provider

V1 = """
setting pay_url: Text
role Till by order: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(order: Text, attempt: Option<Int>, cents: Int) = POST "/orders/{order}/payments"
pay
  |> once attempt at Till[order] ordered "the first amount counts"
  |> call charge(cents) as payment
  |> reply { charge: payment.id }
"""


def test():
    provider, request = Provider(), ("POST", "/orders/a/payments", {"attempt": 2, "cents": 500})
    with Up() as it:
        it.start(V1)
        first = it.ask(*request)
        need(isinstance(first, dict) and len(provider.charges) == 1, f"the first try got {first}")
        it.edit(
            V1 + HARMLESS
            if CONTROL
            else edited(V1, "attempt: Option", "round was attempt: Option", "once attempt", "once round")
        )
        second = it.ask(*request)
        need(second not in (503, 504), f"the repeat got {second}")
        if second != first or len(provider.charges) > 1:
            bug(
                f"the edit is accepted; one request, sent twice, got {first} and {second}, and made {len(provider.charges)} charges"
            )
        ok("one charge, and one answer")


main(test)
