# 432. Abandoning a workflow reopens a key whose payment is kept

## How it showed
By reading the manual. A workflow pays, and then has a runtime error before its commit. The operator keeps the payment, and abandons it with its takes committed.
Its seal is released all the same, so another request can seal that key and pay again. The first was told 500 `abandoned`.

## Cause
A committed seal needs a note, which only the program can compute. `becalm reconcile sealed` marks a key without one, but only in a shard that has been forced to recover.

## Fix
`--abandon` asks for a verdict on the seals of a workflow that has made a call, as it does on each take. `--mark-sealed` stores that mark in the Raft entry that releases the key, so the journal needs nothing new. Every seal already looks for the mark, in any shard.
Neither verdict is a default: a mark cannot be undone, and would leave a refunded cart unable to be bought.

## Test
`a_key_that_is_marked_as_its_workflow_is_abandoned_is_not_paid_for_again`, in `protocols/half_done.rs`, and a test of the refusal in `operate/src/cancel.rs`.

## Cost
Two options. A marked key reads as open and takes merges, since it has no note.
