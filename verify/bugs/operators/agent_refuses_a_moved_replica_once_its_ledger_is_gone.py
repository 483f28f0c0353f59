"""1. A replica is moved to a new machine.
2. That machine's `agent.ledger` is damaged, and the machine restarts. The agent says: "delete it, and start the agent again".
3. The operator does that.

Expected: the agent starts, and starts its nodes. No replica's data was harmed.
What happens: it never starts again. It judges the folder by the cluster file, and not by the map that lies in the folder.
With --control, the same happens to a machine whose replica never moved."""

from _fleet import CONTROL, bug, last, main, need, ok, say


def case(f):
    f.found()
    f.fill()
    f.add(4)
    f.must_scale(*f.listing((2, 3, 4)))
    m = 3 if CONTROL else 4
    ledger = f.dir(m) / "agent.ledger"
    f.kill(m)
    ledger.write_bytes(ledger.read_bytes()[:20])
    f.start(m, must=False)
    say(last(f.log(m)))
    need("delete it" in f.log(m), "the agent does not ask for the deletion")
    ledger.unlink()
    f.start(m, must=False)
    if f.agents[m].poll() is not None:
        bug(f"the agent does not start after its own advice: {last(f.log(m))}")
    need(f.ready() and f.all_right(m), "the cluster is not well afterwards")
    ok("the agent starts")


main(case)
