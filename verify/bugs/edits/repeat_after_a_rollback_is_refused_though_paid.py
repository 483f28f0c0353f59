"""Repeats are checked in one direction only. An edit may take a test from before a `once`, and the old version then refuses a repeat that has paid.

Steps: `pay` refuses over 1,000 cents, before its `once`. `becalm upgrade` removes that test, with no option. Pay 5,000: it is charged.
`becalm rollback`, and send the same bytes again. (A gateway that the second pass has yet to reach serves the same old version.)
Expected: "A repeat under another version comes to the same `once`, and is given the first answer" (edits.md; P124). Or 503, or the edit is refused.
Control: no rollback."""

from _edits import CONTROL, Live, bug, edited, main, need, ok
from rig import Provider

TEST = '  |> if cents > 1000 => error 402 "too_much" "Nothing was charged."\n'
V1 = (
    """
setting pay_url: Text
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(id: Text, cents: Int) = PUT "/payments/{id}"
pay
"""
    + TEST
    + """  |> once id at Till[id] ordered "the first amount counts"
  |> call charge(cents) as payment
  |> reply { charge: payment.id }
"""
)


def test():
    provider, request = Provider(), ("PUT", "/payments/a", {"cents": 5000})
    with Live() as it:
        it.start(V1)
        it.edit(edited(V1, TEST, ""), *["--accept-repeats"] * CONTROL)
        first = it.ask(*request)
        need(isinstance(first, dict) and len(provider.charges) == 1, f"the first try got {first}")
        if not CONTROL:
            it.go_back()
        second = it.ask(*request, patience=10)
        need(second != 504, "the repeat got 504")
        if second not in (first, 503):
            bug(f"the first try was charged and got {first}; its repeat got {second}")
        ok(f"the repeat got {second}")


main(test)
