# Leftovers that peers vouch for

## The problem
In [one run](runs.md) of `diaries`, 11 erased keys stayed in `DATA/leftovers` after the scene `old_disk`. `status` failed, as the manual said it would, but only an operator could end that.

That run's files were not kept, so the cause is by reading. The scene gives a node an older copy of its folder beside its present anchor, which then vouches for nothing. So the start keeps whatever a kill had left in the copy:
tables that a checkpoint or a purge had not yet listed or deleted, or a log file with bytes after its last record, as one that is used again has. Whether there are any depends on the moment of the kill, which is why a rerun held.
The same follows from `prepare --restored`, a lost anchor, and rot in the log.

## The rule
A start deletes such files if the anchor vouches for the rest. Now peers can vouch in its place.

1. Files that show no other history than the data's own go to a folder of their own. Those are the ones that a start would have deleted beside a good anchor, and log files whose salts lead back to the chain.
2. Before the node takes any input, that folder is named for the founding of the recovered data.
3. It is deleted while the node is trusted under that very founding, and peers that are a majority have caught up and can read their disks. As for damaged data, the node also needs a reason: an `erase`, or a lack of room.

A shard forgets what was acknowledged only at a founding. So under the same founding, those peers have all of it.

| Attack | What stops it |
| --- | --- |
| Both peers are lost first, and the recovery is forced | The founding is another, for good |
| A crash between the start and the naming | The node has not run, so the next start finds the same founding |
| The severed end of the log has a later founding than the rest | The name has the earlier one, which the shard no longer has |
| A backup is copied over another history's files | Stray segments, later tables or unknown salts keep everything out of that folder |

| Option | Why not |
| --- | --- |
| Name them by the anchor's incarnation, as damaged data is | `prepare --restored` leaves no anchor, and that is the documented way to restore a machine |
| Do not keep the end of a reused log file | It cannot be told from a last record that has rotted |
| Delete all leftovers at a node that erases | After a forced recovery they may be the only copy of a payment |

## What is left
Leftovers from before a forced recovery, of a mixed folder, or of an earlier release stay until an operator deletes them. `status` fails before they outstay `within`.

## Tests
`erased_bytes_leave_the_leftovers_of_an_old_disk_…` on real processes, two in `leftover_tests.rs`, and one in `set_aside.rs`.
