"""`_pairs.py SEED` takes the operator's steps in a seeded order, on a program with a token, deadlines, lifetimes and erasure.

No key may go early or come back, no deadline may end early or never, a confirmation in time must count, no stranger
may read, and the units must add up. Clients pause before a restore or a forced recovery, so that nothing may be forgotten."""

import collections
import itertools
import random
import re
import sys
import threading
import time

from _orders import LAYOUTS, UNKNOWN, Shop
from _recounts import SECRET, encoded, token
from _site import Site
from recoveries._fleet import bug, main, need, ok, say

LIFE, DEADLINE = 30, 25
PROGRAM = f"""
setting keys: Secret
token User signed by keys from "https://id.example" for "ledger"
role Pad by pad: Text, replicas 3
role Desk by pad: Text, replicas 3
state notes at Pad: Set<Text> expires after {LIFE} seconds at Desk ordered "a late note saves the pad, or gets 410"
state paid at Pad: Flag
state sold at Pad: Set<Bool>
state units at Desk: Bounded
request write(pad: Text) = POST "/pads/{{pad}}" bearer User
write |> merge pad into notes[pad] |> reply {{}}
request show(pad: Text) = GET "/pads/{{pad}}" bearer User
show |> read notes[pad] as all ordered "it may expire" |> reply all
request forget(pad: Text, user: Text from "sub") = POST "/erasures/{{pad}}" bearer User
forget |> once user at Desk[pad] for 1 hour |> erase Desk[pad] within 1 day ordered "races end too" |> reply {{}}
request restock(shelf: Text, id: Text) = POST "/units/{{shelf}}/{{id}}" bearer User
restock |> merge 100000 into units[shelf] by id |> reply {{}}
request left(shelf: Text) = GET "/units/{{shelf}}" bearer User
left |> read units[shelf] as number ordered "others buy" |> reply number
request pay(pad: Text) = POST "/payments/{{pad}}" bearer User
pay |> merge true into paid[pad] |> reply {{}}
request outcome(pad: Text) = GET "/holds/{{pad}}" bearer User
outcome |> read sold[pad] as all |> reply so far all
request hold(pad: Text, shelf: Text, user: Text from "sub") = POST "/holds/{{pad}}/{{shelf}}" bearer User
hold
  |> once user at Desk[pad] ordered "the first body counts"
  |> take 1 from units[shelf] as unit ordered "the last goes to one"
       else short, busy, unavailable => reply "none"
  |> early reply 202 "edition 1"
  |> read paid[pad] as is_paid until is_paid within {DEADLINE} seconds ordered "a later payment may count"
       else late => release unit |> merge false into sold[pad] |> done
  |> commit unit
  |> merge true into sold[pad]
  |> done
"""


class Desk(Shop):
    def __init__(self, fleet, seed):
        Site.__init__(self, fleet)
        self.chance, self.wrong, self.numbers = random.Random(seed), [], itertools.count()
        self.newest, self.served, self.shards, self.pads = 1, 1, 1, {}
        keys = f'{{"keys": [{{"kty": "oct", "alg": "HS256", "k": "{encoded(SECRET)}"}}]}}'
        options = *LAYOUTS[seed % 3].split(), "--set-file", f"keys={fleet.op / self.write('keys', keys)}"
        fleet.found(PROGRAM, options=options, before=self.hurry)
        need(self.do("POST", "/units/all/first")[0] == 200, "no restock")

    def edition(self, n):
        return PROGRAM.replace("edition 1", f"edition {n}")

    def do(self, method, path):
        return self.ask(method, path, {} if method == "POST" else None, token=token("ada"))

    def writer(self):
        while self.is_open:
            name, pad = f"p{next(self.numbers)}", {"born": time.time(), "pays_after": random.uniform(0, 2 * DEADLINE)}
            self.expect(self.do("POST", f"/pads/{name}")[0] == 200, "a write fails", name)
            if random.random() < 0.2:
                pad["is_gone"] = self.do("POST", f"/erasures/{name}")[0] == 200
            else:
                pad["holds"] = self.do("POST", f"/holds/{name}/all")[0] == 202
            self.pads[name] = pad
            time.sleep(0.3)

    def look_at(self, name):
        pad, (status, notes) = self.pads[name], self.do("GET", f"/pads/{name}")
        if status == 410 and not pad.get("is_gone"):
            self.expect(time.time() > pad["born"] + LIFE, "a key goes early", name, pad, time.time())
            pad["is_gone"] = True
        elif status not in (410, *UNKNOWN):
            self.expect(notes == [name] and not pad.get("is_gone"), "a key is lost or back", name, pad, notes)
        self.expect(self.once("GET", f"/pads/{name}", token="x")[0] in (401, *UNKNOWN), "a stranger reads")
        if pad.get("holds"):
            if "paid" not in pad and pad["pays_after"] < min(DEADLINE, time.time() - pad["born"]):
                status, _ = self.do("POST", f"/payments/{name}")
                pad["paid"] = status == 200 and time.time() < pad["born"] + DEADLINE
            status, sold = self.do("GET", f"/holds/{name}")
            if status == 200 and (sold or "sold" in pad):
                self.expect(sold == pad.setdefault("sold", sold) and len(sold) == 1, "an outcome changes", name, pad)
                is_late = time.time() > pad["born"] + DEADLINE and not pad.get("paid")
                self.expect(is_late if sold == [False] else "paid" in pad, "a wrong outcome", name, pad, time.time())

    def reader(self):
        while self.is_open:
            for name, pad in list(self.pads.items()):
                if self.is_open and (time.time() < pad["born"] + LIFE or random.random() < 0.2):
                    self.look_at(name)
            time.sleep(0.5)

    def open(self):
        self.is_open = True
        self.clients = [threading.Thread(target=it, daemon=True) for it in (self.writer, self.reader)]
        for client in self.clients:
            client.start()

    def resume(self):
        self.reconcile("calls")
        self.reconcile("takes")
        listed = self.reconcile("list")
        # Nothing was forgotten, so these would have no lines.
        waivers = [f"--waive={name}" for name in re.findall(r"--waive ((?:bar|lower|increments|erase|waits):\w+)", listed)]
        self.f.must(*re.search(r"becalm (resume.*)", listed)[1].split(), *waivers)
        self.open()

    def restore(self):
        self.close()
        self.f.must("backup", "cluster.toml", "--to", place := self.f.root / f"place{self.restores}")
        self.lose_all()
        Site.restore(self, place)
        say(self.reconcile("abandon").strip())
        self.resume()

    def recover(self):
        self.close()
        time.sleep(1)
        zone = self.chance.randrange(3)
        self.f.kill(*(others := [m for m in self.serving if m % 3 != zone]))
        self.lose_disks(others)
        self.resume()


def case(fleet):
    seed = int(sys.argv[1])
    steps = "upgrade rollback split merge spare shrink grow split restore restore recover recover".split()
    desk = Desk(fleet, seed)
    desk.chance.shuffle(steps)
    while steps.index("rollback") != steps.index("upgrade") + 2 or steps.index("merge") < steps.index("split"):
        desk.chance.shuffle(steps)
    desk.open()
    for step in steps:
        time.sleep(4)
        say("----", step)
        getattr(desk, step)()
        need(fleet.ready(), f"not ready after `{step}`: {fleet.status()[1][-1500:]}")
    desk.close()
    time.sleep(2.5 * LIFE)
    fleet.each(desk.look_at, desk.pads)
    for name, pad in desk.pads.items():
        desk.expect(pad.get("is_gone"), "a key stays", name, pad)
        desk.expect("sold" in pad or not pad.get("holds"), "a deadline never ends", name, pad)
    sold, left = sum(pad.get("sold") == [True] for pad in desk.pads.values()), desk.do("GET", "/units/all")[1]
    desk.expect(left == 100_000 - sold, "wrong units", left, sold)
    desk.expect(fleet.status()[0] == 0, "`status` fails", fleet.status()[1], desk.workflows()[:3])
    if desk.wrong:
        bug(f"after {' '.join(steps)}: {dict(collections.Counter(desk.wrong))}")
    ok(f"{len(desk.pads)} keys and {sold} sales, after {' '.join(steps)}")


if __name__ == "__main__":
    main(case)
