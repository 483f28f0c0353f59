# 2781. Going back to a machine leaves a withdrawn anchor for good

An independent test of the fixes found it, and **it is open.** It came with the fix of [2506](2506-agent-deletes-the-last-readable-copy.md).

**Seen.** A new machine died just after a move, and the operator went back to the old list. `NODE.withdrawn` stayed, with erased bytes, and `status` failed for good.

**Cause.** The replica is put back beside its retained data, with a new anchor. That data is then no leftover, so nothing deletes the old anchor.

**Direction.** Delete a living replica's withdrawn anchor once its shard's replicas are all sound.

**Test.** [`going_back_leaves_a…`](../../verify/bugs/agents/going_back_leaves_a_withdrawn_anchor.py) is expected to fail.
