"""A bare key is tied to its address for each service apart. So an edit that gives the service a new name sends the old provider's key to another provider.

Steps: pay once, so that every replica knows the key with its address. An edit moves the call to another provider's address, under a new service's name,
and the key's file is left as it was. Run `becalm upgrade`, and pay again.
Expected: the call is withheld, or the edit is refused. The second provider never sees the first one's key.
Promise: docs/operations/security.md, "A service's secret goes only to the addresses that it is for"; docs/operations/secrets.md, a replica takes
a bare key "to be for the address that it first came with", and if it "or its address then changes without the other, … new calls are withheld".
--control: the same edit, but the service keeps its name."""

import http.server
import threading

from _common import CONTROL, Cluster, main, need, send
from rig import NET, PORT

OLD = """setting pay_url: Text
setting pay_key: Secret
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  bearer pay_key
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(id: Text) = PUT "/payments/{id}"
pay |> once id at Till[id] |> call charge(500) as receipt |> reply receipt
"""
NEW = OLD.replace("{pay_url}", f"http://{NET}.2:{PORT + 91}").replace(" charge(", " charge(" if CONTROL else " debit(")


def test():
    seen = []

    class Other(http.server.BaseHTTPRequestHandler):
        def log_message(*_):
            pass

        def do_POST(self):
            seen.append(self.headers["authorization"])
            self.send_error(401)

    other = http.server.ThreadingHTTPServer((f"{NET}.2", PORT + 91), Other)
    other.handle_error = lambda *_: None
    threading.Thread(target=other.serve_forever, daemon=True).start()
    with Cluster(OLD, secrets={"pay_key": "sk_of_the_first_provider"}) as rig:
        need(send("PUT", "/payments/a")[0] == 200, "the first payment failed")
        is_done, said = rig.upgrade(NEW, "--wait 30")
        need(is_done or "pay_key" in said or "secret" in said, said)
        status, _ = send("PUT", "/payments/b", patience=5)
        return (
            any(seen),
            f"the upgrade {'succeeded' if is_done else 'stopped'}; the next payment got {status}; the second provider has seen the keys {sorted(set(seen))}",
        )


main(test)
