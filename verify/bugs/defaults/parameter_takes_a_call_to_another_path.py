"""A client's parameter takes a call, with the service's secret, to another path of a service that is behind nginx (bug 11).

Steps: the service's address is `{shop_url}/api/coupons/{code}`. A client gives the code `../customers/ada`. The call goes to
`/api/coupons/..%2Fcustomers%2Fada`. nginx, with a plain `proxy_pass http://…/api/`, decodes that before it resolves the dots.
Where nginx is not installed, the mock service does that itself.
Expected: the request gets a runtime error, as it does for the code `..`, and no call leaves `/api/coupons/`.
Promise: docs/language.md, "A request cannot choose where a call goes", and "a runtime error … if any segment of its path is `.` or `..`
once it is decoded"; P28, P254.
--control: the code is `customers/ada`."""

import http.server
import json
import os
import posixpath
import shutil
import socket
import subprocess
import threading
import urllib.parse

from _common import CONTROL, Cluster, check, main, need, until
from rig import NET, PORT

PROGRAM = """setting shop_url: Text
setting shop_key: Secret
role Desk by id: Text, replicas 3
service coupon(code: Text) = GET "{shop_url}/api/coupons/{code}" {
  bearer shop_key
  retry for 1 hours
  answer 200 found: { text: Text }
}
request redeem(id: Text, code: Text(1..64)) = PUT "/redemptions/{id}"
redeem |> once id at Desk[id] ordered "the first code under an id counts" |> call coupon(code) as it |> reply it
"""
NGINX = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
CONFIGURATION = f"""daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{ access_log off; {" ".join(f"{it}_temp_path temp;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))}
  server {{ listen {NET}.9:{PORT + 91}; location /api/ {{ proxy_pass http://{NET}.9:{PORT + 92}/api/; }} }} }}
"""
calls = []


class Service(http.server.BaseHTTPRequestHandler):
    def log_message(*_):
        pass

    def do_GET(self):
        path = self.path if NGINX else posixpath.normpath(urllib.parse.unquote(self.path))
        calls.append((path, self.headers["authorization"]))
        body = json.dumps(
            {
                "text": "Ada, 12 Elm Street"
                if calls[-1] == ("/api/customers/ada", "Bearer the-shop_key")
                else "no such coupon"
            }
        ).encode()
        self.send_response(200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


def listens():
    with socket.socket() as it:
        return it.connect_ex((f"{NET}.9", PORT + 91)) == 0


def test():
    is_accepted, said = check(PROGRAM)
    if not is_accepted:
        need("code" in said, said)
        return False, f"the program is rejected: {said}"
    threading.Thread(
        target=http.server.ThreadingHTTPServer((f"{NET}.9", PORT + 91 + bool(NGINX)), Service).serve_forever,
        daemon=True,
    ).start()
    rig = Cluster(PROGRAM, secrets=["shop_key"])
    rig.write("nginx.conf", CONFIGURATION)
    rig.write("cluster.toml", rig.read("cluster.toml").replace(f"127.0.0.1:{PORT + 90}", f"{NET}.9:{PORT + 91}"))
    proxy = NGINX and subprocess.Popen([NGINX, "-p", rig.dir, "-c", "nginx.conf", "-e", "stderr"])
    try:
        need(until(listens, 10), "the service does not listen")
        with rig:
            need(
                rig.send("PUT", "/redemptions/0", {"code": "spring"}) == (200, {"text": "no such coupon"}),
                "a plain call failed",
            )
            status, body = rig.send("PUT", "/redemptions/1", {"code": "../" * (not CONTROL) + "customers/ada"})
    finally:
        if proxy:
            proxy.kill()
            proxy.wait()
    strays = [it for it in calls if not it[0].startswith("/api/coupons/")]
    return (
        strays,
        f"behind {'nginx' if NGINX else 'a mock of nginx'}, calls outside /api/coupons/: {strays}; the client gets {status} {body}",
    )


main(test)
