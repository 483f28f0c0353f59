# 423. A frozen key with a reservation kept a shard held for ever

## How it showed
One workflow had sealed a key, and waited for a fold at a held shard. Another had reserved a place in that key. `resume` refused until the reservation was promoted, which needed the key to be open, which needed the fold, which needed `resume`. Neither workflow could be ended, since each had a pending effect.

## Cause
Two rules were each sound, and had not been tried together: `resume` waits for reservations, and a held shard serves no fold.

## Fix
`resume --keys-stay-frozen` goes on, and the refusal names it. `status` fails until the reservations are promoted. `lower` no longer waits for them, and open takes are listed beside them.

## Test
`a_shard_can_be_resumed_although_a_key_with_a_reservation_is_frozen_until_then`, in `cli/tests/examples/runbook.rs`.

## Cost
With that option, the facts of forgotten requests in such a key appear only after `resume`.
