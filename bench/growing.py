#!/usr/bin/env python3
"""One shard grows to four and shrinks to one during a flash sale. A replica and the command are killed during each copy.

Give it 70% of the rate that one shard passes. No add may wait over 1 s and no checkout over 2 s. But for the seconds of
the switches and the kills, the run must keep the workload's limits.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from os import sched_getaffinity
from pathlib import Path
from typing import Any

from services import TARGET
from shop import EXAMPLE, Shop, arguments, main

LONGEST_MS = {"add": 1000, "checkout": 2000}
P99_MS = {"p99_ms": 20, "checkout_p99_ms": 100}
CALM_SECONDS = 10
DOWN_SECONDS = 3
# The one agent of `up` copies for three machines, so it is given three times the usual rate.
COPY_RATE = "192MiB"


class Operator:
    """Changes the shop's number of shards, and notes when each thing happened."""

    def __init__(self, shop: Shop, becalm: Path, kills: bool) -> None:
        self.shop, self.becalm, self.kills = shop, becalm, kills
        self.events: list[tuple[float, str]] = []

    def note(self, what: str) -> None:
        self.events.append((time.time(), what))
        print(what, file=sys.stderr, flush=True)

    def grow_and_shrink(self, warm_up: int) -> None:
        time.sleep(warm_up)
        for shards in (4, 1):
            time.sleep(CALM_SECONDS)
            command = [str(self.becalm), "scale", str(self.shop.folder), "--shards", str(shards), "--copy-rate", COPY_RATE]
            self.note(f"scale to {shards}")
            if self.kills:
                self.interrupt(command)
            subprocess.run(command, check=True, stdout=sys.stderr)
            self.note(f"scaled to {shards}")

    def interrupt(self, command: list[str]) -> None:
        shop, map_file = self.shop, self.shop.folder / "cluster.map"
        shop.nodes = {node["name"]: node for node in json.loads((shop.folder / "cluster.json").read_text())["nodes"]}
        victim = next(name for name, node in shop.nodes.items() if node["data"])
        with subprocess.Popen(command, stdout=sys.stderr) as scale:
            wait_until(lambda: map_file.exists() and json.loads(map_file.read_text())["recut"] is not None)
            time.sleep(1)
            scale.kill()
        shop.kill(victim)
        self.note("kill")
        time.sleep(DOWN_SECONDS)
        shop.restart(victim)
        self.note("restart")

    def switches(self) -> list[tuple[float, str]]:
        lines = (self.shop.folder / "logs" / "becalm.agent.log").read_text().splitlines()
        return [(float(line.split()[0]), "switch") for line in lines if "are to vote" in line]


def wait_until(is_so: Callable[[], bool]) -> None:
    deadline = time.time() + 60
    while not is_so():
        if time.time() > deadline:
            sys.exit("the change does not begin")
        time.sleep(0.05)


def is_over(latency: float | None, limit: float) -> bool:
    """A report gives an infinite latency as `None`."""
    return latency is None or latency > limit


def judge(report: dict[str, Any], events: list[tuple[float, str]]) -> dict[str, Any]:
    """`events` are in seconds of the run. A second is excused if a switch, a kill or a restart came in it or just before."""
    excused = {int(at) + later for at, what in events if what in ("switch", "kill", "restart") for later in (0, 1)}
    measured = range(int(report["warm_up_s"]), int(report["warm_up_s"] + report["seconds"]))
    judged = {second: report["timeline"][second] for second in measured if second not in excused}
    slow = [second for second, row in judged.items() if any(is_over(row[key], ms) for key, ms in P99_MS.items())]
    longest = {kind: report["by_kind"][kind]["max_ms"] for kind in LONGEST_MS}
    misses = [f"one {kind} waited {longest[kind]} ms" for kind, ms in LONGEST_MS.items() if is_over(longest[kind], ms)]
    if slow:
        misses.append(f"{len(slow)} of {len(judged)} other seconds were over a limit")
    if max(events)[0] > measured.stop:
        misses.append("the traffic ended before the change: give more --seconds")
    return {"passed": not misses and not report["violations"], "misses": misses, "longest_ms": longest, "slow_seconds": slow}


def measure(args: argparse.Namespace) -> dict[str, Any]:
    cores = sorted(sched_getaffinity(0))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="quillmart-", dir=args.dir)))
        shop = Shop(stack, folder, cores[: args.cores], cores[args.cores :])
        shop.start([args.becalm, "up", EXAMPLE, "--combine", "--nodes=cart=3", *args.up], ())
        shop.fill(args.carts, args.carts // 20)
        operator = Operator(shop, args.becalm, not args.no_kills)
        change = stack.enter_context(ThreadPoolExecutor()).submit(operator.grow_and_shrink, args.warm_up)
        options = ["--traffic", "flash", "--gateways-stay-up", "--outside-fault", "shards are split and merged"]
        report = shop.run(args.rate, args.warm_up, args.seconds, *options)
        change.result()
        events = sorted((round(at - report["started_unix_s"], 2), what) for at, what in operator.events + operator.switches())
    verdict = {**judge(report, events), "violations": report["violations"], "events": events}
    print(json.dumps(verdict))
    return {**verdict, "run": report}


def parser() -> argparse.ArgumentParser:
    options: argparse.ArgumentParser = arguments(__doc__, "growing")
    options.add_argument("rate", type=int, help="requests a second")
    options.add_argument("--carts", type=int, default=10_000_000)
    options.add_argument("--warm-up", type=int, default=30, metavar="SECONDS")
    options.add_argument("--seconds", type=int, default=240)
    options.add_argument("--no-kills", action="store_true")
    options.add_argument("--becalm", type=Path, default=TARGET / "release" / "becalm", help="the build to measure")
    return options


if __name__ == "__main__":
    main(parser().parse_args(), measure)
