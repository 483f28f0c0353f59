# 2246: the simulated operator does not vouch for a disk after a mount

**Seen.** `becalm fuzz --from 20 --programs 1` fails at seed 402, with "replicas converge". It is a fault of the simulator, which a user's `becalm sim` could meet with five replicas. It has nothing to do with the program's requests.

**Cause.** Two replicas of five start without their anchors, and begin to catch up. Their old anchors are then mounted. The later ones in memory show that the data is intact, but the two differ, so both start unconfirmed.
Each then waits for the other to have its data. Two disks went bad at once, and [the manual](../../docs/operations/disks.md#after-a-boot) has an operator run `trust-disk` for an unconfirmed replica whose peer lacks its data. The other three are a majority meanwhile.
But `vouch_for_disks` looks only at machines that have rebooted.

**Tried.** In a copy, `mount` also set `has_rebooted` if the two anchors differ. The operator then vouched for both, they caught up within 3 s, and the shrunk seed passed.

**Fix.** An independent reader checked that, and narrowed it to a mount of the anchor alone. Only then is the data as the node left it, which is what `trust-disk` states.
The test is as strict: the operator still vouches only for a replica that says it is unconfirmed, while a peer lacks its data or is off for good, and no check has changed.
The anchors differ only if the replica wrote one while its volume was missing, for which a majority must have had its data. So a shard whose majority lacked anchors must still go on by itself.
