# 1345: rot could lie unseen in the logs of several replicas

**Found by** reading [27](27-damage-in-an-older-log-file.md). It was not shown on real processes.

**How it would show.** A quiet shard makes no checkpoint for months, and its logs are read only at a start. If two have rotted by the next power cut, the shard needs a forced recovery.

**Cause.** Only the store is scrubbed.

**Fix.** Each hour a node begins a new log file and makes a checkpoint, from its memory. So no start depends on a part of the log that was much over an hour old when the node stopped.

**Test.** `a_quiet_log_is_replaced_in_time_…` in `disk/history_tests.rs`. At first it passed although no new file was begun, since its own restart began one. It now fails without that.

**Cost.** An idle replica writes one small checkpoint an hour. Damage within that hour still sets the store aside with the log, in `DATA/damaged`.
