# 451. A repeated take was told that it held counters which half a snapshot had dropped

## How it showed
On paper, and then in a scripted test. A take of two counters was made, and its reply was lost. The counters' group was founded from half a snapshot, which kept the hold on only one.
The workflow sent the take again, was told `Done`, and went on to count on units that nobody held. Its take was still pending, so the search of [450](450-half-a-hold-passes-for-whole.md) did not ask about it.

## Cause
A take that found a record of a hold was taken for a repeat of the whole.

## Fix
A repeat is answered only if the hold has all of its keys. Otherwise the take gives up, and releases the rest.
Since [records are kept by key](../names-by-partition.md), it tries to hold the missing keys instead.

## Test
`a_take_that_is_repeated_does_not_hold_the_counters_that_the_founder_lacks`, in `protocols/undone_snapshots.rs`.

## Cost
A repeat compares its keys with those of the record.
