# 1346: two reverted disks of five confirmed each other

**Found by** independent testing of [1340](1340-reverted-disk-votes.md), as `disks/two_reverted_disks_of_five_confirm_each_other`.

**How it showed.** Two of the three machines that had an add were reverted and booted, while the third was paused. An order was confirmed without the add.

**Cause.** A replica took the word of any three of its four peers, even of one that was unconfirmed. That allows for only one bad disk.

**Fix.** It needs three peers that count, or all four. A shard of three is as before.

**Test.** `two_reverted_disks_of_five_…` in `protocols/reboots.rs`. It fails with the fix taken out.

**Cost.** A shard of five waits for an operator if two machines reboot together beside a dead one.
