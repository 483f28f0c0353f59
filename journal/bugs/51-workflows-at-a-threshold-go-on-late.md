# 51. Workflows at a threshold go on minutes late

**Part of this is still open.**

## How it showed
400 workflows with some data in hand waited for one flag, and their clients left. When it was set 70 s later, some had not gone on after another 75 s.

## Cause
Nothing wakes a suspended workflow. The pause between looks at it grew with its wait and with its size, and had no ceiling (`leader/suspended.rs`).

## Fix
No pause is longer than 30 s. A fixed ceiling would let many large workflows take all the time that looks may have, and delay the retries of calls. So the group keeps the total *weight* of its suspended workflows, which is what a look at each would cost,
and the ceiling rises only as far as keeps a round of them all to half of that time.

**What is left.** The ceiling passes a minute at a weight of 60,000, shared out among the shard's groups: as many small workflows, or 800 that each hold 7 MB. Any polling is linear in the number that wait, so a cheaper look would only move that.
To be woken instead, a workflow must leave a subscription with its key's replicas, on their disks, since any number can wait; and that must outlast lost disks and be reclaimed. That is possible, and has not been built.
Even then, workflows that wait at a key which keeps changing must each be replayed to judge it.

## Test
`suspended_workflows_go_on_within_a_minute_of_their_threshold`, in `protocols/thresholds.rs`, failed before. `however_many_workflows_wait_…` shows what is left, and is expected to fail.

## Cost
Workflows that wait for long are looked at more often: up to about 1,300 ordinary looks a second, where it was about 100. The format changes. These are reasoned, and not measured.
