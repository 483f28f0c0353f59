# 820. Two compactions of one store could deadlock

## How it showed
`the_power_is_cut_at_every_step_of_a_purge` hung once on a busy machine, and a debugger showed the two threads.

## Cause
The test merges all tables from its own thread, just after a checkpoint has woken the compaction thread. A merge leaves the store's gate while it writes.
The compaction thread took the gate, and waited within the library for the merge, which needs the gate to finish. A node makes both kinds on one thread, so it could not meet this.

## Fix
The store runs one compaction at a time.

## Test
`a_compaction_that_begins_while_another_is_writing_does_not_deadlock`, in `disk/src/store.rs`, forces the race. It fails without the lock.

## Cost
One lock for each compaction.
