"""Quillmart on machines that are sets of cores and loopback addresses, for scorecard.py."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harm import troubled_disk, wait_until_gone
from services import ADMIN_TOKEN, PAYMENTS_KEY, SECRETS
from trial import VERDICTS, running, wait_until_healthy

Report = dict[str, Any]
NETWORK = "127.33"
PROVIDER, BALANCER = f"{NETWORK}.0.1:23900", f"{NETWORK}.0.1:23901"


@dataclass
class Setup:
    """What a cell is made of. `machines` has each machine's cores, and `spare` those of the generator and the balancer."""

    becalm: Path
    program: Path
    binaries: Path
    load: Path
    machines: list[list[int]]
    spare: list[int]
    dir: Path
    uses_haproxy: bool
    options: list[str]
    has_troubled_disks: bool = False


@dataclass
class Harm:
    """A fault that begins in second `at` of a run, and `lasts` for so many seconds or to the end of the traffic."""

    fault: AbstractContextManager[object]
    at: float
    lasts: float | None = None
    # Whether even a request whose gateway was silent is held to the contract's time limits.
    gateways_stay_up: bool = True


@dataclass
class Cell:
    setup: Setup
    folder: Path
    stack: ExitStack
    # Those of `spare` that the generator has.
    load_cores: list[int]
    target: list[object] = field(default_factory=list)

    @property
    def hosts(self) -> dict[str, list[int]]:
        return {f"{NETWORK}.{1 + at // 3}.{1 + at % 3}": cores for at, cores in enumerate(self.setup.machines)}

    def call(self, *command: object, cores: Sequence[int] = (), check: bool = True) -> str:
        pinned = ["taskset", "-c", ",".join(map(str, cores or self.setup.spare)), *map(str, command)]
        done = subprocess.run(pinned, env={**os.environ, **SECRETS}, capture_output=True, text=True, check=False)
        if check and done.returncode:
            sys.exit(f"`{' '.join(pinned[3:])}` failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
        return done.stdout

    def becalm(self, verb: str, *options: object) -> str:
        return self.call(self.setup.becalm, verb, self.folder, *options)

    def found(self) -> None:
        setup, machines = self.setup, self.folder / "machines"
        listed = enumerate(self.hosts.items())
        machines.write_text("".join(f"{host} zone-{at % 3} cores={len(cores)}\n" for at, (host, cores) in listed))
        # It may serve an older commit.
        provider = [setup.load, "provider", "--listen", PROVIDER, "--key", PAYMENTS_KEY, "--old-api"]
        wait_until_healthy(PROVIDER, self.stack.enter_context(running(provider, setup.spare, log=subprocess.DEVNULL)))
        options = ["--first-port=23000", "--http-port=23500", f"--set=payments_url=http://{PROVIDER}", *setup.options]
        options += [f"--set-env={name.lower()}={name}" for name in SECRETS]
        file = self.folder / "cluster.toml"
        self.call(setup.becalm, "cluster", setup.program, "--machines", machines, "--out", file, *options)
        self.becalm("certs")
        for host in self.hosts:
            self.becalm("prepare", "--machine", host, "--dir", self.folder / host)
        self.stack.callback(self.kill)
        self.start()
        self.becalm("init", "--wait", 120)
        self.becalm("status", "--ready", "--wait", 120)
        self.becalm("routes", "--to", self.folder / "routes.json")
        self.target = ["--routes", self.folder / "routes.json", "--http2", 1]

    def follow_weights(self) -> None:
        """Keeps the routing map current, so that the generator spares a slow machine's gateways as a balancer would."""
        command = [self.setup.becalm, "routes", self.folder, "--to", self.folder / "routes.json", "--follow"]
        self.stack.enter_context(running(command, self.setup.spare, SECRETS, subprocess.DEVNULL))

    def balance(self) -> None:
        """Sends all later traffic through HAProxy, which takes two thirds of the spare cores."""
        config, spare = self.folder / "haproxy.cfg", self.setup.spare
        self.becalm("balancer", "--to", config, "--listen", BALANCER)
        self.load_cores, own = spare[: len(spare) // 3], spare[len(spare) // 3 :]
        log = self.stack.enter_context(open(self.folder / "haproxy.log", "w"))
        wait_until_healthy(BALANCER, self.stack.enter_context(running(["haproxy", "-db", "-f", config], own, log=log)))
        self.target = ["--url", f"http://{BALANCER}"]

    def start(self) -> None:
        under = troubled_disk(self.folder) if self.setup.has_troubled_disks else []
        for host, cores in self.hosts.items():
            place = ["--machine", host, "--bin", self.setup.binaries, "--dir", self.folder / host]
            self.call(*under, self.setup.becalm, "start", self.folder, *place, cores=cores)

    def pids(self, *hosts: str) -> list[int]:
        """Those of the nodes that run on these machines."""
        files = [file for host in hosts for file in (self.folder / host / "pids").glob("*")]
        return [pid for file in files for pid in map(int, file.read_text().split()[:1]) if self.owns(pid)]

    def owns(self, pid: int) -> bool:
        with suppress(OSError):
            return str(self.folder) in Path(f"/proc/{pid}/cmdline").read_text()
        return False

    def kill(self) -> None:
        pids = self.pids(*self.hosts)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until_gone(pids)

    def start_cold(self) -> None:
        """Restarts every node, and then drops this cluster's files from the system's cache."""
        self.kill()
        self.start()
        self.becalm("status", "--ready", "--wait", 300)
        for path in self.folder.rglob("*"):
            with suppress(OSError), open(path) as file:
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def counters(self) -> dict[str, int]:
        status = json.loads(self.call(self.setup.becalm, "status", self.folder, "--json", check=False))
        return dict(status["totals"]["counters"])

    def logged(self, text: str) -> int:
        """How often the nodes' logs say this."""
        return sum(log.read_text().count(text) for log in self.folder.glob("*/logs/*"))

    def run(self, rate: float, warm_up: float, seconds: float, *options: object, harm: Harm | None = None) -> Report:
        """One checked run. Its report also has the percentage of the time that this computer's own host stole."""
        result, log = self.folder / "run.json", self.folder / "run.log"
        result.unlink(missing_ok=True)
        command = [self.setup.load, "run", *self.target, "--admin-token", ADMIN_TOKEN, "--provider", PROVIDER]
        command += ["--rate", round(rate), "--warm-up", warm_up, "--seconds", seconds, "--json", result, *options]
        command += ["--threads", max(1, min(16, len(self.load_cores) - 2))]
        if harm:
            command += ["--outside-fault", "a machine is harmed"] + ["--gateways-stay-up"] * harm.gateways_stay_up
        with open(log, "w") as out, running(command, self.load_cores, {"TMPDIR": "/dev/shm"}, out) as generator:
            while generator.poll() is None and not re.search(r"(?m)^ *\d+ s ", log.read_text()):
                time.sleep(0.01)
            began, ticks = time.monotonic() - 1, machine_ticks()
            if harm and generator.poll() is None:
                time.sleep(max(0, began + harm.at - time.monotonic()))
                with harm.fault:
                    time.sleep(harm.lasts or warm_up + seconds - harm.at)
            if generator.wait() not in VERDICTS:
                sys.exit(f"the run failed:\n{log.read_text()[-2000:]}")
        spent = [now - then for now, then in zip(machine_ticks(), ticks, strict=True)]
        report: Report = json.loads(result.read_text())
        return {**report, "stolen_percent": 100 * spent[7] // max(1, sum(spent) - spent[3] - spent[4])}


def machine_ticks() -> list[int]:
    return list(map(int, Path("/proc/stat").read_text().split()[1:9]))


@contextmanager
def filled(setup: Setup, carts: float) -> Iterator[Cell]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="scorecard-", dir=setup.dir))).resolve()
        cell = Cell(setup, folder, stack, setup.spare)
        cell.found()
        cell.call(setup.load, "fill", *cell.target, "--admin-token", ADMIN_TOKEN, "--carts", round(carts))
        if setup.uses_haproxy:
            cell.balance()
        else:
            cell.follow_weights()
        yield cell
