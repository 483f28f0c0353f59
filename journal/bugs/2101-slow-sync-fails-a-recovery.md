# 2101: one slow sync failed a forced recovery, or the first start of a restore

**Found** when `a_second_restore_finds_the_first` failed on a busy machine.

**Seen.** `becalm up` of a restored folder ended with "`page-2` is not in a shard that has stalled". `force-recover` has the same code, and could refuse the very replica that `status` had just named.

**Cause.** A replica calls its shard stalled only while it has heard from each peer within a second, and heartbeats wait for the disk. The command took one look without that for proof that the shard was well. It is the same in 0.5.0.

**Fix.** If every replica answers, most lack their data and none has another history, the command waits for the shard to name its founder.

**Test.** `a_forced_recovery_waits_while_replicas_…`, whose first step was refused before.
