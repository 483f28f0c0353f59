"""One replica with a new disk takes a lowered lifetime that nobody has accepted, and deletes the data of its whole shard.

1. A setting keeps pads for 30 days. Clients write 20 pads and file 10.
2. The setting in the cluster file is mistyped as 10 seconds. (Control: it is not.) A replica that restarts refuses it, as it should.
3. That replica's disk is replaced, with `becalm prepare`. It starts without BECALM_ACCEPT_EXPIRY. Its two peers still run with 30 days.

Expected: the data stays. docs/operations/expiry.md: "If you have lowered a setting, start each node with `BECALM_ACCEPT_EXPIRY=NAME=VALUE`".
"""

import os
import re
import shutil

from _common import CONTROL, Rig, need, until, verdict
from _pads import fill, gone, program


def case():
    with Rig(program("keep seconds", "setting keep: Int(1..99999999)"), options="--set keep=2592000") as r:
        fill(r)
        r.stop("pad-3")
        if not CONTROL:
            need("2592000" in r.read("cluster.toml"), "the cluster file lacks the setting")
            r.write("cluster.toml", r.read("cluster.toml").replace("2592000", "10"))
            r.start("pad-3")
            need(until(lambda: "BECALM_ACCEPT_EXPIRY" in r.read("pad-3.log"), 20), "the old disk took the setting")
            r.stop("pad-3")
        for path in (f"{r.dir}/data/pad-3", f"{r.dir}/anchors/pad-3"):
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
        r.prepare("pad-3")
        os.remove(f"{r.dir}/pad-3.log")
        r.start("pad-3")
        need(
            r.healthy(30) or re.search("keep|lifetime|EXPIRY", r.read("pad-3.log") + r.status()),
            "the new disk neither joined nor was refused",
        )
        until(lambda: gone(r) >= 20, 40, 2)
        lost = gone(r)
        return lost, f"{lost} of 30 keys and answers that were to be kept for 30 days get 410"


verdict(case)
