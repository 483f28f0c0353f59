# 1341: after a crash, `up` served a copy that had been written over its folder

**Found by** independent testing of backups, as `backups/up_trusts_a_copy_put_back_after_a_crash`.

**How it showed.** A running cluster's folder was copied, a seat was booked, and `up` was killed. The copy was put back with `cp -a COPY/. DIR`. `up` started with no word, and sold the seat again.

**Cause.** A crash counts no stop, so the copy had the right count. `cp` kept the inodes of the anchors and of their folder, so nothing looked like a copy.

**Fix.** The cache also has the time at which the folder's stamp last changed, which no tool can set. That outlasts a boot. Within one boot the replicas also see for themselves that they are old ([1340](1340-reverted-disk-votes.md)).

**Test.** `a_copy_that_is_written_over_the_folder_…` in `launch/src/latest.rs`.
It fails with the fix taken out.

**Cost.** After a crash, a folder whose stamp has had `chmod`, `chown` or a new hard link needs `--moved` once. If only the data and the anchors are overwritten in place, and the machine has booted since, nothing can tell.
