# 59. Floods of `/healthz` or `/metrics` stop a shard

## How it showed
One connection to each front asked for `/healthz` 30,000 times a second, and 7% of the adds through another gateway were acknowledged. Beside a flood of `/metrics` at the replicas' admin ports, 23% were.

## Cause
Each `/healthz` built a whole `Status`, which adds up 2 MiB of digests. Each `/metrics` was rendered afresh, 256 to an iteration. Both ran on the thread that serves the shard, whose iterations grew so long that it withdrew its credits.

## Fix
`Node::is_ready` answers `/healthz` and `/ready` without a status. The page of metrics is rendered once in an iteration. And the admin port is served 16 requests in an iteration, whatever they are.
Nothing is kept between iterations, so no answer is stale.

## Test
`anyone_may_ask_whether_a_front_is_ready_without_a_status_being_made` reads the new counter `becalm_statuses_total`, and fails if `/healthz` makes a status. `a_server_with_a_small_part_of_each_iteration_keeps_to_it` tests the limit.
That the page is rendered only once has no test of its own. In both reproductions all of the adds are now acknowledged.

## Cost
Reasoned: during a flood of the admin port, an operator's request waits for more iterations. A flood of `/metrics` can still cost one status in each iteration.

## Review
An independent review found that a flood of connections, and not of requests, still got past the admin port's limit. [That is fixed](53-busy-gateway-answers-late.md#review).
