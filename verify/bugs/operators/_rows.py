"""`_rows.py SEED [STEP...]` tries to break batches, compiled ends, limits and cold keys, on machines with small nodes.

Clients race for the last places of boxes that are also sealed, erased and expired. Meanwhile the operator takes these steps
in a seeded order, disks go bad one at a time, and nodes are killed, paused, cut off and overloaded. `_boxes.py` has the rules.
At the end every box is read with each of two machines down, and then from a restored backup.
It needs root and nftables, in a network namespace of its own. Exits with 1 for a broken promise, and 2 if a step fails."""

import collections
import contextlib
import multiprocessing
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from multiprocessing.connection import Connection

from _boxes import Clients, program
from _site import Site
from _streams import Pool
from recoveries._fleet import NET, Fleet, bug, main, need, ok, say

LAYOUTS = [
    "--nodes gateway=3 --nodes desk+timer+clerk=3 --groups 3",
    "--nodes gateway=3 --combine",
    "--combine --fronts --groups 3",
]
STEPS = "upgrade rollback split merge blank revert blank revert power_cut power_cut backup".split()
PROCESSES, RATE, SURGE_RATE = 2, 2500, 30_000  # Requests a second, from each process.
EDITIONS, METRICS = 2, "rows|rows_handed_over|fetches|store_checkpoints"


def run_clients(name: str, site: Site, orders: Connection) -> None:
    """One process of clients. It answers each order when that has been carried out."""
    random.seed(name)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    pool = Pool(lambda: [(f"{NET}.{m}", port) for m, port in site.gateways()], 12)
    clients, rate, owed, before = Clients(name, pool, EDITIONS), 0, 0.0, time.monotonic()
    while True:
        if orders.poll():
            order, value = orders.recv()
            if order == "rate":
                rate, pool.heeds_limits = value, value == RATE or random.random() < 0.5
            else:
                clients.settle()
                clients.view_all(clients.forget_since(value) if order == "restored" else list(clients.boxes))
            orders.send((clients.counts, clients.wrong))
        now = time.monotonic()
        owed, before = min(owed + (now - before) * rate, 500), now
        while owed > 0:
            owed -= clients.visit()
        pool.poll()


class Depot(Site):
    def __init__(self, fleet: Fleet, seed: int) -> None:
        super().__init__(fleet)
        self.chance, self.is_troubled = random.Random(seed), True
        self.faults: collections.Counter[str] = collections.Counter()
        self.ordering, self.most = threading.Lock(), collections.Counter()
        fleet.found(program(1), options=LAYOUTS[seed % len(LAYOUTS)].split(), before=self.hurry, memory="16MiB")
        self.pipes = []
        for n in range(PROCESSES):
            ours, theirs = multiprocessing.Pipe()
            multiprocessing.Process(target=run_clients, args=(f"s{seed}w{n}", self, theirs), daemon=True).start()
            self.pipes.append(ours)

    def order(self, *order: object) -> list[collections.Counter]:
        """Gives the counts of answers, and of broken rules."""
        with self.ordering:
            for pipe in self.pipes:
                pipe.send(order)
            answers = [pipe.recv() for pipe in self.pipes]
        return [sum(part, collections.Counter()) for part in zip(*answers, strict=True)]

    def pids(self, *machines: int) -> list[int]:
        """The running nodes of these machines."""
        found = []
        for file in (it for m in machines for it in self.f.dir(m).glob("pids/*")):
            with contextlib.suppress(OSError, TypeError):
                pid = int(re.search(r"\d+", file.read_text())[0])
                if os.readlink(f"/proc/{pid}/exe").startswith(str(self.f.root)):
                    found.append(pid)
        return found

    @staticmethod
    def signal(pids: list[int], number: int) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def note_metrics(self) -> None:
        """Keeps the most that any one process has counted, to show that the run has come to these cases."""
        names = [file.stem for m in self.serving for file in self.f.dir(m).glob("pids/*")]
        for _, said in self.f.each(lambda name: self.f.run("metrics", "cluster.toml", name, limit=2), names):
            for metric, count in re.findall(rf"(?m)^becalm_({METRICS})_total\S* (\d+)", said):
                self.most[metric] = max(self.most[metric], int(count))

    # ---- Faults that last a moment
    def some_nodes(self) -> list[int]:
        pids = self.pids(*self.serving)
        return random.sample(pids, min(len(pids), random.randint(1, 3)))

    def kill(self) -> None:
        self.signal(self.some_nodes()[:1], signal.SIGKILL)

    def pause(self, times: int = 1, longest: float = 2.5) -> None:
        pids = self.some_nodes()
        for _ in range(times):
            self.signal(pids, signal.SIGSTOP)
            time.sleep(random.random() * longest)
            self.signal(pids, signal.SIGCONT)
            time.sleep(0.02)

    def stutter(self) -> None:
        self.pause(times=20, longest=0.2)

    def cut(self) -> None:
        """Loses the packets that come to one machine, or a fifth of them."""
        share = random.choice(["", "numgen random mod 5 == 0"])
        rule = f"ip daddr {NET}.{random.choice(self.serving)} {share} drop"
        table = f"table ip rows {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        time.sleep(random.random() * 3)
        subprocess.run(["nft", "delete", "table", "ip", "rows"], check=True)

    def chill(self) -> None:
        """Drops the nodes' files from the page cache."""
        for m in self.serving:
            for folder, _, names in os.walk(self.f.dir(m) / "data"):
                for name in names:
                    with contextlib.suppress(OSError), open(pathlib.Path(folder, name), "rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def confine(self, cores: set[int]) -> None:
        for pid in self.pids(*self.serving):
            with contextlib.suppress(OSError):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), cores)

    def surge(self) -> None:
        """All nodes share a quarter of one core at first, so that these clients ask for several times what they can serve."""
        self.confine({min(os.sched_getaffinity(0)) + random.randrange(4)})
        before, began = self.order("rate", SURGE_RATE)[0], time.monotonic()
        pids = self.pids(*self.serving)
        while time.monotonic() < began + 5:
            self.signal(pids, signal.SIGSTOP)
            time.sleep(0.015)
            self.signal(pids, signal.SIGCONT)
            time.sleep(0.005)
        counts, took = self.order("rate", SURGE_RATE)[0] - before, time.monotonic() - began
        random.choice([self.pause, self.kill, self.stutter])()
        self.order("rate", RATE)
        self.confine(set(range(os.cpu_count() or 1)))
        unserved = sum(count for name, count in counts.items() if name.endswith(("unsent", "503", "504")))
        say(f"surge: {counts.total() / took:.0f}/s asked, {(counts.total() - unserved) / took:.0f}/s served")

    def trouble(self) -> None:
        faults = [self.kill, self.pause, self.stutter, self.cut, self.surge]
        while self.is_troubled:
            fault = random.choices(faults, [3, 3, 2, 2, 2])[0]
            self.faults[fault.__name__] += 1
            self.chill()
            fault()
            time.sleep(random.random() * 3)

    # ---- Steps
    def upgrade(self) -> None:
        self.roll("upgrade", self.write("v2/pads.calm", program(2)))
        self.f.bin = max(self.f.op.glob("builds/*/built"), key=lambda it: it.stat().st_mtime).with_name("bin")

    def rollback(self) -> None:
        self.roll("rollback")

    def split(self) -> None:
        """With four shards, coordinators take the place of rows."""
        self.f.must_scale("--shards", self.chance.choice((2, 2, 4)))

    def merge(self) -> None:
        self.f.must_scale("--shards", 1)

    def backup(self) -> None:
        self.backed_up = time.time()
        self.f.must("backup", "cluster.toml", "--to", self.f.root / "place")

    def power_off(self, *machines: int) -> None:
        """Also deletes the anchors that their nodes keep in memory, as a boot does."""
        pids, anchors = self.pids(*machines), set()
        for pid in pids:
            with contextlib.suppress(OSError):
                named = [os.readlink(it) for it in pathlib.Path(f"/proc/{pid}/fd").iterdir()]
                named += pathlib.Path(f"/proc/{pid}/maps").read_text().split()
                anchors |= {it for it in named if it.startswith("/dev/shm/becalm-anchor-")}
        self.f.kill_agent(*machines)
        self.signal(pids, signal.SIGKILL)
        self.f.kill(*machines)
        self.faults["anchors lost at a boot"] += len(anchors)
        for anchor in anchors:
            pathlib.Path(anchor).unlink(missing_ok=True)

    def power_cut(self) -> None:
        """One machine is off for longer, and so has missed writes."""
        first, *others = self.chance.sample(self.serving, 3)
        self.power_off(first)
        time.sleep(3)
        self.power_off(*others)
        for m in self.serving:
            self.f.start(m)

    def come_back(self) -> None:
        for m in set(self.serving) - set(self.f.agents):
            self.f.start(m)
        time.sleep(3)
        self.signal(self.pids(*self.serving), signal.SIGCONT)

    def isolate_latest_writes(self, m: int) -> None:
        """Leaves them only on this machine, which is then off, and on one that is paused."""
        behind, witness = self.chance.sample([it for it in self.serving if it != m], 2)
        self.f.kill(behind)
        time.sleep(2)
        self.power_off(m)
        self.signal(self.pids(witness), signal.SIGSTOP)

    def blank(self) -> None:
        self.isolate_latest_writes(m := self.chance.choice(self.serving))
        for kind in ("data", "anchors"):
            shutil.rmtree(self.f.dir(m) / kind)
        self.f.prepare(m)
        self.come_back()

    def revert(self) -> None:
        """A machine's data and anchors go back together, in place, and it boots."""
        m, copy = self.chance.choice(self.serving), self.f.root / "snapshot"
        self.f.kill(m)
        shutil.copytree(self.f.dir(m) / "data", copy)
        anchors = {it: it.read_bytes() for it in self.f.dir(m).glob("anchors/*") if it.is_file()}
        self.f.start(m)
        need(self.f.ready(), "not ready after the snapshot")
        self.isolate_latest_writes(m)
        shutil.rmtree(self.f.dir(m) / "data")
        copy.rename(self.f.dir(m) / "data")
        for path, contents in anchors.items():
            path.write_bytes(contents)
        self.come_back()


def order_of(chance: random.Random) -> list[str]:
    steps = list(STEPS)
    while True:
        chance.shuffle(steps)
        if steps.index("upgrade") < steps.index("rollback") and steps.index("split") < steps.index("merge"):
            return steps


def case(fleet: Fleet) -> None:
    depot = Depot(fleet, int(sys.argv[1]))
    steps = sys.argv[2:] or order_of(depot.chance)
    depot.order("rate", RATE)
    (troubler := threading.Thread(target=depot.trouble, daemon=True)).start()
    try:
        for step in steps:
            time.sleep(3)
            depot.note_metrics()
            say("----", step)
            getattr(depot, step)()
            need(fleet.ready(), f"not ready after `{step}`: {fleet.status()[1][-1500:]}")
    finally:
        depot.is_troubled = False
        troubler.join()
        say(dict(depot.faults), dict(depot.most), *map(dict, depot.order("rate", 0)))
    need(fleet.ready(), f"not ready at the end: {fleet.status()[1][-1500:]}")
    for m in depot.serving[:2]:
        fleet.kill(m)
        counts, wrong = depot.order("view", None)
        fleet.start(m)
        need(fleet.ready(), f"not ready after the reads: {fleet.status()[1][-1500:]}")
    code, said = fleet.run("status", "cluster.toml", "--wait", 30)
    say("status:", code, said[-1500:])
    logs = [it for m in depot.serving for it in fleet.dir(m).glob("logs/*")]
    panics = [line for it in logs for line in it.read_text(errors="replace").splitlines() if "panicked" in line]
    if "backup" in steps and not wrong and not panics:
        depot.lose_all()
        depot.restore(fleet.root / "place")
        counts, wrong = depot.order("restored", depot.backed_up)
    if wrong or panics:
        bug(f"after {' '.join(steps)}: {dict(wrong)} {panics[:3]}")
    ok(f"{counts.total() - counts['unsent']} attempts, after {' '.join(steps)}")


if __name__ == "__main__":
    main(case)
