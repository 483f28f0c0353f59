"""The rules find every path, and no other."""

from collections import defaultdict
from math import inf

from program import EXAMPLES, Program
from record import maybe, sure

SPOKES = 700


def closure(edges, node, which, t=inf):
    found, todo = set(), [node]
    while todo:
        new = {target for target, in which(edges[todo.pop()], t)} - found
        found |= new
        todo += new
    return found


class Reach(Program):
    source = EXAMPLES / "reach/reach.calm"
    routes = {"link": ("PUT /nodes/{node}/edges/{target}", 200), "reachable": ("GET /nodes/{node}/reaches", 200),
              "path": ("GET /nodes/{node}/reaches/{target}", 200)}
    writes, waits = ("link",), ("path",)
    lies = {"reachable": "reaches"}

    def request(self):
        graph = self.recent("g", 1, 8, 0.01)
        node, target = (f"{graph}-{self.rng.randint(0, 150 if graph == 'ghot' else 30)}" for _ in range(2))
        return self.kind(link=100, reachable=99, path=1), {"node": node, "target": target}

    def large_key(self):
        """Two stars, and then the one edge that gives every spoke of the first a path to every spoke of the second."""
        stars = [edge for n in range(SPOKES) for edge in ((f"in{n}", "hub"), ("index", f"out{n}"))]
        return [[("link", {"node": node, "target": target}) for node, target in edges] for edges in (stars, [("hub", "index")])]

    def last_requests(self, record):
        edges = record.facts("link", "node", "target")
        for n, node in enumerate(record.values_of("node")):
            if not node.startswith("in") or n % 10 == 0:
                yield "reachable", {"node": node}
            if n % 200 == 0 and (targets := closure(edges, node, sure)):
                yield "path", {"node": node, "target": self.rng.choice(sorted(targets))}

    def check(self, record):
        edges, shown = record.facts("link", "node", "target"), defaultdict(list)
        for a in sorted(record.successes("reachable") + record.successes("path"), key=lambda a: a.t0):
            node, value = a.args["node"], set(a.reply["reaches"]) if a.op == "reachable" else {a.args["target"]}
            record.need(value <= closure(edges, node, maybe, a.t1), "a path by an edge that was refused or never sent", a)
            if a.op == "reachable":
                record.need(all(old <= value for t1, old in shown[node] if t1 < a.t0), "reachable went back", a)
                record.need(not a.is_last or value == closure(edges, node, sure), "the rules did not reach their fixpoint", a)
            shown[node].append((a.t1, value))
