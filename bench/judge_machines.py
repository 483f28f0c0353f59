#!/usr/bin/env python3
"""Judges a run on real machines, which `machines/report` has merged, by the conditions of the scorecard's rows."""

import argparse
import json
import math
import sys
from pathlib import Path

from cell import Report
from scorecard_rows import KINDS, failures, finite, over, p99s, shown, slow_seconds


def too_long(report: Report, cart_ms: float, other_ms: float) -> list[str]:
    longest = {kind: finite(report["by_kind"][kind]["max_ms"]) for kind in KINDS}
    limits = dict(zip(KINDS, (cart_ms, cart_ms, other_ms, other_ms), strict=True))
    return [f"{kind} {took:.0f} ms" for kind, took in longest.items() if took > limits[kind]]


def zone_cut(report: Report, healthy: Report) -> list[str]:
    """The cut is the report's last fault, and the two seconds after each of its ends are excused."""
    cut, healed = (report["faults"][-1][end] for end in ("from_s", "to_s"))
    last = max(second for second, row in enumerate(report["timeline"]) if row["scheduled"])
    settled = [*range(math.ceil(cut + 2), math.floor(healed)), *range(math.ceil(healed + 2), last)]
    limits = 2 * finite(healthy["p99_ms"]), 2 * p99s(healthy)[-1]
    return too_long(report, 500, 2000) + slow_seconds(report, settled, limits)


def misses(row: str, report: Report, healthy: Report) -> list[str]:
    match row:
        case "stutter":
            return failures(report) + over(report, [1.5 * p99 for p99 in p99s(healthy)], "1.5 H")
        case "turns":
            return over(report, [2 * p99 for p99 in p99s(healthy)], "2 H")
        case "cut":
            return zone_cut(report, healthy)
        case "cold":
            return [*failures(report), *report["misses"]]
        case _:
            return failures(report) + too_long(report, 500, 1000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    rows = "stutter", "turns", "cut", "cold", "split"
    parser.add_argument("row", choices=rows, help="the first four are rows 1, 4, 5 and 7")
    parser.add_argument("run", type=Path)
    parser.add_argument("healthy", type=Path, help="the same traffic with no fault")
    args = parser.parse_args()
    report, healthy = (json.loads(path.read_text()) for path in (args.run, args.healthy))
    found = misses(args.row, report, healthy) + [f"{report['violations']} violations"] * bool(report["violations"])
    print(f"p99 {shown(report)} (H {shown(healthy)}): {'miss: ' + '; '.join(found) if found else 'pass'}")
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
