"""A client's `/` takes a call, with the service's secret, to the parent path or to a deeper one (the rest of bug 1121).

Steps: the address is `{shop_url}/api/coupons/{code}`, with `code: Text(1..64)`. The service is behind nginx, with a plain
`proxy_pass http://…/api/`, which decodes `%2F` and joins slashes. A client gives the codes `/` and `spring/customers`.
Expected: each call is for one coupon, or the request gets a runtime error.
Promise: docs/language.md, "A request cannot choose where a call goes"; "it is one segment … whatever a client put in it"; "declare a least length".
--control: the codes have `-` in place of `/`."""

import http.server
import json
import shutil
import socket
import subprocess
import threading

from _clients import CONTROL, Up, bug, main, need, ok, until
from _rig import NET, PORT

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
FOLDERS = " ".join(f"{it}_temp_path temp;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
NGINX = f"""daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{ access_log off; {FOLDERS}
  server {{ listen {NET}.9:{PORT + 90}; location /api/ {{ proxy_pass http://{NET}.9:{PORT + 91}/api/; }} }} }}
"""
PRIVATE = {"/api/coupons/": "all codes: spring, staff-100", "/api/coupons/spring/customers": "Ada, 12 Elm Street"}


class Service(http.server.BaseHTTPRequestHandler):
    def log_message(*_):
        pass

    def do_GET(self):
        text = PRIVATE.get(self.path) if self.headers["authorization"] == "Bearer the-key" else None
        body = json.dumps({"text": text or "no such coupon"}).encode()
        self.send_response(200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


def listens():
    with socket.socket() as it:
        return it.connect_ex((f"{NET}.9", PORT + 90)) == 0


def test():
    nginx = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")
    need(nginx, "nginx is not installed")
    service = http.server.ThreadingHTTPServer((f"{NET}.9", PORT + 91), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    codes = [code.replace("/", "-") if CONTROL else code for code in ("/", "spring/customers")]
    with Up() as it:
        it.write("key", "the-key")
        it.write("nginx.conf", NGINX)
        proxy = subprocess.Popen([nginx, "-p", it.dir, "-c", "nginx.conf", "-e", "stderr"])
        try:
            need(until(listens, 10), "nginx does not listen")
            it.start(PROGRAM, "--set-file", "shop_key=key")
            answers = {code: it.ask("PUT", f"/redemptions/{n}", {"code": code}) for n, code in enumerate(codes)}
        finally:
            proxy.kill()
            proxy.wait()
    if any(answer == {"text": text} for answer in answers.values() for text in PRIVATE.values()):
        bug(f"the client is given {answers}")
    need(all(answer in (422, {"text": "no such coupon"}) for answer in answers.values()), str(answers))
    ok("no call has reached another path")


main(test)
