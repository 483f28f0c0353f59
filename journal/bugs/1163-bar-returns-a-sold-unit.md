# 1163. A bar put a sold unit on sale

## Who found it
Independent testing under stress: `stress/barred_checkout_returns_a_sold_unit`.

## How it showed
A checkout had paid for the only unit of an item in another shard. Its own shard was recovered from a replica that knew only that the take had begun. After the manual's steps, another shopper bought that unit.

## Cause
A barred workflow gave up its pending take, and released every part, since a recount was to follow. But only a held counter can be recounted.

## Fix
[Only a held counter releases such a take](../recounts.md). At any other it becomes a forgotten take. No take is released or given up before the bars are in either.

## Test
`a_barred_workflow_leaves_its_pending_take_to_an_operator_at_a_counter_that_is_not_held` and `a_workflow_releases_no_take_until_it_could_have_been_barred`.

## Cost
The take is listed only once its workflow has ended, so `reconcile takes` may be needed a second time.

**The tests, with the fix taken out.** The first fails if any counter releases the take.
