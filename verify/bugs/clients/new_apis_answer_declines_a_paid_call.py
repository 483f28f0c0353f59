"""An edit moves a service to another API, with that API's answers. They are applied to calls in flight at the old API, and a paid one ends as declined.

Steps: the old API says `processing` until a payment settles. That fits no answer of version 1, so the call is retried. The new API decides
at once, and all but `approved` is a refusal. So each version is right for its own address. Begin a payment, run `becalm upgrade`, and let the payment settle.
Expected: the call is judged by the answers of the address that it went to, and ends as paid. Or the edit is refused.
Promise: docs/guarantees.md, "A workflow is a run of one version of the program"; docs/edits.md, "Change a service's address, body, answers …: Calls in flight keep the old ones".
That line goes on "but a new answer can end them", which the manual gives as the cure for a response of the same service that was not listed.
--control: the edit changes only the address."""

from _common import CONTROL, Cluster, main, need, send

OLD = """setting pay_url: Text
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/v1/charges" {
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text, status: Text } if it.status == "succeeded"
  answer 200 declined: { status: Text } if it.status == "failed"
}
request pay(id: Text) = PUT "/payments/{id}"
pay
  |> once id at Till[id]
  |> call charge(500) as receipt
       else declined => reply "declined"
  |> reply "paid {receipt.id}"
"""
NEW = OLD.replace("/v1/charges", "/v2/payments")
if not CONTROL:
    NEW = NEW.replace('"succeeded"', '"approved"').replace(' if it.status == "failed"', "")


def test():
    with Cluster(OLD) as rig:
        state = ["processing"]
        rig.provider.respond = lambda path, *_: (
            200,
            {"id": "p1", "status": state[0] if path == "/v1/charges" else "approved"},
        )
        need(send("PUT", "/payments/a", patience=0)[0] == 504 and rig.provider.attempts, "the payment is not in flight")
        is_done, said = rig.upgrade(NEW)
        need(is_done or not CONTROL and not rig.bin, f"the upgrade failed: {said}")
        state[0] = "succeeded"
        status, answer = send("PUT", "/payments/a", patience=90)
        need(status == 200, f"the payment got {status}")
        paths = sorted({it[0] for it in rig.provider.attempts})
        return (
            answer != "paid p1",
            f"the upgrade was {'made' if is_done else 'refused'}; {paths} took the payment and never refused it; its client is told {answer!r}",
        )


main(test)
