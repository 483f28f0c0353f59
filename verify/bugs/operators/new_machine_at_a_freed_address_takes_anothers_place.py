"""1. Machine 1 gets a new address, by the steps of scaling.md.
2. Later a new machine is given the address that became free. It is set up by step 3 of "Adding and removing machines":
   the cluster file as it is, an empty folder, and an agent. `scale` has not been run.

Expected: nothing changes until `scale` lists it. P120: "a change of address restarts no other machine".
What happens: its agent takes itself for machine 1, and rewrites the map. Machine 1's agent writes it back, for as long as both run.
Machine 1's nodes exit each time, so the shard is one replica short, and a restart of any other machine stops it.
With --control, the new machine has an address that was never used."""

import time

from _fleet import CONTROL, NET, bug, main, need, ok, say


def case(f):
    f.found()
    f.fill()
    f.must_scale("--replace-after", 600)
    f.kill(1)
    f.start(1, "--machine", f.name(1), "--address", f"{NET}.7")
    time.sleep(2)
    f.must_scale()
    need(f.ready() and f.all_right(2), "the change of address failed")

    def ends():
        return f.log(1).count("has ended")

    version, ended = f.map(2)["version"], ends()
    f.set_up(4)
    f.start(4, "--machine", f"{NET}.{4 if CONTROL else 1}", must=False)
    time.sleep(20)
    versions, ended = f.map(2)["version"] - version, ends() - ended
    say(f.log(4)[-400:])
    say(f.status()[1][-600:])
    if ended:
        bug(
            f"in 20 s the new machine's agent caused {versions} versions of the map, and the nodes of a healthy machine ended {ended} times"
        )
    need(f.ready(), "the cluster is not ready")
    ok("the new agent changed nothing")


main(case)
