# 2780. A copy that fails for another's fault costs a healthy replica

An independent test of the fixes found it, and **it is open.** It came with the fix of [2510](2510-nearly-full-machine-cannot-be-removed.md).

**Seen.** A new machine still had another cluster's folder, or a read-only volume. After 60 s the healthy source was stopped, and placed blank on that very machine, where it could not run. `--cancel` did not undo that, and one more kill stopped the shard. In a shard of five, a peer that was down for a minute had the source given up too.

**Cause.** `is_ailing` counts any failure of an arrival against its source.

**Direction.** Count only failures of the source's own image.

**Test.** [`bad_destination_costs_a…`](../../verify/bugs/agents/bad_destination_costs_a_healthy_replica.py) and [`five_replicas_lose_a…`](../../verify/bugs/agents/five_replicas_lose_a_healthy_one_beside_a_dead_one.py) are expected to fail.
