"""Quillmart under a steady flow of checkouts, with a provider whose delay the payment method names."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import pathlib
import re
import signal
import threading
import time

from _common import HOST, PROVIDER, is_alive, must_send, send, until


class Provider(http.server.BaseHTTPRequestHandler):
    protocol_version, attempts = "HTTP/1.1", []

    def log_message(*_):
        pass

    def do_POST(self):
        form = self.rfile.read(int(self.headers["content-length"])).decode()
        key = self.headers["idempotency-key"]
        is_first = all(it[1] != key for it in self.attempts)
        self.attempts.append((time.time(), key, form))
        time.sleep(int(re.search(r"pm_(\d+)", form)[1]) / 1000 if is_first else 0.05)
        status, body = (
            (400, {"error": {"type": "invalid_request_error", "code": "resource_missing"}})
            if "_gone" in form
            else (200, {"id": key[:8], "status": "succeeded"})
        )
        body = json.dumps(body).encode()
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("content-length", len(body))
            self.end_headers()
            self.wfile.write(body)


def open_shop(folder, groups, carts, **more):
    http.server.ThreadingHTTPServer.request_queue_size = 1024
    http.server.ThreadingHTTPServer.handle_error = lambda *_: None
    threading.Thread(
        target=http.server.ThreadingHTTPServer((HOST, PROVIDER), Provider).serve_forever, daemon=True
    ).start()
    folder.serve(f"--groups {groups}", **more)
    for n in range(20):
        must_send("PUT", f"/items/pen{n}", {"price_cents": 500, "version": 1})
        must_send("POST", f"/items/pen{n}/restocks", {"id": "first", "qty": 10**6})
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(
            pool.map(
                lambda n: must_send("POST", f"/carts/c{n}/lines", {"id": "line", "sku": f"pen{n % 20}", "qty": 1}),
                range(carts),
            )
        )
    time.sleep(4)


class Flow:
    """Begins `rate` checkouts a second, each sent once. `done` has (start, seconds, status, method)."""

    def __init__(self, rate, count, method):
        self.done, self.threads, self.began = [], [], time.time()

        def one(n):
            start, it = time.time(), method(n)
            status = checkout(n, it)
            self.done.append((start, time.time() - start, status, it, n))

        def run():
            for n in range(count):
                time.sleep(max(0, self.began + n / rate - time.time()))
                self.threads.append(threading.Thread(target=one, args=(n,)))
                self.threads[-1].start()

        self.thread = threading.Thread(target=run, daemon=True)
        self.thread.start()

    def join(self):
        self.thread.join()
        for it in self.threads:
            it.join()
        return sorted(self.done)


def checkout(n, method):
    return send("POST", f"/carts/c{n}/checkouts", {"id": "first", "payment_method": method})[0]


def log(folder, node):
    return pathlib.Path(folder.dir, "up", node["log"]).read_text()


def term(folder, node, group=0):
    return max(map(int, ["0", *re.findall(rf"leads group {group} in term (\d+)", log(folder, node))]))


def leader(folder, group=0):
    return max(folder.nodes("cart"), key=lambda node: term(folder, node, group))


def leaders(folder, groups):
    return [leader(folder, it)["name"][-1] for it in range(groups)]


def gaps(since):
    """The pauses in the provider's first attempts: (seconds after `since`, length)."""
    seen = {}
    for at, key, _ in Provider.attempts:
        seen.setdefault(key, at)
    times = sorted(seen.values())
    return [
        (round(a - since, 1), round(b - a, 1))
        for a, b in zip(times, times[1:], strict=False)
        if b - a > 0.8 and b > since
    ]


def restart(folder, node, sign=signal.SIGTERM):
    """Stops a node, and starts it again, which `up` does not."""
    os.kill(node["pid"], sign)
    assert until(lambda: not is_alive(node["pid"]), 25), "the node has not exited"
    node["pid"] = folder.spawn(node["argv"], node["log"]).pid
