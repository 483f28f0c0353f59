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

Figures are p99s in ms, of views, adds, stock reads and checkouts. Rows 2, 5 and 6 need root, and the last two nftables.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from cell import Setup, filled
from gray_faults import own_network
from scorecard_rows import CARTS_A_REQUEST, NEED_ROOT, ROWS, Result, Stage, shown
from services import ROOT, TARGET, becalm_of
from trial import LOAD

# A run from which the computer's own host stole more than this percentage of the time says little.
MOST_STOLEN = 5


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("rows", nargs="*", help=f"some of {', '.join(ROWS)}; or 2 for its three [default: all]")
    add("--rate", type=int, help="C [default: search for it, with runs of a third of --seconds]")
    add("--seconds", type=int, default=60, help="of each run, at least 12 (default: 60)")
    add("--repeats", type=int, default=1, help="a row is claimed if it passes in three runs of three (default: 1)")
    add("--cores", type=int, default=4, help="of each machine; the others generate load (default: 4)")
    add("--haproxy", action="store_true", help="send HTTP/1.1 through HAProxy, and not HTTP/2 routed by the generator")
    add("--checkout", type=Path, default=ROOT, help="run the service of another, with this generator")
    add("--built", action="store_true", help="build no tools: those in target/release are current")
    add("--cluster", action="append", default=[], metavar="OPTION", help="for `becalm cluster`: --cluster=--combine")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the data goes: a real disk (default: /var/tmp)")
    add("--json", type=Path, help="keep every run's report here")
    args = parser.parse_args()
    if unknown := set(args.rows) - {"2", *ROWS}:
        parser.error(f"there is no row {min(unknown)}")
    if args.seconds < 12 or len(os.sched_getaffinity(0)) < 3 * args.cores + 3:
        parser.error("a run needs 12 seconds, and the generator three cores of its own")
    args.rows = [row for row in ROWS if not args.rows or {row, row[0]} & set(args.rows)]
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


def search(setup: Setup, seconds: int) -> int:
    """The highest rate that passes, to within a tenth."""
    passed, missed, rate = 0, 0, 15_000 * sum(map(len, setup.machines))
    while not passed or not missed or missed > 1.1 * passed:
        with filled(setup, max(50_000, rate * CARTS_A_REQUEST * (5 + seconds))) as cell:
            report = cell.run(rate, 5, seconds, "--give-up")
        if report["violations"] or rate < 1000:
            sys.exit(f"at {rate}/s, with no fault: {report['misses']}")
        print(f"{rate}/s: {shown(report) if report['passed'] else report['misses']}", file=sys.stderr, flush=True)
        passed, missed = (rate, missed) if report["passed"] else (passed, rate)
        rate = (passed + missed) // 2 if missed else passed * 3 // 2
    return passed


def verdict(row: str, result: Result) -> str:
    wrong = sum(report["violations"] for report in result.reports)
    word = f"WRONG ({wrong})" if wrong else "MISS" if result.misses else "pass"
    stolen = max(report["stolen_percent"] for report in result.reports)
    has_lagged = any("could not keep up" in caveat for report in result.reports for caveat in report["caveats"])
    doubts = [f"{stolen}% stolen"] * (stolen > MOST_STOLEN) + ["the generator lagged"] * has_lagged
    return "; ".join([f"{row} {word} {result.figures}", *result.misses, *doubts])


def main() -> int:
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    setup = built(args)
    if NEED_ROOT & set(args.rows):
        own_network()
    stage = Stage(setup, args.rate or search(setup, args.seconds // 3), args.seconds)
    results: list[tuple[str, Result]] = []
    for row in args.rows * args.repeats:
        results.append((row, ROWS[row](stage)))
        print(verdict(*results[-1]), file=sys.stderr, flush=True)
        if args.json:
            runs = [{"row": row, **vars(result)} for row, result in results]
            args.json.write_text(json.dumps({"command": " ".join(sys.argv), "peak": stage.peak, "runs": runs}) + "\n")
    print(f"\nC = {stage.peak}/s{' through HAProxy' * args.haproxy}; p99s of view/add/stock read/checkout, in ms")
    for row, result in sorted(results, key=lambda it: args.rows.index(it[0])):
        print(verdict(row, result))
    print(f"{sum(' pass ' in verdict(*it) for it in results)} of {len(results)} runs pass")
    return any(report["violations"] for _, result in results for report in result.reports)


if __name__ == "__main__":
    sys.exit(main())
