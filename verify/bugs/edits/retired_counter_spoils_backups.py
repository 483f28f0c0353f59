"""Once a `Bounded` state is retired, a backup is taken and verified, but the cluster that is restored from it never serves.

Steps: under `becalm up`, store units in a `Bounded`, and replace it by `retired state units`. Make four more edits, to comments,
so that the build no longer carries the first version. Take a backup, and follow the drill in operations/backups.md.
Expected: the copy comes up, and has the sales (backups.md: a backup "has all that was acknowledged before it began").
Control: the state is left declared, and unused."""

import os
import pathlib
import re

from _edits import Up, bug, main, need, ok
from _retired import retire


def test():
    with Up() as it:
        retire(it)
        it.must("backup", "d", "--to", "place")
        it.must("backups", "place", "--verify")
        it.stop()
        os.rename(f"{it.dir}/d", f"{it.dir}/lost")
        it.must("restore", "folder", "--from", "place", "--dir", "d")
        source = next(pathlib.Path(it.dir, "d/program").glob("*.calm")).read_text()
        if not it.up(source, patience=75):
            need("Starting" in it.said, f"`up` failed: {it.said[-300:]}")
            it.becalm("status", "d")
            bug(
                f"the backup verifies, but its copy does not come up: {it.panics() or it.said.strip().splitlines()[-1][:14]}"
            )
        resume = re.search(r"becalm (resume.*)", it.becalm("reconcile", "list", "d").stdout)
        if resume:
            it.becalm(*resume[1].split())
        for shop in range(20):
            got = it.ask("GET", f"/shops/s{shop}/sales")
            if got != {"sales": 1}:
                it.becalm("status", "d")
                bug(f"the backup verifies, but its copy answers {got} for a stored key; panics: {it.panics()}")
        ok("the copy has every sale")


main(test)
