# 1348: a snapshot brings back the operator's word for a move

**Open.** It was found by independent testing of the fix for old disks. [Its test](../../verify/bugs/disks/snapshot_brings_back_the_word_of_a_move.py) is expected to fail.

**Promise.** A node with an old disk catches up before it votes or answers (P57). One disk goes back, and the operator's word was true when it was given.

**How it shows.** A machine is moved, and gets a snapshot after `prepare --moved` and before its first start. Later it is reverted to that, while the only other machine that has an add is paused. An order is confirmed without the add. `status` fails afterwards.

**Cause.** The word is kept on the disk, as an anchor with no origin, so it goes back with the disk. `compare_with_memory`, in `disk/anchor.rs`, then says `Vouched`, and the replica counts after a second. By the code, it also forgets a memory anchor that knows better.

**How often.** In 2 of 2 runs. With the snapshot taken just before `prepare --moved`, the order had the add.

**Direction.** Keep the word where no snapshot has it: let `prepare --moved` write the origin to the anchor, and the word to `/dev/shm`. A boot before the first start then leaves the replica unconfirmed.

One fix was sketched, and never run: `--moved` would excuse no peer. By reading, that stalls the fixtures of recovered shards.
