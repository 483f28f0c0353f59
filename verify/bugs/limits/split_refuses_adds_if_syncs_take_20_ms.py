"""A split of an almost idle shard refuses adds if a sync takes 20 ms, since about 110 syncs follow each other while requests wait.

1. Start the default layout on three machines, with agents. Each fsync and fdatasync takes 20 ms longer. (--control: no longer. SYNC_MS sets another time.)
2. Send 50 adds a second, each to a new cart. Each takes one or two syncs.
3. Split the carts' shard in two. Nothing fails.

The promises: "Clients see a split or a merge only as a wait" (P117), and adds continue wherever a majority is reachable (P36)."""

import collections
import os
import statistics

from _adds import by_second, lines_of, steadily
from _cell import CONTROL, Cell, Unknown, finish
from _slow_disks import slow_syncs


def main():
    with slow_syncs(0 if CONTROL else float(os.environ.get("SYNC_MS", 20))):
        with Cell("--memory=256MiB", says_cores=0) as cell:
            door = next(node["http"] for node in cell.nodes if "http" in node)
            cell.start_agents()

            def script(at):
                at(4)
                cell.becalm("scale", "--shards", "cart=2")

            adds = steadily(door, 50, 20, script)
            by_second(adds)
            if lost := [cart for _, _, status, cart in adds if status == 200 and not lines_of(door, cart)]:
                return True, f"{len(lost)} acknowledged adds are lost"
    before = [it for it in adds if it[0] < 4]
    if any(status != 200 or took > 0.5 for _, took, status, _ in before):
        raise Unknown("adds were slow before the split")
    failed = collections.Counter(status for _, _, status, _ in adds if status != 200)
    return bool(failed), (
        f"adds took {1000 * statistics.median(it[1] for it in before):.0f} ms before the split, and up to "
        f"{1000 * max(it[1] for it in adds):.0f} ms in it; those that failed, by status: {dict(failed)}"
    )


finish(main)
