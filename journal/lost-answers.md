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

## What the replicas know between them
The rule gave up two kinds of answer that could be known.

| Case | Before | Now |
| --- | --- | --- |
| Only anchors were lost, or one disk and two anchors | The last answers were lost, though a majority of the logs had them | Kept |
| Two disks were lost, and the third replica had restarted | The last answer was lost, however old | Kept, if it was a minute old |

**A majority of logs.** The wrong guess above asked whether a majority *had logs*. The right question is whether a majority *has the entry*. An entry that a majority has had during its own term is committed, whether or not its leader heard of that, and it stays so if those disks are later put back from snapshots.
Heartbeats already carry each log's end and each member's term, so every replica works this out as they come, and no message changes. It must be as they come, because a replica to which a group is delegated has dropped its peers' heartbeats when it founds the group.

| Attack on paper | Outcome |
| --- | --- |
| A deposed leader, and a peer from an old snapshot | The peer lacks the entry, or it is truly committed |
| A later leader copies an old term's entry to a majority, and is overwritten (figure 8 of the Raft paper) | A replica counts only while its own term is the entry's. A member with a former log reports that log's term too |
| A reverted peer takes the entry from a deposed leader, having voted for another | An unconfirmed member runs no Raft until it has its peers' terms |
| A peer of another history has the same term and index | Only heartbeats of the same founding count |

What is left is a crash during an election, within the 100 ms in which followers have yet to hear of the last commit.

**The commit index is logged** with the replica's clock, which is saved each second while there are workflows, and otherwise each minute. So it costs no sync.
At first it had a sync of its own after a second with no entry. `a_checkout_ends_within_ten_seconds_on_slow_disks` then failed, since that sync held up the next request's. It still failed when a disk that was known to be slow was spared.

## The audit's two checkouts
`recovery` had two checkouts with 500 `lost` that had never been answered. The scene kills the other roles, waits 2 s, and kills two replicas. A checkout gives up after 3 s. So when the kills are slow, or the survivor leads and goes on for 0.7 s with no followers, it logs `unavailable` and never hears of the commit.
To show that, stock was paused for 1.5 s before the scene's kills. The replicas died at 15.6 s. The checkouts that had begun from 12.09 to 12.46 s got `unavailable`, and those of 12.67 and 12.72 s got `lost`.

No system could give that answer. The survivor has the same log, and has had the same messages, as a leader that was cut off while its successor told `out_of_stock`, or paid. The scene's comment, that the third replica lacks nothing, is true, and only the audit can know it.
So the check was wrong, and [was replaced](test-changes.md#the-independent-check-after-0b99bd8d).

| Option | Why not |
| --- | --- |
| Keep the answer if the key is still frozen for this workflow | An answer can overtake its release, and the key's shard may have forgotten too |
| Tell followers of each commit at once | It adds messages to every quiet commit, and only narrows a window that stays open |
