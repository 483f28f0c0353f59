"""Quillmart on a fleet, with a mock provider, shoppers who retry until they have a final answer, and a checker of their record."""

import http.server
import json
import os
import pathlib
import random
import re
import shutil
import threading
import time
import urllib.parse

from _fleet import BECALM, FIRST_PORT, HTTP_PORT, NET, PORT, bug, need, until

SOURCE = (pathlib.Path(BECALM).parents[2] / "examples/quillmart/quillmart.calm").read_text()
ADMIN, SKUS, STOCK = {"authorization": "Bearer the-admin_token"}, [f"s{n}" for n in range(30)], 1_000_000


def restore(f, machines, place="../place"):
    """Loses every machine, and follows "Restoring on machines" with agents."""
    f.kill(*f.machines)
    for m in f.machines:
        shutil.rmtree(f.home(m), ignore_errors=True)
    old = f.op.rename(f.root / f"op-{len(f.commands)}")
    f.op.mkdir()
    f.machines = set()
    if f.bin.is_relative_to(f.op):
        f.bin = old / f.bin.relative_to(f.op)
    said = f.must(
        "restore", "plan", "--from", place, *f.listing(machines), "--first-port", FIRST_PORT, "--http-port", HTTP_PORT
    )
    for name in f.secrets:
        shutil.copy(old / name, f.op)
    for m in machines:
        f.set_up(m)
        if (f.op / "cluster.map").exists():
            shutil.copy(f.op / "cluster.map", f.home(m))
        f.must(
            "restore", "data", "cluster.toml", "--from", place, "--machine", f"{NET}.{m}", "--dir", "run", cwd=f.home(m)
        )
        f.start(m)
    f.must("restore", "finish", "cluster.toml", "--wait", 60)
    return said


def resume(f):
    need(f.ready(), f"not ready before the resume: {f.status()[1][-900:]}")
    words = until(lambda: re.search(r"becalm resume (.*)", f.run("reconcile", "list", "cluster.toml")[1]), 40, 1)
    need(words, f"no resume: {f.run('reconcile', 'list', 'cluster.toml')}")
    f.must("resume", *words[1].split())


def export(f, state, *more):
    file = f.op / f"export-{os.urandom(4).hex()}"
    f.must("export", "cluster.toml", state, "--to", file, *more)
    lines = [json.loads(it) for it in file.read_text().splitlines()]
    file.unlink()
    found = {it["key"]: it for it in lines}
    if len(found) != len(lines):
        bug(f"an export of {state} has a key twice")
    return found


class Shop:
    def __init__(self, f):
        self.f, self.charges, self.carts, self.orders, self.doors, self.odd = f, {}, {}, {}, [], []
        self.threads, self.is_open, shop = [], False, self

        class Provider(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def do_POST(self):
                form = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers["content-length"])).decode()))
                key = self.headers["idempotency-key"]
                is_replay = key in shop.charges
                charge = shop.charges.setdefault(key, {**form, "id": f"pi_{os.urandom(8).hex()}"})
                time.sleep(random.choice([0, 0, 0.2, 2]))
                body = json.dumps({"id": charge["id"], "status": "succeeded"}).encode()
                try:
                    self.send_response(200)
                    self.send_header("content-length", len(body))
                    self.send_header("connection", "close")
                    if is_replay:
                        self.send_header("Idempotent-Replayed", "true")
                    self.end_headers()
                    self.wfile.write(body)
                except OSError:
                    pass

        server = http.server.ThreadingHTTPServer((f"{NET}.200", PORT), Provider)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def found(self, *options, machines=(1, 2, 3)):
        self.f.found(
            SOURCE,
            machines,
            (*options, "--quiet-seconds", 1, "--set", f"payments_url=http://{NET}.200:{PORT}"),
            ["admin_token", "payments_key"],
        )
        for sku in SKUS:
            self.ask("PUT", f"/items/{sku}", {"price_cents": 100, "version": 1})
            self.ask("POST", f"/items/{sku}/restocks", {"id": "r", "qty": STOCK})

    def ask(self, *request):
        while True:
            door = (
                random.choice(self.doors[-20:])
                if self.doors and random.random() < 0.7
                else (random.choice(list(self.f.agents) or [1]), HTTP_PORT + random.choice([0, 0, 1, 2, 3]))
            )
            answer = self.f.once(door[0], *request, port=door[1], headers=ADMIN)
            if answer[0] not in (0, 503, 504):
                self.doors.append(door)
                return answer
            time.sleep(0.03)

    def shopper(self):
        while self.is_open:
            cart = "c" + os.urandom(8).hex()
            for n in range(random.choice([1, 2, 3, 12])):
                line = {"id": f"l{n}".ljust(60, "x"), "sku": random.choice(SKUS), "qty": 1}
                answer = self.ask("POST", f"/carts/{cart}/lines", line)
                if answer[0] != 200:
                    self.odd.append((cart, answer))
                self.carts[cart] = [*self.carts.get(cart, []), line["id"]]
                time.sleep(0.03)
            if random.random() < 0.6:
                status, body = self.ask("POST", f"/carts/{cart}/checkouts", {"id": "k", "payment_method": "pm"})
                if body.get("status") == "confirmed":
                    self.orders[cart] = body
                elif status != 200 or body["reason"] != "unavailable":
                    self.odd.append((cart, status, body))

    def open(self):
        self.is_open, self.threads = True, [threading.Thread(target=self.shopper, daemon=True) for _ in range(8)]
        for it in self.threads:
            it.start()

    def close(self):
        self.is_open = False
        if not until(lambda: not any(it.is_alive() for it in self.threads), 100):
            bug(f"shoppers get no answer: {self.f.status()[1][-900:]}")

    def check_export(self):
        carts, orders = dict(self.carts), dict(self.orders)
        found = export(self.f, "contents")
        short = [
            cart
            for cart, ids in carts.items()
            if cart not in found or set(ids) - {it["id"] for it in found[cart]["value"]["lines"]}
        ]
        wrong = [cart for cart, order in orders.items() if cart not in short and found[cart].get("sealed") != order]
        if short or wrong or self.odd:
            bug(f"the export lacks lines of {len(short)} carts and {len(wrong)} orders; odd answers: {self.odd[:2]}")
        for state in ("units", "price"):
            if set(export(self.f, state)) != set(SKUS):
                bug(f"the export of {state} lacks items")

    def check_at_rest(self):
        self.check_export()
        paid = sorted((it["description"], it["id"]) for it in self.charges.values())
        if paid != sorted((f"{cart}/k", it["charge_id"]) for cart, it in self.orders.items()):
            bug("charges and orders differ")
        sold = [line["sku"] for it in self.orders.values() for line in it["lines"]]
        if not until(
            lambda: all(it["value"] == STOCK - sold.count(sku) for sku, it in export(self.f, "units").items()), 45, 1
        ):
            bug("the stock is not exact")
        for cart in random.sample(list(self.orders), min(20, len(self.orders))):
            if {it["id"] for it in self.orders[cart]["lines"]} != set(self.carts[cart]):
                bug("an order is not its cart")
            if (
                self.ask("POST", f"/carts/{cart}/checkouts", {"id": "k", "payment_method": "pm"})[1]
                != self.orders[cart]
            ):
                bug("a repeat has another answer")
