"""An edit moves a test from a service's `answer` into the workflow. Workflows of the old version are lent the looser answer, lack the test, and confirm orders that are never paid.

Steps: version 1 takes a 200 for `ok` only if its status is `succeeded`, and so retries while it is `processing`. Version 2 takes any such 200, and tells its client `pending` unless it has succeeded.
Each is right by itself, and the address stays. One payment is `processing` during `becalm upgrade`, and another begins after `becalm rollback`. Both then fail.
Expected: neither is confirmed, since no version confirms on that response.
Promise: P60 and docs/edits.md, "A workflow is finished by exactly the version that admitted it"; P69, only answers that the single program could give.
--control: version 2 gives `processing` an answer with a name of its own, to the same effect."""

from _clients import CONTROL, Live, bug, edited, main, need, ok
from _rig import Provider

OLD = """setting pay_url: Text
role Till by id: Text, replicas 3
service charge(id: Text) = POST "{pay_url}/charges" {
  json { id }
  retry for 23 hours
  answer 200 ok: { status: Text } if it.status == "succeeded"
  answer 402 declined: {}
}
request buy(id: Text) = PUT "/orders/{id}"
buy
  |> once id at Till[id]
  |> call charge(id) as payment
       else declined => reply "declined"
  |> reply "confirmed"
"""
if CONTROL:
    NEW = edited(
        OLD,
        "  answer 402",
        "  answer 200 open: { status: Text }\n  answer 402",
        '  |> reply "confirmed"',
        '       else open => reply "pending"\n  |> reply "confirmed"',
    )
else:
    NEW = edited(
        OLD,
        ' if it.status == "succeeded"',
        "",
        '  |> reply "confirmed"',
        '  |> if payment.status != "succeeded" => reply "pending"\n  |> reply "confirmed"',
    )


def test():
    provider = Provider()
    provider.respond = lambda *_: (200, {"status": "processing"})
    with Live() as it:
        it.start(OLD)
        need(
            it.once("PUT", "/orders/before", timeout=2)[0] == 504 and provider.attempts,
            "version 1 does not wait for the payment",
        )
        it.edit(NEW)
        need(it.ask("PUT", "/orders/between") == "pending", "version 2 does not say `pending`")
        it.go_back()
        it.once("PUT", "/orders/after", timeout=3)
        provider.respond = lambda *_: (402, {})
        got = [it.ask("PUT", f"/orders/{id}", patience=70) for id in ("before", "after")]
        if "confirmed" in got:
            bug(
                f"no payment succeeded, but the order from before the upgrade is {got[0]}, and the one from after the rollback is {got[1]}"
            )
        need(got == ["declined"] * 2, f"the orders got {got}")
        ok("both orders are declined")


main(test)
