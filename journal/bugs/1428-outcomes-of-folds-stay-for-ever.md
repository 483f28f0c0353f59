# 1428. The outcomes of folds stayed on disk for ever

## How it showed
By independent testing of the fix of [bug 282](282-watermark-copies-large-outcomes.md). A store had 856 MiB, for 5 MB of values.

## Cause
While any suspended workflow awaits a fold, every outcome that a watermark passes is stored, with the value before and after. Nothing removed one unless its key went, because a late copy of the fold would then have happened again.

## Fix
Once a watermark shows that no workflow awaits it, an outcome is replaced by one byte, which still turns late copies away.
A leader remembers up to 4,096 outcomes that it has stored. The group's sweep finds the rest. If there is no lifetime to sweep for, it makes one round ten minutes after an election or an overflow.

## Test
`nor_are_those_outcomes_kept_once_their_workflows_have_ended`, in `protocols/fold_records.rs`, was expected to fail. The test after it has a new leader and late copies.

## Cost
Each such fold still leaves its id and its key. Outcomes stay for as long as their sender always has some workflow suspended at a fold in that group.
A workflow that a forced recovery sets back to such a fold ends with `partly_done`, or waits for an operator if it has holds. The memory that bug 282 reports was not measured again.
