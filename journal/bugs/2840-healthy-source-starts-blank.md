# 2840. The healthy source of a move is given up for another's fault

## Who found it
An independent test of the fix of bug 2510: `bad_destination_costs_a_healthy_replica` and `five_replicas_lose_a_healthy_one_beside_a_dead_one`. No release had it.

## How it showed
A new machine had a read-only volume, or another cluster's folder. After a minute the planner stopped the healthy replica, and placed it blank on that very machine, where it could not run. In a shard of five, a peer that was down for a minute during a move had the same effect.

## Cause
Every failure of the destination's job counted against the source, even the source's own refusal to stop while its shard cannot do without it.

## The fix
Only the source's agent says that its replica cannot be copied, and only for what it has seen itself: a new image that cannot be pinned, or a file of it that is missing, unreadable or damaged. For the last it checks each file as it sends it. With any other failure the move waits, and `scale` names the cause.

## The test
`only_the_source_of_a_move_can_say_that_its_replica_cannot_be_copied` in the agent, and `a_failure_to_send_a_file_names_the_side_that_is_at_fault` in the disk's `image/files.rs`.

## Cost
The source hashes what it sends, as the destination does already.

## Wrong guesses
Sorting the errors at the destination looked smaller. But there a file that is cut short by a bad block looks just like one whose source gave up on a slow reader. A tail that cannot be pinned does not count either, since a slow destination causes that too.
