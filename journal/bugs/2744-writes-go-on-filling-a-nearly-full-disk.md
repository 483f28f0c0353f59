# 2744. Workflows, rules and repairs went on filling a nearly full disk

## How it showed
In independent tests, thousands of new workflows merged into a nearly full shard until it answered no read. And a replica that alone was nearly full took 7,400 more writes, and ran out of room.

## Cause
Only a gateway looked at the margin, only for a request's first write, and only for a majority.

## Fix
It is checked where a write lands, in `storage_node/low_space.rs`. A replica that is low puts off new facts, and takes only tombstones and phases from repairs. A leader puts off increments, takes and folds while most of its shard is low.
Nothing is refused there: to the protocols it is a lost message, so a step waits. Seals, settlements, erasures and the copies on which a read depends still pass. Readers pass a low replica over, so that few reads make such copies.

A follower that alone is low still takes Raft's entries. If it did not, it would need a snapshot just when a peer had failed, and would have no room for that either.

## Test
Both tests of `protocols/low_space.rs` failed without the fix.

## Cost
A workflow that has begun no longer finishes its writes to a nearly full shard, and keeps its holds meanwhile. While one replica of three is low, new facts have two copies.
