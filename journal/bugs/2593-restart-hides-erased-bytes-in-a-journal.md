# 2593. A change of leader hid the erased bytes in a journal

## How it showed
An independent test restarted the replicas in turn every 50 s, with `within 120 seconds`. After 180 s a waiting workflow's journal still had an erased address, and `status` had passed 85 times of 85.

## Cause
Each leader counted from when it had first found the workflow, and began its first search only after a sixteenth of `within`.

## Fix
An erasure's marker has its time, so every leader names the same workflows. Each searches at once, from a logged position. The copy of a sealed value aged by elapsed time alone, which can stand still, and now goes by the erasure's time too. See [the design](../times-across-terms.md).

## Test
`every_leader_names_a_journal_…`, in `protocols/short_terms.rs`.

## Cost
Five bytes for each erased key, for good. In a program that erases, each new leader replays up to 500 journals a second for one round. A journal with a key that an earlier release erased is named at once.
