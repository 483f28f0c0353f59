# Crashing the disk code at every step

**The problem.** The simulator replaces the disk with a map, and a killed process loses nothing that it had written. So no
test could tell whether the real code synced at all. Four bugs of one line each were planted, and all passed: the log is
never synced, a checkpoint is reported before it is written, the anchor's patch is not applied, and a read error is taken
for "absent". The tests on real processes were too short to checkpoint, and passed with a store that held nothing.

| Option | |
| --- | --- |
| A trait for the file system | `lsm-tree` calls `std::fs` itself, so the store, which is most of the steps, would go untested |
| Stand in for libc's functions | The library replaces its manifest with a rename that `rustix` makes without libc. That is the step that matters most |
| FUSE, or `dm-log-writes` on a loop device | Need privileges. The second shows only what one file system does, and not what it may do |
| **Trap the system calls, and rebuild each crash state** | Sees everything, needs no privilege, and leaves the code under test as it is. Only on Linux |

The first three were judged from the source, and not tried.

**How it works** (`disk/src/crashes`). A seccomp filter stops the disk's threads at each call on a file. Another thread
makes the call for them, or fails it, and mirrors it in a model that knows what has been synced. Before each call it also
reads the disk's messages to the node, so a promise that is made one step early is seen with no race. The model and the promises
are kept at every step. From each step the tests write out the disks that a power cut could leave, start the real code on
them, and check the contract in `node/src/api/host.rs`. A life of ten checkpoints and a compaction has 400 steps.

- The model is as weak as POSIX allows. Names are safe only when their folder is synced, unsynced changes are kept or lost
  independently, and writes tear by sectors. A failed sync drops its writes and goes on showing them, as Linux does.
- A kill keeps the unsynced changes unsynced, so that a power cut in the *next* life can take them.
- Each call in turn fails with `EIO`, each write finds the disk full, and so does each sync.
- After each life the model is compared with the real files, so a call that is not trapped cannot go unnoticed.

The driver's few lines between the node and the disk are tested on real processes (`cli/tests/faults/disks.rs`), with a
preloaded library that makes syncs hang or fail.

**What it caught.** 31 bugs were planted by hand in the disk code, the four above among them. The tests caught 29. Both
survivors left a folder unsynced. One was hidden because the tests kept the anchor beside the data folder, so that one sync
did for both; it now has a folder of its own. The other removed a sync that a later one repeats, and is caught when both go.
Four more, in the driver, the options and `get`, are
caught on real processes.

**Real bugs.** Most were seen in reading the code against the model. Those marked † were mended first, and then put back to
see the tests fail.
- A read error in the log at a start was taken for the log's end, and the rest was deleted. †
- A read error in the anchor was taken for no anchor, and the anchor was erased. †
- A read error in the identity skipped the check of whose folder it was. †
- A folder that a killed process had made was never synced by the next, and neither was its identity. A later power cut
  could take everything. †
- After a failed sync, the next start believed bytes that were only in the page cache. † The first mending covered the log;
  the tests then showed the same for the identity.
- A power cut while damaged data was being set aside could lose that data, which is kept only for a post-mortem.

**Not covered.** Crash states are sampled: at each step none of the unsynced changes, all, and a random choice; and before a
sync, each of the last three alone. A sector is taken to be written whole. A checkpoint and a compaction race only in the test
without failing calls, because of one gap that we know of: if the *last* sync of a change to the manifest fails while the other
thread is about to make its own change, the library writes over the manifest in force, and a power cut in those milliseconds
makes the store count as damaged. That costs one replica its data, and it catches up.
