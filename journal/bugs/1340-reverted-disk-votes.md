# 1340: a disk that was reverted in place voted while its witnesses were silent

**Found by** independent testing of the defaults, as `defaults/reverted_disk_loses_an_add` and `defaults/reverted_disk_is_never_reported`. It is what [337](337-machine-from-a-snapshot.md) left open.

**How it showed.** One machine was reverted to a snapshot while the only other that had an add was paused or down. An order was confirmed without that add. If the replica restarted once more, `status` never said so.

**Cause.** Probation took 0.7 s of silence for consent. Even an answer proved little, since a witness that has restarted remembers only the positions that it logged.

**Fix.** A replica counts only with proof from its machine's memory, after it has got all that its peers have, or on an operator's word. [The decision](../old-disks.md) has the design and the cost in availability.

**Tests.** `protocols/reboots.rs`: without the fix, a read lacked the add and a counter its increment, even with every peer running. Also `a_disk_is_proven_only_as_…` in `disk/history_tests.rs`, and two tests of `cli/tests/examples/starting.rs` on real processes. The simulator now reboots machines, and reverts disks whose witnesses are cut off.
