"""A leader that has begun to wait for a handover, and is then well again, goes on holding back all calls until 5 s are up, with none in flight.

1. 20 checkouts a second go to a provider that takes 1 s.
2. All three disks stall for 0.7 s, as a shared volume does, and the leader's for a moment longer. (The control leaves that out.)
3. Five seconds later the peers count as fit, and a moment later so does the leader. It keeps its group, and its calls are all answered. Yet it sends nothing.

Promise: P49, a trouble ends with its cause; workflows.md, a leader whose disk is slow waits at most 2 s."""

import os
import pathlib
import subprocess
import time

from _checkouts import Flow, gaps, leader, open_shop, term
from _common import CONTROL, Folder, judge


def case():
    with Folder() as folder:
        subprocess.run(
            [
                "cc",
                "-O2",
                "-shared",
                "-fPIC",
                pathlib.Path(__file__).with_name("_slow_sync.c"),
                "-o",
                f"{folder.dir}/slow.so",
            ],
            check=True,
        )
        open_shop(
            folder, 1, 900, env=os.environ | {"LD_PRELOAD": f"{folder.dir}/slow.so", "SYNC_FLAG": f"{folder.dir}/flag"}
        )
        flow, found = Flow(20, 900, lambda n: "pm_1000"), []
        for more in (0.3, 0.5, 0.7):
            time.sleep(1)
            node = leader(folder)
            before, at, flag = term(folder, node), time.time(), lambda it: pathlib.Path(folder.dir, f"flag.{it['pid']}")
            for it in [] if CONTROL else folder.nodes("cart"):
                flag(it).touch()
            time.sleep(0.7)
            for it in folder.nodes("cart"):
                it["pid"] == node["pid"] or flag(it).unlink(missing_ok=True)
            time.sleep(more)
            flag(node).unlink(missing_ok=True)
            time.sleep(12.5)
            found.append((more, term(folder, leader(folder)) == before, [it for it in gaps(at) if it[0] > -0.5]))
        slowest = max(it[1] for it in flow.join())
        return (
            any(it[1] > 4 for _, kept, pauses in found if kept for it in pauses),
            f"(how much longer the leader's disk stalled, the leader stayed, pauses at the provider): {found}; the slowest checkout took {slowest:.1f} s",
        )


judge(case)
