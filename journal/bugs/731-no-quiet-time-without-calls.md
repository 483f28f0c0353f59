# 731. A restore skipped the quiet time if no call was in flight at the cut

## How it showed
On paper: the operator could export the provider's records before a last call of the lost cluster had arrived, and that cart could be charged again.

## Cause
`reconcile calls` waited only for the calls that the backup had.

## Fix
It also waits for the quiet time since the shards were recovered.

## Test
`the_quiet_time_is_waited_for_although_no_call_was_in_flight_at_the_cut`, which failed before the fix.

## Cost
Five minutes in every restore.
