# 241. A merge of several facts was told `full`, although the key had them all

## How it showed
The simulator found it, in 2 of 4,000 seeds of [a variant of `limits.calm`](36-workflow-hangs-at-a-full-key.md#merges-of-several-facts-in-the-simulator). Two adds raced past a limit of 1, and both were acknowledged.
A workflow then merged the same two facts, which adds nothing, and its client got 413.

## Cause
Each fact was on a majority, but not on the same one: the replicas had `{0}`, `{0, 2}` and `{2}`. The first and the last each lacked a fact and had no room, so a majority was full.
It needs a key that is past its limit, and lasts until anti-entropy has levelled the replicas. A merge of one fact is safe, since every majority has a replica that holds it.

## Fix
Before several facts are told `full`, the key is read once (`caller/quorum/rereading.rs`). Read repair puts every acknowledged fact on one majority, and the check or the merge is then tried again.
A check of several keys still does not wait for a frozen one.

## Test
`a_merge_of_facts_that_were_all_acknowledged_is_not_full`, in `protocols/limits.rs`, failed before. The 1,000 seeds around the two that failed now pass, though the read changes their schedules.

## Cost
A merge of several facts that is full takes two more round trips, or three with a repair, and reads the whole key. The plan does not count those. A replica that goes silent meanwhile can hold the merge up, as in [bug 36](36-workflow-hangs-at-a-full-key.md).
Other merges, and so all of Quillmart's, are as they were. That is reasoned, and not measured.
