# 273. A new member was sent three snapshots before it could follow the log

## How it showed
The last search of fresh seeds found it, in one of 3,000 seeds of the simulator's program `limits`, 37002612. A group's leader is replaced under load, and 2.5 s later the new member has had three snapshots and has applied no entry.
The simulator allows two, and ends the run there. No answer had been wrong. It has not been seen on real nodes.

## Cause
The simulator's count was right. A trace of the seed showed that two snapshots were wasted, each for its own reason.

- Raft repeats its offer of a snapshot until it hears that one is installed. An offer crossed that word, and named an entry which the member lacked. So the member began again, although the leader had the log from where it stood.
- The leader had one pin for each follower, which any fetch could move. A late copy of an old fetch moved it forwards, and the log that the member needed was trimmed. The same made a transfer begin again halfway.

## Fix
A leader answers no fetch from a member whose acknowledged log it can continue, and sends entries instead. Each transfer has a pin of its own, which only a later fetch of that transfer moves. Both are in `consensus/transfer.rs`.
A review on paper added that the member's word may be lost, and nothing repeated it. So a member now answers each offer by saying how far it is.

## Test
`a_member_that_can_follow_the_log_is_sent_no_second_snapshot`, `a_late_copy_of_an_earlier_fetch_…` and `a_member_whose_word_of_a_snapshot_is_lost_…`, in `protocols/snapshots.rs`, all failed before.
`a_new_member_wastes_at_most_one_snapshot`, in `sim-tests/tests/examples.rs`, runs the seed, and was expected to fail.

## Cost
The pin of a transfer that was given up lasts for its 5 s, even if the follower has begun another. The [ceiling on a pinned log](45-slow-snapshot-exhausts-the-leader.md) is as it was. No format changes.
Pins still do not survive a change of leader, which can waste one snapshot.
