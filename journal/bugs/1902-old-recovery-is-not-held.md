# 1902. A shard that 0.1.0 had forced to recover was not held after the upgrade

## Who found it
An independent reading of the journal (K60).

## How it showed
In a scripted test. Format 18 had no [hold](../the-hold.md), so such a shard went on, and could pay again for what it had forgotten.

## Cause
Data with no record of a hold was taken for resumed.

## Fix
Such data is held if one of its groups has been forced to recover. One `resume` ends that for good. An heir has no such record at first either, and is left out, since a held shard is never split or merged.

## Test
`a_shard_that_was_recovered_under_format_18_is_held` failed before. The fixture `format-18/recovered` must now be held at its upgrade, and no other.

## Cost
That shard serves no new `once` request from the upgrade until `resume`, however long ago its recovery was.

## A replica with no log
At first only a group's log could show the recovery. A replica that had yet to fetch its log said that there was no hold, which ended its peers'.

| Option | Why not |
| --- | --- |
| It begins held | That starts an audit in shards that were never recovered. |
| It starts as blank | Just after a recovery most replicas have no log, and one cannot tell whether it is among a majority. The shard would need a second recovery. |

Now it *does not know*. It records nothing, its heartbeats give no word, and it decides once it is a member of a group. `unrecorded_holds.rs` has the tests, of which the one with a single such replica was the expected failure.

## A shard with no group
The record of the founding shows a recovery if it says that a survivor had kept running, or if two peers had stopped with different data. Neither can be so at `init`. Such a shard is now held too.

## Why the rest cannot be fixed
| Case | Why no program can tell |
| --- | --- |
| No group, no survivor that had kept running, and peers with equal data | 0.1.0 stored only the last founding: a time, a nonce, the peers' digests and that flag. If the peers were blank, `init` leaves the same. No count of foundings was kept, and incarnations follow the clock. |
| 0.2.0 to 0.4.0 has opened the data | They recorded "not held", the very byte that `resume` writes. Data that was recovered under one of them and rightly resumed is the same. |

To hold every shard that might be such a one would stop checkouts at the upgrade of clusters that were never recovered, or were reconciled. The operator of each gave `--accept-loss`, and knows.

So `status` fails, though not with `--ready`, until the operator recovers the shard again, or runs `acknowledge-rollback`. At first this was only a line in the log.

| Reported | What the acknowledgement stores |
| --- | --- |
| A recovery whose founding has no kind, and that is not held. It may be of any release up to 0.5.0. | The kind `Forced`, as `resume` now does too |
| A shard with no group whose data has no record of a hold | That record, which no checkpoint writes until then |

So no format changed. A shard with no group that 0.2.0 to 0.5.0 has opened, and whose founding shows nothing, is not reported: every cluster of those releases looks the same.
`a_recovery_that_may_never_have_been_held_is_reported_…` and `only_a_shard_with_no_group_is_reported_…` test the two.
