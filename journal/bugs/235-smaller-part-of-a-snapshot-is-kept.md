# 235. Of two parts of a snapshot, a forced recovery could keep the smaller

## How it showed
The developer who finished [bug 210](210-half-a-snapshot-counts-twice.md) found it by reading, and a scripted test then showed it. Two replicas of five had new disks, and were fetching their first snapshots when the other three were lost.
The group was founded from the one that had fetched less. Its snapshot then erased the other's counters, which were the only copy.

## Cause
A group is founded from the log that is furthest on. Replicas with no log were all equal, so the lower index won.

## Fix
In its heartbeats, a member with no log reports the length of its kept copy as a log end in term 0 (`Group::rank_as_founder`). That is less than any log, and more than a blank disk.
So the choice of the founder, and the delegation of each group, need no new case.

## Test
`of_two_replicas_with_no_log_the_one_that_has_fetched_more_founds_the_group`, in `protocols/undone_snapshots.rs`, fails without the fix, both with one group and when the group must be delegated.

## Cost
A heartbeat's meaning changes, and so the format does.

## Review
Another developer attacked the rule on paper, and noted two choices that the manual now states. The larger copy may be the older. And any log is preferred to any copy, however little that log has.

## Those two choices are now the operator's (K56)
Neither side contains the other, and they cannot be joined, so no ranking loses nothing. The founder names each replica whose kept copy would lose in any group, and `force-recover` refuses until `--overwrite` names it too.
To keep the copy, the operator takes the older data away. A restore does not ask, since a majority has the backup.

It also asks when the survivor is the very leader that was sending the copy. A chunk does not say at which index it was read, so nothing can show that the log contains it.

`a_partial_copy_that_an_older_log_would_overwrite_is_named_and_can_be_kept` replaces the expected failure, and `a_forced_recovery_overwrites_only_the_partial_copies_that_are_named` tests the command.
