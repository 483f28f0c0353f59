# 1092. A move never ended once its source had a new disk

**Found by** independent testing of the operator's tools: `operators/move_hangs_once_its_source_has_a_new_disk`.

**How it showed.** A shard had been split. In the middle of a move its source lost its disk, and caught up on a new one. `scale` then waited for ever with "holds an image of another node or cluster".

**Cause.** A receiver refuses an image whose owner differs from that of the one that it has, and a blank folder has another owner than an heir's. The agent opened the same draft at every attempt.

**Fix.** The agent deletes a draft that the receiver will not go on from. One with an anchor is never opened, and stays until the verdict.

**Test.** `a_move_ends_although_its_source_gets_a_new_disk_and_its_destination_then_loses_its_ledger`.

**Cost.** That replica is copied again from the start.
