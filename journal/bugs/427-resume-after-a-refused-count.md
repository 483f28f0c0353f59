# 427. A shard could be resumed although a counter had not been lowered

## How it showed
By reading. `reconcile lower` said `too_many_held`, and failed. `resume` then succeeded, and units that the workflows gave back were sold a second time.

## Cause
The refusal was told to the operator, and stored nowhere.

## Fix
A group stores which counters' last lines were refused in this hold, and how many those are. Its leader reports that number, and `resume` and `reconcile list` fail while it is not 0. The same holds for `changed` ([426](426-recount-races-with-requests.md)).

## Test
`protocols/recounts.rs`, and the first test of `cli/tests/examples/runbook.rs`.

## Cost
Two more kinds of stored key. `resume` names no counter, so the operator runs the file again to find them. There is no option to pass over one: a line whose `unsold` is no less than the counter's units does that, for one counter.
