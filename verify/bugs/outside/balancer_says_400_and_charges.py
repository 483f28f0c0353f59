"""Behind the HAProxy that `becalm balancer` sets up, a client that half-closes is told 400 or 503 for a request that took effect.

1. Run Quillmart, `becalm balancer`, and HAProxy on the configuration as it is written.
2. Send 150 adds and 50 checkouts, once each. After each request the client calls shutdown(SHUT_WR), and reads its answer, as `nc -N` and
   some clients do. (--control: it does not shut down.)
3. Read every cart, and the provider's charges.
Expected: whatever was answered 400 or 503 is not stored, and is not charged. A closed connection or a 504 would be right.
Promise: P5, "An attempt that got 503, 400, 401 or 413 stored nothing, and never will", and the configuration's own words:
"HAProxy's own failures are worded as a gateway's: 503 if nothing was sent on, and 504 if something may have been"."""

import collections
import json
import os
import shutil
import socket
import subprocess
import time

from _s3 import CONTROL, fill, judge, shop
from rig import NET, PORT


def once(path, body, pause):
    body = json.dumps(body)
    with socket.create_connection((f"{NET}.1", PORT + 96), 20) as s:
        s.sendall(
            f"POST {path} HTTP/1.1\r\nhost: shop\r\nconnection: close\r\ncontent-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()
        )
        try:
            if pause:
                time.sleep(pause)
            if not CONTROL:
                s.shutdown(socket.SHUT_WR)
            return int(s.makefile("rb").readline().split()[1])
        except (OSError, IndexError):
            return "closed"


def case():
    haproxy = shutil.which("haproxy", path=os.environ["PATH"] + ":/usr/sbin")
    assert haproxy, "HAProxy is not installed"
    with shop() as rig:
        rig.must(f"balancer cluster.toml --listen {NET}.1:{PORT + 96}")
        rig.procs["haproxy"] = subprocess.Popen([haproxy, "-db", "-f", "haproxy.cfg"], cwd=rig.dir)
        time.sleep(3)
        rig.ask("PUT", "/items/pen", {"price_cents": 500, "version": 1})
        rig.ask("POST", "/items/pen/restocks", {"id": "r", "qty": 1000})
        fill(rig, 50, "buyer")
        assert isinstance(rig.ask("GET", "/items/pen"), dict), "the item has no price"
        pauses = (0, 0.0002, 0.001)
        adds = [once(f"/carts/c{n}/lines", {"id": "l", "sku": "pen", "qty": 1}, pauses[n % 3]) for n in range(150)]
        buys = [
            once(f"/carts/buyer-{n}/checkouts", {"id": "k", "payment_method": "pm_card"}, pauses[n % 3])
            for n in range(50)
        ]
        time.sleep(3)
        paid = {charge["description"].split("/")[0] for charge in rig.provider.charges.values()}
        adds = [(status, bool(rig.ask("GET", f"/carts/c{n}")["lines"]), pauses[n % 3]) for n, status in enumerate(adds)]
        buys = [(status, f"buyer-{n}" in paid, pauses[n % 3]) for n, status in enumerate(buys)]
        print(
            "(answer, took effect, pause before the shutdown)",
            "adds:",
            dict(collections.Counter(adds)),
            "checkouts:",
            dict(collections.Counter(buys)),
            sep="\n",
        )
        assert any(done for _, done, _ in adds), "no request got through HAProxy"
        stored, charged = (sum(status in (400, 503) and done for status, done, _ in it) for it in (adds, buys))
        return (
            stored + charged > 0,
            f"{stored} of 150 adds were stored, and {charged} of 50 checkouts were charged, although they were answered 400 or 503",
        )


judge(case)
