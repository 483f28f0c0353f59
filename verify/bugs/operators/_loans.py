"""`_loans.py SEED` tries `from now`, `from random`, `wait`, shared flows, `send` and `show` across upgrades and a rollback.

Every repeat must get its first time and id, no wait may end early or never, a return in time must count, and no row of a file
may count twice, although `send` is killed and run again throughout. `show` must agree with reads and repeats.
Nodes are killed meanwhile, and shards are split and merged. Exits with 1 for a broken promise, and 2 if a step fails."""

import collections
import dataclasses
import itertools
import json
import random
import sys
import threading
import time

from _orders import LAYOUTS, Shop
from _site import Site
from recoveries._fleet import Fleet, bug, main, need, ok, say, until

STEPS = "upgrade split rollback power_cut upgrade merge upgrade".split()
ROWS, FUNDS, LONGEST_WAIT = 3000, 7, 25


def program(edition: int) -> str:
    """The first has no time, id, wait or flow in `lend`. The second adds them, and the third moves steps into a flow."""
    fine = f"merge {{ ticket, edition: {edition} }} into fines[loan] |> done"
    lend = f"""
request lend(loan: Text, length: Int(1..90), at: Int from now ordered "a minute will do", ticket: Text from random)
  = PUT "/loans/{{loan}}"
lend
  |> once loan at Desk[loan] ordered "the first length counts"
  |> early reply {{ ticket, at, length, edition: {edition} }}
  |> wait length seconds unless returned[loan] ordered "a return at the last moment may be fined" else => done
  |> {fine if edition < 3 else "fine(loan, ticket)"}
{f"flow fine(loan: Text, ticket: Text) |> {fine}" if edition >= 3 else ""}
"""
    first = """
request lend(loan: Text, length: Int(1..90)) = PUT "/loans/{loan}"
lend |> once loan at Desk[loan] ordered "the first length counts" |> reply { ticket: loan, at: 0, length, edition: 1 }
"""
    count = "merge cents into raised[fund] by id |> reply {}"
    return f"""
role Shelf by loan: Text, replicas 3
role Desk by loan: Text, replicas 3
state returned at Shelf: Flag
state fines at Shelf: Set<{{ ticket: Text, edition: Int }}>
state raised at Shelf: Counter
request give_back(loan: Text) = DELETE "/loans/{{loan}}"
give_back |> merge true into returned[loan] |> reply {{}}
request fined(loan: Text) = GET "/fines/{{loan}}"
fined |> read fines[loan] as all |> reply so far all
request total(fund: Text) = GET "/funds/{{fund}}"
total |> read raised[fund] as cents |> reply so far cents
request pledge(fund: Text, id: Text, cents: Int(1..999)) = POST "/funds/{{fund}}"
pledge |> {count if edition % 2 else "tally_up(fund, id, cents)"}
{"" if edition % 2 else f"flow tally_up(fund: Text, id: Text, cents: Int(1..999)) |> {count}"}
{first if edition == 1 else lend}
"""


@dataclasses.dataclass
class Loan:
    length: int
    sent: float
    returns: bool
    answer: dict | None = None
    returned: float = float("inf")


class Library(Shop):
    edition = staticmethod(program)

    def __init__(self, fleet: Fleet, seed: int) -> None:
        Site.__init__(self, fleet)
        self.chance, self.wrong, self.numbers = random.Random(seed), [], itertools.count()
        self.newest, self.served, self.shards, self.loans = 1, 1, 1, {}
        self.counts, self.files = collections.Counter(), 0
        fleet.found(program(1), options=LAYOUTS[seed % len(LAYOUTS)].split(), before=self.hurry)

    def upgrade(self) -> None:
        """After a rollback, the edit that was rolled back goes out again."""
        self.newest += self.served == self.newest
        self.roll("upgrade", self.write(f"v{self.newest}/pads.calm", program(self.newest)))
        self.way_back, self.served = self.served, self.newest

    def power_cut(self) -> None:
        self.f.kill(*self.serving)
        for m in self.serving:
            self.f.start(m)

    def lend(self, name: str) -> None:
        loan = self.loans[name]
        length = random.randint(1, 90) if loan.answer else loan.length
        status, answer = self.ask("PUT", f"/loans/{name}", {"length": length})
        self.counts["lend"] += 1
        self.expect(status == 200, "a loan fails", name, status, answer)
        if status == 200 and loan.answer:
            self.expect(answer == loan.answer, "a repeat has another answer", name, loan, answer)
        elif status == 200:
            is_timely = loan.sent - 0.01 <= answer["at"] / 1000 <= time.time() + 0.01
            self.expect(is_timely or answer["edition"] == 1, "a wrong time", name, loan, answer, time.time())
            loan.answer = answer

    def look_at(self, name: str, has_ended: bool = False) -> None:
        loan, (status, fines) = self.loans[name], self.ask("GET", f"/fines/{name}")
        if status != 200 or not loan.answer:
            return self.expect(status == 200, "a read fails", name, status)
        due, fine = loan.answer["at"] / 1000 + loan.length, {it: loan.answer[it] for it in ("ticket", "edition")}
        is_spared = loan.returned < due or fine["edition"] == 1
        self.expect(fines in ([], [fine]), "a wrong fine", name, loan, fines)
        self.expect(not fines or time.time() >= due, "a wait ends early", name, loan, time.time())
        self.expect(not fines or not is_spared, "a return in time is fined", name, loan)
        self.expect(fines or is_spared or loan.returns or not has_ended, "a wait never ends", name, loan)
        self.counts[f"fines of edition {fine['edition']}"] += has_ended and bool(fines)

    def borrower(self) -> None:
        while self.is_open:
            name = f"l{next(self.numbers)}"
            loan = self.loans[name] = Loan(random.randint(1, LONGEST_WAIT), time.time(), random.random() < 0.3)
            self.lend(name)
            if loan.returns and self.ask("DELETE", f"/loans/{name}")[0] == 200:
                loan.returned = time.time()
            answered = [it for it, loan in list(self.loans.items()) if loan.answer]
            self.lend(random.choice(answered))
            self.look_at(random.choice(answered[-400:]))
            time.sleep(0.1)

    def sender(self) -> None:
        """Sends one new file after another, and kills the first try of each."""
        while self.is_open:
            rows = [[f"f{n % FUNDS}", f"{self.files}-{n}", 1 + n % 9] for n in range(ROWS)]
            words = "send", "cluster.toml", "pledge", self.sheet("pledges.csv", ["fund", "id", "cents"], rows)
            self.f.run(*words, limit=random.uniform(0.1, 1))
            while (done := self.f.run(*words, "--at-once", 8))[0] != 0:
                self.counts["`send` refused"] += 1
                self.expect("finish the upgrade or the rollback first" in done[1], "`send` fails", done[1][-600:])
                time.sleep(1)
            self.files += 1
            until(lambda: not self.is_open, 15)

    def shower(self) -> None:
        while not until(lambda: not self.is_open, 1):
            name = random.choice([it for it, loan in list(self.loans.items()) if loan.answer])
            fines = self.ask("GET", f"/fines/{name}")[1]
            code, said = self.f.run("show", "cluster.toml", name, "--json")
            self.counts[f"show gave {code}"] += 1
            if code:
                say("`show` failed:", said[-300:])
                continue
            shown = [json.dumps(it, sort_keys=True) for it in map(json.loads, said.splitlines())]
            for value in (self.loans[name].answer, *fines):
                text = json.dumps(value, sort_keys=True)
                self.expect(any(text in line for line in shown), "`show` lacks something", name, text, said)

    def open(self) -> None:
        work = [self.borrower] * 4 + [self.sender, self.shower, self.killer]
        self.is_open, self.clients = True, [threading.Thread(target=it, daemon=True) for it in work]
        for client in self.clients:
            client.start()


def case(fleet: Fleet) -> None:
    library = Library(fleet, int(sys.argv[1]))
    library.open()
    for step in sys.argv[2:] or STEPS:
        time.sleep(5)
        say("----", step)
        getattr(library, step)()
        need(fleet.ready(), f"not ready after `{step}`: {fleet.status()[1][-1500:]}")
    time.sleep(5)
    library.close()
    library.expect(until(lambda: not library.workflows(), LONGEST_WAIT + 60, 3), "a workflow stays")
    fleet.each(library.lend, library.loans)
    fleet.each(lambda name: library.look_at(name, has_ended=True), library.loans)
    tickets = [loan.answer["ticket"] for loan in library.loans.values() if loan.answer]
    library.expect(len(set(tickets)) == len(tickets), "two loans share a ticket")
    for fund in range(FUNDS):
        pledged = library.files * sum(1 + n % 9 for n in range(fund, ROWS, FUNDS))
        total = library.ask("GET", f"/funds/f{fund}")[1]
        library.expect(total == pledged, "a wrong total", fund, total, pledged)
    library.expect(fleet.run("status", "cluster.toml", "--wait", 30)[0] == 0, "`status` fails", fleet.status()[1])
    if library.wrong:
        bug(f"{dict(collections.Counter(library.wrong))} {dict(library.counts)}")
    ok(f"{len(library.loans)} loans, {library.files * ROWS} rows, {dict(library.counts)}")


if __name__ == "__main__":
    main(case)
