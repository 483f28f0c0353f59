#!/usr/bin/env python3
"""A soak in which carts and answers expire within minutes, to see whether the disks and the memory level off.

One replica of each role is down for a third of the time, which is several lifetimes. At the end, once everything has
expired, every node is killed and restarted, and the first requests are sent again. They must all get 410.
"""

import argparse
import re
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from shop import EXAMPLE, MIB, arguments, main, opened, without_timeline
from soak import ROLES, Watch, draw, growth, replay, summed


def with_lifetime(seconds: int, folder: Path) -> Path:
    """A copy of Quillmart in which everything that expires does so after this long."""
    text, count = re.subn(r"(for|after) \d+ (days|years)", rf"\1 {seconds} seconds", (EXAMPLE / "quillmart.calm").read_text())
    assert count == 3, "Quillmart has three lifetimes"
    (folder / "quillmart.calm").write_text(text)
    return folder / "quillmart.calm"


def measure(args: argparse.Namespace) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as copy, tempfile.TemporaryDirectory(dir="/dev/shm") as history:
        with opened(args, f"--memory={args.memory}MiB", program=with_lifetime(args.lifetime, Path(copy))) as shop:
            # A stored cart would expire before its visit, so without `--returning` nearly every visit makes a new one.
            shop.fill(1000, 50_000)
            watch, summary = Watch(shop, args.seconds), Path(shop.folder, "summary")
            options = ["--lifetime", args.lifetime, "--history", history, "--summary", summary]
            options += ["--outside-fault", "one replica of each role is down for a third of the run"]
            options += ["--returning"] if args.returning else []
            report = shop.run(args.rate, 0, args.seconds, *options, watch=watch)
            time.sleep(2 * args.lifetime + 30)
            expired = {kind: sum(shop.total(role, f"expired_{kind}") for role in ROLES) for kind in ("keys", "answers")}
            replayed = replay(shop, history, summary)
    half = len(watch.times) // 2

    def bytes_per_request(part: str) -> float:
        slope, _ = statistics.linear_regression(watch.times[half:], summed(watch.series, part)[half:])
        return round(slope * MIB / int(args.rate), 1)

    figures = {
        "violations": report["violations"] + replayed["differences"] + (not replayed["same_digests"]),
        "disk_bytes_per_request": bytes_per_request("disk_mib"),
        "store_bytes_per_request": bytes_per_request("store_mib"),
        "memory_growth_percent": growth(summed(watch.series, "resident_mib")),
        "expired": expired,
        "replay": replayed,
    }
    print(figures)
    down = {"nodes": watch.victims, "seconds": watch.down}
    return {**figures, "run": without_timeline(report), "down": down, "times": watch.times, "series": watch.series}


if __name__ == "__main__":
    parser = arguments(__doc__, "expiry")
    parser.add_argument("--rate", type=int, default=57_000)
    parser.add_argument("--seconds", type=int, default=2400)
    parser.add_argument("--lifetime", type=int, default=180, metavar="SECONDS", help="of carts and answers (default: 180)")
    parser.add_argument("--returning", action="store_true", help="two visits in five are to an old cart, as in the standard traffic")
    parser.add_argument("--memory", type=int, default=384, metavar="MIB", help="each node's budget (default: 384)")
    main(parser.parse_args(), measure, draw)
