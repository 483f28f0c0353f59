"""1. A shop charges through a service with a bare key, as Quillmart does. Its shard has three groups. One order works.
2. One machine goes down, and one bit of the file `pairings` in its data folder flips. It starts again.
3. No setting has changed, and both other replicas are whole.

Expected: a node whose disk "returns wrong bytes ... sets its data aside, starts again by itself, and catches up" (disks.md; P82),
or at least leaves the lead to a healthy peer (P42, P43).
What happens: it is given its group back, and withholds every call. That group's orders get 504 until an operator acts.
With the argument `lifetimes`, the bit flips in that file, and the node never starts again.
With --control the machine restarts with no damage."""

import http.server
import sys
import threading
import time

from _fleet import CONTROL, PORT, bug, last, main, need, ok, say, until

PROGRAM = """
setting pay_url: Text
setting pay_key: Secret
setting days: Int(1..999) = 90
role Desk by id: Text, replicas 3
service charge(id: Text) = POST "{pay_url}/charges" { bearer pay_key json { id } retry for 23 hours answer 200 paid: {} }
request order(id: Text) = POST "/orders/{id}"
order |> once id at Desk[id] for days days |> call charge(id) as payment |> reply {}
"""


class Provider(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response(200)
        self.send_header("content-length", "2")
        self.end_headers()
        self.wfile.write(b"{}")

    def log_message(self, *_):
        pass


def case(f):
    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 399), Provider).serve_forever, daemon=True
    ).start()
    f.found(
        PROGRAM,
        options=("--nodes", "gateway=3", "--groups", "3", "--set", f"pay_url=http://127.0.0.1:{PORT + 399}"),
        secrets=["pay_key"],
    )
    need(f.ask(1, "POST", "/orders/first", {})[0] == 200, "the first order failed")
    f.kill(1)
    file = f.dir(1) / "data/desk-1" / ("lifetimes" if "lifetimes" in sys.argv else "pairings")

    def orders(round):
        return f.each(lambda n: f.ask(2, "POST", f"/orders/o{round}-{n}", {}, patience=5)[0], range(20))

    need(set(orders("alone")) == {200}, "the peers do not serve alone")
    if not CONTROL and file.exists():
        whole = file.read_bytes()
        file.write_bytes(bytes([whole[0] ^ 1]) + whole[1:])
    f.start(1)
    until(lambda: "desk-1" in f.status()[1].partition("Leaders:")[2], 20, 1)
    time.sleep(3)
    for round in range(3):
        statuses = orders(round)
        say(statuses)
    say(said := f.status()[1])
    failed = [it for it in statuses if it != 200]
    if failed:
        bug(
            f"30 s after a start with one bit flipped in one replica's `{file.name}`, {len(failed)} of 20 orders still get {set(failed)}"
            + "; `status` blames a changed secret" * ("has changed" in said)
        )
    if not f.ready(10):
        bug(
            f"with one bit flipped in `{file.name}`, the replica does not come back: {last(f.node_log(1, 'desk-1'))[-200:]}"
        )
    ok("the replica is back, and all orders are served")


main(case)
