"""1. The cluster file has an `agent_port` that is 10 above the nodes' first port, as 7010 is above 7000. The cluster is healthy.
2. Clients write 40 pads. The operator runs `becalm scale --shards 4`. Nothing fails.

Expected: scaling.md: "New nodes take the lowest free ports". "Clients see a split or a merge only as a wait" (P117).
Refusing the file or the plan would do too.
What happens: on every machine one heir is given the agent's own port. The split is committed, and that shard never starts.
Its keys get 503. `scale` and `--cancel` wait for ever, a merge back does too, and no command changes a node's port.
Any other program that listens on such a port on two of the machines does the same: give the argument `other`.
With --control, `agent_port` is below the first port."""

import socket
import sys

from _fleet import AGENT_PORT, CONTROL, FIRST_PORT, NET, Verdict, bug, last, main, ok, say


def case(f):
    is_other = "other" in sys.argv
    try:
        f.found(agent_port=AGENT_PORT if CONTROL or is_other else FIRST_PORT + 10)
    except Verdict as verdict:
        if "agent_port" in verdict.args[1]:
            ok(f"the file is refused: {verdict.args[1]}")
        raise
    [socket.create_server((f"{NET}.{m}", FIRST_PORT + 10)) for m in (1, 2) if is_other]
    f.fill()
    code, said = f.scale("--shards", 4, limit=40)
    if code is None:
        f.scale("--cancel", limit=20)
        f.scale("--shards", 1, limit=20)
    seen = f.survey()
    say(seen, *{last((f.root / it).read_text()) for it in f.files_with(f.dir(1) / "logs", "in use")})
    if set(seen) != {"right"}:
        bug(
            f"after a split with no fault, a shard cannot start because its port is taken, and nothing undoes that: the pads read as {seen}"
        )
    ok("all 40 pads can be read")


main(case)
