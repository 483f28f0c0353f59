# 311. Repairs copied heavy values into the cache past their room

## How it showed
Once adds checked for room, `a_checkpoint_of_a_large_key_keeps_no_other_key_from_being_written` failed: one replica cached 20 MiB, where the test allows 16.

## Cause
While a checkpoint is being written, a request waits if it would copy another heavy value into the cache. Anti-entropy did not. A check is sent to only two replicas, so they began their checkpoints at different moments,
took different merges, and repaired each other.

## Fix
A repair skips a heavy value that has no room. Its bucket is offered again in any case.

## Test
The same test, unchanged.

## Cost
Such a value is sent again after the checkpoint. That is reasoned, and not measured.
