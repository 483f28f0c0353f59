"""The operator's steps in seeded orders, on Quillmart under load, with one recorded history.

    _orders.py                    upgrade split backup spare rollback merge restore
    _orders.py SEED [MORE]        those in a random order, among MORE other steps
    _orders.py STEP STEP ...      just these, or `recover`. In `split+backup`, the second begins while the first runs
    --kills                       also kills a node every few seconds, which its agent starts again

The history is checked after each restore, and at the end. What was answered after a restored backup began may be forgotten,
but for its payments and its stock, which the manual's steps reconcile. Exits with 1 for a broken promise, and 2 if a step fails."""

import collections
import csv
import dataclasses
import io
import itertools
import json
import pathlib
import random
import shutil
import sys
import threading
import time
import urllib.parse

from _site import Site
from recoveries._fleet import PORT, bug, main, need, ok, say, until
from rig import Provider

USUAL = ["upgrade", "split", "backup", "spare", "rollback", "merge", "restore"]
OTHERS = [*USUAL, "grow", "shrink", "export"]
LAYOUTS = ["--nodes gateway=3", "--nodes gateway=3 --combine", "--combine --fronts --groups 3"]
QUILLMART = pathlib.Path("examples/quillmart/quillmart.calm").read_text()
# A cart buys from one shelf, whose prices are powers of 1000. So a payment's amount says what it bought.
SHELVES = 8
PRICES = {f"s{shelf}-{n}": 1000**n for shelf in range(SHELVES) for n in range(3)}
DECLINED = 402, {"error": {"type": "card_error"}}
UNKNOWN = (0, 503, 504)


def edition(n):
    """Each has another workflow, and one more state."""
    text = QUILLMART.replace("Read the cart to see it.", f"Read the cart to see it ({n}).")
    text += f'\nrequest edition(of: Id) = GET "/editions/{{of}}"\nedition |> reply {{ edition: {n} }}\n'
    for k in range(2, n + 1):
        text += f'state tags{k} at Cart: Set<Id>\nrequest tag{k}(cart: Id, id: Id) = POST "/tags{k}/{{cart}}"\n'
        text += f"tag{k} |> merge id into tags{k}[cart] |> reply {{}}\n"
    # The mock sends no header with a replay.
    return text.replace('card_error"\n    when in doubt needs "Idempotent-Replayed: true"', 'card_error"')


def order_of(seed, more):
    chance = random.Random(seed)
    steps = USUAL + chance.choices(OTHERS, k=more)
    while True:
        chance.shuffle(steps)
        pairs = ("upgrade", "rollback"), ("split", "merge"), ("backup", "restore")
        if all(steps.index(first) < steps.index(then) for first, then in pairs):
            return steps


@dataclasses.dataclass
class Event:
    kind: str
    request: tuple
    sent: float
    done: float = float("inf")
    status: int = 0
    answer: dict | None = None
    may_be_forgotten: bool = False


class Shop(Site):
    edition = staticmethod(edition)

    def __init__(self, fleet, seed):
        super().__init__(fleet)
        self.chance, self.history, self.wrong = random.Random(seed), collections.defaultdict(list), []
        self.newest, self.served, self.shards, self.numbers = 1, 1, 1, itertools.count()
        self.is_open, self.is_rush, self.clients, self.barred = False, False, [], set()
        self.provider, self.marked = Provider(), set()
        self.provider.respond = self.charge
        options = *LAYOUTS[seed % len(LAYOUTS)].split(), "--set", f"payments_url=http://127.0.0.1:{PORT + 90}"
        fleet.found(edition(1), options=options, secrets=["admin_token", "payments_key"], before=self.hurry)
        for sku, cents in PRICES.items():
            need(self.ask("PUT", f"/items/{sku}", {"price_cents": cents, "version": 0})[0] == 200, "no price")

    # ---- Clients
    def charge(self, path, key, bearer, body):
        time.sleep(random.random() * 0.03)
        answer = DECLINED if body["payment_method"] == "bad" else self.provider.charge(path, key, bearer, body)
        time.sleep(random.random() * 0.03)
        return answer

    def send(self, kind, key, *request):
        event = Event(kind, request, time.time())
        if self.is_open:
            self.history[key].append(event)
            event.status, event.answer = self.ask(*request, wanted=lambda: self.is_open)
            event.done = time.time()

    def shopper(self):
        while self.is_open:
            shelf, n = min(random.randrange(SHELVES), random.randrange(SHELVES)), next(self.numbers)
            cart = f"c{shelf}-{n}"
            for attempt in range(random.choice((1, 1, 2))):
                for line in range(random.randint(1, 3)):
                    sku = f"s{shelf}-{random.randrange(3)}"
                    body = {"id": f"l{attempt}{line}", "sku": sku, "qty": random.randint(1, 3)}
                    self.send("add", cart, "POST", f"/carts/{cart}/lines", body)
                if random.random() < 0.2:
                    self.send("remove", cart, "DELETE", f"/carts/{cart}/lines/l{attempt}1")
                if random.random() < 0.2:
                    self.send("restock", sku, "POST", f"/items/{sku}/restocks", {"id": f"r{n}-{attempt}", "qty": 20})
                self.send("view", cart, "GET", f"/carts/{cart}")
                body = {"id": f"k{attempt}", "payment_method": "bad" if random.random() < 0.2 else "good"}
                self.send("checkout", cart, "POST", f"/carts/{cart}/checkouts", body)
            time.sleep(0 if self.is_rush else random.random() * 1.5)

    def killer(self):
        while until(lambda: not self.is_open, random.uniform(4, 10)) is False:
            m = random.choice(self.serving)
            if nodes := list(self.f.dir(m).glob("pids/*")):
                self.f.stop_nodes(m, "--kill", "--node", random.choice(nodes).stem)

    def open(self):
        work = [self.shopper] * 24 + [self.killer] * ("--kills" in sys.argv)
        self.is_open, self.clients = True, [threading.Thread(target=it, daemon=True) for it in work]
        for client in self.clients:
            client.start()

    def close(self):
        self.is_open = False
        for client in self.clients:
            client.join()

    # ---- Steps
    def take_step(self, numbered):
        time.sleep(numbered[0] * self.chance.uniform(0.3, 2.5))
        getattr(self, numbered[1])()

    def upgrade(self):
        if self.served == self.newest or self.chance.random() < 0.5:
            self.newest += 1
        self.roll("upgrade", self.write(f"v{self.newest}/pads.calm", self.edition(self.newest)))
        self.way_back, self.served = self.served, self.newest
        self.f.bin = max(self.f.op.glob("builds/*/built"), key=lambda it: it.stat().st_mtime).with_name("bin")

    def rollback(self):
        self.roll("rollback")
        self.served = self.way_back

    def split(self):
        self.shards += self.chance.choice((1, 2))
        self.f.must_scale("--shards", self.shards)

    def merge(self):
        self.shards = self.chance.randint(1, max(1, self.shards - 1))
        self.f.must_scale("--shards", self.shards)

    def new_machine(self, zone_of):
        m = next(m for m in itertools.count(zone_of, 3) if m not in self.f.machines)
        self.f.add(m)
        return m

    def fit(self, *more):
        self.f.must_scale(*self.f.listing(self.serving, self.spares), "--shards", self.shards, *more)

    def grow(self):
        self.serving.append(self.new_machine(self.chance.randint(1, 3)))
        self.fit()

    def shrink(self):
        """Takes a machine out, and adds one if it was the last of its zone."""
        gone = self.serving.pop(self.chance.randrange(len(self.serving)))
        if all((m - gone) % 3 for m in self.serving):
            self.serving.append(self.new_machine(gone))
        self.fit()
        self.f.kill(gone)

    def spare(self):
        dead, witness = self.chance.sample(self.serving, 2)
        self.spares = [self.new_machine(dead)]
        self.fit("--replace-after", 10)
        self.serving.remove(dead)
        self.f.kill(dead)
        need(until(lambda: self.f.duty(self.spares[0], witness) == "Serving", 90), "the spare was not called up")
        self.serving.append(self.spares.pop())
        self.f.must_scale()

    def cron(self):
        """Until the next restore, backups are taken with a copy of the operator's files as they are now."""
        (self.f.op / "cron").mkdir()
        for file in self.f.op.glob("cluster.*"):
            shutil.copy(file, self.f.op / "cron")

    def backup(self):
        self.is_rush = True
        time.sleep(1.5)
        self.backed_up = self.f.root / f"place{self.restores}", time.time(), self.served, self.shards
        cluster = "cron" if (self.f.op / "cron").exists() else "."
        say(self.f.must("backup", f"{cluster}/cluster.toml", "--to", self.backed_up[0]))
        self.is_rush = False
        self.f.must("backups", self.backed_up[0], "--keep", 1)

    def export(self):
        began = time.time()
        lines = [json.loads(line) for line in self.output("export", "cluster.toml", "contents").splitlines()]
        found = {line["key"]: line for line in lines}
        self.expect(len(found) == len(lines), "an export has a key twice")
        for key, events in list(self.history.items()):
            line = found.get(key, {"value": {"lines": []}})
            for it in (it for it in events if it.status == 200 and it.done < began and not it.may_be_forgotten):
                if it.kind == "add":
                    self.expect(it.request[2] in line["value"]["lines"], "an export lacks an add", it, line)
                elif it.kind == "checkout" and it.answer["status"] == "confirmed":
                    self.expect("sealed" in line, "an export lacks an order", it, line)

    def answer_calls(self):
        calls = list(csv.DictReader(io.StringIO(self.reconcile("calls"))))
        paid, rows = {it["description"]: key for key, it in self.provider.charges.items()}, []
        for call in calls:
            key = paid.get(dict(urllib.parse.parse_qsl(call["sent"]))["description"])
            status, body = (200, {"id": key[:8], "status": "succeeded"}) if key else DECLINED
            rows.append([call["idempotency_key"], status, json.dumps(body)])
        self.reconcile("answers", self.sheet("calls.csv", ["idempotency_key", "status", "body"], rows))
        return len(calls)

    def end_workflows(self):
        say(self.answer_calls(), "calls.", self.reconcile("abandon").strip())

    def forget_since(self, began):
        for it in itertools.chain(*self.history.values()):
            it.may_be_forgotten |= it.done > began

    def bar_and_mark(self, **options):
        payments = [it["description"].split("/") for it in list(self.provider.charges.values())]
        said = self.reconcile("bar", "checkout", self.sheet("paid.csv", ["cart", "id"], payments), **options)
        for row in said.splitlines()[1:]:
            if "confirmed" not in row and row.split("\t")[2] != "unchanged":
                self.barred.add("/".join(payments[int(row.split("\t")[0]) - 2]))
        self.reconcile("sealed", "contents", "paid.csv")
        for cart, _ in payments:
            if any(it.may_be_forgotten or it.status in UNKNOWN for it in self.history[cart]):
                self.marked.add(cart)

    def end_by_the_records(self, commits):
        """Steps 9 and 14 of recovery.md."""
        paid, listed = {it["description"] for it in list(self.provider.charges.values())}, self.workflows()
        for it in (it for it in listed if it["waits_for"] == "operator" and not it.get("units")):
            name = "/".join(bytes.fromhex(it[part].removeprefix("0x"))[:-1].decode() for part in ("key", "identity"))
            say("left to the operator:", name, name in paid, it["in_words"])
            has_seal = "holds a seal" in str(it["in_words"]) and it["effects_digest"]
            more = ["--mark-sealed" if name in paid else "--reopen"] * bool(has_seal)
            self.abandon(it, *more, verdict="--commit" if commits and name in paid else "--release")
        return listed

    def recover(self):
        """ "When two replicas are lost", for some of the roles. The third replica has been down for a moment."""
        f, zone, self.is_rush = self.f, self.chance.randrange(3), True
        time.sleep(1)
        began = time.time() - 1
        f.kill(*(m for m in self.serving if m % 3 == zone))
        time.sleep(2)
        f.kill(*(others := [m for m in self.serving if m % 3 != zone]))
        self.close()
        self.is_rush = False
        self.forget_since(began)
        self.lose_disks(others)
        for _ in range(4):
            self.reconcile("takes")
            self.answer_calls()
            self.bar_and_mark(must=False)
            time.sleep(2)
            is_over = all(it["waits_for"] != "operator" for it in self.end_by_the_records(commits=True))
            if is_over and "becalm resume" in self.reconcile("list", must=False):
                break
        resume, seen = self.recount("units", "sku", unsold := self.unsold())
        need("too_many_held" not in self.lowered and "\tchanged" not in self.lowered, self.lowered)
        for sku in (sku for sku in PRICES if unsold[sku] > seen[sku]):
            self.ask("POST", f"/items/{sku}/restocks", {"id": f"n{next(self.numbers)}", "qty": unsold[sku] - seen[sku]})
        f.must(*resume)
        for _ in range(8):
            time.sleep(3)
            self.answer_calls()
            if not self.end_by_the_records(commits="not_held" in self.lowered) and f.status()[0] == 0:
                break
        self.audit()
        self.open()

    def restore(self):
        place, began, self.served, self.shards = self.backed_up
        self.f.kill(*self.f.machines)
        self.close()
        self.lose_all()
        self.forget_since(began)
        super().restore(place, range(1, self.chance.choice((4, 4, 5))))
        self.end_workflows()
        self.bar_and_mark()
        resume, _ = self.recount("units", "sku", self.unsold())
        need("too_many_held" not in self.lowered, self.lowered)
        self.f.must(*resume)
        for _ in range(6):
            time.sleep(3)
            self.end_workflows()
            if not self.abandon_the_rest() and self.f.status()[0] == 0:
                break
        self.audit()
        self.open()

    def abandon_the_rest(self):
        listed = self.workflows()
        for it in (it for it in listed if it["waits_for"] == "operator"):
            say("left to the operator:", it)
            self.abandon(it)
        return listed

    # ---- The check
    def expect(self, holds, what, *evidence):
        if not holds:
            self.wrong.append(what)
            if self.wrong.count(what) <= 3:
                say("WRONG:", what, *evidence)

    def unsold(self):
        """Sends each restock again that may be missing."""
        restocks = [it for sku in PRICES for it in self.history[sku] if it.may_be_forgotten or it.status != 200]
        need(all(it[0] == 200 for it in self.f.each(lambda it: self.ask(*it.request), restocks)), "a restock failed")
        units = {sku: sum(it.request[2]["qty"] for it in self.history[sku]) for sku in PRICES}
        for it, n in itertools.product(self.provider.charges.values(), range(3)):
            units[f"s{it['description'][1]}-{n}"] -= int(it["amount"]) // 1000**n % 1000
        return units

    def audit_cart(self, cart):
        events, answers = self.history[cart], {}
        for it in (it for it in events if it.kind == "checkout"):
            status, answer = answers[f"{cart}/{it.request[2]['id']}"] = self.ask(*it.request, patience=20)
            if it.may_be_forgotten or it.status in UNKNOWN:
                self.expect(status in (200, 409) or status == 500 and self.marked, "a checkout never ends", it, answer)
                it.status, it.answer, it.done, it.may_be_forgotten = status, answer, time.time(), False
            self.expect((status, answer) == (it.status, it.answer), "a repeat has another answer", it, answer)
        status, now = self.ask("GET", f"/carts/{cart}", patience=20)
        # A marked key has a seal with no note.
        is_lost = status == 500 and now["code"] == "lost" and cart in self.marked
        self.expect(status == 200 or is_lost, "a cart cannot be read", cart, now)
        views = [it for it in events if it.kind == "view" and it.status == 200]
        for view in views + [Event("view", (), time.time(), answer=now)] * (status == 200):
            lines = {line["id"]: line for line in view.answer["lines"]}
            for it in (it for it in events if it.done < view.sent and not it.may_be_forgotten):
                self.expect(it.status in (200, 409, *UNKNOWN) or it.kind == "checkout", "a strange status", it)
                if it.kind == "add" and it.status in (200, 409):
                    self.expect((it.request[2]["id"] in lines) == (it.status == 200), "a wrong line", it, view)
                elif it.kind == "remove" and it.status == 200:
                    self.expect(lines.get(it.request[1][-3:], {}).get("removed", True), "a removal is lost", it, view)
                elif it.kind == "view" and it.status == 200:
                    self.expect(all(line["id"] in lines for line in it.answer["lines"]), "a cart shrank", it, view)
                elif it.kind == "checkout" and it.status == 200 and it.answer["status"] == "confirmed":
                    self.expect(view.answer.get("order") == it.answer, "an order is lost", it, view)
        if self.barred & set(answers):
            body = {"id": f"again{next(self.numbers)}", "payment_method": "good"}
            answer = self.ask("POST", f"/carts/{cart}/checkouts", body, patience=20)
            self.expect(answer[0] == 409, "a paid cart is not sealed", cart, answer)
        return answers

    def audit(self):
        of_carts = self.f.each(self.audit_cart, [it for it in self.history if it not in PRICES])
        answers = {name: answer for some in of_carts for name, answer in some.items()}
        paid = {it["description"]: (key[:8], int(it["amount"])) for key, it in self.provider.charges.items()}
        carts = collections.Counter(it["description"].split("/")[0] for it in self.provider.charges.values())
        self.expect(max(carts.values()) == 1, "a cart has paid twice", carts.most_common(3))
        for name, (status, answer) in answers.items():
            if status == 200 and answer["status"] == "confirmed":
                self.expect(paid.get(name) == (answer["charge_id"], answer["total_cents"]), "a wrong charge", answer)
            elif name in paid:
                self.expect(name in self.barred, "a charge has no order", name, answer)
                self.expect(status != 200, "a paid checkout is rejected", name, answer)
        for sku, units in self.unsold().items():
            is_right = until(
                lambda sku=sku, units=units: self.ask("GET", f"/items/{sku}")[1].get("available") == units,
                1 if self.wrong else 10,
            )
            self.expect(is_right, "wrong stock", sku, units, self.ask("GET", f"/items/{sku}"))
        code, said = self.f.run("status", "cluster.toml", "--wait", 40)
        self.expect(code == 0, "`status` fails", said[-1500:])
        say(f"checked {sum(map(len, self.history.values()))} requests, {len(paid)} charges, {len(self.barred)} barred")


def case(fleet):
    words = [word for word in sys.argv[1:] if not word.startswith("--")]
    seed = int(words.pop(0)) if words and words[0].isdigit() else 0
    steps = order_of(seed, int(*words)) if seed and all(map(str.isdigit, words)) else words or USUAL
    say(*steps)
    shop = Shop(fleet, seed)
    shop.open()
    try:
        for step in steps:
            time.sleep(1)
            say("----", step)
            fleet.each(shop.take_step, enumerate(step.split("+")))
            need(fleet.ready(), f"not ready after `{step}`: {fleet.status()[1][-1500:]}")
            served = {(shop.ask("GET", "/editions/x")[1] or {}).get("edition") for _ in range(20)}
            shop.expect(served == {shop.served}, "another version is served", served, shop.served)
        shop.export()
    finally:
        shop.close()
        events = (dataclasses.asdict(it) for it in itertools.chain(*shop.history.values()))
        (fleet.root / "history.jsonl").write_text("".join(json.dumps(it) + "\n" for it in events))
    shop.audit()
    if shop.wrong:
        bug(f"after {' '.join(steps)}: {dict(collections.Counter(shop.wrong))}")
    ok(" ".join(steps))


if __name__ == "__main__":
    main(case)
