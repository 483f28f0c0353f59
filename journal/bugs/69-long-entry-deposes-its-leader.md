# 69. A long entry on a slow link deposed each leader in turn

It had been suspected, and was shown in [the review of bug 8](08-a-paid-cart-could-never-be-read.md#review), whose larger budget brings it nearer.

## How it showed
Six nodes shared 400 Mbit/s. One workflow with an event and an answer of 8 MB had no answer after 48 s, and its shard kept changing leaders. Quillmart's largest cart is well under that size.

## Cause
A Raft entry was sent whole, and heartbeats waited behind it on the link. If it took longer than an election's timeout, the followers took their leader for dead. Any other long message did the same.

## Fix
**A message of over 512 KiB travels in pieces, and only a window of them is on the link at once** (`outbox/lanes.rs`, `assembly.rs`). The window is two pieces, and as much more as has arrived in the last
0.1 to 0.2 s. Shorter messages pass the rest. This is done in the node, so it holds whatever the host and the hubs do, and to the protocols it is only loss, delay and reordering.

Requests, answers, Raft's appends and copies of stored data each have a lane of their own. Nothing is sent twice while it is still on its way:
- A later append waits behind a long one, or it would be rejected, and one with no further entry is dropped.
- A replica makes no copy for a peer while another is on its way there.
- A caller does not send a request again while it is still arriving.

## Attempts
To wait longer before a long request is sent again cured it at 1 Gbit/s only. To leave out Raft's own repeats did not help by itself. A first version had a fixed window of 512 KiB, which was too much for the test's link.
Without the last of the three rules, no leader was deposed at 100 Mbit/s, but copies of the request filled the links, and two workflows of three had no answer in 40 s.

## Test
`a_leader_keeps_its_place_while_a_long_entry_crosses_a_slow_link`, in `node/tests/protocols/long_messages.rs`, failed before the fix. Each of the three rules has a test there that fails without it, and another loses, repeats and reorders pieces.

On real processes, five replicas with four groups and a gateway shared one link, and three such workflows were run in turn, beside small ones (one run each):

| Link | Size | Before | After |
| --- | --- | --- | --- |
| 400 Mbit/s | 7.4 MB | 54 depositions; answers after 9 to 31 s | none; 2.5 to 4.2 s |
| 100 Mbit/s | 4 MB | 85 depositions; no answer in 40 s | none; 8 to 25 s |

With a `memory` of 128 MiB, a request of 7.4 MB is more than a gateway's whole budget, and is dropped whenever another comes. A client that sent it again at once, for two minutes,
kept the link of 400 Mbit/s full. Leaders then changed 105 times before the fix, and 11, 7, 0 and 0 times in four runs after it. The logs of the run with 7 show that all were handovers:
the machine's one disk, which other work shared, was found slow, and 5 s later prompt again. No link was lost and no election timed out. The logs of the run with 11 were not kept.

## Cost
The format of messages changes. A long message takes a few round trips more, and moves at most 2 MiB in each, so one of many MB is slower than it was between distant machines.
A lost piece holds up its lane for 0.5 s. Shorter messages still go whole, in packets of up to 1.5 MiB, so a link that cannot carry that in 0.7 s is still too slow. None of this was measured.

## Review
Someone who had not written the fix tried to break it. The simulator's messages are too short to travel in pieces, so it was built once with pieces of 15 to 40 bytes. That and a reading found these flaws, and each has a test that failed.

- **A long message could take all later ones to the same node with it.** If it followed messages that a sync had just released, the count of what is queued for that node fell below zero. A build with overflow checks panicked, in 18 of 140 seeds.
  In a node's usual build the count wraps, so the rest of that iteration's messages to the node, heartbeats too, are dropped as if the queue were full (`a_long_message_may_follow_those_that_a_sync_has_released`).
  Whether that caused the 11 depositions above was not tested.
- **A replica on probation acknowledged pieces.** Those packets showed its peers a clock that it had not yet saved, and it then ignored the whole message. It now ignores the pieces, which are sent again
  (`a_replica_that_has_just_started_acknowledges_no_piece_before_its_first_batch_is_synced`).

With the first fixed, about 13,000 seeds of ten programs, with pieces of 9 to 40 bytes, showed no lost data, no wrong answer and no panic. In about 40, overload scenarios included, requests were answered late or not in 150 s.
Those that were looked into had more long messages than a lane could carry: it takes one at a time, for two round trips or more, and such pieces make nearly every message long. The simulator in the tree still sends nothing in pieces.

That cost was then measured at the real sizes, in the protocols' test cluster, with values of 550 KB, a round trip of 30 ms to the gateway, and no limit on bandwidth. With 8, 100 and 300 clients,
2 to 6 reads, writes or workflows were answered each second, against 10 to 16 with such messages sent whole. The rest were refused with 503, as many were without pieces.
