"""`_recounts.py ledger|seats ROUNDS [--scarce] [--sold-only] [--recover] [OPTIONS OF becalm cluster]`

Each round backs the example up under load, lets every request end, loses the cluster, and restores and recounts it by the manual.
Each counter must then have its true count, also after every request that succeeded has been sent again, and after a split or a merge.
With --sold-only, step 6 lists only the counters that were taken from, and half of the accounts only receive.
With --recover, some shards are forced to recover from a replica that was killed under load, and nothing is restored."""

import base64
import collections
import hmac
import itertools
import json
import os
import pathlib
import random
import sys
import threading
import time

from _site import Site
from recoveries._fleet import bug, main, need, ok, say, until

FLAGS = "--scarce", "--sold-only", "--recover"
SCARCE, SOLD_ONLY, RECOVER = (flag in sys.argv for flag in FLAGS)
NUMBERS, SECRET = itertools.count(), b"k" * 32
Done = collections.namedtuple("Done", "at once identity request token")


def encoded(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def token(user):
    claims = {"iss": "https://id.example", "aud": "ledger", "sub": user, "exp": int(time.time()) + 3600}
    message = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
    return f"{message}.{encoded(hmac.digest(SECRET, message.encode(), 'sha256'))}"


class Example(Site):
    keys = [f"k{n}" for n in range(8)]
    tried, chance = collections.defaultdict(list), random.Random()

    def do(self, once, identity, *request, token="the-admin_token"):
        status, answer = self.ask(*request, token=token)
        self.tried[once].append(identity)
        if status in (0, 503, 504):
            say("no answer:", request)
        if 200 <= status < 300 and answer.get("status", "held") in ("held", "booked"):
            self.done.append(Done(time.time(), once, identity, request, token))
            return answer


class Ledger(Example):
    state, column, secrets = "balance", "account", ["teller_token"]
    columns = {"deposit": ["account", "id"], "transfer": ["from", "id"]}

    def add(self, key, units):
        body = {"id": f"d{next(NUMBERS)}", "amount": units}
        self.do("deposit", [key, body["id"]], "POST", f"/accounts/{key}/deposits", body, token="the-teller_token")

    def units(self, key):
        return self.ask("GET", f"/accounts/{key}?page=99", token=token(key))[1]["cents"]

    def client(self):
        payer = random.choice(self.keys[: 4 if SOLD_ONLY else None])
        body = {"id": f"t{next(NUMBERS)}", "to": random.choice(self.keys), "amount": random.randint(1, 20)}
        self.do("transfer", [payer, body["id"]], "POST", f"/accounts/{payer}/transfers", body, token=token(payer))
        if random.random() < (0.01 if SCARCE else 0.2):
            self.add(body["to"], 5)


class Seats(Example):
    state, column, secrets = "free", "section", ["admin_token"]
    columns = {"book": ["booking"], "cancel": ["booking"], "reserve": ["reservation"]}

    def add(self, key, units):
        self.do(None, None, "POST", f"/sections/{key}/seats", {"id": f"o{next(NUMBERS)}", "seats": units})

    def units(self, key):
        return self.ask("GET", f"/sections/{key}")[1]["free"]

    def client(self):
        name, body = f"b{next(NUMBERS)}", {"seats": {key: random.randint(1, 4) for key in random.sample(self.keys, 2)}}
        if random.random() < 0.25:
            if self.do("reserve", [name], "PUT", f"/reservations/{name}", body):
                time.sleep(0.02)
                self.do(None, None, "PUT", f"/reservations/{name}/confirmation", {})
        elif self.do("book", [name], "PUT", f"/bookings/{name}", body) and random.random() < 0.7:
            self.do("cancel", [name], "DELETE", f"/bookings/{name}")


def one_round(site, n):
    f, is_open, site.done = site.f, True, []
    site.tried.clear()
    for key in site.keys:
        site.add(key, 150 if SCARCE else 50_000)

    def client():
        while is_open:
            site.client()

    clients = [threading.Thread(target=client, daemon=True) for _ in range(64)]
    for it in clients:
        it.start()
    time.sleep(0.5)
    place = f.root / f"place{n}"
    survivor = random.choice(site.serving)
    f.kill(survivor) if RECOVER else f.must("backup", "cluster.toml", "--to", place)
    time.sleep(1)
    is_open = False
    for it in clients:
        it.join()
    time.sleep(2)
    truth = {key: site.units(key) for key in site.keys}
    if RECOVER:
        f.kill(*(others := set(site.serving) - {survivor}))
        site.lose_disks(others, by_shard=True)
    else:
        site.lose_all()
        site.restore(place)
    site.reconcile("calls")
    say(len(site.workflows()), "in flight.", "" if RECOVER else site.reconcile("abandon").strip())
    for once, columns in site.columns.items():
        if not site.tried[once]:
            continue
        # Those that were refused are barred too.
        said = site.reconcile("bar", once, site.sheet("bars.csv", columns, site.tried[once]))
        say(once, dict(collections.Counter(row.split("\t")[2] for row in said.splitlines()[1:])))
    before = site.workflows()
    for _ in range(4 * RECOVER):
        site.reconcile("takes")
        named = site.reconcile("list", must=False)
        for it in (it for it in site.workflows() if f"Workflow {it['workflow']} at {it['node']}" in named):
            site.abandon(it)
        time.sleep(1)
    listed = site.keys[: 4 if SOLD_ONLY else None]
    resume, seen = site.recount(site.state, site.column, {key: truth[key] for key in listed})
    for _ in range(3):
        if "too_many_held" in site.lowered:
            for it in (it for it in site.workflows() if it["takes"]):
                site.abandon(it)
            time.sleep(3)
            site.lowered = site.reconcile("lower", site.state, "counts.csv", must=False)
    need("too_many_held" not in site.lowered, "the recount is refused")
    asked = site.reconcile("list", must=False)
    # Only the counters are compared, and no request is new.
    resume += [f"--waive={name}" for name in ("set:status", "waits:confirmed") if name in asked]
    f.must(*resume, *(f"--waive=bar:{once}" for once in site.columns if not site.tried[once] and f"bar:{once}" in asked))
    for _ in range(8):
        time.sleep(4)
        said, left = "" if RECOVER else site.reconcile("abandon").strip(), site.workflows()
        say(said, dict(collections.Counter(it["waits_for"] for it in left)))
        # A barred reservation would wait for its ten minutes.
        for it in (it for it in left if it["waits_for"] in ("operator", "data")):
            site.abandon(it)
        if not left:
            break
    for key in site.keys:
        if (lack := truth[key] - (seen[key] if key in seen else site.units(key))) > 0:
            site.add(key, lack)

    def compare(when):
        if not until(lambda: all(site.units(key) == truth[key] for key in truth), 8):
            for it in before:
                say("before the count:", it["identity"], it["key"], it["waits_for"], it["in_words"])
            say(site.lowered, site.output("workflows", "cluster.toml"), f.status())
            bug(f"{when}, the counters are off by { {key: site.units(key) - truth[key] for key in truth} }")

    compare("after the recount")
    f.must_scale("--shards", 2 + n % 2)
    again = [it for it in site.done if it.once]
    say(collections.Counter(f.each(lambda it: site.ask(*it.request, token=it.token, patience=8)[0], again)))
    compare("after the repeats")


def found(fleet, name, options=()):
    site = {"ledger": Ledger, "seats": Seats}[name](fleet)
    if name == "ledger":
        options = (*options, "--set-env", "holder_keys=HOLDER_KEYS")
        os.environ["HOLDER_KEYS"] = json.dumps({"keys": [{"kty": "oct", "alg": "HS256", "k": encoded(SECRET)}]})
    program = pathlib.Path(f"examples/{name}/{name}.calm").read_text()
    fleet.found(program, options=("--nodes", "gateway=3", *options), secrets=site.secrets, before=site.hurry)
    site.done = []
    return site


def case(fleet):
    name, rounds, *options = (word for word in sys.argv[1:] if word not in FLAGS)
    site = found(fleet, name, options)
    for n in range(int(rounds)):
        one_round(site, n)
    ok(f"{rounds} recounts of `{name}` were exact")


if __name__ == "__main__":
    main(case)
