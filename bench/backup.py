#!/usr/bin/env python3
"""How long a full backup, an incremental one, an export and a restore take, beside the disk's own speed.

Each of the first three runs beside a checked load, and so does nothing at all, before and after them. Each command's peak
memory is recorded too.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from services import SECRETS, TARGET, free_port, secret_options
from shop import EXAMPLE, MIB, Shop, arguments, main, opened
from trial import running

BECALM = TARGET / "release" / "becalm"
WARM_UP = 5
Figures = dict[str, Any]


def timed(*words: object) -> Figures:
    """Runs `becalm`, and gives its seconds, its peak memory and the last thing that it said."""
    began = time.monotonic()
    with tempfile.TemporaryFile("w+") as said:
        process = subprocess.Popen([BECALM, *map(str, words)], stdout=subprocess.DEVNULL, stderr=said)
        _, status, usage = os.wait4(process.pid, 0)
        said.seek(0)
        last = "".join(said.readlines()[-1:]).strip()
    if status:
        sys.exit(f"becalm {words[0]} failed: {last}")
    seconds, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
    return {"seconds": round(seconds, 1), "cpu_seconds": round(cpu, 1), "peak_mib": usage.ru_maxrss >> 10, "said": last}


def under_load(shop: Shop, args: argparse.Namespace, *words: object) -> Figures:
    """Runs the load once, and again for as long as the command lasts."""

    def command() -> Figures:
        time.sleep(WARM_UP + 1)
        return timed(*words) if words else {}

    runs: list[Figures] = []
    resident: list[int] = []
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(command)
        while not outcome.done():
            report = shop.run(args.rate, WARM_UP, args.seconds, watch=lambda: resident.append(max(map(shop.resident, shop.nodes))))
            runs.append({key: report[key] for key in ("passed", "misses", "caveats", "violations", "by_kind")})
    figures = {**outcome.result(), "largest_node_mib": max(resident) // MIB, "machine_load": round(os.getloadavg()[0])}
    print(words[:1], figures, file=sys.stderr, flush=True)
    return {**figures, "runs": runs}


def disk_speed(folder: Path) -> Figures:
    """The MiB a second of one sequential writer and one reader, around the page cache."""
    with tempfile.NamedTemporaryFile(dir=folder) as file:

        def copy(*operands: str) -> int:
            began = time.monotonic()
            subprocess.run(["dd", "bs=1M", "count=1024", "status=none", *operands], check=True)
            return round(1024 / (time.monotonic() - began))

        written = copy("if=/dev/zero", f"of={file.name}", "oflag=direct", "conv=fsync")
        return {"write_mib_per_s": written, "read_mib_per_s": copy(f"if={file.name}", "iflag=direct", "of=/dev/null")}


def restore(args: argparse.Namespace, place: str) -> Figures:
    """Also gives the seconds from the start of the nodes until every replica has caught up."""
    with tempfile.TemporaryDirectory(prefix="restored-", dir=args.dir) as folder:
        figures = timed("restore", "folder", "--from", place, "--dir", folder)
        up = [BECALM, "up", EXAMPLE, "--dir", folder, "--listen", f"127.0.0.1:{free_port()}"]
        with running([*up, *secret_options(BECALM, SECRETS)], sorted(os.sched_getaffinity(0))[: args.cores], SECRETS) as process:
            while Path(folder, "restoring").exists():
                if process.poll() is not None:
                    sys.exit("the restored cluster did not start")
                time.sleep(0.05)
            started = Path(folder, "cluster.json").stat().st_mtime
            return {**figures, "seconds_until_ready": round(time.time() - started, 1)}


def measure(args: argparse.Namespace) -> Figures:
    with tempfile.TemporaryDirectory(prefix="backups-", dir=args.place or args.dir) as place:
        figures: Figures = {"carts": args.carts, "rate": args.rate, "disk": disk_speed(args.dir)}
        with opened(args, "--combine", f"--memory={args.memory}MiB") as shop:
            with shop.load("fill", "--carts", args.carts, "--items", 50_000, "--http2", 40) as fill:
                if fill.wait():
                    sys.exit("the fill failed")
            back_up = ["backup", shop.folder, "--to", place]
            steps = {
                "before": [],
                "full": back_up,
                "incremental": back_up,
                "export": ["export", shop.folder, "contents", "--program", EXAMPLE],
                "after": [],
            }
            figures |= {name: under_load(shop, args, *words) for name, words in steps.items()}
            figures["exported"] = int(re.findall(r"\d+", figures["export"]["said"])[-1])
            for name in ("backups", "files"):
                shutil.rmtree(Path(place, name))
            figures["unthrottled_and_idle"] = timed(*back_up, "--rate", "100GiB")
        figures["restore"] = restore(args, place)
    print({name: figures[name] for name in ("disk", "unthrottled_and_idle", "restore")}, file=sys.stderr)
    violations = sum(run["violations"] for name in steps for run in figures[name]["runs"])
    return {**figures, "violations": violations + (figures["exported"] < args.carts)}


if __name__ == "__main__":
    parser = arguments(__doc__, "backup")
    parser.add_argument("--carts", type=int, default=10_000_000)
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--seconds", type=int, default=30, help="of each run of the load (default: 30)")
    parser.add_argument("--memory", type=int, default=384, metavar="MIB", help="each node's budget (default: 384)")
    parser.add_argument("--place", type=Path, help="where the backups go (default: --dir)")
    main(parser.parse_args(), measure)
