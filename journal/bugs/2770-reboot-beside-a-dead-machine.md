# 2770. A reboot beside a dead machine stops a shard

**It is open,** and breaks the brief's promise that adds go on wherever a majority can be reached. [The design](../old-disks.md) knew of it, and an independent test showed it on real processes.

**Seen.** One machine was dead, and another rebooted with its disk intact. Every add got 503 until `trust-disk`, in two runs of two, and in two [records](../testers-0.7.0.md).

**Cause.** A replica's only proof that its disk has not gone back is in memory. After a boot it waits for every peer. That is the price of the fix of [1340](1340-reverted-disk-votes.md).

**Direction.** Nothing has been built. A replica that stops cleanly could leave a token with a peer, but that covers no kill, and every other way to count would first have to void it. A hypervisor's generation id proves nothing of a disk.

**Test.** [`reboot_beside_a_dead…`](../../verify/bugs/faults/reboot_beside_a_dead_machine_refuses_adds.py) is expected to fail.
