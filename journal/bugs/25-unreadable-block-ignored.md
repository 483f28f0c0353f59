# 25. The scrubber found an unreadable block, and only warned

## How it showed
One sector of a table gave EIO. `status --ready` passed, another replica's disk was replaced, and its catch-up read that sector. The first replica then exited at every start, and the shard was down.

## Cause
An error that is no proof of damage was only logged and counted.

## Fix
The table becomes a suspect, which is saved, so that a restart does not forget it. While there is one, `becalm_disk_unreadable` is 1, and `status` and `status --ready` fail with advice.
Suspects are tried again between other tables, and a whole read or a compaction clears them. Nothing exits or is set aside, since such an error can strike every replica and pass.

The first design made the node unready. Review showed that a balancer could then drop every front at once, so the node's own readiness is unchanged, and a lack of files or memory makes no suspect.

## Test
`a_table_that_could_not_be_read_is_reported_until_it_can_be_even_after_a_restart`, whose first form failed without the fix, and the test of each problem in `operate/src/status/problems.rs`.

## Cost
A rolling restart does not go on while a disk has such a table. A pass of the scrubber can take twice as long meanwhile (reasoned).

## Review
An independent review read how suspects are saved and cleared, and ran the existing tests. It found nothing.
