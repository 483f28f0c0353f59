# 38. A cart stays frozen after its checkout was rejected

**This is still open, and no fix has been made.**

## How it showed
A checkout was answered `unavailable`, and the Checkout nodes were then cut off or killed. Every add to that cart got 504 until they were back, although all of the cart's replicas were up.

## Cause
The answer is final once the giving up is committed, but only the workflow's own shard can reopen the key.

## A direction
Store the seal's token with the rejection, so that a gateway can reopen the key too. Holding the answer back would hide the bug, and leave the cart as frozen as before.

## Test
`adds_go_on_in_a_partition_once_the_seal_has_been_rejected`, in `node/tests/protocols/known_issues.rs`, is expected to fail.
