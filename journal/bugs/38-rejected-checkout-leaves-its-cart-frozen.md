# 38. A cart stays frozen after its checkout was rejected

## How it showed
A checkout was answered `unavailable`, and the Checkout nodes were then cut off or killed. Every add to that cart got 504 until they were back, although all of the cart's replicas were up.

## Cause
The answer is final once the giving up is committed, but only the workflow's own shard could reopen the key.

## Fix
The fences of the seals that gave up are stored with the answer, and go to every gateway that tells it. That gateway probes and reopens each key as the leader does, until a majority has it (`node/reopenings.rs`).
Holding the answer back would have hidden the bug, and left the cart as frozen as before.

**What no rule can do.** The Checkout nodes and every gateway that told the answer may all be gone, or be cut off from the cart. Its replicas are then in the very state in which a seal that succeeded, and was paid for, would have left them.
So they must stay frozen until one of those nodes is back, or the client asks another gateway that reaches both.
A tester of the core showed that on real processes, four times of four, by restarting the gateway. This file had called the bug fixed, but that case breaks a promise, so it is a known issue.

## Test
`a_key_is_reopened_although_all_who_knew_of_the_rejection_are_gone` is expected to fail.
`protocols/rejections.rs`. The three tests in which the gateway must reopen the key failed before. `verify/models/seal.rs` has the gateway's reopening, and finds a wrong answer if it does not probe, or hears too early.

## Cost
Each telling of such an answer costs a probe and a reopening, and every stored answer one byte. A gateway keeps a sixty-fourth of its `memory` for reopenings that wait, and forgets the oldest beyond that, which leaves them to the leader.
The format changes. These are reasoned, and not measured.

## Review
Review on paper found that a forced recovery may forget the giving up, and complete the seal under the token that a gateway still has. That gateway would then lift a hold which is being paid for.
Its reopening now names the deciding shard's incarnations, and a replica that knows one to have ended refuses it. `a_gateway_does_not_reopen_a_key_on_the_word_of_a_shard_…` fails without that.

In the random schedules of [bug 35's review](35-dead-shard-stops-all-checkouts.md#review), gateways reopened keys three or four times a seed, and no reopening lifted a later hold or lost an add.
