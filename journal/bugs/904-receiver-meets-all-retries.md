# 904. A receiver that came back met every retry at once

## How it showed
After an outage, four shards used up the 20,000 descriptors of the service that their orders were waiting for.

## Cause
Retries may have three eighths of a window, which is thousands of places at each node. Clients' patience bounds other calls, but not those after an early answer.

## Fix
Such a service's retries begin with 64 places at a node, and gain four for each round that it answers. Each failure forgets a thousandth of the answers so far. Doubling each round was rejected on paper, since it fills the window within a second. So was halving at a failure, since a few calls that always fail would then slow all the others.

## Test
`a_receiver_that_comes_back_slow_gets_few_calls_at_once_and_more_as_it_answers`. Without the fix, the first round had all 1,000 calls.

## Cost
A backlog drains more slowly at first: 10,000 calls at one node take about 56 round trips.
