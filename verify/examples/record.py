"""A record of attempts, and the questions that every program's check asks of it."""

import bisect
from collections import defaultdict
from dataclasses import dataclass, field
from math import inf
from typing import Any

NEVER_SENT, REFUSED, UNKNOWN = -1, 503, 504  # A dropped connection is recorded as UNKNOWN.
NOT_FINAL = (NEVER_SENT, REFUSED, UNKNOWN)


@dataclass
class Attempt:
    op: str
    args: dict
    t0: float
    t1: float = inf
    status: int = NEVER_SENT
    reply: Any = None
    is_last: bool = False  # Sent when the faults had ended, and all work was done.

    @property
    def succeeded(self):
        return 200 <= self.status < 300


@dataclass
class Workflow:
    """One identity of a `once`: when it may first have run, its first answer, and the bodies that may be the one that counted."""
    t0: float = inf
    t1: float = inf
    status: int = None
    reply: object = None
    bodies: list = field(default_factory=list)

    @property
    def times(self):
        return self.t0, self.t1


def table():
    """For each key and fact: when it may first have been stored, and when it was first acknowledged."""
    return defaultdict(dict)


def sure(facts, t=inf):
    return [fact for fact, (_, acknowledged) in facts.items() if acknowledged < t]


def maybe(facts, t=inf):
    return [fact for fact, (sent, _) in facts.items() if sent < t]


def total(facts):
    return sum(fact[-1] for fact in facts)


class Record:
    def __init__(self, attempts, charges):
        self.attempts, self.charges, self.findings = attempts, charges, []
        self.by_op = defaultdict(list)
        for a in attempts:
            self.by_op[a.op].append(a)

    def need(self, holds, otherwise, *evidence):
        if not holds:
            self.findings.append((otherwise, evidence))

    def successes(self, op):
        return [a for a in self.by_op[op] if a.succeeded]

    def values_of(self, *names):
        return sorted({a.args[name] for a in self.attempts for name in names if name in a.args})

    def workflows(self, op, *identity):
        """Those that were answered, by their identity. Each must have only one answer."""
        tries, workflows = defaultdict(list), {}
        for a in self.by_op[op]:
            if a.status not in (NEVER_SENT, REFUSED):
                tries[tuple(a.args[name] for name in identity)].append(a)
        for name, attempts in tries.items():
            if answers := sorted((a for a in attempts if a.status != UNKNOWN), key=lambda a: a.t1):
                first = answers[0]
                self.need(all((a.status, a.reply) == (first.status, first.reply) for a in answers), "two answers to one `once`", answers)
                workflows[name] = Workflow(min(a.t0 for a in attempts), first.t1, first.status, first.reply,
                                           [a.args for a in attempts if a.t0 < first.t1])
        return workflows

    def facts(self, op, key, *fields):
        """The table of what this kind of request merges. A fact is the tuple of these fields."""
        keys = table()
        for a in self.by_op[op]:
            if a.status == UNKNOWN or a.succeeded:
                facts, fact = keys[a.args[key]], tuple(a.args[name] for name in fields)
                sent, acknowledged = facts.get(fact, (inf, inf))
                facts[fact] = min(sent, a.t0), min(acknowledged, a.t1 if a.succeeded else inf)
        return keys

    def full_only_past(self, limit, op, key):
        """The status 409 says that a key is full. More than its limit must have been sent by then."""
        sent = defaultdict(list)
        for a in sorted(self.by_op[op], key=lambda a: a.t0):
            sent[a.args[key]].append(a.t0)
        for a in self.by_op[op]:
            if a.status == 409 and a.reply["code"] == "full":
                self.need(bisect.bisect(sent[a.args[key]], a.t1) > limit, "full too soon", a)

    def grows(self, op, key, shown, facts, measure):
        """A read has all that was acknowledged or shown before it began, and only what was sent, and not refused, before it ended.

        `shown` gives a number or a set for a reply, and `measure` gives the same for a list of facts."""
        reads, floors = self.successes(op), {}
        for _, has_ended, n in sorted((t, has_ended, n) for n, a in enumerate(reads) for has_ended, t in enumerate((a.t0, a.t1))):
            a = reads[n]
            name, value = a.args[key], shown(a.reply)
            floor = floors.get(name, value)
            if has_ended:
                floors[name] = value | floor if isinstance(value, set) else max(value, floor)
                continue
            self.need(floor <= value, f"{op} went back", a)
            self.need(measure(sure(facts[name], a.t0)) <= value, f"{op} lacks what was acknowledged", a)
            self.need(value <= measure(maybe(facts[name], a.t1)), f"{op} has what was refused or never sent", a)
