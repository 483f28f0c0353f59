"""An original that is starting while its restore is resumed is neither refused nor found.

Steps: back up a cluster of `up`, and stop it. Restore it and reconcile it. Start the original with no option. Pause
that `up` just
before its nodes start, as a slow disk could. Run `resume`, with no waiver, and let `up` go on.
Expected: `up` or `resume` refuses.
Promise: docs/operations/backups.md, "`up` refuses the old folder once its restore has been resumed without that
waiver" and "While
one answers, `reconcile calls` and `resume` refuse"; the brief, "Each checkout is charged exactly once".
--control: `up` is paused once its nodes have started."""

import re
import signal

from _fleet import CONTROL, HTTP_PORT, NET, PORT, bug, last, main, need, ok, say, until
from _ups import Ups


def case(fleet):
    with Ups(fleet) as ups:
        ups.back_up()
        ups.restore("new", 2)
        fleet.must("reconcile", "calls", "new")
        (fleet.op / "erased.csv").write_text("pad\nnobody\n")
        fleet.must("reconcile", "erase", "new", "Pad", "erased.csv")
        resume = re.search(r"becalm (resume .*)", fleet.must("reconcile", "list", "new"))[1].split()
        stamp = fleet.op / "old/stamp.json"
        before = stamp.stat().st_mtime_ns
        where = "--dir", "old", "--host", f"{NET}.1", "--listen", f"{NET}.1:{HTTP_PORT}", "--first-port", PORT
        old = ups.running["old"] = fleet.begin("up", "pads.calm", *where, "--quiet-seconds", 1)

        def has_settled():
            return "Try:" in old.said() or old.poll() is not None

        # `up` writes this file just after its last look at the list.
        until(has_settled if CONTROL else lambda: stamp.stat().st_mtime_ns != before, 30, 0.001)
        old.send_signal(signal.SIGSTOP)
        try:
            code, said = fleet.run(*resume)
        finally:
            old.send_signal(signal.SIGCONT)
        say("resume ->", code, last(said))
        until(has_settled, 120)
        if code:
            need("still answers" in said, said)
            ok("`resume` is refused")
        if old.poll() is not None:
            need("has taken the place" in old.said(), old.said())
            ok("`up` is refused")
        need(ups.writes(1, 2) == [200, 200], "a write failed")
        bug(f"no command refused, and both acknowledge writes to one key. `status` gives {ups.statuses()}")


main(case)
