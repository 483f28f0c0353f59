"""An edit that narrows a range needs no option. The repeat of a request that was charged then gets 400 `invalid`.

Steps: a client pays 5,000 cents, and gets 504, since the provider has charged and its response is lost. An edit lowers the range to 1,000, and goes out
with no `--accept-repeats`. The workflow ends as paid. The client repeats its request, as it must.
Expected: the repeat gets the receipt, or the edit is refused without `--accept-repeats`, as the same test in an `if` is.
Promise: docs/edits.md, "A repeat under another version comes to the same `once`, and is given the first answer"; P124.
--control: the edit widens the range."""

import os

from _common import CONTROL, Cluster, main, need, until

OLD = """setting pay_url: Text
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  form { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(id: Text, cents: Int(1..9000)) = PUT "/payments/{id}"
pay |> once id at Till[id] ordered "the first amount under an id counts" |> call charge(cents) as receipt |> reply receipt
"""


def test():
    with Cluster(OLD) as rig:
        provider, pay = rig.provider, lambda cents, **more: rig.send("PUT", "/payments/p", {"cents": cents}, **more)
        os.mkdir(f"{rig.dir}/v2")
        rig.write("v2/p.calm", OLD.replace("9000", "9999" if CONTROL else "1000"))
        is_built, said = rig.run("build v2/p.calm --dir v2/built --keep v1/p.calm")
        if not is_built:
            need("repeat" in said and not CONTROL, said)
            return False, "the edit is refused"
        provider.respond = lambda *attempt: (502, provider.charge(*attempt) and {})
        need(
            until(lambda: pay(5000, patience=0)[0] == 504 and provider.charges, 30),
            "the first try did not end in doubt",
        )
        rig.restart_all("v2")
        need(rig.ready(), rig.status())
        provider.respond = provider.charge
        need(pay(1, patience=90)[0] == 200, "the workflow did not end")
        status, body = pay(5000)
        need(status not in (503, 504), f"the repeat got {status}")
        return (
            status != 200,
            f"the provider has charged {list(provider.charges.values())}; the client got 504, and for its repeat {status} {body}",
        )


main(test)
