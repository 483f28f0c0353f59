# 39. A leader whose checkpoint was stuck refused all checkouts, and `status` said healthy

## How it showed
At the Checkout shard's leader alone, the store's syncs never finished, though the log's went on. Its cache filled, it told the gateways that it was overloaded,
and every checkout got 503 for as long as the fault lasted. Its two peers were healthy.

## Cause
A leader gives way only when its fitness falls, and fitness was judged by the log's syncs alone. A backlog was held to pass by itself.

## Fix
A disk that has been so far behind that the node refuses writes, for 3 s without a break, counts as slow. The existing rules do the rest: a slow leader gives way
to a fit peer, equals never trade places, and `status` reports a slow disk.

The first design ended the slowness with the backlog. A review on paper showed that a replica with long checkpoints would then win its group back between them,
again and again. So a backlog now needs the same 5 s of recovery as slow syncs.

## Test
`a_leader_whose_checkpoint_is_stuck_gives_way_to_a_healthy_peer` and `when_every_checkpoint_is_stuck_the_leader_says_so_and_keeps_the_lead`, in
`node/tests/protocols/troubled_disks.rs`. Both fail without the fix.

## Cost
Checkouts are still refused for the first 3 s. A leader whose disk cannot keep up with an overload now hands over, if a peer's can. That is reasoned and not measured.

## Review
An independent review read it for leaders that trade places, and ran the simulator's overload seeds. It found nothing.
