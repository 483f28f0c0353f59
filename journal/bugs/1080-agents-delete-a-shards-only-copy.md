# 1080. Agents deleted a shard's only copy after a split

**Found by** independent testing of scaling: `scaling/folders_moved_during_a_split_start_blank_and_are_deleted`, `scaling/backup_from_before_a_split_is_ignored_and_deleted` and `more/restored_folders_are_deleted_as_the_agents_start`.

**How it showed.** The folders of all machines were moved just after a split was committed, or restored from before it. The heirs started blank, `status` advised `init`, and that founded them. All 40 keys read as empty,
and the agents deleted the sources. After two splits they deleted the restored folders as they started, with no command at all.

**Cause.** Four things stood in for proof.
- An agent deleted a source once its heirs were ready, and took a retired heir to be ready.
- `init` took a shard for new if no running node remembered it.
- An agent gave up a source that was not as it had voted, without knowing that any other machine had inherited.
- `prepare --moved` knew only living replicas, and failed for want of the heirs' folders.

The same mistake deleted the folder of a replaced machine after its shard had been recovered by force, and any folder that was in the way of a replica that moved back.

**Fix.** [Deleting only on proof](../deleting-on-proof.md). `status` names the replicas from which a blank shard should have inherited, and the manual says how to serve older folders again.

**Tests.** `faults/inheriting.rs` restores folders from before two recuts, forces a recovery, and then follows the manual until the carts are back. It also moves folders just after a commit. `leftovers/tests.rs` has each chain of foundings.

**Cost.** Space is freed only once the agents of a majority of each new shard answer. If most machines have lost their sources after a commit, the heirs now wait for `becalm prepare --node`. Kept folders use space, and keep erased data, until an operator deletes them.

**A gap in the procedure.** Its test failed by chance. A replica that hears of a later map before its agent does keeps that in its own folder, as `map`. After the step back it handed that map to the others, and no recovery began.
The manual and the test now delete those copies too.

**The tests, with the fix taken out.** Three of the latter fail if any founding counts as proof.
