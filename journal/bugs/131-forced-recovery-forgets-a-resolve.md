# 131. A forced recovery forgets a `resolve`, and the call is made after all

**This is still open, and no fix has been tried.**

## How it showed
It was found by reading the fix of [bug 22](22-forced-recovery-reopens-a-paid-cart.md), and then scripted. A payment is stuck, and its provider has never received it. An operator resolves it as declined, and another checkout buys the cart.
Then two disks of the checkout's shard are lost, and it is recovered from a replica that had missed the `resolve`. The first payment is retried, and the cart is charged twice.

## Cause
A call that a recovered shard inherits is retried without confirming that its workflow still holds the key (`leader/workflow/forced_recovery.rs`). The argument was that a service gives its answer again. An operator's answer is not given again.

## A direction
Confirm the holds from before the recovery before every attempt. If one is lost, list the call as no longer retried, as is done for a call that the recovery itself committed.

- The confirmation must be part of the attempt, and not a state before it. Otherwise a response or a `resolve` that resumes a suspended workflow finds it confirming, and is dropped.
- A checkout that its provider declined in what was forgotten would then need an operator too, and no retry could be made while a replica of its key is down. Three tests in `steps_after_a_call.rs` expect otherwise.
- Marking a release that follows a `resolve` at the key's replicas would spare those declined checkouts, and would change the format.

Until then, if you have resolved calls since the surviving replica fell behind, keep the shard from reaching the service until you have resolved them again.

## Test
`a_call_that_an_operator_has_declined_is_not_made_after_another_has_paid`, in `protocols/forgotten_resolutions.rs`, is expected to fail.
