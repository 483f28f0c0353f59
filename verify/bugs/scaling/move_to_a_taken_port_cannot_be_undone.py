"""1. Machine 4 is to take the place of machine 1. Another program there listens on one of the ports that follow the file's first.
2. `becalm scale --machines`. When it does not end, the operator runs `--cancel`, and gives the old list again.

Expected: scaling.md: "New nodes take the lowest free ports"; a move costs no more than a restart (P120).
So the change ends, or it is refused or undone, and the shard has three replicas.
What happens: the replica is given the taken port, and is moved although it cannot start. `scale` waits for ever, and after `--cancel`
so does the way back. Neither names the port. The shard is one replica short.
With --control, no port is taken."""

import socket

from _fleet import CONTROL, FIRST_PORT, NET, bug, last, main, need, ok, say


def case(f):
    f.found()
    f.fill()
    f.add(4)
    None if CONTROL else socket.create_server((f"{NET}.4", FIRST_PORT + 2))
    code, said = f.scale(*f.listing((2, 3, 4)), limit=40)
    if code != 0:
        cancelled, _ = f.scale("--cancel", limit=30)
        back, said = f.scale(*f.listing((1, 2, 3)), limit=40)
        say(last(f.node_log(4, "pad-1")))
        if back != 0 or not f.ready(20):
            bug(
                f"a replica was moved to a port that is taken; --cancel {'never ends' if cancelled is None else 'ends'}, and the way back says: {last(said)}"
            )
    need(f.ready() and f.all_right(2), "the cluster is not well afterwards")
    ok("the shard has its three replicas")


main(case)
