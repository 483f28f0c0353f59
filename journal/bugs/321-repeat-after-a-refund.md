# 321. A request that was sent again after its refund was confirmed with no money

## How it showed
It was found by reading. The procedure for a key in doubt said to refund the forgotten payment, and then to reopen the key. If the client sent its request again, that ran under its old idempotency key, the service repeated its old success, and the order was confirmed.

## Cause
A service's answer for a key does not change with a refund, and no command could keep a forgotten request from running.

## Fix
`becalm reconcile bar` stores that a request may not run. Its repeat is answered with 500 `abandoned`. One that is already waiting for the key stops before its next effect, and one that has begun its call is reported, so that it is not refunded.
The procedure now bars first, and refunds last. A recovered shard starts no repeat [until it is resumed](../the-hold.md). No node hears of a refund, so one that is made without a bar still has this outcome.

## Test
`a_request_that_is_barred_before_its_refund_…` and `a_repeat_that_already_waits_for_a_key_in_doubt_…`, in `protocols/reconciling.rs`.

## Cost
One stored key for each barred request, for ever, and the look-ups of [bug 320](320-recovered-stock-is-sold-twice.md#cost). A barred request that did pay is answered with 500, and is delivered by hand.

## A refund with no bar
It was proposed to halt a workflow of a recovered shard whose first attempt gets a replayed response. That was not built, since it does not remove the cause. If the response to that attempt is lost, or its leader dies, the retry is replayed whether or not the request had been paid for before.
A program also names the header of a replay only for its refusals, and never for its success. And each honest repeat of a forgotten payment would wait for an operator, where today it is confirmed. `the_repeat_of_a_refunded_…` is expected to fail.

## Why no system can do better
Take two runs. In both a request pays, a forced recovery forgets it whole, the operator resumes without barring it, and its client repeats it. In the first the payment stands, and in the second the operator has refunded it at the service.

1. The nodes have the same disks in both, since a refund is made outside the cluster.
2. They get the same messages. A service answers an idempotency key as it did the first time, and a program has no other call by which to ask.
3. So they give the same answer, and it must be right in the first run. There the customer has paid, and the order must be confirmed.

To refuse in both would need the repeat to be told from a new request, of which no disk has a trace either. Only a service's word that it has replayed its answer could do that, and a retry of a new request gets that word too, once its first response is lost.
To stop every request of a shard that was ever recovered is the hold itself, without an end. The difference is only in the operator's records, and a bar is how those reach the cluster.

So the product insists on them. A recovered shard starts no request until it is resumed, and `resume` refuses until `bar` has had a file, after the quiet time. Its refusal, `reconcile list` and `bar` each say to refund nothing that is not barred or answered, and so does a warning when that file is waived.
No node can speak at the moment of the repeat, by the same argument. The tests are `the_repeat_of_a_forgotten_payment_is_confirmed_only_if_…`, and those of `runbook.rs` and `restoring.rs`.
