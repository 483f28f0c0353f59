# 2410. A deposed leader repeated an answer that its successor had erased

The simulator found it, in seed 42 of `trials`, once other changes had moved that seed's timing. The fault is older than those.

## Cause
A stored answer is repeated only after a commit, which a deposed leader cannot make. But a repeat that joined a running workflow was told at once if the answer was committed already, as an early answer is.
A leader hibernated, its successor erased the account, and a repeat got 410 there. The old leader woke, and gave the next repeat the erased answer from its memory. An answer that had expired could have come back in the same way.

It took a repeat that reached the old leader before any news of the election did. Nothing was stored or lost.

## Fix
A caller that joins a workflow is told nothing before the commit of an entry that is proposed after it came. The caller that began the workflow has the commit of its admission, and waits no longer than it did.

Testing only the repeats that come after the answer would not do. One may join just before the leader reads the acknowledgements that had waited for it, and so learns of the answer's commit.
The rule does not ask whether the program erases, since a paused leader may lack the version that does.

## Cost
A repeat of a running workflow may wait for one more commit, and so needs a majority of the shard, as the repeat of a finished one does. That was not timed.

## Tests
The two tests named `a_deposed_leader_…` in `protocols/erased_answers.rs` have one order each. Both were given the erased answer before the fix.
