"""An edit moves a service to another provider, and `becalm up` is run with the same command line as before. The new provider is sent the old one's key.

Steps: `up --set-file pay_key=FILE` with the address as a setting's default, and one payment. The default is edited to another host. The same command, and another payment.
The same follows with the address written in the service itself.
Expected: `up` refuses, or the call is withheld, as under `becalm upgrade`.
Promise: P28, "A call's secret goes only to its own service"; P245, "`up` refuses a new bare key or a new address that comes alone";
docs/operations/secrets.md, "If a bare key or its address then changes without the other … new calls are withheld".
--control: the key is changed with the address."""

import http.server
import threading

from _clients import CONTROL, Up, bug, main, need, ok
from _rig import NET, PORT

REST = """setting pay_key: Secret
role Till by id: Text, replicas 3
service charge(id: Text) = POST "BASE/charges" {
  bearer pay_key
  json { id }
  retry for 23 hours
  answer 200 paid: {}
}
request pay(id: Text) = PUT "/payments/{id}"
pay |> once id at Till[id] |> call charge(id) as receipt |> reply {}
"""
PROGRAMS = {
    "a default": lambda url: f'setting provider: Text = "{url}"\n' + REST.replace("BASE", "{provider}"),
    "a literal": lambda url: REST.replace("BASE", url),
}


def provider(host):
    keys = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(*_):
            pass

        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            keys.append(self.headers["authorization"])
            self.send_response(200)
            self.send_header("content-length", 2)
            self.end_headers()
            self.wfile.write(b"{}")

    threading.Thread(
        target=http.server.ThreadingHTTPServer((host, PORT + 90), Handler).serve_forever, daemon=True
    ).start()
    return f"http://{host}:{PORT + 90}", keys


def test():
    (first, _), (second, keys_at_second), leaks = provider(f"{NET}.9"), provider(f"{NET}.10"), []
    for kind, program in PROGRAMS.items():
        with Up() as it:
            keys_at_second.clear()
            it.write("key", "key-of-the-first")
            it.start(program(first), "--set-file", "pay_key=key")
            need(it.ask("PUT", "/payments/1") == {}, "the first payment failed")
            if CONTROL:
                it.write("key", "key-of-the-second")
            if it.up(program(second), "--set-file", "pay_key=key", patience=30):
                it.ask("PUT", "/payments/2", patience=5)
            else:
                need(not CONTROL and "pay_key" in it.said, f"`up` failed: {it.said[-300:]}")
            if "Bearer key-of-the-first" in keys_at_second:
                leaks.append(kind)
    if leaks:
        bug(
            f"`up` started, and the second provider got the first one's key, with the address as {' and as '.join(leaks)}"
        )
    ok("the second provider never got the first one's key")


main(test)
