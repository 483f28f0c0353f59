# 1164. No command showed who held a unit that kept a shard from resuming

## Who found it
Independent testing under stress: `stress/unlisted_take_keeps_a_shard_held`.

## How it showed
`lower` said `too_many_held`, and `resume` refused. No listing had a take, so the operator could not tell whom to bar.

## Cause
The counter held the units of a take whose workflow had not heard that. A summary had only the takes that had ended.

## Fix
A summary has the pending take, and `lower` names the holders of each counter for which it says `too_many_held`.

## Test
`a_barred_workflow_leaves_its_pending_take_to_an_operator_at_a_counter_that_is_not_held` reads the listing.

## Cost
One more listing when `lower` fails in this way. The holder must still be barred, although it paid nothing.
