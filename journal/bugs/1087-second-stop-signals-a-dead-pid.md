# 1087. A second `stop` signalled the number of a node that had ended

**Found by** independent testing of backups and the operator's commands: `backups/second_stop_signals_a_dead_pid`.

**How it showed.** One `stop` waited for a hung node. A second, with `--kill`, sent SIGKILL to the number of another node, which had ended and might by then have been a stranger's.

**Cause.** A node's file is locked while it runs. The test of that lock took it, and the first command kept it. A start also held the lock for a moment with the last node's number in the file.

**Fix.** A command looks with a shared lock, which it gives up at once and which never passes for a node's. A start empties the file before it takes the node's lock. A node that has just ended, or has no number yet, no longer keeps `stop` from the others.

**Test.** `a_node_that_has_ended_does_not_seem_to_run_while_a_command_still_watches_it`.

**Cost.** None.
