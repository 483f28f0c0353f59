"""A second `becalm up` of the same program drops the version before it, if that has a secret which the edit removed.

Steps: a workflow holds a unit and calls a service that is down. One edit moves to a new service with a new secret, as edits.md says to.
`up` carries the old version, and the call goes on. Stop `up`, and run it again, unchanged. The old service comes back.
Expected: the workflow ends. "A build carries the version that last came up in DIR, the last three that were built there" (up.md; P60).
Control: `up` is not run the second time."""

from _edits import CONTROL, Up, bug, main, need, ok, until
from rig import Provider

V1 = """
setting pay_url: Text
setting old_key: Secret
role Till by till: Text, replicas 3
state units at Till: Bounded
service old_charge(id: Int) = POST "{pay_url}/old_charge" {
  bearer old_key
  json { id }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request stock(till: Text, id: Int) = POST "/tills/{till}/stock"
request buy(till: Text, id: Int) = POST "/tills/{till}"
stock |> merge 1 into units[till] by id |> reply {}
buy
  |> once id at Till[till]
  |> take 1 from units[till] as unit ordered "the last unit goes to one buyer"
       else short, busy, unavailable => reply { bought: false }
  |> call old_charge(id) as payment
  |> commit unit
  |> reply { bought: true }
"""


def test():
    provider = Provider()
    provider.respond = lambda *_: (503, {})
    with Up() as it:
        it.write("old", "key-1")
        it.write("new", "key-2")
        it.start(V1, "--set-file", "old_key=old")
        need(it.ask("POST", "/tills/a/stock", {"id": 1}) == {}, "no stock")
        it.once("POST", "/tills/a", {"id": 7}, timeout=2)
        need(until(lambda: provider.attempts, 20), "no call was made")
        v2 = V1.replace("old_", "new_")
        it.edit(v2, "--set-file", "new_key=new")
        provider.attempts.clear()
        need(until(lambda: provider.attempts, 60), "the call did not go on after the edit")
        if not CONTROL and not it.up(v2):
            need("Starting" not in it.said and "version" in it.said, f"`up` failed: {it.said[-300:]}")
            ok(f"`up` refuses: {it.said[-200:]}")
        provider.respond = provider.charge
        got = it.ask("POST", "/tills/a", {"id": 7}, patience=45)
        status = it.becalm("status", "d").stdout
        if got == {"bought": True}:
            ok("the workflow ended")
        need("version" in status, f"the request got {got}, but no version is missing")
        bug(
            f"after one edit and two runs of `up`, the purchase gets {got} and keeps its unit: {[line for line in status.splitlines() if 'version' in line][0]}"
        )


main(test)
