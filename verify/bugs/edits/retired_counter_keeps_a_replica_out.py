"""Once a `Bounded` state is retired, a replica with a new disk can never catch up.

Steps: under `becalm up`, store units in a `Bounded`, and replace it by `retired state units`. Make four more edits, to comments,
so that the build no longer carries the first version. Replace one replica's disk, as the manual says, and start again.
Expected: the replica copies its peers' data, and `becalm status --ready` passes (edits.md, Renaming and retiring; operations/recovery.md).
Control: the state is left declared, and unused."""

import os
import shutil
import signal
import subprocess
import time

from _edits import Up, bug, main, need, ok, panics
from _retired import retire


def test():
    with Up() as it:
        retire(it)
        node = next(node for node in it.nodes() if node.get("data"))
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        argv = node["argv"]
        data, anchor = (os.path.join(it.dir, argv[argv.index(flag) + 1]) for flag in ("--data", "--anchor"))
        shutil.rmtree(data)
        os.remove(anchor)
        it.must("prepare", "--data", data, "--anchor", anchor)
        replica = subprocess.Popen(
            argv, cwd=it.dir, stderr=open(f"{it.dir}/new.log", "w"), env={**os.environ, "NO_COLOR": "1"}
        )
        try:
            status = it.becalm("status", it.cluster, "--ready", "--wait", "45")
            print(open(f"{it.dir}/new.log").read()[-2000:])
            need(replica.poll() is None or panics(it.dir), "the replica did not start")
        finally:
            replica.kill()
            replica.wait()
        if status.returncode:
            bug(f"45 s after its disk was replaced, {node['name']} has not caught up with 40 keys")
        ok("the replica has caught up")


main(test)
