"""A program that `becalm check` accepts keeps `rustc` busy for many minutes.

1. Build a small program, which fills the cache.
2. Build one whose workflow uses 9,000 settings, and allow each process two minutes of CPU.

Promise (up.md): "only the first build takes long".
With --control the workflow uses 200 settings."""

import os
import resource
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

CPU_SECONDS = 120
TERMS = 200


def write_program(folder: Path, settings: int) -> None:
    starts = range(0, settings, TERMS)
    lines = ["role Desk by key: Int, replicas 3", *(f"setting s{n}: Int = 1" for n in range(settings))]
    lines += ['request add(key: Int) = POST "/"', 'add |> once key at Desk[key] ordered "the first counts"']
    lines += [f"|> let t{at} = sum([{','.join(f's{n}' for n in range(at, at + TERMS))}])" for at in starts]
    lines += [f"|> reply sum([{','.join(f't{at}' for at in starts)}])"]
    (folder / "huge.calm").write_text("\n".join(lines))


def main() -> int:
    becalm = os.environ["BECALM"]
    with tempfile.TemporaryDirectory() as folder:
        write_program(Path(folder), TERMS)
        subprocess.run([becalm, "build", ".", "--dir", "small"], cwd=folder, check=True)
        write_program(Path(folder), TERMS if "--control" in sys.argv else 9000)
        subprocess.run([becalm, "check", "."], cwd=folder, check=True)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_CPU, (CPU_SECONDS, 2 * CPU_SECONDS))
        build = subprocess.run([becalm, "build", ".", "--dir", "large"], cwd=folder, capture_output=True, text=True, check=False)
    if f"(signal: {signal.SIGXCPU.value}" in build.stderr:
        print(f"BUG: rustc has not built an accepted program in {CPU_SECONDS} s of CPU")
        return 1
    sys.stderr.write(build.stderr)
    build.check_returncode()
    print("ok: the program is built")
    return 0


sys.exit(main())
