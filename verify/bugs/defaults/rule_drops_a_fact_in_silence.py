"""A runtime error in a rule drops a derived fact, and nothing tells the client, the author or the operator.

Steps: a rule derives each line's unit price, as `cents / qty`. A client sends a line whose `qty` is 0, and gets 200.
Expected: `becalm check` rejects arithmetic in a rule that can fail, or `status` fails or names the dropped fact.
Promise: docs/operations/monitoring.md, `status` "exits with 1 unless all is well"; P56. P84 promises the drop, but not the silence.
--control: its `qty` is 2."""

import re

from _common import CONTROL, Cluster, check, main, need, until

PROGRAM = """role Shop by shop: Text, replicas 3
state lines at Shop: Set<{ id: Text, cents: Int, qty: Int }>
state report at Shop: Set<{ id: Text, cents: Int, unit: Int }>
request sell(shop: Text, id: Text, cents: Int, qty: Int) = POST "/shops/{shop}"
request show(shop: Text) = GET "/shops/{shop}"
sell |> merge { id, cents, qty } into lines[shop] |> reply {}
show |> read report[shop] as all |> reply so far count(all)
watch lines[shop] as all |> each line in all |> merge { id: line.id, cents: line.cents, unit: line.cents / line.qty } into report[shop]
"""


def test():
    is_accepted, said = check(PROGRAM)
    print(said)
    if not is_accepted:
        need("qty" in said, said)
        return False, f"the program is rejected: {said}"
    with Cluster(PROGRAM) as rig:
        saved = [
            rig.send("POST", "/shops/s", {"id": id, "cents": 600, "qty": qty})[0]
            for id, qty in (("a", 3), ("b", 2 * CONTROL), ("c", 1))
        ].count(200)

        def reported():
            return rig.send("GET", "/shops/s")[1]

        until(lambda: reported() == saved, 15)
        need(reported() in (2, 3), "the rule did not run")
        is_healthy, status = rig.healthy(5), rig.status()
        print(status)
        logged = [line for n in rig.nodes for line in rig.read(f"{n}.log").splitlines() if re.search(r"\brule", line)]
        print(*logged, sep="\n")
        return reported() < saved and is_healthy and not re.search(r"\brule", status), (
            f"`check` {'warns' if 'warning' in said else 'gives no warning'}; "
            f"{saved} lines got 200, and the report has {reported()}; `status` passes: {is_healthy}; lines of the logs about a rule: {len(logged)}"
        )


main(test)
