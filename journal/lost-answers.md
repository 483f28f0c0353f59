# A deposed leader's answer, after a forced recovery

A founder commits all of its log. If it was a deposed leader, the end of that log may have an answer in whose place the real leader told another (K54 in [known-faults.md](known-faults.md)).
Its disk is the same whether that entry was committed and told, or overwritten.

## The rule
An answer past the founder's commit index becomes 500 `lost`, unless any leader would have given it. That is so if each outcome in its journal is known to be committed, or comes out the same each time.

- An effect begins only once all that led to it is committed. So the end of any effect but a fence shows that, whatever the commit index says.
- A service repeats its response, and a settlement, an increment and an erasure have one outcome. So a paid order keeps its answer.
- A pending commit is [confirmed with its holds' shards](../crates/runtime/node/src/leader/workflow/recovery/forced_commit.rs) before its answer is told. So having got those holds raises no doubt.
- An early answer is in the journal, which gains `EarlyAnswerLost`. Its workflow goes on.

Only a restore is exempt, since it promises every answer that was told before its backup. What the original told afterwards is for the reconciliation.

**Wrong guess.** A founder with the furthest log among a majority that still had logs was exempt too, so that a shard which had lost only its anchors kept its last answers. But a log with no anchor may be old.
A deposed leader and one peer from a snapshot passed for that majority, as `a_deposed_leaders_answer_is_lost_although_…` showed.

## Options
| Option | Why not |
| --- | --- |
| Keep the answer, as before | One request can get two answers |
| Drop the entries | The request would run again, although its answer may have been told |
| Replace every answer past the commit index | That index is not synced by itself, so each recovery would lose the last paid orders' answers |

## Cost
A true answer is lost if it follows from a read, a merge, a fold or a refusal, and the founder had not heard of its commit, or had not stored that before a restart.
That holds even if only anchors were lost, so the simulator's oracle accepts `lost` from a workflow that a forced recovery has passed over.
