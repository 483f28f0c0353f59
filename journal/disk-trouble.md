# Full disks, failed reads and rot

## What counts as damage
**The problem.** A node whose disk filled while a compaction wrote its manifest set all its data aside. The code listed the
errors that are *not* damage, by number, and the library that writes that file wraps its error and drops the number. Replicas
fill together, so all three could have done it.

Adding that case to the list would have left the next. So the list now names what *is* damage (`disk/errors.rs`): bytes that
were read without error and fail their checksum, and a file that the manifest names and that is missing or short. `EIO` is no
longer among them, and neither is a panic in the library. The price is that a bad sector needs an operator, where before the
node started afresh by itself. But `EIO` is also what every replica sees when networked storage falters, and that passes.

## A disk that is nearly full
| Option | |
| --- | --- |
| Stop at the first `ENOSPC`, as before | Work that has begun cannot finish, and someone must restart the nodes |
| A fixed share, such as 5% | Too much of a large disk, and less than one compaction on a small one |
| The worst case | About the whole memory budget for each node: `becalm up` would refuse writes with 9 GiB free |
| **What the nodes are likely still to write, and waiting if that was too little** | Being wrong then costs time, and never data |

The margin is two checkpoints, two segments of log and the largest compaction, for each replica on the machine.

Trying a write again is safe only with care. The log changes nothing in memory until a write has succeeded. The anchor must go
back to the *same* slot, and must not share a flush with a write of which it has no copy. The library leaves a failed change's
tables behind until the next start, so we delete them, or each attempt would take more room. A sync is never tried again.

**On a real disk.** Nine replicas shared an ext4 volume of 870 MiB, at 3,000 requests a second, on a very busy machine; one
run. It was filled to within 100 MB for 6 s, and later to the last block for 14 s, during which every node was killed and started
again. Reads went on at about 1,300 a second, except around the kill, and writes resumed within a second or two of there being room.
Two checkpoints waited. No data was set aside, and 244,835 attempts broke no promise.

## Scrubbing
Cold data could rot on one replica after another, and nobody would know until the last. Each node now reads its tables at
1 MiB a second, directly, since reading the page cache would check only the cache, and would fill it with cold data.

We meant to trust the checksum that the library keeps for each whole file. But it counts some bytes twice when a write is cut
short, which a nearly full disk does, so a sound table would have been condemned. A mismatch is now only a reason to check the
blocks' own checksums, and those decide.

The log is not scrubbed. A busy node replaces it within minutes, and reading a file that is being written directly can show
stale pages, which would pass for damage. What scrubbing costs under load was not measured.
