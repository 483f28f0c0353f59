#!/usr/bin/env python3
"""Times what a user waits for: the first `becalm up` of Quillmart with an empty cache, and then that of an edit.

The first includes the build of the stand-in for the payment provider. The checkout needs a release build of `becalm`."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from services import ROOT, becalm_of

EDIT = ("Start a new cart.", "Please start a new cart.")


def time_up(becalm: Path, folder: Path, cores: int) -> tuple[float, float]:
    """The seconds until the program is built, and until it is served."""
    pinned = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))]
    command = [*pinned, str(becalm), "up", str(folder), "--listen=127.0.0.1:0"]
    environment = os.environ | {"BECALM_CACHE": str(folder / "cache"), "CARGO_TARGET_DIR": str(folder / "target")}
    began, built, lines = time.monotonic(), 0.0, []
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as up:
        try:
            for line in up.stdout or []:
                lines.append(line)
                if line.startswith("Starting "):
                    built = time.monotonic() - began
                if " is up at " in line:
                    return built, time.monotonic() - began
        finally:
            up.terminate()
            up.communicate()
    sys.exit("".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--checkout", type=lambda path: Path(path).resolve(), default=ROOT, help="time another")
    parser.add_argument("--cores", type=int, default=8, help="default: 8")
    args = parser.parse_args()
    example, becalm = args.checkout / "examples/quillmart", becalm_of(args.checkout)
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        program = Path(shutil.copy(example / "quillmart.calm", folder))
        settings = (example / "becalm.toml").read_text()
        (folder / "becalm.toml").write_text(settings.replace("=load/Cargo.toml", f"={example}/load/Cargo.toml"))
        first = time_up(becalm, folder, args.cores)
        assert EDIT[0] in program.read_text()
        program.write_text(program.read_text().replace(*EDIT))
        edit = time_up(becalm, folder, args.cores)
    print(f"first_built_s={first[0]:.1f} first_up_s={first[1]:.1f} edit_built_s={edit[0]:.1f} edit_up_s={edit[1]:.1f}")


if __name__ == "__main__":
    main()
