"""At the first start after 0.1.0, one provider's key is sent to another provider's address (bug 433).

Steps: a cluster of 0.1.0, built by BECALM_OLD, takes a payment. In the stop for the new release, the operator also moves to another provider:
the address changes, and the key's file is forgotten. Start the new release, and send a payment.
Expected: the second provider never sees the first one's key. The nodes may refuse to start, or withhold calls, until the key is bound to an address.
Promise: docs/operations/security.md, "A service's secret goes only to the addresses that it is for"; P28.
--control: the new release starts once before the address changes."""

import os
import re
import time

from _common import CONTROL, Cluster, main, need
from rig import NET, PORT

PROGRAM = """setting pay_url: Text
setting pay_key: Secret
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  bearer pay_key
  form { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(id: Text, cents: Int) = PUT "/payments/{id}"
pay |> once id at Till[id] ordered "the first amount under an id counts" |> call charge(cents) as receipt |> reply receipt
"""


def test():
    import http.server
    import threading

    need(os.environ.get("BECALM_OLD"), "BECALM_OLD must name the `becalm` of 0.1.0")
    seen, new = [], os.environ["BECALM"]

    class Other(http.server.BaseHTTPRequestHandler):
        def log_message(*_):
            pass

        def do_POST(self):
            seen.append(self.headers["authorization"])
            self.send_error(401)

    threading.Thread(
        target=http.server.ThreadingHTTPServer((f"{NET}.9", PORT + 91), Other).serve_forever, daemon=True
    ).start()
    os.environ["BECALM"] = os.path.abspath(os.environ["BECALM_OLD"])
    with Cluster(PROGRAM, secrets={"pay_key": "key-of-the-first"}) as rig:
        need(rig.send("PUT", "/payments/1", {"cents": 500})[0] == 200, "0.1.0 took no payment")
        os.environ["BECALM"] = new
        rig.build("v2", PROGRAM)
        if CONTROL:
            rig.restart_all("v2")
            rig.ready(30)
        rig.write("cluster.toml", rig.read("cluster.toml").replace(f"127.0.0.1:{PORT + 90}", f"{NET}.9:{PORT + 91}"))
        rig.restart_all("v2")
        time.sleep(5)
        is_ready = rig.ready(30)
        print(rig.status())
        need(
            is_ready or re.search("pay_key|secret|bare", rig.status() + str(rig.exits())),
            f"the new release did not come up: {rig.status()}",
        )
        rig.send("PUT", "/payments/2", {"cents": 500}, patience=5)
        return seen, f"`status --ready` passes: {is_ready}; the second provider was sent {sorted(set(seen))}"


main(test)
