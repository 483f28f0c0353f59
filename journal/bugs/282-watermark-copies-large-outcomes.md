# 282. A wave of folds of large values took their replicas to many times their memory

**Part of this is still open.**

## How it showed
A tester found it on real processes, with no fault. 500 clients folded ten values of 500 KB. Replicas with a `memory` of 64 MiB took up to 700 MiB, and their leader was deposed. Their store then had 643 MiB, for 5 MB of values. No answer was wrong.

## Cause
Workflows that awaited their folds were suspended, so their leader's watermark asked for the records of folds to be kept. Every large outcome that it passed was then read and written again under another name, all in one Raft entry of up to 110 MiB.

## Fix
Such an outcome stays where it is, and a suspended workflow's fold looks for it there. In one run of the tester's script there was then no election, and the worst replica took 239 MiB, which is still too much.

## What is left
[Bug 1428](1428-outcomes-of-folds-stay-for-ever.md) has since freed the disk.
The outcomes that are kept are never removed, since a watermark says only that some folds are awaited, and not which. A fold that a suspended workflow sends also stores its outcome twice, and since this fix both copies may stay.
A tester of the fix repeated the first case once: the worst replica took 267 MiB, which is still more than is promised, with no election, and its store had 856 MiB. That was before the fix of 285.
No fix has been tried for these. The memory of the workflows' own replicas is [bug 285](285-folds-grow-past-the-budget.md).

## Test
`a_watermark_that_passes_suspended_folds_does_not_copy_their_large_outcomes`, in `protocols/fold_records.rs`, failed before. `the_replicas_of_a_large_value_…`, in `protocols/growth.rs`, shows a wave of folds that takes its leader past its memory, and is expected to fail.

## Cost
A suspended workflow's fold reads one more key. What is stored changes its meaning, and so the format.
