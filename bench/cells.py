#!/usr/bin/env python3
"""Counts what a request costs as cells are added, routed by key and not, with every node a process on this machine.

Each machine of eight cores is a loopback address. The rate for each cell is fixed and low, so the counts mean more than
the times. It also measures an idle node, and how soon a replica that was killed is ready. Run `machines/build` first.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SCRIPTS = Path(__file__).resolve().parent / "machines"
BECALM = SCRIPTS.parents[1] / "dist" / "bin" / "becalm"
NETWORK = "127.77"
ZONES = 3
WINDOW_SECONDS = 6


def script(name: str, *arguments: object, check: bool = True) -> str:
    command = [str(SCRIPTS / name), *map(str, arguments)]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True).stdout


def segments() -> Counter[str]:
    """The TCP segments with data that open connections have sent between machines, within cells and between them."""
    listing = subprocess.run(["ss", "-tinHO", "state", "established"], check=True, capture_output=True, text=True)
    machine = re.escape(NETWORK) + r"\.(\d+)\.(\d+):\d+"
    sent: Counter[str] = Counter()
    for found in re.finditer(rf"{machine} +{machine} .*data_segs_out:(\d+)", listing.stdout):
        if found.group(1, 2) != found.group(3, 4):
            sent["within" if found[1] == found[3] else "between"] += int(found[5])
    return sent


def watch() -> Any:
    return json.loads(script("status", "--over", WINDOW_SECONDS, "--json", check=False))


def idle_costs() -> dict[str, float]:
    status = watch()
    replicas = [node for node in status["nodes"] if node["role"] not in ("gateway", "hub")]
    cpu = sum(node["counters"]["cpu_microseconds"] for node in replicas)
    return {
        "idle_replica_percent": round(cpu / len(replicas) / status["seconds"] / 1e4, 2),
        "replica_mib": max(node["gauges"]["peak_memory_bytes"] for node in replicas) >> 20,
    }


def request_costs(folder: Path, name: str, rate: int, *options: object) -> dict[str, Any]:
    log = folder / name / "0.log"
    timing = ["--warm-up", 2, "--seconds", 2 * WINDOW_SECONDS, "--slow-network"]
    with ThreadPoolExecutor() as pool:
        arguments = ["0/1", folder, name, "--rate", rate, "--http2", 1, "--threads", 1, *timing, *options]
        load = pool.submit(script, "load", *arguments, check=False)
        while not (load.done() or log.exists() and " 2 s " in log.read_text()):
            time.sleep(0.1)
        before, began = segments(), time.monotonic()
        status = watch()
        sent, seconds = segments() - before, time.monotonic() - began
    verdict = re.search(r"(\d+) attempts checked, (\d+) violations", load.result())
    if not verdict:
        raise SystemExit(log.read_text())
    counters = status["totals"]["counters"]
    requests = counters["requests"] * seconds / status["seconds"]
    return {
        "messages": round(counters["messages_sent"] / counters["requests"], 2),
        "packets_within_cells": round(sent["within"] / requests, 2),
        "packets_between_cells": round(sent["between"] / requests, 2),
        "cpu_us": counters["cpu_microseconds"] // counters["requests"],
        "attempts": int(verdict[1]),
        "violations": int(verdict[2]),
    }


def restart_seconds(folder: Path) -> float:
    """Kills the first replica, and times it from the command that starts it until it is ready."""
    cluster = tomllib.loads((folder / "cluster" / "cluster.toml").read_text())
    node = cluster["node"][0]
    host = next(machine["address"] for machine in cluster["machine"] if machine["name"] == node["machine"])
    os.kill(int((folder / "state" / "pids" / node["name"]).read_text()), signal.SIGKILL)
    time.sleep(2)
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        pool.submit(script, "node", host, folder / "state", folder / "logs")
        while time.monotonic() < began + 60:
            try:
                urllib.request.urlopen(f"http://{host}:{node['admin_port']}/ready", timeout=5).close()
                return round(time.monotonic() - began, 2)
            except OSError:
                time.sleep(0.01)
    raise SystemExit(f"{node['name']} did not become ready")


def measure(folder: Path, cells: int, rate: int) -> dict[str, Any]:
    os.environ["BECALM_BENCH_CLUSTER"] = str(folder / "cluster")
    hosts = {f"{NETWORK}.{cell + 1}.{zone + 1}": zone for cell in range(100, 100 + cells) for zone in range(ZONES)}
    (folder / "machines").write_text("".join(f"{host} zone-{zone} cores=8\n" for host, zone in hosts.items()))
    script("plan", folder / "machines", "127.0.0.1", "--memory", "64MiB")
    provider = int(script("provider", "127.0.0.1", folder / "logs", "--threads", 1))
    try:
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda host: script("prepare", host, folder / "state"), hosts))
            list(pool.map(lambda host: script("node", host, folder / "state", folder / "logs"), hosts))
        script("init", "--wait", 120)
        script("status", "--wait", 120)
        script("routes")
        time.sleep(5)
        result: dict[str, Any] = {"cells": cells, "nodes": len(os.listdir(folder / "state" / "pids")), **idle_costs()}
        script("fill", "0/1", folder, "--carts", 3 * rate, "--items", 20_000, "--http2", 1, "--threads", 1)
        result["routed"] = request_costs(folder, "routed", rate)
        result["unrouted"] = request_costs(folder, "unrouted", rate, "--misroute", 1)
        result["restart_s"] = [restart_seconds(folder) for _ in range(3)]
        return result
    finally:
        subprocess.run([BECALM, "stop", "--dir", folder / "state"], stdout=subprocess.DEVNULL, check=False)
        os.kill(provider, signal.SIGTERM)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cells", type=int, nargs="+", choices=range(1, 65), metavar="CELLS")
    parser.add_argument("--rate", type=int, default=500, help="requests a second for each cell [default: 500]")
    args = parser.parse_args()
    for cells in args.cells:
        with tempfile.TemporaryDirectory() as folder:
            print(json.dumps(measure(Path(folder), cells, cells * args.rate)), flush=True)


if __name__ == "__main__":
    main()
