# 21. A whole shard was rolled back unseen, and a cart was charged twice

## How it showed
The cart machines restarted without their volumes, and `prepare` and `init` were run again by mistake. The shop served for a while. After a power cut of the whole cluster the volumes were
mounted, and were believed: `status` was healthy, an acknowledged add was gone, and a paid cart was charged again.

## Cause
What nodes remembered of other shards was only in memory, and `init` did not ask them.

## Fix
- A replica logs each incarnation that it learns of any other, and its checkpoints also have how far each had got (`last_seen.rs`).
- A replica that begins to serve tells every node, so that shards which never talk to it remember it too. One that waits asks them, so that its next incarnation is above all that they remember, whatever its clock says.
- `init` refuses a blank shard that any node remembers. `force-recover --accept-loss` founds it.

The old volumes are thus contradicted [on probation](04-rolled-back-replica-never-asks.md), and wait. The operator can go back to either [history](20-old-volume-after-forced-recovery.md).

What is left is a rollback of which no node that answers has any record: all shards go back together; or the program has one shard, and its gateways have restarted; or all three replicas go back within
their incarnations, by less than the other shards' last checkpoints had seen, and every witness restarts. In the first two cases every disk and every memory is just as it was at an earlier moment, so
nothing can tell. The third could be closed only by making each acknowledgement durable at its receiver too, before the client hears of it, and a gateway has no disk.

## Test
The last four tests in `node/tests/protocols/history.rs`, which fail without the fix. The two tests in which a shard `starts_again_empty`, on real processes, now expect `init` to refuse.
The reproduction on real processes no longer shows the bug.

## Cost
By reasoning: one record for each incarnation in the cluster, some 20 bytes for each replica in a checkpoint, and a second round of questions at each start. A shard that is lost whole
needs `force-recover` where `init` did. Format 13.

## Review
Someone who had not written the fix looked for a new cluster that `init` would refuse. A fifth of the random schedules of [18](18-forced-recovery-destroys-logs.md#review) were first starts, with crashes at any packet, and some
between a log's sync and its anchor's. Each shard formed, and none was left in a state that `init` refuses. By reading, a remembered position cannot contradict an intact disk. Hubs were not tried.

The fault tests on real processes found a bug in this fix. Its new entry was put out of order in each checkpoint, and the store wrote that table all the same, so a replica that had checkpointed could not start again.
The simulator and the scripted cluster keep their stores in maps, and could not see it. A checkpoint now sorts such entries itself, and both the store and the scripted cluster assert the order. Nearly every scripted test failed on that before the fix.
