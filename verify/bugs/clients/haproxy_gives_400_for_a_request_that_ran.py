"""Behind the HAProxy that `becalm balancer` sets up, a client that closes its sending side gets 400 for a checkout that is charged.

Steps: unchanged Quillmart. A client sends a whole checkout, shuts down its sending side while the provider is at work, and reads the answer,
as `nc -N` and some proxies of TCP do.
Expected: the order, 504, or a dropped connection, which means the same. Never 400.
Promise: the contract, "400 `invalid`: … Nothing was stored"; docs/operations/balancer.md, "What HAProxy does".
--control: the client keeps its sending side open."""

import json
import os
import shutil
import socket
import subprocess
import time

from _common import CONTROL, main, need, send, until
from rig import NET, PORT, Rig


def test():
    haproxy = shutil.which("haproxy", path=os.environ["PATH"] + ":/usr/sbin")
    need(haproxy, "HAProxy is not installed")
    with Rig(open("examples/quillmart/quillmart.calm").read(), secrets=["admin_token", "payments_key"]) as rig:
        rig.must(f"balancer cluster.toml --listen {NET}.1:{PORT + 95}")
        balancer = subprocess.Popen([haproxy, "-db", "-f", "haproxy.cfg"], cwd=rig.dir)
        try:
            for request in [
                ("PUT", "/items/pen", {"price_cents": 500, "version": 1}),
                ("POST", "/items/pen/restocks", {"id": "r", "qty": 9}),
                ("POST", "/carts/c/lines", {"id": "a", "sku": "pen", "qty": 1}),
            ]:
                need(send(*request, "the-admin_token", port=PORT + 95)[0] == 200, "HAProxy does not serve")
            rig.provider.respond = lambda *attempt: (time.sleep(1), rig.provider.charge(*attempt))[1]
            body, answer = json.dumps({"id": "k", "payment_method": "pm_card_visa"}), b""
            with socket.create_connection((f"{NET}.1", PORT + 95), timeout=20) as link:
                link.sendall(
                    f"POST /carts/c/checkouts HTTP/1.1\r\nHost: shop\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
                )
                need(until(lambda: rig.provider.attempts, 10), "the checkout did not begin")
                if not CONTROL:
                    link.shutdown(socket.SHUT_WR)
                try:
                    while more := link.recv(4096):
                        answer += more
                except ConnectionError:
                    pass
            need(until(lambda: send("GET", "/carts/c")[1].get("state") == "sealed", 20), "the checkout did not end")
            line = answer.split(b"\r\n")[0].decode() or "a dropped connection"
            return answer and line.split()[1] not in (
                "200",
                "504",
            ), f"the client got {line!r}; its cart is sealed, with {len(rig.provider.charges)} charge"
        finally:
            balancer.kill()
            balancer.wait()


main(test)
