"""Nothing goes early, what has gone stays gone and runs nothing again, and in the end everything goes."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf
from pathlib import Path
from typing import Any

from program import Program
from record import NEVER_SENT, NOT_FINAL, REFUSED, Attempt, Record, sure

GONE = 410
LIFETIME, SEALED_LIFETIME = 6, 12
YOUNG = "young-"
Request = tuple[str, dict[str, Any]]


def grouped(attempts: list[Attempt], *names: str) -> dict[Any, list[Attempt]]:
    """Those that may have had an effect."""
    groups = defaultdict(list)
    for a in attempts:
        if a.status not in (NEVER_SENT, REFUSED):
            groups[tuple(a.args[name] for name in names)].append(a)
    return groups


def gone_at(record: Record, attempts: list[Attempt], what: str) -> float:
    gone = min((a.t1 for a in attempts if a.status == GONE), default=inf)
    for a in attempts:
        if a.status not in (GONE, *NOT_FINAL):
            record.need(a.t0 < gone, f"{what} came back", a, gone)
            record.need(not a.is_last or a.args["pad"].startswith(YOUNG), f"{what} never went", a)
    return gone


class Pads(Program):
    source = Path(__file__).with_suffix(".calm")
    routes = {"write": ("POST /pads/{pad}/notes", 200, 409, GONE), "view": ("GET /pads/{pad}", 200, 409, GONE),
              "file": ("POST /pads/{pad}", 200, 409, GONE), "revise": ("POST /pads/{pad}/editions", 200, GONE),
              "visit": ("POST /pads/{pad}/visits", 200, GONE)}
    writes = ("write", "file", "revise", "visit")
    lies = {"view": "notes", "visit": "number"}
    rests = 90  # An election may cost an answer a minute of its age.

    def request(self) -> Request:
        """Half go to pads that have been idle for about a lifetime, so that they race with its end."""
        number = int(self.recent("", 1, 40, hot=0))
        pad = f"p{number - self.rng.randrange(500) * self.chance(0.5)}-{self.rng.randrange(6)}"
        op = self.kind(write=30, view=40, file=2, revise=14, visit=14)
        return op, {"pad": pad, **{"write": {"note": self.fresh()}, "view": {}, "file": {}}.get(op, {"id": self.fresh()})}

    def last_requests(self, record: Record) -> Iterator[Request]:
        young = YOUNG + self.fresh()  # The writes go first, so its view comes just after its note.
        yield "view", {"pad": young}
        yield from (("view", {"pad": pad}) for pad, in grouped(record.successes("write"), "pad"))
        yield from (("visit", a.args) for a in record.successes("visit")[::4])
        yield from (("revise", {**a.args, "id": self.fresh()}) for a in record.successes("revise")[::4])
        yield "write", {"pad": young, "note": self.fresh()}

    def check(self, record: Record) -> None:
        self.check_notes(record)
        self.check_visits(record)
        editions = defaultdict(list)
        for (pad, _), workflow in record.workflows("revise", "pad", "id").items():
            editions[pad].append(workflow)
        for workflows in editions.values():
            gone, folds = min((w.t1 for w in workflows if w.status == GONE), default=inf), [w for w in workflows if w.status == 200]
            record.need(all(w.t0 + LIFETIME <= gone for w in folds), "a value went early or came back", workflows)
            record.need(sorted(w.reply["number"] for w in folds) == list(range(1, len(folds) + 1)), "wrong editions", workflows)
        for a in record.successes("revise"):
            record.need(not a.is_last, "a value never went", a)

    def check_notes(self, record: Record) -> None:
        notes, filings = record.facts("write", "pad", "note"), grouped(record.by_op["file"], "pad")
        record.grows("view", "pad", lambda reply: {(note,) for note in reply["notes"]}, notes, set)
        for (pad,), attempts in grouped(record.by_op["write"] + record.by_op["view"], "pad").items():
            gone, filing = gone_at(record, attempts, "a key"), filings[pad,]
            began = min([a.t0 for a in filing] + [sent for sent, _ in notes[pad].values()], default=inf)
            due = max([began] + [notes[pad][note][0] for note in sure(notes[pad])]) + LIFETIME
            if filed := [a for a in filing if a.succeeded]:
                due = max(due, min(a.t0 for a in filing) + SEALED_LIFETIME)
                record.need(len(sure(notes[pad])) <= filed[0].reply["notes"] <= len(notes[pad]), "not sealed exactly", filed[0])
            record.need(due <= gone, "a key went early", pad, due, gone)

    def check_visits(self, record: Record) -> None:
        identities = defaultdict(list)
        for (pad, _), attempts in grouped(record.by_op["visit"], "pad", "id").items():
            record.need(min(a.t0 for a in attempts) + LIFETIME <= gone_at(record, attempts, "an answer"), "an answer went early", attempts)
            identities[pad].append({a.reply["number"] for a in attempts if a.succeeded})
        for pad, answers in identities.items():
            numbers = [number for answer in answers for number in answer]
            record.need(max(map(len, answers)) <= 1 and max(numbers, default=0) <= len(answers), "a visit ran twice", pad, answers)
            record.need(len(set(numbers)) == len(numbers), "two visits have one number", pad, answers)
