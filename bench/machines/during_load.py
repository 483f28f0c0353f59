#!/usr/bin/env python3
"""Waits for a load to begin, and then makes this machine stutter or the cluster grow. It prints `report`'s --fault for that."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

BECALM = Path(os.environ.get("BECALM_BENCH_BIN", Path(__file__).resolve().parents[2] / "dist" / "bin")) / "becalm"
# Generators that only wait for each other send fewer requests than this.
REQUESTS_OF_A_LOAD = 500
MEAN_STALL = 0.010


def await_load(cluster: Path) -> None:
    before = None
    while True:
        status = subprocess.run([BECALM, "status", cluster, "--json"], capture_output=True, check=False).stdout
        requests = json.loads(status)["totals"]["counters"]["requests"]
        if before is not None and requests > before + REQUESTS_OF_A_LOAD:
            return
        before = requests
        time.sleep(0.2)


def stutter(state: Path, seconds: float) -> None:
    """Stops the nodes that were started in `state` for half of the time, in stalls of random length."""
    numbers = [int(number) for file in (state / "pids").iterdir() for number in file.read_text().split()]
    nodes, end = [os.pidfd_open(number) for number in numbers], time.monotonic() + seconds
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        while time.monotonic() < end:
            for number in signal.SIGSTOP, signal.SIGCONT:
                for node in nodes:
                    signal.pidfd_send_signal(node, number)
                time.sleep(min(random.expovariate(1 / MEAN_STALL), 5 * MEAN_STALL))
    finally:
        for node in nodes:
            signal.pidfd_send_signal(node, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("at", type=float, help="the second of the load, counting its warm-up")
    actions = parser.add_subparsers(dest="action", required=True)
    actions.add_parser("grow")
    stuttering = actions.add_parser("stutter")
    stuttering.add_argument("state", type=Path)
    stuttering.add_argument("host", help="this machine")
    stuttering.add_argument("seconds", type=float, help="of each turn")
    stuttering.add_argument("turns", nargs="+", help="the machines that stutter, in order")
    args = parser.parse_args()

    await_load(args.cluster)
    began = time.time() + args.at
    if args.action == "grow":
        time.sleep(args.at)
        subprocess.run([BECALM, "scale", args.cluster, "--machines", args.cluster / "machines"], check=True)
        print(f"fault {began:.1f}:{time.time():.1f}:the cluster grows")
        return
    for start in (began + turn * args.seconds for turn, host in enumerate(args.turns) if host == args.host):
        time.sleep(max(0, start - time.time()))
        print(f"fault {start:.1f}:{start + args.seconds:.1f}:{args.host} stutters", flush=True)
        stutter(args.state, args.seconds)


if __name__ == "__main__":
    main()
