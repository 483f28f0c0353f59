#!/usr/bin/env python3
"""Row 11 of the scorecard: starts 621 nodes on this computer, and then restarts a zone of them under a light load.

It passes if they are ready within 15 s and 35,000 dials, and if quick requests keep a p99 of 20 ms. Give it 20 cores, and
run `machines/build` first.
"""

import argparse
import json
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

from loopback import BECALM, GENERATOR, PROVIDER, ZONES, Json, Machines, call, p99s, planned

READY_WITHIN, MOST_DIALS, P99_MS = 15, 35_000, 20
RATE, WARM_UP, OUTAGE = 2000, 3, 2
COUNTERS = "peer_dials", "peer_links_opened", "peer_packets_direct_fallback", "messages_sent", "cpu_microseconds"


def counts(machines: Machines) -> Json:
    status = machines.status()
    return {"nodes": len(status["nodes"]), **{name: status["totals"]["counters"][name] for name in COUNTERS}}


def start(machines: Machines) -> Json:
    began = time.monotonic()
    machines.step("start", hosts=[PROVIDER, *machines.servers])
    started = time.monotonic()
    call(BECALM, "init", machines.cluster, "--wait", 60)
    call(BECALM, "status", machines.cluster, "--wait", 60)
    return {"started_s": round(started - began, 1), "ready_s": round(time.monotonic() - began, 1), **counts(machines)}


def restart_a_zone(machines: Machines, seconds: int, is_abrupt: bool) -> Json:
    zone = machines.servers[::ZONES]
    machines.step("start", hosts=[GENERATOR])
    # What follows the routing map stays on its core, where it cannot delay the generator.
    machines.cores[GENERATOR] = machines.cores[PROVIDER]
    machines.step("fill", RATE * seconds // 5, "--items", 20_000, "--threads", 1, hosts=[GENERATOR])
    options = "--warm-up", WARM_UP, "--seconds", seconds, "--threads", 1, "--outside-fault", "a zone restarts"
    with machines.loaded("restart", RATE, *options) as report:
        time.sleep(WARM_UP + 1)
        machines.step("stop" if is_abrupt else "drain", hosts=zone)
        time.sleep(OUTAGE)
        machines.step("start", hosts=zone)
    call(BECALM, "status", machines.cluster, "--wait", 20)
    by_second = [second["p99_ms"] and round(second["p99_ms"]) for second in report["timeline"]]
    failed = sum(second["refused"] + second["unknown"] for second in report["timeline"])
    figures = {"p99_ms": p99s(report), "p99_ms_by_second": by_second, "failed": failed}
    figures["generator_lag_p99_ms"] = report["generator_lag"]["p99_ms"]
    return {**figures, "violations": report["violations"], "since_each_start": counts(machines)}


def restart_a_replica(machines: Machines) -> float:
    """Kills the first, and gives the seconds from the command that starts it until it is ready."""
    host, node = machines.servers[0], tomllib.loads((machines.cluster / "cluster.toml").read_text())["node"][0]
    call(BECALM, "stop", "--dir", machines.state(host), "--node", node["name"], "--kill")
    time.sleep(1)
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        pool.submit(machines.step, "start", hosts=[host])
        while time.monotonic() < began + 10:
            with suppress(OSError), urlopen(f"http://{host}:{node['admin_port']}/ready", timeout=5):
                break
            time.sleep(0.01)
        return round(time.monotonic() - began, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=69, help="each has nine nodes [default: 69]")
    parser.add_argument("--seconds", type=int, default=60, help="of load; 0 only starts the nodes [default: 60]")
    parser.add_argument("--kill", action="store_true", help="kill the zone's nodes, and do not let them drain")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="for the nodes' data [default: /dev/shm]")
    args = parser.parse_args()
    with planned(args.machines, args.dir, "--memory", "64MiB") as machines:
        machines.separate_zones()
        started = start(machines)
        print(json.dumps(started), flush=True)
        passes = started["ready_s"] <= READY_WITHIN and started["peer_dials"] < MOST_DIALS
        if args.seconds:
            print(json.dumps({"one_replica_ready_s": [restart_a_replica(machines) for _ in range(2)]}), flush=True)
            restarted = restart_a_zone(machines, args.seconds, args.kill)
            print(json.dumps(restarted), flush=True)
            quick = [p99 for kind, p99 in restarted["p99_ms"].items() if kind != "checkout"]
            passes &= not restarted["violations"] and all(p99 is not None and p99 <= P99_MS for p99 in quick)
    print("pass" if passes else "miss")
    sys.exit(not passes)


if __name__ == "__main__":
    main()
