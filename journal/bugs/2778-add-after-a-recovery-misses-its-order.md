# 2778. An add that was acknowledged after a recovery could be missing from its order

**Found** by an independent test, in [one record](../testers-0.7.0.md).

**Seen.** Three orders lacked adds that had been acknowledged *after* a forced recovery of their carts' shard.

**Cause.** The recovery had forgotten the cart's fence. A held shard went on taking adds, while the checkout, in another shard, kept the value that it had sealed. [The audit of keys](../audit-of-keys.md) asked the deciding group for seals that were committed, and not for those under way.

**Fix.** One more rule of the audit: **a key that its group has locked is not served while it is open at the replica.** Each page of verdicts lists the locks of its partitions, whether in memory, proposed or stored. The replica asks about each again when a caller waits for it, and otherwise 64 a second.
Such keys do not count as an unfinished audit, since their workflows may wait for `resume`. But the replica owes the audit until the last has gone, so a restart, a move or a recut lists them again. A fence still passes, so the workflow's own seal is not held up.

| Option | Why not |
| --- | --- |
| A held shard refuses adds to whatever can be sealed | It stops every cart for the whole reconciliation, the manual has the operator send adds again then, and a call can outlast `resume` |
| Store the fence again | The commit would then give a true seal. But a fence tells a commit that nothing was acknowledged since, which is untrue if the group's own recovery has revived a released lock |
| Keep asking about every key until the locks have gone | Every new cart would need a leader for as long as one call is stuck, and a `global` seal has no group to ask |

**Test.** In `protocols/audits_of_keys.rs`: `a_key_whose_fence_was_forgotten_…`, `a_key_that_is_asked_about_during_the_audit_…` and `a_key_that_one_group_seals_for_all_…`. They replace a test which demanded that such an add be acknowledged.

**Cost.** Reads and adds of such a key get 503 or 504 until its workflow settles. A request that finds no such key looks into an empty map. The wire has one more question.

**Wrong guess.** That a replica owes the audit only if it joins a held shard. Two new disks after `resume` then opened the key again. A heartbeat now says whether its sender owes the audit, and a replica that does not serve yet takes that on.

That was first a field of its own. With that one more byte in each heartbeat, `a_leader_is_elected_and_stays_however_slow_every_sync_is` failed at 1.5 s: three disks that were equally slow took turns at being judged to lag, and the leader gave up its group after 164 s.
The hold now has a third state, and heartbeats have their old length. That test passes only by the phase of those turns, which is [the judging of lag](../lag.md)'s to mend.
