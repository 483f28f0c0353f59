"""A workflow at a threshold goes on when that is reached, however long it has waited, and not before. See sluices.calm."""

import asyncio
import time
from pathlib import Path

from program import Program
from record import maybe

BOATS, WAIT = 400, 70
PROMPT = 10  # Seconds in which a workflow must go on. No request is given longer.


class Sluices(Program):
    source = Path(__file__).with_suffix(".calm")
    routes = {"pass": ("POST /sluices/{sluice}/boats", 200), "open": ("PUT /sluices/{sluice}", 200), "tell": ("GET /sluices/{sluice}", 200)}
    writes, waits = ("pass", "open"), ("pass",)
    lies = {"tell": "boats"}

    def request(self):
        op = self.kind(**{"pass": 40, "open": 1, "tell": 59})
        return op, {"sluice": self.recent("s", 4, 6), **({"boat": self.fresh(), "cargo": [1, 2]} if op == "pass" else {})}

    async def trial(self, cluster, clients):
        """Boats come, and their clients leave. Over a minute later their sluice opens, and only reads tell what they do."""
        sluice, began = {"sluice": "late"}, time.monotonic()
        for first in range(0, BOATS, 10):
            await asyncio.gather(*(clients.attempt("pass", {**sluice, "boat": f"b{n}", "cargo": list(range(330))}, patience=0.4)
                                   for n in range(first, first + 10)))
        await asyncio.sleep(began + WAIT - time.monotonic())
        waiting = len(await asyncio.to_thread(cluster.workflows))
        if waiting < BOATS * 3 / 4:
            return cluster.troubles.append(f"only {waiting} of {BOATS} workflows wait at their threshold")
        await clients.insist([("open", sluice)])
        opened, passed = time.monotonic(), 0
        while passed < waiting and time.monotonic() < opened + 70:
            await asyncio.sleep(0.5)
            await clients.insist([("tell", sluice)])
            passed = clients.attempts[-1].reply["boats"]
        late = time.monotonic() - opened
        print(said := f"{passed} of {waiting} workflows had gone on {late:.0f} s after their threshold was reached", flush=True)
        if late > PROMPT:
            cluster.troubles.append(said)

    def releases(self, record):
        return [("open", {"sluice": sluice}) for sluice in record.values_of("sluice")]

    def last_requests(self, record):
        return [("tell", {"sluice": sluice}) for sluice in record.values_of("sluice")]

    def check(self, record):
        opened = record.facts("open", "sluice")
        record.grows("tell", "sluice", lambda reply: reply["boats"], record.facts("pass", "sluice", "boat"), len)
        for a in record.successes("pass") + [a for a in record.successes("tell") if a.reply["boats"]]:
            record.need(maybe(opened[a.args["sluice"]], a.t1), "a threshold was passed early", a)
