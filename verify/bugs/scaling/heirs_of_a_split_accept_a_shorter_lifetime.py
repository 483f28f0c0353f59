"""1. Pads expire after the setting `idle_seconds`, which is 1,000,000. Clients write 40 pads.
2. `becalm scale --shards 2`. Before it, the cluster file has been given `idle_seconds = 10` by mistake, and nothing was restarted.
3. Nobody has set BECALM_ACCEPT_EXPIRY.

Expected: no pad goes. expiry.md: without that variable, "a node that has run with the higher value refuses to start" (P110).
What happens: the heirs do not inherit the file `lifetimes`. They start with the lower value, and delete every pad for good.
With --control there is no split, and the nodes are restarted instead. They refuse, and the value is put back."""

import re
import time

from _fleet import CONTROL, bug, last, main, need, ok, until


def case(f):
    def set_lifetime(seconds):
        for folder in (f.op, *map(f.home, (1, 2, 3))):
            text, count = re.subn(
                r"(?m)^idle_seconds = .*", f"idle_seconds = {seconds}", (folder / "cluster.toml").read_text()
            )
            need(count == 1, "the cluster file lacks the setting")
            (folder / "cluster.toml").write_text(text)

    f.found(options=("--nodes", "gateway=3", "--set", "idle_seconds=1000000"))
    f.fill()
    set_lifetime(10)
    if CONTROL:
        for m in (1, 2, 3):
            f.stop_nodes(m, "--node", f"pad-{m}")
        code, said = None, ""
    else:
        code, said = f.scale("--shards", 2, limit=40)

    def refuses():
        return "idle_seconds" in said or any(
            f.files_with(f.dir(m) / "logs", "BECALM_ACCEPT_EXPIRY") or "idle_seconds" in f.log(m) for m in (1, 2, 3)
        )

    if until(refuses, 5):
        set_lifetime(1000000)
        f.scale()
        f.ready()
        seen = f.survey()
        if set(seen) == {"right"}:
            ok("the shorter lifetime is refused, and all 40 pads are there once it is put back")
    else:
        need(code == 0, f"the split did not end: {last(said)}")
        if until(lambda: 410 in f.survey(), 60, 20):
            time.sleep(10)
        seen = f.survey()
    if 410 in seen or "empty" in seen:
        bug(
            f"after a split the nodes take a lifetime of 10 s for one of 1,000,000 s without BECALM_ACCEPT_EXPIRY: the pads read as {seen}"
        )
    need(set(seen) == {"right"}, f"the pads read as {seen}")
    ok("all 40 pads are there")


main(case)
