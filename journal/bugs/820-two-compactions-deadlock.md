# 820. Two compactions of one store could deadlock

## How it showed
`the_power_is_cut_at_every_step_of_a_purge` hung once on a busy machine, and a debugger showed the two threads.

## Cause
The test merges all tables from its own thread, just after a checkpoint has woken the compaction thread. A merge leaves the store's gate while it writes.
The compaction thread took the gate, and waited within the library for the merge, which needs the gate to finish. A node makes both kinds on one thread, so it could not meet this.

## Fix
The store runs one compaction at a time.

## Test
The same one, unchanged. It meets the race only by chance, and no test forces it.

## Cost
One lock for each compaction.
