# 2330. Requests that waited pushed those in flight out of a gateway's memory

No answer was wrong.

## How it showed
Two simulated overloads failed once several changes had been merged: seed 7787 of `shop` kept 66% of its capacity, and 86% of the clients of program 900073 were prompt after a greedy one had left.
Both had been put down to how shards are shared ([92](92-surge-starves-some-requests.md), [91](91-busy-key-stays-in-debt.md)). But both gateways have 1 MiB, and they dropped 4,421 and 1,749 requests for memory.
In `shop`, a third of the restocks that had been sent got 504 in the middle of the surge, so the shard had worked for nothing.

## Cause
A full gateway drops from the more numerous of two kinds: the requests that are queued, and those that have been sent. Hundreds that waited for a slow service or a threshold counted as sent.
So the few that a shard was working on were as likely to go, and more so, since they were the newest and their keys were busier.

## Fix
Those that have been told to wait are a third kind (`Stage`, in `node/gateway/mod.rs`). Credits keep those in flight few.

| Capacity that `shop` keeps in a surge, % | 7001 | 7025 | 7091 | 7199 | 7253 | 7787 | 8657 | 8729 | 9863 | 10325 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 84 | 70 | 81 | 79 | 81 | 66 | 84 | 73 | 79 | 89 |
| With this alone | 95 | 93 | 97 | 78 | 98 | 90 | 92 | 92 | 99 | 100 |

## Test
`requests_keep_their_share_of_a_shard_that_workflows_use_too` and `requests_that_wait_do_not_keep_busy_keys_in_debt` failed before, and are unchanged.
`requests_that_were_told_to_wait_are_dropped_for_memory_before_those_in_flight` scripts the case. It was not run without the fix.

## Cost
A full gateway tells waiting clients 504 a little sooner. Their workflows go on.
