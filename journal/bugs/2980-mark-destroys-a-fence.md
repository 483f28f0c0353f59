# 2980. A mark on a locked key destroyed its fence

**Found** by an independent test of [2778](2778-add-after-a-recovery-misses-its-order.md)'s fix, which caused it. No release had it.

**Seen.** After a forced recovery, `reconcile sealed` marked the key of a paid checkout that still held its seal. The cart then read as 500 `lost`, and the checkout waited for an operator.

**Cause.** Replicas now ask about each lock until it has gone, and the group looked at its mark before the lock. So they put a seal with no note over the fence.

**Fix.** While a key is locked, its group tells an audit only that, on a page and in each answer.

**Test.** `a_mark_on_a_locked_key_leaves_its_fence_for_the_commit`.

**Wrong guess.** That a key is never both marked as sealed and locked. That holds for a commit, and not for an operator's mark.
