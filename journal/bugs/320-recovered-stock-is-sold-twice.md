# 320. After a forced recovery stock was sold twice, and `status` was healthy

## How it showed
The last unit was sold while one Stock replica was down. The other two lost their disks, and the shard was recovered. Nothing was listed, and the unit was sold and charged for again.

## Cause
A counter that has forgotten a whole take has no trace of it. The manual said to check each counter, but the shard sold meanwhile, and no command could lower one. A commit of a take that the counter had forgotten was ignored too.

## Fix
[The hold](../the-hold.md). The shard gives no take until it is resumed, and `becalm reconcile lower` corrects its counters. Both commands refuse while a workflow holds a take that its counter has forgotten.

## Test
`protocols/reconciling.rs`, and the runbook on real processes in `cli/tests/examples/runbook.rs`.

## Cost
Every forced recovery now stops the shard's workflows and takes until an operator resumes it, even if nothing was lost. Each packet's header has one more byte. In a group that was ever recovered, a new request makes one more look-up, and each step with an effect one more, and one for each key that it holds frozen.
