# 1601. Damage in an older log file left a replica with nothing for a forced recovery

## How it showed
It was a stated cost of [bug 27](27-damage-in-an-older-log-file.md), and row K57 of [the known faults](../known-faults.md). One flipped bit in a log file that was not the newest set the whole store aside. If the peers' disks were then lost, the shard was founded from nothing.

## Cause
A log file that cannot be reached may also be a sign of a backup that was copied over newer data, with its anchor. The two cases had one answer.

## Fix
If the log has a gap, the anchor is beyond it and no unlisted table is, only the files after the gap go to `DATA/leftovers`. The node keeps its store and the log before the gap. Its anchor shows that this is not all, so it waits and catches up as with any old backup.
Every other case is set aside as before.

## Test
`damage_in_an_older_log_file_leaves_the_store_and_the_log_before_it_in_use`, in `disk/leftover_tests.rs`, found no table before.

## Cost
Such damage leaves leftovers, which only an operator deletes. The batches after the gap are still not used, since each may depend on a lost one.

## The fix hid the damage
A rerun of bug 27's case found that `becalm_disk_damaged` stayed 0, since that follows the folder `DATA/damaged`, and nothing went there any more.
A start that keeps the store now logs an error and makes that folder, empty, before it moves any file. The same test asks for that, and failed without it.
An old backup that is copied over newer data can leave such a gap too, and is then reported as damage, as it was before this bug's fix.
