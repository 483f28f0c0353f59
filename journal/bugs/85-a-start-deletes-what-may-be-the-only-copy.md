# 85. A start deleted what may have been the only copy

## How it showed
By reading every place where the disk code or its library destroys bytes, and then in tests. In each case the replica knew that it had lost data, and waited as it should. But had its peers been lost too, nothing would have been left to salvage.

- After a backup was copied over a data folder, the library deleted every table that the backup's manifest did not list, and the manifest that did.
- If that backup was of an earlier disk with a longer log, the present log's files passed for spare ones, and were written over.
- One rotten record in the newest log file looked like a torn write, so the acknowledged records behind it were cut off. If it was the first, the file was deleted.
- Tables with a damaged list of contents were all renamed to one name, so each replaced the one before.

## Cause
A start took whatever it could not use for the debris of a crash.

## Fix
One rule (`disk/src/leftovers.rs`): a start destroys nothing unless the anchor *vouches* for what it recovered, by naming a position and a segment that are on the chain. The data then has all that the node ever acknowledged.
Otherwise the rest goes to `DATA/leftovers`, which `status` reports and only an operator deletes. The node reads the manifest itself, and moves unlisted tables out of the library's sight before it opens the store.

Calling such a folder damaged would have been simpler, and wrong: a majority that lost its anchors in a crash would have set its sound data aside. The node recovers exactly what it did before.

Every other place that destroys bytes:

| What | Why it is safe |
| --- | --- |
| Spare log files are deleted or used again (`log.rs`) | A durable checkpoint covers them. Those that may be of another history have been moved by then. |
| The anchor's copy of the last write is applied (`segment.rs`) | It goes only to the file with its salt, which had those very bytes there. |
| Compaction deletes its inputs, the library its older manifests, and the reaper shortens deleted files | The manifest that replaces them is durable first. The reaper leaves a file that has a name. |
| The tables of a change that found the disk full are deleted (`store.rs`) | No manifest lists them, which is checked on the disk, and the log or the inputs still have their entries. |
| `identity` is removed and written again (`folder.rs`) | It holds no data. Another node's or release's folder is refused before that. |
| Data that was set aside is deleted (`aside.rs`) | Only for room, and while a majority says that it has it all: [30](30-set-aside-data-leaves-no-room.md). |
| Another node's or a damaged anchor is overwritten (`anchor.rs`) | Only once the shard has admitted this replica: [29](29-swapped-anchors-erased.md). |
| `prepare --restored` erases the anchor | The operator has said that it is old. That only makes the node wait. |
| `sums` and `suspects` are rewritten | They hold no data, and their loss condemns nothing. |

## Test
Four tests in `disk/src/leftover_tests.rs` fail without the fix, one for each case above, and the fifth shows that a crash's debris is still deleted. The two tests named `leftovers_that_no_anchor_speaks_for_…` in
`crashes/aside.rs` cut the power, fail, or fill the disk at every system call of such a start. All the other crash tests now also require that sound data with an anchor leaves no leftovers.

## Cost
A restored backup often leaves a harmless folder of leftovers, with up to one log file and one compaction's tables, until an operator deletes it. A start that must copy a log file waits for room for that. The format does not change.

## Review
An attack on paper found that leftovers may be a whole store, and then leave no room to catch up, as in [30](30-set-aside-data-leaves-no-room.md). Nothing says whose they are, so they stay, and `status` says to move them.
It also found the limit above to be wider than it was first stated.

**The first fix trusted any anchor.** If old data *and* its anchor were copied over a folder, and `prepare --restored` was skipped, the newer tables were still deleted. Such a folder shows one of two things that no crash leaves:
an unlisted table with a position beyond the log's end, or a log file of another history. The anchor now vouches only if there is neither. The two tests in `leftover_tests.rs` whose names end in `with_its_anchor` failed before that.
What the copy itself writes over is gone, of course.

The crash tests then found that a power cut could undo the deletion of one spare log file and not that of the next, which looked like another history. So each such deletion is now synced. That costs the log's thread one sync of a folder
for each file beyond its 16 spare ones, and was not timed.

A second reader of those two changes found no flaw, and wrote no test.

The reader of manifests was compared with the library's writer, whose version is pinned. They agree on empty levels and on many runs, and blob files have a section of their own.
