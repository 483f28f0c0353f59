"""What the service's threads, the kernel and the disk did in each second of a trial, beside that second's p99."""

import json
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import Any

Roles = Callable[[], dict[int, str]]
Sample = tuple[float, Counter[str]]
SAMPLE_SECONDS = 0.2
HELPERS = ["log", "calls", "checkpoint", "compact", "reaper", "prefault", "scrub", "fetch"]
LEGEND = """\
p99, checkout: ms. Under a role or a thread's name: % of a core, and after a slash, % of the time spent waiting for one.
idle, steal: % of a core. faults: page faults, in thousands. huge: of huge pages. read, written, freed: MB on the disk.
flushes: of the disk, a second. flush: their mean time, in microseconds.
stalls: for iterations of each role's loop and for syncs, how many took over 10 ms, and the longest."""
# What makes Becalm's nodes log their stalls.
ENVIRONMENT = {"BECALM_LOG": "json,stalls"}


def numbers(path: Path) -> list[int]:
    return [int(word) for word in path.read_text().rpartition(")")[2].split() if word.lstrip("-").isdigit()]


def stalls_in(logs: Path) -> Iterator[tuple[float, str, int]]:
    """When each ended, whose it was, and its milliseconds."""
    for log in logs.glob("*.log"):
        for line in log.read_text().splitlines():
            if line.startswith("{") and '"stalled"' in line:
                stall = json.loads(line)
                whose = log.name.split("-")[0] + ("-sync" if stall["step"] == "sync" else "")
                yield datetime.fromisoformat(stall["timestamp"].replace("Z", "+00:00")).timestamp(), whose, stall["ms"]


class Recorder:
    """Samples totals that only rise. A thread that has ended keeps its last figures."""

    def __init__(self, roles: Roles, cores: list[int], folder: Path) -> None:
        self.roles, self.cores = roles, {f"cpu{core}" for core in cores}
        device = folder.stat().st_dev
        self.disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.threads: dict[Path, dict[str, int]] = {}
        self.loops: set[str] = set()
        self.samples: list[Sample] = []
        self.logs = folder / "logs"
        self.stalls: list[tuple[float, str, int]] = []

    def sample(self) -> None:
        for pid, role in self.roles().items():
            self.loops.add(role)
            for task in Path(f"/proc/{pid}/task").glob("*"):
                with suppress(OSError):
                    kind = role if task.name == str(pid) else (task / "comm").read_text().strip()
                    ran, waited, _ = numbers(task / "schedstat")
                    self.threads[task] = {kind: ran, f"{kind} wait": waited, "faults": numbers(task / "stat")[6]}
        totals: Counter[str] = Counter()
        for figures in self.threads.values():
            totals.update(figures)
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if name in self.cores:
                totals.update(idle=int(ticks[3]) + int(ticks[4]), steal=int(ticks[7]))
        memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
        totals["huge"] = int(memory.get("thp_fault_alloc", 0))
        with suppress(OSError):  # The folder may be on no block device.
            disk = numbers(self.disk)
            totals.update(read=disk[2], written=disk[6], freed=disk[13], flushes=disk[15], flush_ms=disk[16])
        self.samples.append((time.time(), totals))

    def rates(self, start: float, seconds: int) -> dict[str, float]:
        (begin, before), (end, after) = (
            min(self.samples, key=lambda sample: abs(sample[0] - at)) for at in (start, start + seconds)
        )
        return {name: (after[name] - before[name]) / max(end - begin, SAMPLE_SECONDS) for name in after}

    def stalls_within(self, start: float, seconds: int) -> str:
        lengths: dict[str, list[int]] = {}
        for at, whose, milliseconds in self.stalls:
            if start <= at < start + seconds:
                lengths.setdefault(whose, []).append(milliseconds)
        return " ".join(f"{whose}:{len(each)},{max(each)}" for whose, each in sorted(lengths.items()))

    def table(self, result: dict[str, Any], step: int) -> str:
        """A row for each `step` seconds, with the p99 of the worst of them."""
        rows = []
        for second in range(0, sum(bool(row["scheduled"]) for row in result["timeline"]), step):
            rates = Counter(self.rates(result["started_unix_s"] + second, step))
            row = {"s": str(second)}
            for name, key in ("p99", "p99_ms"), ("checkout", "checkout_p99_ms"):
                row[name] = f"{max(each[key] or 0 for each in result['timeline'][second : second + step]):.0f}"
            for kind in [*sorted(self.loops), *HELPERS]:
                waits = f"/{rates[f'{kind} wait'] / 1e7:.0f}" if kind in {*self.loops, "log"} else ""
                row[kind] = f"{rates[kind] / 1e7:.0f}{waits}"
            units = {"idle": 1, "steal": 1, "faults": 1000, "huge": 1, "read": 1953, "written": 1953, "freed": 1953}
            row |= {name: f"{rates[name] / unit:.0f}" for name, unit in units.items()}
            row["flushes"] = f"{rates['flushes']:.0f}"
            row["flush"] = f"{1000 * rates['flush_ms'] / max(1, rates['flushes']):.0f}"
            row["stalls"] = self.stalls_within(result["started_unix_s"] + second, step)
            rows.append(row)
        names = [name for name in rows[0] if any(row[name] != "0" for row in rows)]
        widths = {name: max(len(name), *(len(row[name]) for row in rows)) for name in names}
        lines = [" ".join(row[name].rjust(widths[name]) for name in names) for row in [{n: n for n in names}, *rows]]
        return "\n".join([LEGEND, *lines])


@contextmanager
def recording(roles: Roles, cores: list[int], folder: Path, spare_cores: list[int]) -> Iterator[Recorder]:
    recorder, done = Recorder(roles, cores, folder), threading.Event()

    def record() -> None:
        os.sched_setaffinity(0, spare_cores)
        while not done.wait(SAMPLE_SECONDS):
            recorder.sample()

    thread = threading.Thread(target=record)
    thread.start()
    try:
        yield recorder
    finally:
        done.set()
        thread.join()
        recorder.stalls = list(stalls_in(recorder.logs))
