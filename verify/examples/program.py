"""What the check must know of a program: how to make its requests, and what its answers promise."""

import time
from pathlib import Path
from typing import Any

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


class Program:
    source: Path
    routes = {}  # For each kind of request: its route, and the statuses that the program gives.
    writes: tuple[str, ...] = ()  # The kinds that are retried and replayed. Pretending that the first was refused must cause a finding.
    lies = {}  # For some kinds of request, a field of the reply. Changing it must cause a finding.
    waits = ()  # The kinds that may wait for as long as the gateway lets them, so clients soon hang up.
    secrets: dict[str, str] = {}  # Each secret that is not the administrator's token.
    rests = 0  # Seconds without requests, before the last ones.

    def __init__(self, rng):
        self.rng, self.began = rng, time.monotonic()

    def request(self):
        """The kind and the arguments of a new request."""
        raise NotImplementedError

    def token(self, op: str, args: dict[str, Any]) -> str | None:
        """The bearer token of a request, if that is not the administrator's."""

    def headers(self, op: str, args: dict[str, Any], body: str) -> str:
        """More lines of a request's head."""
        return ""

    def other_body(self, op, args):
        """Another request under the same identity."""
        return op, args

    def notice(self, attempt):
        """Sees each attempt as it ends, and may make it smaller."""

    def large_key(self):
        """Lists of requests that make one key as large as a stranger could. The lists are sent in turn, with nothing failing."""
        return []

    async def trial(self, cluster, clients):
        """Runs next, still with nothing failing. What it expects and does not find joins `cluster.troubles`."""

    def releases(self, record):
        """Requests that let those which are waiting go on."""
        return []

    def inspect(self, cluster: Any, record: Any) -> None:
        """Runs after the rest. What is wrong with the nodes' files joins `cluster.troubles`."""

    def last_requests(self, record):
        """Those that show the state at the end."""
        raise NotImplementedError

    def check(self, record):
        raise NotImplementedError

    def chance(self, share):
        return self.rng.random() < share

    def kind(self, **weights):
        return self.rng.choices(list(weights), weights.values())[0]

    def recent(self, prefix, seconds, spread, hot=0.04):
        """Keys move on as time passes, so that there are many with short histories. One stays, and grows."""
        if self.chance(hot):
            return f"{prefix}hot"
        return f"{prefix}{int((time.monotonic() - self.began) / seconds) * spread // 2 + self.rng.randint(0, spread)}"

    def fresh(self, among=10**9):
        return f"i{self.rng.randint(0, among)}".ljust(32, "x")
