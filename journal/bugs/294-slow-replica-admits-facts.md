# 294. A replica with a slow disk let new lines into a full cart

## How it showed
A tester of the fix of [272](272-full-key-and-a-stopped-clock.md) found it on real processes. Each sync of one cart replica took 600 ms, and one client filled a cart and went on adding. In 9 of 13 carts a further line got 200.
With syncs of 1.5 s, adds to a full cart got 504 and not 413, up to 31 s after it had filled.

## Cause
The replica's answers come in bursts, so gateways leave it out and take it back in turn. It misses lines, and then finds room, as in [bug 280](280-returning-replica-admits-facts.md). But its peers hear from it all along, so they did not call it behind.

## Fix
A peer that says that its disk is slow counts as away (`peer_may_be_left_out`). So it is behind from when a key fills until it has that key, and callers check for room first. What is left of bug 280 applies here too.

## Test
`nor_does_a_replica_whose_disk_is_steadily_slow`, in `protocols/behind.rs`, failed before. On real processes, a tester of the fix then got only 413 in 24 carts, with syncs of 0.6 and 1.5 s.

## Cost
While a slow replica lacks a full key, each merge under a limit at its shard takes one more round trip. That is reasoned, and not measured.
