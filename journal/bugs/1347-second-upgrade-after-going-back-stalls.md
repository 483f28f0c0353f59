# 1347: a second upgrade stalled every shard, if the first had been taken back within one boot

**Found by** independent testing of [1340](1340-reverted-disk-votes.md), as `disks/second_upgrade_after_going_back_stalls`.

**How it showed.** Every folder and anchor was put back in place, and 0.4.0 served again. After the next upgrade every replica waited as an old disk.

**Cause.** An earlier release does not write the memory anchor, which kept the position of the abandoned run.

**Fix.** A start that upgrades its folder deletes the memory anchor, so the replica is unconfirmed, as after a boot.

**Test.** `a_folder_that_went_back_to_an_earlier_release_…` in `disk/history_tests.rs`. It fails with the fix taken out.

**A kill in between.** Independent testing of the core killed that start after its rename and before the deletion, with slow syncs, and all three replicas waited again. The memory anchor is now deleted before the rename, and the test ends a start just there.
