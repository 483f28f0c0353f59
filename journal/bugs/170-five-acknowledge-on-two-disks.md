# 170. Just after a founding, a shard of five acknowledged writes that were on two disks

## How it showed
By reading, and then in a scripted schedule. A shard of five was founded, and two of its replicas were cut off from the rest 25 ms later. They acknowledged an increment.
Both then lost their disks, and the increment was gone, although three disks of five had never been touched.

## Cause
A group that has been founded gains one voter at a time. Its leader served once the voters were a majority of the shard. Three voters are that, but they commit with two.

## Fix
A leader serves only while a *quorum* of its voters is a majority of the shard (`storage_node/member.rs`). With three replicas nothing changes, and with five it takes four voters.
At other times a shard of five never has fewer, because a successor is added before the next member is removed.

## Test
`a_shard_of_five_that_has_just_been_founded_acknowledges_nothing_on_two_disks`, in `node/tests/protocols/forced_recovery.rs`, makes the cut at 32 moments, and failed before the fix.

## Cost
By reasoning: after `init` or `force-recover`, a shard of five begins to serve its workflows and counters a tenth of a second later. No format changes.

## Review
Someone who had not written the fix ran 600 random schedules on shards of three and five, with cuts, restarts, lost anchors, repeated old packets and 2,304 foundings. Half ended by losing a minority of the disks.
No acknowledged increment was lost or doubled, and no replica was shut out. It was not checked that those schedules fail without the fix.
