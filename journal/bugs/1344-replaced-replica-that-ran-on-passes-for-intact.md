# 1344: a replica that was replaced while it ran on passed for intact

**Found by** reading [236](236-replaced-disk-passes-for-intact.md), which had left it, and then by a scripted test.

**How it showed.** A replica was cut off and replaced. All three of its shard's disks were then lost, and it came back beside two blank ones. It still took itself for caught up, so a forced recovery would have retried calls that an operator had since cancelled.

**Cause.** Every other node remembered its successor. But a replica asked them only at its start, and none had a reason to speak to it.

**Fix.** A replica asks every node again when a peer begins to wait, and no peer that is caught up knows it. Any answer then exposes it.

**Test.** `a_replica_that_was_replaced_while_it_ran_…` in `protocols/late_witnesses.rs`. Without the fix, it went on serving.

**Cost.** One exchange with each node. If no node that remembers can be reached, as in a cluster of one shard, nothing can tell it from a survivor that was only cut off.
