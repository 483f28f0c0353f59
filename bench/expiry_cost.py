#!/usr/bin/env python3
"""The CPU that a request takes with no expiry, with nothing due, and with keys that go as fast as they are made.

All three programs get the same traffic, in which two visits in five return to a recent cart.
"""

import argparse
import re
import tempfile
from pathlib import Path
from typing import Any

from expiry import with_lifetime
from shop import EXAMPLE, arguments, main, opened, violations
from soak import ROLES

LIFETIME = 5
# By then the first keys have had their lifetime, the allowance for clocks and a round of the sweep.
WARM_UP = 13


def without_lifetimes(folder: Path) -> Path:
    text, count = re.subn(r"expires after .*| for \d+ (days|years)", "", (EXAMPLE / "quillmart.calm").read_text())
    assert count == 3, "Quillmart has three lifetimes"
    (folder / "quillmart.calm").write_text(text)
    return folder / "quillmart.calm"


def measure(args: argparse.Namespace) -> dict[str, Any]:
    rows = {}
    with tempfile.TemporaryDirectory() as none, tempfile.TemporaryDirectory() as short:
        programs = {
            "no_expiry": without_lifetimes(Path(none)),
            "nothing_due": EXAMPLE,
            "expiring": with_lifetime(LIFETIME, Path(short)),
        }
        for name, program in programs.items():
            with opened(args, program=program) as shop:
                shop.fill(100, 50_000)
                row = rows[name] = shop.trial(args.rate, WARM_UP, args.seconds, "--lifetime", LIFETIME, "--returning")
                row["cpu_us"] = round(sum(row["cpu_us_by_role"].values()), 1)
                row["expired_answers"] = sum(shop.total(role, "expired_answers") for role in ROLES)
    for name, row in rows.items():
        print(name, *(f"{key}={row[key]}" for key in ("cpu_us", "passed", "violations", "expired_answers")))
    print(*(f"{name}_ratio={row['cpu_us'] / rows['no_expiry']['cpu_us']:.3f}" for name, row in rows.items()))
    return {"violations": violations(rows.values()), **rows}


if __name__ == "__main__":
    parser = arguments(__doc__, "expiry-cost")
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=10)
    main(parser.parse_args(), measure)
