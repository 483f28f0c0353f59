# 1348: a snapshot brings back the operator's word for a move

It was found by independent testing of the fix for old disks.

**Promise.** A node with an old disk catches up before it votes or answers (P57). One disk goes back, and the operator's word was true when it was given.

**How it shows.** A machine is moved, and gets a snapshot after `prepare --moved` and before its first start. Later it is reverted to that, while the only other machine that has an add is paused. An order is confirmed without the add. `status` fails afterwards.

**Cause.** The word is kept on the disk, as an anchor with no origin, so it goes back with the disk. `compare_with_memory`, in `disk/anchor.rs`, then says `Vouched`, and the replica counts after a second. By the code, it also forgets a memory anchor that knows better.

**How often.** In 2 of 2 runs. With the snapshot taken just before `prepare --moved`, the order had the add.

**Fix.** `prepare --moved` gives the anchor its new origin, and leaves the word in `/dev/shm` (`disk/adoption.rs`). The word names the anchor's contents, and is deleted before the node's first write, so a start that fails earlier does not use it up.
If root gives it, it goes to the anchor's owner. An anchor with no origin is no longer a word, so neither is a snapshot from before origins.

Independent testing broke that in two ways. A word that was given beside a running node outlasted its writes, so every commit now deletes any word, at one more system call (`a_word_for_a_running_node_…`).
And with no usable `/dev/shm` a moved folder could not start at all; that is now a warning, and the replica is unconfirmed.

**Test.** `a_snapshot_from_after_an_adoption_does_not_bring_that_word_back`, which failed before the fix.

**Cost.** After a boot between `prepare --moved` and the start, or if the two have different `/dev/shm`, the replica is believed but unconfirmed. Beside a dead peer it then needs `trust-disk`. So does an anchor that an earlier release adopted.
