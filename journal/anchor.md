# One flush for the log and its anchor

**The problem.** A node may answer only when its batch is durable and its anchor, a file outside the data folder, says
so. The anchor must not be durable first, or after a power cut an intact node would look rolled back, and all three
replicas could look so at once. The obvious way is two syncs in a row, and the first version did that (`d4129a0`).
Under load its nine log threads took 8.3 µs of each request's 43, at 100,000 requests a second.

**What was tried.** `experiments/anchor.c` in `a5007f7`: one commit a millisecond into preallocated files, on ext4 on
a virtual disk with a write-back cache. Single runs of 1,500 commits for each writer; times in µs.

| | one writer, 200 B: median | CPU | nine writers, 8 KB: median | CPU |
| --- | --- | --- | --- | --- |
| the log alone, buffered (no anchor: the floor) | 132 | 74 | 252 | 66 |
| the log alone, direct | 139 | 74 | 165 | 42 |
| two syncs, buffered | 267 | 107 | 674 | 111 |
| two syncs, direct | 286 | 97 | 513 | 91 |
| `sync_file_range` on both, one sync, the anchor carrying the batch | 138 | 78 | 313 | 78 |
| **two direct writes, one sync, the anchor carrying the batch** | 192 | 93 | **239** | **58** |
| two direct writes, one sync, a bare anchor (unsound) | 173 | 91 | 229 | 58 |

**The choice.** Both files are written directly, and the log's one `fdatasync` flushes the device for both. A power
cut can then keep the anchor and lose the log's write. *Excusing* a gap of one write would be unsound, because a disk
rolled back by exactly one acknowledged write looks the same. So the anchor *carries* that write, and recovery does it
again. The last two rows show that carrying it is free.

The copy is physical: a segment's name, an offset and bytes. The first idea, to carry batches by position, could graft
them onto an old backup from another life that happens to end at the right place. Each run of a node starts a segment
with a random name, so a name has one history, and redoing a write in it is always true.

It is used only where we could reason about it: both files on one ext4 device, and a write of under 128 KiB. Anywhere
else, and for a larger group, there are two syncs. The anchor now holds a little of the users' data.

Turned down without a trial: making the anchor's file the log's tail, and syncing only that. It is one write and one
flush, but then losing the anchors in a power cut loses acknowledged data, with every data folder intact.

**What it gave.** Less than the table promised: the log threads went from 8.3 to 7.5 µs a request, in single runs on a
busy machine. They commit more often when a commit is quicker. How often is what counts; see `pacing.md`.

**Not tested:** a real power cut with both files on one device. The [crash tests](crash-tests.md) model one, and
assume what is argued above: that a sync on ext4 flushes every direct overwrite on its device.
