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

## What is left
Only a group's log shows the recovery. So a shard with no group is not held, and a replica that has yet to fetch its log says that there is no hold, which ends its peers'. `so_is_one_with_a_replica_…` is expected to fail.
To have that replica begin held would start an audit in shards that were never recovered. Data that 0.2.0, 0.3.0 or 0.4.0 has opened records that it is not held.
