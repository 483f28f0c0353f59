# 337. A machine that booted from a snapshot lost an add, and nothing ever said so

## How it showed
On real processes. An add was acknowledged while machine 3 was down. Machine 2 then went down, and machine 1 came back from a snapshot, with its anchors, and was started before anyone ran `prepare --restored`. The order was confirmed without the add. With machine 2 back, `status` was healthy.

## Cause
- `start` and the systemd units keep anchors on the same disk as the data, so a snapshot has both, and they agree.
- A witness had its peers' positions only in its checkpoints, so after a restart it often knew no better.
- A replica that was exposed caught up in silence, whether or not it had served.

## Fix
1. An anchor's file ends with its *origin*: its inode, its time of creation, and its disk's serial number. An anchor that is found elsewhere counts as blank, and is left as it is, so `prepare --moved` can still adopt it.
2. A replica logs its peers' positions with whatever else it writes, at most every 100 ms.
3. A replica that is exposed after it has served logs that, and fails `status` until `acknowledge-rollback`. It also logs that it serves without some peer's word, so that a restart in between does not hide it.

| Other option | Why not |
| --- | --- |
| Another default folder for anchors | No folder is both durable and outside a snapshot of the machine. |
| Wait for every peer at each start | A power cut that kills one machine would then stop the shard. |
| Bind the anchor to the machine's id | That is in the snapshot too. The firmware's id needs root, and would refuse a good disk in a new machine. |
| Go on if all three anchors are copies | That is also what three backups of different ages look like. |

## What is open
A disk that is reverted in place keeps its origin. If every node that knows better is away too, the replica serves: no node can tell that from a power cut. That is reported when a witness returns, unless the replica has written past the witness's position and then restarted,
or the witness logged no position after the snapshot. To close the first gap, a replica would have to keep the history of its starts, and a witness its evidence until the replica has answered for it.
A seal that lacked a fact cannot be repaired, since its answer has been given.

## Test
`disk/origin.rs`, `disk/history_tests.rs`, `protocols/late_witnesses.rs`, and three tests of `cli/tests/examples/starting.rs`. Serial numbers are tested on a made-up sysfs, and not on a real snapshot of a volume.
The audit's `only_a_gateway_remembers` now overwrites its anchors in place. Otherwise the node would see the copy, and the gateway's memory would go untested.

The logged positions moved the checkpoints of the scripted tests, and two of those failed. Both also fail without this change, and were replaced:

| Test | Why it was wrong | Now |
| --- | --- | --- |
| `a_watermark_that_passes_suspended_folds_…` | It needs a moment at which few workflows are being looked at, and had one by luck: it failed for 7 of 8 other streams of random numbers. | It is pinned to such a moment, which a change of the schedule may move again, and makes the same assertions there. At other moments, folds that are sent again store copies of their outcomes, which is [bug 282](282-watermark-copies-large-outcomes.md). |
| `a_repeat_of_a_request_whose_workflow_was_forgotten_is_answered` | It never readmitted a workflow. With checkpoints at other times it does (2 of 7 tried), and fails, because the new call rightly waits for an operator, who had come too early. | It resolves that call too, only if the repeat started a workflow whose call is listed as perhaps decided. |

## Cost
Moving a majority of a shard at once needs `prepare --moved`. A file system whose inode numbers change at each mount makes its node catch up at each boot. The positions take about 40 bytes of log for each 100 ms of writing, and no sync.
