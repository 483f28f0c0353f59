#!/usr/bin/env python3
"""Half an hour of the standard traffic, checked, to see whether memory and metadata level off.

One checkout is stuck at the provider throughout, and one replica of each role is down for a third of the time. At the
end every node is killed and restarted, and the first requests are sent again.
"""

import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from shop import LOAD, MIB, arguments, main, opened, without_timeline

ROLES = ("cart", "checkout", "stock")
GAUGES = ("dedup_records", "log_entries", "workflows_in_flight", "cache_bytes", "index_bytes", "unconfirmed_buckets")
COUNTERS = ("merges", "duplicate_merges", "reads", "consensus_entries", "repair_bytes")
SAMPLES = 360


class Watch:
    """Samples every node, and takes some away for a while: the leader, in a role that has one."""

    def __init__(self, shop, seconds):
        self.shop, self.seconds, self.began = shop, seconds, time.time()
        self.times, self.series, self.victims, self.down = [], {name: {} for name in shop.nodes}, [], []

    def __call__(self):
        shop, now = self.shop, time.time() - self.began
        if not self.down and now > self.seconds / 15:
            self.victims = [max(shop.named(role), key=lambda name: shop.status(name)["leader"]) for role in ROLES]
            self.act(shop.kill, now)
        if len(self.down) == 1 and now > self.down[0] + self.seconds / 3:
            self.act(shop.restart, now)
        if len(self.times) * self.seconds / SAMPLES <= now <= self.seconds:
            self.sample(now)

    def act(self, action, now):
        self.down.append(round(now, 1))
        for name in self.victims:
            action(name)

    def sample(self, now):
        self.times.append(round(now, 1))
        for name, series in self.series.items():
            status = self.shop.status(name)
            row = {key: status.get(key) for key in (GAUGES + COUNTERS if self.shop.nodes[name]["data"] else ())}
            row["resident_mib"] = round(self.shop.resident(name) / MIB, 1) or None
            row["disk_mib"] = self.shop.disk(name) // MIB
            row["store_mib"] = self.shop.disk(name, "store") // MIB
            for key, value in row.items():
                series.setdefault(key, []).append(value)


def growth(values):
    """In percent over the second half, by the straight line that fits best."""
    half = values[len(values) // 2 :]
    slope, start = statistics.linear_regression(range(len(half)), half)
    return round(100 * slope * len(half) / start, 1)


def summed(series, key, role=""):
    columns = [each[key] for name, each in series.items() if name.startswith(role) and key in each]
    return [sum(filter(None, values)) for values in zip(*columns)]


def replay(shop, history, summary):
    """What the replay found, and how much each role logged for it."""
    shop.wait_for("quiescent")
    for name in shop.nodes:
        shop.kill(name)
    for name in shop.nodes:
        shop.restart(name)
    restart = shop.wait_for("ready")
    shop.wait_for("quiescent")
    digests = lambda: [shop.status(name)["digest"] for name in shop.nodes]
    before, logged = digests(), {role: shop.total(role, "log_bytes") for role in ROLES}
    command = [LOAD, "replay", *shop.target, "--history", history, "--summary", summary]
    findings = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    logged = {role: shop.total(role, "log_bytes") - logged[role] for role in ROLES}
    return {**findings, "restart_s": restart, "same_digests": digests() == before, "bytes_logged": logged}


def measure(args):
    carts = args.rate * (args.seconds + 30) // 23  # two visits in five take a stored cart, and none takes one twice
    with opened(args, f"--memory={args.memory}MiB") as shop, tempfile.TemporaryDirectory(dir="/dev/shm") as history:
        shop.fill(carts, carts // 20)
        watch, summary = Watch(shop, args.seconds), Path(shop.folder, "summary")
        options = ["--stuck-checkout", "--history", history, "--summary", summary]
        options += ["--outside-fault", "one replica of each role is down for a third of the run"]
        report = shop.run(args.rate, 0, args.seconds, *options, watch=watch)
        replayed = replay(shop, history, summary)
    roles = ["", *ROLES, *(["gateway"] if shop.named("gateway") else [])]
    grown = {role or "all": growth(summed(watch.series, "resident_mib", role)) for role in roles}
    print(f"memory growth in the second half, in percent: {grown}\nreplay: {replayed}")
    return {
        "violations": report["violations"] + replayed["differences"] + (not replayed["same_digests"]),
        "memory_growth_percent": grown,
        "replay": replayed,
        "run": without_timeline(report),
        "answered_per_s": [row["good"] for row in report["timeline"]],
        "down": {"nodes": watch.victims, "seconds": watch.down},
        "times": watch.times,
        "series": watch.series,
    }


def draw(results, pyplot):
    panels = {
        "resident_mib": "resident memory, MiB",
        "disk_mib": "disk, MiB",
        "dedup_records": "deduplication records in memory",
        "log_entries": "consensus entries in memory",
        "workflows_in_flight": "workflows in memory",
        "consensus_entries": "consensus entries written (carts: none)",
    }
    figure, grid = pyplot.subplots(3, 2, sharex=True, figsize=(11, 8), layout="constrained")
    minutes = [seconds / 60 for seconds in results["times"]]
    for axes, (key, title) in zip(grid.flat, panels.items()):
        for colour, role in enumerate((*ROLES, "gateway")):
            names = [name for name, series in results["series"].items() if name.startswith(role) and key in series]
            for name in names:
                values = [float("nan") if value is None else value for value in results["series"][name][key]]
                axes.plot(minutes, values, f"C{colour}", linewidth=1, label=role if name == names[0] else None)
        axes.axvspan(*(seconds / 60 for seconds in results["down"]["seconds"]), color="grey", alpha=0.15)
        axes.set(title=title, ylim=(0, None))
    grid[0, 1].legend(frameon=False)
    figure.supxlabel("minutes; one line for each node; in the shade, one replica of each role is down")
    figure.suptitle(f"{results['run']['goodput_per_s']:,.0f} requests a second, with one checkout stuck throughout")
    return figure


if __name__ == "__main__":
    parser = arguments(__doc__, "soak")
    parser.add_argument("--rate", type=int, default=57_000)
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--memory", type=int, default=384, metavar="MIB", help="each node's budget (default: 384)")
    main(parser.parse_args(), measure, draw)
