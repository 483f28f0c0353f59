"""A service over HTTPS sends a whole JSON object with no length, and closes without TLS's `close_notify`, as Python's own server does. The call is charged and never resolves.

Steps: the provider is `http.server` under `ssl`, with nothing changed. One request calls it.
Expected: the receipt, as over plain HTTP.
Promise: docs/language.md, `call`: a call is sent "until a response fits an `answer`". One with neither a length nor chunks is no answer only if its body is a bare number or empty. P23.
--control: the same server, without TLS."""

import http.server
import os
import pathlib
import re
import ssl
import subprocess
import threading

from _clients import CONTROL, Up, bug, main, need, ok
from _rig import NET, PORT

PROGRAM = """setting provider: Text
role Till by id: Text, replicas 3
service charge(id: Text) = POST "{provider}/charges" {
  json { id }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(id: Text) = PUT "/payments/{id}"
pay |> once id at Till[id] |> call charge(id) as receipt |> reply receipt
"""
answered = []


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(*_):
        pass

    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.end_headers()
        self.wfile.write(b'{"id": "r1"}')
        answered.append(1)


def test():
    with Up() as it:
        host, server = f"{NET}.9", http.server.ThreadingHTTPServer((f"{NET}.9", PORT + 90), Handler)
        if not CONTROL:
            new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
            subprocess.run(
                f"{new} -subj /CN=ca -keyout ca.key -out ca.pem && {new} -subj /CN=site -keyout site.key -out site.pem -CA ca.pem -CAkey ca.key "
                f"-addext subjectAltName=IP:{host} -addext basicConstraints=CA:FALSE",
                shell=True,
                cwd=it.dir,
                check=True,
                capture_output=True,
            )
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(f"{it.dir}/site.pem", f"{it.dir}/site.key")
            server.socket, os.environ["SSL_CERT_FILE"] = (
                context.wrap_socket(server.socket, server_side=True),
                f"{it.dir}/ca.pem",
            )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        it.start(PROGRAM, "--set", f"provider={'http' if CONTROL else 'https'}://{host}:{PORT + 90}")
        got = it.ask("PUT", "/payments/1", patience=25)
        need(answered, "the provider got no call")
        if got != {"id": "r1"}:
            logs = "".join(log.read_text() for log in pathlib.Path(it.dir, "d/logs").glob("*.log"))
            bug(
                f"the provider answered 200 with a whole receipt {len(answered)} times, and the client still gets {got}; the log says: {re.findall('which got (.*)', logs)[-1:]}"
            )
        ok(f"the client got {got}")


main(test)
