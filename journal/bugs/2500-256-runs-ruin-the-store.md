# 2500. A kill in a long merge leaves no replica that can start

## Who found it
An independent test: `storage/kill_in_a_long_merge_ruins_the_store`.

## How it showed
All three replicas exited at every start with "the store's manifest has another format". They had been killed during a merge of all tables that had lasted for 256 checkpoints.

## Cause
While all tables were merged, the first level could grow to `(16 + 16) * 8` = 256 runs, a product of tuned constants. The library writes that number as one byte, so the manifest said 0, with a valid checksum. Checkpoints then waited, which kept that manifest in force.

## The fix
- `MOST_RUNS` is the library's limit, and the bounds are derived from it.
- Every new run passes through `Tree::add_run`, which compacts first if the manifest is full. That covers heirs, which had no bound between their rounds. An assertion stands where the manifest is written.
- A start mends a manifest whose count has overflowed, before the library sees it. The list's length shows the true count. The oldest run goes to the deepest empty level above the others, so the order of tables is the same, and no table is rewritten. The old manifest stays as `store/overfull-vN`. An image is installed with the manifest that it was taken with, so a backup is mended in the same way.

The mend needs an empty level. By the library's sizes, a store lacks one only from about a terabyte on. It then fails to open as before, with nothing changed.

## The test
`store/backlog_tests.rs`: a store that is given 256 checkpoints opens again, and one that the library has left with 256 runs opens whole, twice.
On real processes, 0.6.0 was made to leave two of three replicas unable to start. This release then served all 10,564 acknowledged notes from those folders, took more, and started again.

## Cost
A long merge lets 170 runs pile up before checkpoints wait, where it let 192 or 256. See [2501](2501-checkpoints-wait-for-the-backlog.md).

## Wrong guesses
Joining two runs in the manifest looked simplest, but the tables of a run must not overlap, and those of checkpoints all do.
