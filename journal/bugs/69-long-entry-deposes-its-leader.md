# 69. A long entry on a slow link deposes each leader in turn

**This is still open.** It had been suspected, and was shown in [the review of bug 8](08-a-paid-cart-could-never-be-read.md#review), whose larger budget brings it nearer.

## How it showed
Six nodes shared 400 Mbit/s. One workflow with an event and an answer of 8 MB had no answer after 48 s, and its shard kept changing leaders. Quillmart's largest cart is well under that size.

## Cause
A Raft entry is sent whole, and heartbeats wait behind it on the link. If it takes longer than an election's timeout, the followers take their leader for dead.

## Attempts
A caller now waits longer before it sends a long message again, which cured it at 1 Gbit/s. Leaving out Raft's own repeats did not help at 400 Mbit/s. Sending an entry in pieces has not been tried.

## Test
`a_leader_keeps_its_place_while_a_long_entry_crosses_a_slow_link`, in `node/tests/protocols/long_messages.rs`, is expected to fail.
