#!/usr/bin/env python3
"""Finds the highest rate at which Quillmart passes workload.md, on Becalm, PostgreSQL and Redis, on the same cores.

Every trial starts an empty service, fills it, sends the traffic and checks the history. With --rate there is one trial
for each rate given, and no search. Options after `--` go to `quillmart-load run`, such as `-- --traffic flash`.
With `-- --traffic cold`, each node's memory budget is a tenth of what the carts take on one replica's disk.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from services import ROOT, SERVICES
from trial import trial

# What a stored cart takes on a replica's disk, as capacity.py measures it, and the carts that make ten times 128 MiB.
CART_BYTES, COLD_CARTS = 213, 6_310_000


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--system", choices=SERVICES, action="append", help="measure only this one")
    add("--rate", type=int, nargs="+", help="try just these rates")
    add("--start", type=int, help="the rate at which the search starts")
    add("--precision", type=float, default=0.1, help="stop when a pass and a miss are this near (default: 0.1)")
    add("--cores", type=int, default=8, help="for the whole service; the others generate load (default: 8)")
    add("--carts", type=int, help=f"default: 1,000,000, or {COLD_CARTS:,} for cold traffic")
    add("--items", type=int, help="default: one for every 20 carts")
    add("--warm-up", type=int, default=30, metavar="SECONDS")
    add("--seconds", type=int, default=60)
    add("--threads", type=int, help="of all generators (default: 2, and 1 per 20,000/s, or 60,000 with --http2)")
    add("--generators", type=int, default=1, help="processes, each with 16,000 connections (default: 1)")
    add("--http2", type=int, metavar="CONNECTIONS", help="not for PostgreSQL: send over so many, in all, of HTTP/2")
    add("--faults", help="for Becalm, such as kill:cart.0@40+10; see `quillmart-load run --help`")
    add("--up", action="append", default=[], metavar="OPTION", help="for `becalm up`, such as --up=--nodes=Cart=6")
    add("--peer", action="append", default=[], metavar="OPTION", help="for redis/up, such as --peer=--shards=1")
    add("--provider", action="append", default=[], metavar="OPTION", help="such as --provider=--instant")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the data goes: a real disk (default: /var/tmp)")
    add("--name", default=time.strftime("%Y%m%d-%H%M%S"), help="results go to bench/results/NAME-SYSTEM.json")
    add("--checkout", type=Path, default=ROOT, help="run the service of another, which is built, with this generator")
    add("--program", type=Path, help="for Becalm: an edited copy of Quillmart, such as one with other lifetimes")
    add("--timeline", type=int, metavar="SECONDS", help="print what threads and the disk did, in rows of so long")
    add("--commit", help="what to call the checkout in the results")
    add("run_options", nargs="*", help=argparse.SUPPRESS)
    args = parser.parse_args()
    args.system = args.system or (["becalm"] if args.faults or args.http2 else list(SERVICES))
    args.checkout = args.checkout.resolve()
    args.commit = args.commit or commit(args.checkout)
    is_cold = bool({"cold", "--traffic=cold"} & set(args.run_options))
    args.carts = args.carts or (COLD_CARTS if is_cold else 1_000_000)
    if is_cold:
        args.up.append(f"--memory={args.carts * CART_BYTES // 10 >> 20}MiB")
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < args.cores + 2:
        parser.error(f"there are {len(cores)} cores, and the generator needs two of them: lower --cores")
    args.service_cores, args.load_cores = cores[: args.cores], cores[args.cores :]
    return args


def commit(checkout=ROOT):
    described = subprocess.run("git describe --always --dirty".split(), cwd=checkout, capture_output=True, text=True)
    return described.stdout.strip() or "unknown"


def search(passes, rate, precision):
    """Steps by half until one rate has passed and one has missed, then bisects."""
    low = high = None
    while rate >= 100 and rate not in (low, high):
        low, high = (rate, high) if passes(rate) else (low, rate)
        if low and high and high <= low * (1 + precision):
            break
        rate = math.sqrt(low * high) if low and high else low * 1.5 if low else high / 1.5
        rate = int(float(f"{rate:.2g}"))


def describe(result):
    verdict = "VIOLATED" if result["violations"] else "pass" if result["passed"] else "miss"
    roles = " ".join(f"{role}={micros}" for role, micros in result["cpu_us_by_role"].items())
    p99 = "inf" if result["p99_ms"] is None else result["p99_ms"]
    figures = f"cpu_us={result['cpu_us_per_request']} p99_ms={p99}"
    if result.get("http2_connections"):
        figures += f" http2_connections={result['http2_connections']}"
    return f"{result['system']} {result['offered_per_s']:.0f}/s {verdict} ({roles}) {figures}"


def measure(system, args):
    """Returns the trials. The file is written after each, with the best one's figures on top."""
    trials, path = [], ROOT / "bench" / "results" / f"{args.name}-{system}.json"

    def passes(rate):
        trials.append(trial(system, rate, args))
        print(describe(trials[-1]), file=sys.stderr, flush=True)
        rows = [{key: value for key, value in each.items() if key != "timeline"} for each in trials]
        path.parent.mkdir(exist_ok=True)
        path.write_text(json.dumps({**(best(trials) or trials[-1]), "trials": rows}) + "\n")
        return trials[-1]["passed"]

    if args.rate:
        for rate in args.rate:
            passes(rate)
    else:
        search(passes, args.start or SERVICES[system].first_rate_per_core * args.cores, args.precision)
    return trials


def best(trials):
    return max((each for each in trials if each["passed"]), key=lambda each: each["offered_per_s"], default=None)


def main():
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    builds_becalm = "becalm" in args.system and args.checkout == ROOT
    packages = ["-p", "quillmart-load"] + (["-p", "becalm"] if builds_becalm else [])
    subprocess.run(["cargo", "build", "--release", "--quiet", *packages], cwd=ROOT, check=True)
    results = {system: measure(system, args) for system in args.system}
    for trials in results.values():
        for each in sorted(trials, key=lambda each: each["offered_per_s"]):
            print(describe(each))
    if not args.rate:
        highest = {system: (best(trials) or {}).get("offered_per_s", 0) for system, trials in results.items()}
        print("highest passing rate:", ", ".join(f"{system} {rate:.0f}/s" for system, rate in highest.items()))
    return any(each["violations"] for trials in results.values() for each in trials)


if __name__ == "__main__":
    sys.exit(main())
