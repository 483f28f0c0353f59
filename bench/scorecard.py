#!/usr/bin/env python3
"""Plays slow machines, a lost zone, a cold start and overloads on real processes, and checks every history.

A machine is a set of cores and a loopback address. There are three, with TLS between them. C is the highest rate that
passes, and H each kind of request's p99 just before the fault. A machine stutters if it is stopped for half of the time,
in stalls of 10 ms on average.

  1  one machine stutters, at 0.5 C             nothing fails, and from 3 s on each p99 is within 1.5 H
  2  it has busy loops, slow syncs, slow links  the same, for each alone
  3  two machines stutter, at 0.35 C            nothing fails; p99 within 100 ms, and 400 for checkouts
  4  six stutter in turn, in a flash sale       p99 within 2 H; with no stutter, one handover a minute at most
  5  a zone is cut off in a flash sale, 0.6 C   views and adds within 500 ms, all within 2 s; after 2 s, 2 H
  6  the same at 0.4 C, and a survivor stalls   from 2 s on nothing fails; p99 within 100 and 400 ms
  7  a cold start at 0.8 C                      nothing fails, and the limits hold from 5 s on
  8  3 C from impatient clients                 0.9 C in each second; under 5% abandoned; the limits hold 3 s after
  9  every node stops for 5 s, at 0.9 C         the limits hold 10 s after
 10  one shard to four and back, at 0.6 C       nothing fails; views and adds within 500 ms, all within 1 s

The generator routes HTTP/2 by key, as a balancer would. Rows 1, 5 and 8 are also played as 1-haproxy and so on, with a C of their
own and machines of a quarter of the cores, since HAProxy needs more than the service does. For rows 1 to 9 in a quarter of an hour:

  bench/scorecard.py --seconds 12 --minutes 14 1 2 3 4 5 6 8 9 haproxy 7

Figures are p99s in ms, of views, adds, stock reads and checkouts. Rows 2, 5 and 6 need root, and the last two nftables.
"""

import argparse
import dataclasses
import json
import math
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cell import Setup, filled
from gray_faults import own_network
from scorecard_rows import CARTS_A_REQUEST, NEED_ROOT, ROWS, Result, Stage, shown
from services import ROOT, TARGET, becalm_of
from trial import LOAD

# A run from which the computer's own host stole more than this percentage of the time says little.
MOST_STOLEN = 5
THROUGH_HAPROXY = "-haproxy"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("rows", nargs="*", help=f"some of {', '.join(ROWS)}, in the order to play them; 2 and haproxy stand for three each")
    add("--rate", type=int, help="C [default: search for it, with runs of a third of --seconds]")
    add("--haproxy-rate", type=int, help="C of the rows that end in -haproxy [default: search for it]")
    add("--minutes", type=float, default=math.inf, help="begin no row once a minute less than this has passed")
    add("--seconds", type=int, default=60, help="of each run, at least 12 (default: 60)")
    add("--carts", type=int, default=10_000_000, help="that row 10 stores, which also set its length (default: 10 million)")
    add("--repeats", type=int, default=1, help="a row is claimed if it passes in three runs of three (default: 1)")
    add("--cores", type=int, default=4, help="of each machine; the others generate load (default: 4)")
    add("--haproxy", action="store_true", help="send HTTP/1.1 through HAProxy, and not HTTP/2 routed by the generator")
    add("--checkout", type=Path, default=ROOT, help="run the service of another, with this generator")
    add("--built", action="store_true", help="build no tools: those in target/release are current")
    add("--cluster", action="append", default=[], metavar="OPTION", help="for `becalm cluster`: --cluster=--combine")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the data goes: a real disk (default: /var/tmp)")
    add("--json", type=Path, help="keep every run's report here")
    args = parser.parse_args()
    if unknown := set(args.rows) - {"2", "haproxy", *ROWS}:
        parser.error(f"there is no row {min(unknown)}")
    if args.seconds < 12 or len(os.sched_getaffinity(0)) < 3 * args.cores + 3:
        parser.error("a run needs 12 seconds, and the generator three cores of its own")
    kinds = {row: (row, "haproxy" if row.endswith(THROUGH_HAPROXY) else row.split("-")[0]) for row in ROWS}
    args.rows = [row for name in args.rows for row in ROWS if name in kinds[row]] or list(ROWS)
    args.rows = [row for row in args.rows if not (args.haproxy and row.endswith(THROUGH_HAPROXY))]
    return args


def built(args: argparse.Namespace) -> Setup:
    checkout, build = args.checkout.resolve(), ["cargo", "build", "--release", "--quiet", "-p", "becalm"]
    becalm, program = becalm_of(checkout), checkout / "examples" / "quillmart"
    if not args.built:
        subprocess.run([*build, "-p", "quillmart-load"], cwd=ROOT, check=True)
    if not args.built and checkout != ROOT:
        subprocess.run([*build, "--target-dir", becalm.parents[1]], cwd=checkout, check=True)
    folder = TARGET / "scorecard" / checkout.name
    subprocess.run([becalm, "build", program, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    cores = sorted(os.sched_getaffinity(0))
    machines, spare = [cores[at * args.cores :][: args.cores] for at in range(3)], cores[3 * args.cores :]
    os.sched_setaffinity(0, spare)
    return Setup(becalm, program, folder / "bin", LOAD, machines, spare, args.dir, args.haproxy, args.cluster)


def behind_haproxy(setup: Setup) -> Setup:
    machines = [cores[: max(1, len(cores) // 4)] for cores in setup.machines]
    freed = [core for cores, kept in zip(setup.machines, machines, strict=True) for core in cores[len(kept) :]]
    return dataclasses.replace(setup, machines=machines, spare=freed + setup.spare, uses_haproxy=True)


def search(setup: Setup, seconds: int) -> int:
    """The highest rate that passes, to within a tenth."""
    passed, missed, rate = 0, 0, (12_000 if setup.uses_haproxy else 30_000) * sum(map(len, setup.machines))
    first, step = rate, 1.2
    while not passed or not missed or missed > 1.1 * passed:
        with filled(setup, max(50_000, rate * CARTS_A_REQUEST * (3 + seconds))) as cell:
            report = cell.run(rate, 3, seconds, "--give-up")
        if report["violations"] or rate < first / 10:
            sys.exit(f"at {rate}/s, with no fault: {report['misses']}")
        print(f"{rate}/s: {shown(report)} {'passes' if report['passed'] else 'misses'}", file=sys.stderr, flush=True)
        passed, missed = (rate, missed) if report["passed"] else (passed, rate)
        rate = (passed + missed) // 2 if passed and missed else round(passed * step or missed / step)
        step = min(2, step * 1.2)
    return passed


def verdict(row: str, result: Result) -> str:
    wrong = sum(report["violations"] for report in result.reports)
    word = f"WRONG ({wrong})" if wrong else "MISS" if result.misses else "pass"
    stolen = max(report["stolen_percent"] for report in result.reports)
    has_lagged = any("could not keep up" in caveat for report in result.reports for caveat in report["caveats"])
    doubts = [f"{stolen}% stolen"] * (stolen > MOST_STOLEN) + ["the generator lagged"] * has_lagged
    return "; ".join([f"{row} {word} {result.figures}", *result.misses, *doubts])


def play(args: argparse.Namespace, setup: Setup, stages: dict[bool, Stage], row: str) -> Result:
    """`stages` has those whose C is known, by whether their rows end in -haproxy."""
    is_apart = row.endswith(THROUGH_HAPROXY)
    if is_apart not in stages:
        setup, rate = (behind_haproxy(setup), args.haproxy_rate) if is_apart else (setup, args.rate)
        stages[is_apart] = Stage(setup, rate or search(setup, max(6, args.seconds // 3)), args.seconds, args.carts)
    return ROWS[row](stages[is_apart])


def main() -> int:
    args, began = arguments(), time.monotonic()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    setup = built(args)
    if NEED_ROOT & set(args.rows):
        own_network()
    stages: dict[bool, Stage] = {}
    results: list[tuple[str, Result]] = []
    lines: list[tuple[str, str]] = []
    try:
        for row in args.rows * args.repeats:
            if time.monotonic() - began > 60 * (args.minutes - 1):
                lines.append((row, f"{row} not played"))
                continue
            try:
                results.append((row, play(args, setup, stages, row)))
                lines.append((row, verdict(*results[-1])))
            except (SystemExit, OSError, subprocess.SubprocessError) as error:
                print(error, file=sys.stderr)
                lines.append((row, f"{row} ERROR {' '.join(str(error).split())[-80:]}"))
            print(f"{time.monotonic() - began:.0f} s: {lines[-1][1]}", file=sys.stderr, flush=True)
            if args.json:
                runs = [{"row": row, "peak": stages[row.endswith(THROUGH_HAPROXY)].peak, **vars(it)} for row, it in results]
                args.json.write_text(json.dumps({"command": " ".join(sys.argv), "runs": runs}) + "\n")
    except KeyboardInterrupt:
        lines.append((row, f"{row} ERROR interrupted"))
    peaks = [f"{stage.peak}/s{' through HAProxy' * stage.setup.uses_haproxy}" for stage in stages.values()]
    print(f"\nC = {', and '.join(peaks)}; p99s of view/add/stock read/checkout, in ms")
    for _, line in sorted(lines, key=lambda it: args.rows.index(it[0])):
        print(line)
    print(f"{sum(' pass ' in line for _, line in lines)} of {len(lines)} runs pass")
    is_wrong = any(report["violations"] for _, result in results for report in result.reports)
    return is_wrong or any(" ERROR " in line for _, line in lines)


if __name__ == "__main__":
    sys.exit(main())
