"""Unchanged Quillmart is restored on three new machines. One of them has booted with its clock ten minutes slow.

1. Take a backup, lose the cluster, and restore it by docs/operations/backups.md. The quiet time is 60 s.
2. After `restore finish`, that one clock is put right, as NTP would do. (In the control it stays slow.)
   Only that machine's processes see the wrong time, through verify/audit/clock.c.
3. Run `becalm reconcile calls`.

Expected: it ends no sooner than 60 s after the old cluster stopped. backups.md: "This first waits for the quiet time ..., since any call
of the old cluster's may still be on its way", and "Only now export your services' records". docs/guarantees.md: "one clock in a shard
may be wrong in any way". To show the cost, a charge of the old cluster is on its way for 45 s, and the manual's steps are completed."""

import json
import os
import pathlib
import re
import shutil
import subprocess
import sys
import threading
import time

from _common import BECALM, CONTROL, ENDINGS, QUILLMART, WORK, ask, becalm, conclude, must, say, until, write
from rig import NET, PORT, Provider

sys.path.insert(0, "verify/audit")
import clocks

QUIET, ON_ITS_WAY = 60, 45


def run():
    provider = Provider()
    write("shop/quillmart.calm", QUILLMART)
    must("build shop --dir built")
    ports = f"--first-port {PORT + 1} --http-port {PORT} --nodes gateway=1"

    def start(home, m, environment=None):
        if environment is None:
            environment = {}
        ENDINGS.append(lambda: becalm(f"stop --dir {home}/m{m} --kill"))
        subprocess.run(
            [BECALM, *f"start cluster.toml --machine {NET}.{m} --bin ../built/bin --dir m{m}".split()],
            cwd=f"{WORK}/{home}",
            env=os.environ | environment,
            check=True,
        )

    for home in "old", "new":
        write(f"{home}/machines", "".join(f"{NET}.{m} zone-{m}\n" for m in "123"))
    must(
        f"cluster ../shop --machines machines --combine --memory 64MiB --trust-network --quiet-seconds {QUIET} {ports} "
        f"--set-env admin_token=TOKEN --set-env payments_key=TOKEN --set payments_url=http://127.0.0.1:{PORT + 90}",
        cwd="old",
    )
    for m in "123":
        must(f"prepare cluster.toml --machine {NET}.{m} --dir m{m}", cwd="old")
        start("old", m)
    must("init old")
    must("status old --ready --wait 60")
    assert (
        ask("PUT", "/items/s", {"price_cents": 100, "version": 1})
        == {}
        == ask("POST", "/items/s/restocks", {"id": "r", "qty": 9})
    )
    assert ask("POST", "/carts/c/lines", {"id": "l", "sku": "s", "qty": 1}) == {}
    must("backup old --to place")
    provider.respond = lambda *call: (time.sleep(ON_ITS_WAY), provider.charge(*call))[1]
    threading.Thread(
        target=ask, args=("POST", "/carts/c/checkouts", {"id": "first", "payment_method": "pm"}, 0), daemon=True
    ).start()
    assert until(lambda: provider.attempts, 20)
    for m in "123":
        must(f"stop --dir old/m{m} --kill")
    stopped, provider.respond = time.time(), provider.charge

    must(f"restore plan --from ../place --machines machines {ports}", cwd="new")
    becalm("certs cluster.toml", cwd="new")
    for m in "123":
        must(f"restore data cluster.toml --from ../place --machine {NET}.{m} --dir m{m}", cwd="new")
        start("new", m)

    def founder():
        return next(
            (
                it["recover_from"]
                for it in json.JSONDecoder().raw_decode(becalm("status new --json").stdout)[0]["shards"]
            ),
            None,
        )

    m = until(founder, 20)[-1]
    clock = clocks.Clock(clocks.compile_preload(pathlib.Path(WORK)), pathlib.Path(f"{WORK}/clock"))
    clock.set(wall=-600)
    must(f"stop --dir new/m{m} --kill")
    shutil.rmtree(f"{WORK}/new/m{m}")
    must(f"restore data cluster.toml --from ../place --machine {NET}.{m} --dir m{m}", cwd="new")
    start("new", m, clock.environment)
    must("restore finish new")
    assert clock.readings()
    if not CONTROL:
        clock.set(wall=0)
    time.sleep(1)
    assert time.time() - stopped < ON_ITS_WAY - 10, "the restore took too long"
    must("reconcile calls new")
    waited = time.time() - stopped

    records = [charge["description"].replace("/", ",") for charge in provider.charges.values()]
    say(f"`reconcile calls` ended {waited:.0f} s after the old cluster. The provider's records:", records)
    must("reconcile abandon new")
    write("payments.csv", "\n".join(["cart,id", *records]))
    if records:
        must("reconcile bar new checkout payments.csv")
        must("reconcile sealed new contents payments.csv")
    must("reconcile takes new")
    must(re.search(r"becalm (resume.*)", must("reconcile list new"))[1])
    second = ask("POST", "/carts/c/checkouts", {"id": "second", "payment_method": "pm"})
    time.sleep(max(0, stopped + ON_ITS_WAY + 1 - time.time()))
    say(second, list(provider.charges.values()))
    return (
        waited < QUIET
        and f"`reconcile calls` succeeded {waited:.0f} s after the old cluster stopped, with a quiet time of {QUIET} s. Charges for the one cart: {len(provider.charges)}"
    )


conclude(run, "`reconcile calls` waited for the quiet time")
