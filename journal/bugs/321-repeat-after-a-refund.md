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

## A refund with no bar (open)
It was proposed to halt a workflow of a recovered shard whose first attempt gets a replayed response. That was not built, since it does not remove the cause. If the response to that attempt is lost, or its leader dies, the retry is replayed whether or not the request had been paid for before.
A program also names the header of a replay only for its refusals, and never for its success. And each honest repeat of a forgotten payment would wait for an operator, where today it is confirmed. `the_repeat_of_a_refunded_…` is expected to fail.
