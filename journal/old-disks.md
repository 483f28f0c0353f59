# A replica counts only with proof that its disk did not go back

## The problem
A disk that is reverted in place has an anchor that agrees with its data. Its replica asked every node what that remembered, and served after 0.7 s of silence. With one peer paused, an order was
confirmed without an acknowledged add ([1340](bugs/1340-reverted-disk-votes.md)). The project's rule is that a node with an old disk catches up before it votes.

After a boot, every byte that the replica can read is the same whether its disk was reverted or only lost power. So it cannot both be right and count at once.

## The choice
**Within one boot there is proof.** The *memory anchor* is a file in `/dev/shm` with the anchor that was last synced, and the one being written. It is written before any acknowledgement, and is never synced. An anchor
between the two is *proven*. One that is behind is an old disk, which waits for a new incarnation. One that is ahead has run on another machine, and proves nothing. An agent writes the file for an heir or a moved replica.
The first version still proved an original whose copy had been adopted on the same machine, as after a move to a larger disk. Adoption now clears the original's file; `an_original_is_no_longer_proven_…` failed before that.

**Without proof, a replica is unconfirmed.** That is logged in the start's first batch, so a restart, a move and an heir all keep it. It takes the word of all its peers,
which must have their data and may be unconfirmed themselves. A majority was tried, twice ([1346](bugs/1346-two-reverted-disks-of-five.md), [2020](bugs/2020-vote-outlives-a-reverted-disk.md)):

- It pulls their lattices by digests, as in catching up, and with them their fences and reservations.
- Its Raft members start once it knows where their logs end, and their terms. They vote in none of those terms, and elect nobody whose log ends before the furthest.
- It counts once it has pulled, and its own logs reach those ends. Until then no new incarnation may pull from it.

**An operator's word** is `becalm trust-disk`, for a node that runs, or `prepare --moved`. That may have been given for a backup by mistake, so it excuses only peers that are away or lack their data.

| Other option | Why not |
| --- | --- |
| Wait longer for silent peers | Any timeout ends. |
| Wait until both peers have said what they remember | This was the first design. A peer logs the others' positions only with its own writes, so after a power cut it knows nothing of the last acknowledgement. `a_reverted_replica_that_no_peer_can_expose_…` is that case. |
| Begin a new incarnation after each boot | That needs a majority that is caught up, and after a power cut there is none. It would also copy every Raft snapshot. |
| Take an anchor on another device as proof | A snapshot of a virtual machine has all its disks, and two partitions or subvolumes of one disk are two devices too. |
| Trust the first start of an older format | The snapshot from just before an upgrade is the likeliest to be put back. |
| Take a blank peer's word | A reverted disk beside a blank one would lose writes in silence, where two bad disks are promised to stop the shard. |
| A folder under `/run` | It needs root or a service manager, and systemd deletes it at a stop unless it is told otherwise. `/dev/shm` is writable under the units and in pods as they are. |
| Read the identity of an LVM, RAID, ZFS or btrfs volume | It is no longer needed. Any old volume is behind the memory anchor, or has none. |

## The cost
- **After a boot, a replica of three needs both peers once,** and one of five needs all four. If one machine is dead and another reboots, their shards refuse requests until the first is back or an operator runs `trust-disk`. So do they
  after a power cut that kills a machine or damages a disk, and no spare is called up meanwhile. They used to go on within a second.
- A new pod or container has a new `/dev/shm`, so it is as after a boot. So is the first start of this release, and a start after systemd-logind has cleared the files of a user who has logged out.
- A separate volume for anchors no longer spares that wait.
- Each commit of the log has two more writes of 32 bytes to memory, and no more syncs. This was not measured.

## What is left
- A machine whose memory went back with its disk, and a majority of a shard that went back with all who knew better. No node can see these.
- An operator's false word. Witnesses then expose the replica as before, with the gaps of [337](bugs/337-machine-from-a-snapshot.md).
- A volume that has run on another machine, or whose copy has, and that is put back exactly as this one left it, within one boot.
