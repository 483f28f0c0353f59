"""A cluster file gives `tls` as an absolute path. The cluster is backed up. In a new folder, `becalm restore plan` and `becalm certs` are run.

Expected: "A restored cluster gets new keys and new certificates for its nodes" (docs/operations/backups.md).
With --control the path is relative."""

import os
import re

from _ops import CONTROL, WORK, Machines, becalm, conclude, must, read


def run():
    def folder(file):
        return os.path.join(WORK, os.path.dirname(file), re.search(r'(?m)^tls = "(.*)"', read(file))[1])

    Machines(
        options="",
        change=lambda text: text if CONTROL else re.sub(r"(?m)^tls = .*", f'tls = "{WORK}/certificates"', text),
    )

    def keys(file):
        return {
            open(f"{folder(file)}/{name}", "rb").read() for name in os.listdir(folder(file)) if name.endswith(".key")
        }

    old = keys("cluster.toml")
    assert old
    must("backup cluster.toml --to place")
    os.mkdir(f"{WORK}/new", 0o700)
    must("restore plan --from place --machines machines --out new/cluster.toml")
    made = becalm("certs new/cluster.toml")
    print(made.stdout, made.stderr)
    if made.returncode:
        assert not CONTROL
        return
    if same := old & keys("new/cluster.toml"):
        return f"the restored cluster uses the old cluster's folder of certificates, and {len(same)} of its {len(old)} private keys"


conclude(run, "the restored cluster has none of the old private keys")
