"""Distances are the shortest, a load waits for a road, and a rule's copy follows its cause. See roads.calm."""

import heapq
from collections import defaultdict
from math import inf
from pathlib import Path

from program import Program
from record import maybe, sure, table, total


def distance(known, town, which, t=inf):
    roads, crowns = known
    todo, seen = [(0, town)], set()
    while todo:
        km, town = heapq.heappop(todo)
        if which(crowns[town], t):
            return km
        if town not in seen:
            seen.add(town)
            for start, more in which(roads[town], t):
                heapq.heappush(todo, (km + more, start))
    return inf


class Roads(Program):
    source = Path(__file__).with_suffix(".calm")
    routes = {"build": ("POST /towns/{town}/roads", 200), "crown": ("PUT /capital/{town}", 200), "distance": ("GET /towns/{town}", 200),
              "ship": ("POST /depots/{depot}", 200), "weigh": ("GET /depots/{depot}", 200)}
    writes, waits = ("ship", "build", "crown"), ("ship",)
    lies = {"weigh": "kg", "ship": "number"}

    def request(self):
        between, land, depot = self.rng.randint, self.recent("g", 2, 6, 0), self.recent("d", 3, 8)
        op, town = self.kind(build=60, crown=1, distance=59, ship=50, weigh=30), f"{land}-{between(0, 30)}"
        return self.other_body(op, {
            "build": {"town": town, "to": f"{land}-{between(0, 30)}", "km": between(0, 99)}, "crown": {"town": f"{land}-0"},
            "distance": {"town": town}, "ship": {"depot": depot, "id": self.fresh(), "town": town}, "weigh": {"depot": depot}}[op])

    def other_body(self, op, args):
        return op, {**args, "kg": self.rng.randint(1, 99)} if op == "ship" else args

    def releases(self, record):
        towns = sorted({a.args["town"] for a in record.by_op["ship"]})
        return [("crown", {"town": "far"}), *(("build", {"town": "far", "to": town, "km": 9999}) for town in towns)]

    def last_requests(self, record):
        yield from (("distance", {"town": town}) for town in record.values_of("town"))
        yield from (("weigh", {"depot": depot}) for depot in record.values_of("depot"))

    def check(self, record):
        roads, shown = (record.facts("build", "to", "town", "km"), record.facts("crown", "town")), defaultdict(list)
        for a in sorted(record.successes("distance"), key=lambda a: a.t0):
            town, km = a.args["town"], a.reply.get("km", inf)
            record.need(km >= distance(roads, town, maybe, a.t1), "a distance by a road that was refused or never sent", a)
            record.need(all(km <= old for t1, old in shown[town] if t1 < a.t0), "distance went back", a)
            record.need(not a.is_last or km == distance(roads, town, sure), "the rules did not reach their fixpoint", a)
            shown[town].append((a.t1, km))
        self.check_loads(record, roads)

    def check_loads(self, record, roads):
        numbers, weights = defaultdict(list), table()
        for (depot, id), load in record.workflows("ship", "depot", "id").items():
            record.need(distance(roads, load.reply["town"], maybe, load.t1) < inf, "a threshold was passed early", load)
            numbers[depot].append(load.reply["number"])
            weights[depot][id, load.reply["kg"]] = load.times
        for depot, given in numbers.items():
            record.need(sorted(given) == list(range(1, len(given) + 1)), "the numbers repeat, or have a gap", depot)
        record.grows("weigh", "depot", lambda reply: reply["kg"], weights, total)
        for a in record.successes("weigh"):
            copy, kg = a.reply.get("copy", 0), a.reply["kg"]
            record.need(copy == kg if a.is_last else copy <= kg, "a copy is ahead of its cause, or never caught up", a)
