"""`becalm start` runs binaries from a folder that every user can write to, and gives them the cluster's secrets.

Steps: make the folder of the binaries writable by all, as `umask 0` or a shared deploy folder does. Run `becalm start --bin` with it.
Expected: it refuses that folder, as it does a `--dir` with the same mode.
Promise: docs/operations/security.md, another user cannot "swap the binaries, data or keys"; P67, P252.
--control: it is `--dir` that all can write to."""

import os
import shutil

from _common import CONTROL, Cluster, main, need
from _pads import PADS


def test():
    rig = Cluster(PADS)
    rig.must("prepare cluster.toml --node pad-1 --dir run")
    folder = "run" if CONTROL else "bin"
    shutil.copytree(f"{rig.dir}/v1/built/bin", f"{rig.dir}/bin")
    os.chmod(f"{rig.dir}/{folder}", 0o777)
    try:
        is_started, said = rig.run("start cluster.toml --node pad-1 --bin bin --dir run")
    finally:
        os.chmod(f"{rig.dir}/run", 0o700)
        rig.becalm("stop --dir run --kill")
    need(is_started or folder in said, said)
    return is_started, f"with `{folder}` at mode 777, `start` {'runs the node' if is_started else 'refuses'}: {said}"


main(test)
