# 180. `status` said healthy while a whole shard was cut off

## How it showed
By asking in what other ways a shard can serve nobody, after [39](39-stuck-checkpoint-at-a-leader.md). All three replicas of a shard were cut off from every other node, but not from each other or from the operator.
No request for its keys was served, and `becalm status` passed.

## Cause
A replica watches only its peers, and a gateway is unready only if it reaches no replica at all. The roll call of [86](86-ready-with-a-cut-link-or-a-stuck-checkpoint.md) finds such a cut, but only `--ready` makes one.

## Fix
A node reports each shard of which it has pinged a majority in vain for a second, unless one of them has just answered for the whole shard. That is the metric `unreachable_shards`, and it fails `status`.
A node pings only the shards that it needs, so the report lapses 3 s after its last attempt. A request to a leader now pings too, from its third unanswered attempt.

So a cut that no request has met is still found only by `--ready`. A roll call in every `status` would find that as well, but would have each replica sync, and connect to every node, whenever the cluster is polled.

## Test
`a_node_that_needs_a_shard_and_cannot_reach_it_says_so_…`, in `protocols/status.rs`, failed before. The test after it guards against a false alarm while one replica of each shard is out of reach.
On real processes, the audit's `shards_cut_off_whole` fails for each of the three roles at `08985fa`, and passes now.

## Cost
Up to ten pings a second to each silent replica of a shard whose leader does not answer. `status` may go on failing for 3 s after the network is mended. These are reasoned, and not measured. No format changes.

## Review
**The first version raised a false alarm after a rolling restart,** which failed a test on real processes. An idle gateway had seen two replicas disconnect in turn, and never heard that they were back.
Only pings that go unanswered count now. `nor_does_one_whose_replicas_have_restarted_in_turn` failed before.

Someone who had not written the first version polled a scripted gateway with links cut and with slow disks. With syncs of 1.5 s on every replica, it blamed the network in up to a third of the polls, beside the replicas' own reports of their disks.
