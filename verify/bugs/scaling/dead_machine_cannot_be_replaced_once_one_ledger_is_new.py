"""1. Three machines, with a map. Machine 1 dies for good.
2. On machine 2, `agent.ledger` is damaged. Its agent says "delete it, and start the agent again", and the operator does.
   No replica's data is touched, and the cluster serves throughout.
3. The operator lists a new machine in the place of the dead one.

Expected: scaling.md: "To remove a dead machine, leave it out"; "The map changes only while the agents of most of the serving machines answer", and two of three do.
A refusal that names the ledger and a way on would do too.
What happens: "too few agents answer: 2 of 3 did", for ever. Only a new map can give machine 2 its vote back, and that needs the dead machine.
With --control, the agent is restarted with its ledger."""

import time

from _fleet import CONTROL, bug, last, main, need, ok, say


def case(f):
    f.found()
    f.fill()
    f.must_scale("--shards", 2)
    f.kill(1)
    f.kill_agent(2)
    if not CONTROL:
        ledger = f.dir(2) / "agent.ledger"
        ledger.write_bytes(ledger.read_bytes()[:20])
        f.start(2, must=False)
        say(last(f.log(2)))
        f.kill_agent(2)
        ledger.unlink()
    f.start(2)
    f.add(4)
    for _ in range(4):
        code, said = f.scale(*f.listing((2, 3, 4)), limit=60)
        if code == 0:
            need(f.ready() and f.all_right(2), "the cluster is not well afterwards")
            ok("the dead machine is replaced")
        if code and "ledger" in said and "--" in said:
            ok(f"it names a way on: {last(said)}")
        time.sleep(8)
    bug(f"two of three agents answer, and the dead machine can never be replaced: {last(said)}")


main(case)
