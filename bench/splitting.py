"""Row 10 of scorecard.py: each tier grows from one shard to four and shrinks again, under load."""

import json
import re
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime

from cell import Cell, Harm, Report
from services import SECRETS
from trial import running

# The longest that each kind of request may take, in ms. The provider's time is left out of a checkout's.
LONGEST = {"view": 500, "add": 500, "stock_read": 1000, "checkout": 1000}
# The seconds of traffic before the first change and between the two.
CALM = 3


def seconds_for(carts: float) -> int:
    """How long the traffic lasts, which is somewhat longer than both changes take."""
    return round(50 + 25 * carts / 1e6)


def start_agents(cell: Cell) -> None:
    for host, cores in cell.hosts.items():
        # Linux shares the cores between sessions. In the generator's, an agent would get a small part of a node's share.
        command = ["setsid", cell.setup.becalm, "agent", cell.folder, "--machine", host]
        command += ["--bin", cell.setup.binaries, "--dir", cell.folder / host]
        log = cell.stack.enter_context(open(cell.folder / f"{host}.agent.log", "w"))
        cell.stack.enter_context(running(command, cores, SECRETS, log))


@contextmanager
def grown_and_shrunk(cell: Cell, ends: list[float]) -> Iterator[None]:
    for shards in (4, 1):
        time.sleep(CALM)
        print(cell.becalm("scale", "--shards", shards).splitlines()[-4], file=sys.stderr, flush=True)
        ends.append(time.time())
    yield


@dataclass
class Switch:
    """The times of one split or merge. Those of the heirs are the second machine's, which makes a majority."""

    called: float
    committed: float
    finished: float
    started: float
    led: float | None

    def __str__(self) -> str:
        times = [self.called, self.committed, self.finished, self.started, *filter(None, [self.led])]
        return "+".join(f"{1000 * (end - start):.0f}" for start, end in zip(times, times[1:], strict=False))


def switches(cell: Cell) -> list[Switch]:
    """Reads from the logs where each pause went."""
    agents = [(cell.folder / f"{host}.agent.log").read_text() for host in cell.hosts]
    nodes = json.loads((cell.folder / "cluster.map").read_text())

    def logged(log: str, pattern: str) -> list[float]:
        return [float(at) for at in re.findall(rf"(?m)^([\d.]+) .*{pattern}", log)]

    def first(node: dict[str, str], words: str) -> float | None:
        (log,) = cell.folder.glob(f"*/logs/{node['name']}.log")
        found = re.search(rf"(?m)^(\S+) +INFO {words}", log.read_text())
        return datetime.fromisoformat(found[1]).timestamp() if found else None

    everything, found = "".join(agents), []
    commits = sorted(logged(everything, "the recut is committed"))
    for committed, recut in zip(commits, nodes["recuts"], strict=False):
        shards = [[nodes["nodes"][id] for id in heir["replicas"]] for heir in recut["heirs"]]
        called = max(at for at in logged(everything, "are to vote") if at <= committed)
        finished = sorted(at for node in shards[0] for at in logged(everything, f"finished {node['name']}[, ]"))[1]
        started = max(sorted(first(node, "started") or 0 for node in shard)[1] for shard in shards)
        led = [at for shard in shards for node in shard if (at := first(node, "leads group")) and at < started + 1]
        found.append(Switch(called, committed, finished, started, max(led, default=None)))
    return found


def worst_second(report: Report, switch: Switch) -> float:
    """The highest p99.9 of the seconds around a switch, in ms."""
    first = int(switch.called - report["started_unix_s"])
    return max((second["p999_ms"] or 0 for second in report["timeline"][first : first + 3]), default=0)


def play(cell: Cell, rate: float, seconds: int) -> tuple[Report, str, list[str]]:
    """Gives the run's report, its figures, and the limits on time that it missed."""
    start_agents(cell)
    ends: list[float] = []
    report = cell.run(rate, CALM, seconds, harm=Harm(grown_and_shrunk(cell, ends), 1, 0.01))
    longest = {kind: report["by_kind"][kind]["max_ms"] or float("inf") for kind in LONGEST}
    misses = [f"{kind} {took:.0f} ms" for kind, took in longest.items() if took > LONGEST[kind]]
    took = [end - report["started_unix_s"] for end in ends]
    misses += ["the traffic ended first"] * (took[-1] > CALM + seconds)
    figures = f"longest {'/'.join(f'{ms:.0f}' for ms in longest.values())}; done at {took[0]:.0f} and {took[1]:.0f} s"
    phases = [f"{switch} ({worst_second(report, switch):.0f})" for switch in switches(cell)]
    return report, f"{figures}; vote+finish+start+lead (p99.9) {', '.join(phases)}", misses
