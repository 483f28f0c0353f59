# 270. A wave of large carts was rejected as `unavailable` with every node up

## How it showed
A tester of the core checked out 1,200 carts of 500 lines at once, on real processes with 64 MiB each, and with no fault. In four waves, 203 to 754 of them got the final answer `unavailable`.
With the default of 1 GiB it showed in one wave of 2,500 carts, on shared cores. It is the rest of [15](15-unavailable-with-every-node-up.md).

## Cause
A step gave up after six sends with no answer, or when its window had had six rounds of timeouts. But an answer with much data, such as the 67 KB that each of these fences gave, is dropped wherever room is short:
in the replica's outbox, in its host's queue, or by the caller itself. The caller could not tell that from a shard that was down.

## Fix
A replica sends a short *receipt* ahead of each such answer to another replica, whether or not the answer finds room. Once the receipts and the votes are a majority, or a leader has sent a receipt,
the sends so far were not in vain, and both counts begin again (`caller/receipts.rs`). A receipt waits for the disk if its answer does. So a shard that is dead, is cut off or cannot sync sends none, and is given up as before.
A seal that waits for a lock gets more time while the key's shard is having to make answers again, since the fence of the lock's owner may be among those.

## Test
In `protocols/giving_up.rs`, the two tests of answers that are `…_dropped_for_want_of_room` failed before, and so did that of a shard which is cut off afterwards. A fourth guards the usual time for a shard that has lost its majority.
The tester's script now gives no `unavailable` in three waves of three, each of which takes 6 to 8 s.

## Cost
There is a new message, and one of them for each answer of over 16 KiB to a replica. Gateways get none.
A step waits, with its holds, for as long as its answers are made and dropped. On a path that lost every long packet and no short one, that would be until the path was mended.

## Review
A tester of the fix still got `unavailable` on real processes: for up to 103 of 1,200 carts when the Cart replicas were short of CPU, and for most of them on a link of 50 Mbit/s. Receipts wait in the same queues as all else,
and one sub-request's six sends still counted as proof, although its shard was answering others. They no longer do while that receiver has answered some resent sub-request in the last 3 s.
`a_seal_does_not_give_up_on_a_shard_that_is_answering_others_late` failed before that. One wave of each kind then had no `unavailable`. The price is waiting: on that link only 125 of the 1,200 had an answer within 40 s, and the rest kept their carts frozen.
A wave of 200 on the same link had all its answers within 12 s.

## A path that loses only long packets
Where room is short, some long packet still gets through: in the slowest wave above, three a second. So a node's receipts now count for nothing once it has sent them for 30 s and no long packet of its has arrived.
The step then gives up as it does at a shard that is down, and its key is reopened. `a_seal_ends_on_a_path_that_loses_only_long_packets` was expected to fail.
`a_seal_whose_answers_are_dropped_goes_on_…` guards the other side for two minutes.
