"""A restored folder of `up` takes its stopped cluster's ports. That comes back at others, and the restore is resumed beside it.

Steps: back up a cluster of `up`, stop it, and start its restore. Start the old folder again, as a service manager would. Reconcile and resume.
Expected: `reconcile calls` and `resume` refuse, since the old cluster runs on the same computer.
Promise: docs/operations/backups.md, "the commands look for it"; the brief, "Each checkout is charged exactly once".
--control: the old cluster is never stopped."""

import re

from _fleet import CONTROL, HTTP_PORT, NET, PADS, bug, main, need, ok, until


def case(fleet):
    def up(folder, machine):
        where = "--dir", folder, "--host", f"{NET}.9", "--listen", f"{NET}.{machine}:{HTTP_PORT}"
        it = fleet.begin("up", "pads.calm", *where, "--quiet-seconds", 1)
        running.append(it)
        until(lambda: "Try:" in it.said() or it.poll() is not None, 900)
        need(it.poll() is None, it.said()[-600:])

    def stop():
        it = running.pop()
        it.terminate()
        it.wait()

    running = []
    (fleet.op / "pads.calm").write_text(PADS)
    try:
        up("old", 1)
        fleet.fill()
        fleet.must("backup", "old", "--to", "place")
        if not CONTROL:
            stop()
        fleet.must("restore", "folder", "--from", "place", "--dir", "new")
        up("new", 2)
        if not CONTROL:
            up("old", 1)
        calls, _ = fleet.run("reconcile", "calls", "new")
        (fleet.op / "erased.csv").write_text("pad\n")
        fleet.must("reconcile", "erase", "new", "Pad", "erased.csv")
        code, said = fleet.run(*re.search(r"becalm (resume .*)", fleet.must("reconcile", "list", "new"))[1].split())
        if code:
            need("still answers" in said, said)
            ok(said)
        writes = [fleet.ask(m, "POST", "/pads/p0", {"note": f"at {m}"})[0] for m in (1, 2)]
        need(writes == [200, 200], f"the clusters answer {writes}")
        bug(
            f"`reconcile calls` gave {calls}, `resume` needed no waiver, and both clusters acknowledge writes to one key"
        )
    finally:
        while running:
            stop()


main(case)
