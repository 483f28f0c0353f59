"""A key of tens of megabytes loses nothing, takes no node far past its budget, and holds up no other key. See pages.calm."""

import asyncio
import time
from pathlib import Path

from program import Program

NOTES, LENGTH = 600, 50_000
SLACK = 32 << 20  # Bytes that a process may take beyond twice its budget, as in the audit.


class Pages(Program):
    source = Path(__file__).with_suffix(".calm")
    routes = {"note": ("POST /pages/{page}", 200), "size": ("GET /pages/{page}", 200)}
    writes = ("note",)
    lies = {"size": "notes"}

    def request(self):
        page = "large" if self.chance(0.002) else self.recent("p", 4, 6)
        return ("note", {"page": page, "text": self.fresh()}) if self.chance(0.6) else ("size", {"page": page})

    def large_key(self):
        return [[("note", {"page": "large", "text": f"{n:0{LENGTH}}"})] for n in range(NOTES)]

    async def trial(self, cluster, clients):
        """Sixteen clients read the large key, while two write to others."""
        until = time.monotonic() + 15

        async def go_on(request):
            answered = []
            while time.monotonic() < until:
                answered.append(await clients.attempt(*request(), patience=2))
                await asyncio.sleep(0.05)
            return answered

        writers = [go_on(lambda: ("note", {"page": self.fresh(), "text": "x"})) for _ in range(2)]
        first, second, *_ = await asyncio.gather(*writers, *(go_on(lambda: ("size", {"page": "large"})) for _ in range(16)))
        if (writes := first + second).count(False) > len(writes) / 10:
            cluster.troubles.append(f"{writes.count(False)} of {len(writes)} writes to other keys failed while a large key was read")
        most, name = max((node.resident_bytes(), name) for name, node in cluster.nodes.items())
        print(f"with a large key, {name} took {most >> 20} MiB", flush=True)
        if most > 2 * cluster.budget() + SLACK:
            cluster.troubles.append(f"a large key took {name} to {most >> 20} MiB, on a budget of {cluster.budget() >> 20}")

    def last_requests(self, record):
        return [("size", {"page": page}) for page in record.values_of("page")]

    def check(self, record):
        record.grows("size", "page", lambda reply: reply["notes"], record.facts("note", "page", "text"), len)
