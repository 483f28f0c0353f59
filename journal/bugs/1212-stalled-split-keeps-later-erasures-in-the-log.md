# 1212: a split that waits keeps erased contents in the healthy replicas' logs

It was found by independent testing of the core, with `core/stalled_split_keeps_later_erasures_in_the_log`. [1382](1382-erased-bytes-outstay-their-time.md) has the fix.

**How bad.** A leak that nothing reports, from one ordinary fault: a machine dies, or a zone is cut off, during a split. It has the trigger of the known `scaling/stalled_split_keeps_erased_data.py`, but other files and other data. That one finds older keys in images and staged heirs. This one finds keys that were written after the split began, in the live log.

**Promise.** P150: the contents "leave every replica's store, log and anchor within the program's time", if the replica is up.

**Seen.** 40 s after an erasure `within 10 seconds`, both healthy machines had the contents in `DATA/log`, and `status` named no late purge. 2 of 2 runs, and the control passed. A recorded run with a zone cut off showed it first.

**Cause.** A pinned image leases the log (`crates/runtime/disk/src/log.rs:187`), so `release` (line 170) keeps every later file. `purge.rs:69` counts the purge as done all the same. By the code, the lease lapses after 64 files, which on a quiet node is 8 to 16 times `within`. A move or a backup that waits takes the same lease.

**Direction.** A purge is done only once the files before its cut have gone. Let it end older leases, or else set `purge_late`.
