"""Plays the steps of bench/machines on this computer, where each machine is a loopback address. Run `machines/build` first."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

SCRIPTS = Path(__file__).resolve().parent / "machines"
BECALM = Path(os.environ.get("BECALM_BENCH_BIN", SCRIPTS.parents[1] / "dist" / "bin")) / "becalm"
ZONES = 3
GENERATOR, PROVIDER = "127.0.0.1", "127.0.0.2"
Json = dict[str, Any]


def call(*command: object, check: bool = True) -> str:
    # Samples of the machines would take the cores of what they measure.
    environment = {**os.environ, "BECALM_BENCH_UNSAMPLED": "1"}
    done = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True, check=False)
    if check and done.returncode:
        sys.exit(f"`{' '.join(map(str, command))}` failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
    return done.stdout


@dataclass
class Machines:
    folder: Path
    servers: list[str]
    # The cores of each machine that may not use all.
    cores: dict[str, list[int]] = field(default_factory=dict)

    @property
    def cluster(self) -> Path:
        return self.folder / "cluster"

    def state(self, host: str) -> Path:
        return self.folder / "state" / host / "cluster"

    def out(self, host: str) -> Path:
        return self.folder / "out" / host / "cluster"

    def separate_zones(self) -> None:
        """Gives each zone cores of its own, as it has in life, and keeps two for the rest."""
        cores = sorted(os.sched_getaffinity(0))
        self.cores = {host: cores[2 + at % ZONES :: ZONES] for at, host in enumerate(self.servers)}
        self.cores |= {GENERATOR: cores[:1], PROVIDER: cores[1:2]}

    def step(self, *words: object, hosts: Sequence[str] = (), check: bool = True) -> None:
        """Has these machines, or all, take a step at once."""

        def take(host: str) -> None:
            pinned = ["taskset", "-c", ",".join(map(str, self.cores[host]))] if host in self.cores else []
            folders = self.state(host).parent, self.out(host).parent
            call(*pinned, SCRIPTS / "step", self.cluster, host, *folders, *words, check=check)

        hosts = hosts or [PROVIDER, *self.servers, GENERATOR]
        with ThreadPoolExecutor(len(hosts)) as pool:
            list(pool.map(take, hosts))

    def status(self, *options: object) -> Json:
        status: Json = json.loads(call(BECALM, "status", self.cluster, "--json", *options, check=False))
        return status

    @contextmanager
    def loaded(self, name: str, rate: int, *options: object) -> Iterator[Json]:
        """Enters at the end of a checked run's first second. Its report is filled in after the run."""
        log, result = self.out(GENERATOR) / name / "0.log", self.folder / f"{name}.json"
        report: Json = {}
        with ThreadPoolExecutor() as pool:
            run = pool.submit(self.step, "load", name, rate, "--json", result, *options, hosts=[GENERATOR], check=False)
            while not (run.done() or log.exists() and re.search(r"(?m)^ *\d+ s ", log.read_text())):
                time.sleep(0.02)
            if not run.done():
                yield report
        if not result.exists():
            sys.exit(f"the run failed:\n{log.read_text()[-2000:]}")
        report.update(json.loads(result.read_text()))


@contextmanager
def planned(count: int, parent: Path, *options: str) -> Iterator[Machines]:
    """So many machines of eight cores, with nothing started. The options are those of `becalm cluster`."""
    # The nodes have sessions of their own, and would outlive this process.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))
    with tempfile.TemporaryDirectory(prefix="loopback-", dir=parent) as folder:
        machines = Machines(Path(folder), [f"127.77.{1 + at // ZONES}.{1 + at % ZONES}" for at in range(count)])
        lines = [f"{host} zone-{at % ZONES} cores=8\n" for at, host in enumerate(machines.servers)]
        (machines.folder / "hosts").write_text("".join([*lines, f"{GENERATOR} generator\n{PROVIDER} provider\n"]))
        call(SCRIPTS / "roster", machines.cluster, machines.folder / "hosts", *options)
        try:
            yield machines
        finally:
            machines.step("stop", check=False)


def p99s(report: Json) -> dict[str, float | None]:
    return {kind: report["by_kind"][kind]["p99_ms"] for kind in ("view", "add", "stock_read", "checkout")}
