"""1. Machine 4 is to take the place of machine 1. It dies for good just as the replica has moved there.
2. The operator cancels the change, and gives the first list again, which leaves the dead machine out.

Expected: the replica starts again on machine 1. scaling.md: "`--cancel` ends it" (P118); "To remove a dead machine, leave it out".
What happens: both commands wait for ever, and the shard stays one replica short. Machine 1 keeps its old copy until the new one is
ready, and is given no replica while it has an old copy.
With --control, machine 4 dies after the change has ended."""

import time

from _fleet import CONTROL, bug, last, main, need, ok, say, until


def case(f):
    f.found()
    f.fill()
    f.add(4)
    change = f.begin("scale", "cluster.toml", *f.listing((2, 3, 4)))
    if CONTROL:
        need(f.end(change, 90)[0] == 0, "the move did not end")
    else:
        need(until(lambda: "has moved" in f.log(1), 60, 0.001), f"nothing moved: {change.said()}")
    f.kill(4)
    f.end(change, 0)
    time.sleep(2)
    need(CONTROL or any(f.dir(1).glob("data/pad-*")), "the replica was ready before its machine died")
    cancelled, _ = f.scale("--cancel", limit=30)
    code, said = f.scale(*f.listing((1, 2, 3)), limit=90)
    if code != 0:
        say(*(last(f.log(m)) for m in (1, 2, 3)))
        bug(
            f"the dead destination of a move cannot be removed: --cancel {'never ends' if cancelled is None else 'ends'}, and after 90 s `scale` says: {last(said)}"
        )
    need(f.ready() and f.all_right(2), "the cluster is not well afterwards")
    ok("the dead machine is removed")


main(case)
