"""Loses a fleet of three machines, and restores it by the steps of docs/operations/backups.md."""

import re
import shutil

from recoveries._fleet import FIRST_PORT, HTTP_PORT, NET


def lose_and_restore(f, place):
    """Uses the binaries that the cluster ran last. Gives the words that resume it."""
    machines, old = (1, 2, 3), f.op
    f.kill(*machines)
    f.bin, f.op = (f.home(1) / "bin").rename(f.root / "last-bin"), f.root / "restored"
    f.op.mkdir()
    ports = "--first-port", FIRST_PORT, "--http-port", HTTP_PORT
    f.must("restore", "plan", "--from", place, *f.listing(machines), *ports)
    for name in f.secrets:
        shutil.copy(old / name, f.op)
    for m in machines:
        shutil.rmtree(f.home(m))
        f.set_up(m)
        words = "--from", place, "--machine", f"{NET}.{m}", "--dir", "run"
        f.must("restore", "data", "cluster.toml", *words, cwd=f.home(m))
        f.start(m)
    f.must("restore", "finish", "cluster.toml", "--wait", 90)
    return re.search(r"becalm (resume cluster\.toml .*)", f.must("reconcile", "list", "cluster.toml"))[1].split()
