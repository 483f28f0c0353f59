# 92. A surge leaves some kinds of request far less than their share

**Part of this is still open**: workflows can take a shard from requests. No answer is wrong, and the shards stay fully used.

## How it showed
In the simulator's surges, each kind of request must keep 30% of its rate, and all together 70%, counting none for more than its rate before.

| Seeds | What is kept |
| --- | --- |
| `oddments` 0, 12 and 18 | `mark`, which has four steps, keeps under a quarter. |
| Quillmart 24 | `item`, which has two, keeps 29 to 31%. In sixteen other surges it keeps 37% or more. |
| `limits.calm` 11 and 59 | 65 to 69% in all, although more requests are answered than before the surge. |

## Cause
There were three.
- A request queued anew at each step, and a surge lets only some through at each.
- A key had one debt for its replicas and for its leader. The first three steps of `mark` put its key in debt, and its fourth then waited behind every new workflow at that leader.
- A shard grants the same credits to each caller, whatever it stands for. In `limits.calm` most of them went to the rules of eight replicas, which [152](152-revived-shard-stays-slow.md) has cured: its two seeds now keep over 70%.
  But a leader of workflows is a caller too, and its steps never expire, so workflows can still triple their rate in a surge. In seed 7001 of `shop`, requests keep 65% in all. **That is open.**

## Fix
Each request has one of 16 ranks, the same at all of its steps, as in DAGOR. Where a standing queue would serve its newest entry, it serves the best rank that came within 50 ms of that one (`flow_control/queue.rs`).
Resends, workflows' steps and rules have no rank, and are served as before. What a key asks of its leader now has a debt of its own.

In Quillmart's seed 24, `item` keeps 65% of its rate, and not 33%. In `oddments` 0, 12 and 18, `mark` keeps all of its rate.

## What was tried
- Putting every later step first starves the requests that have only that step ([an earlier attempt](../simulating-overload.md#a-wrong-guess)). So does putting every second one first: `restock` fell to 11%.
- Ranks alone left `mark` with a third of its rate, and separate debts alone left `item` with 30%.
- When ranks counted among all entries, the backlog of a surge held up the newcomers after it, and `seeds_that_once_collapsed` failed.
- Ranks do nothing for `limits.calm`, since each caller has a queue of its own. DAGOR has the receiver tell all its callers one worst rank, which needs a change of protocol, and a workflow would have to be refused for a shard that it has yet to use. That has not been tried.
- Counting a leader's steps as half a caller at a shard that is short raised `shop` 7001 to 77%, and none of 71 other seeds failed. It was left out because it only moves the boundary: the workflows of `limits.calm` 59 still tripled their rate, even with a third.
  With a sixth, and settlements held back too, two of five surges did not end with their cause.

## Test
These are in `sim-tests/tests/overload.rs`. `a_request_of_several_steps_keeps_its_share_in_a_surge` was expected to fail, and now passes. `a_request_that_has_passed_one_queue_is_not_lost_in_the_next` asks that `item` keep half of its rate.
`requests_keep_their_share_of_a_shard_that_rules_and_workflows_use_too` has the seeds of `limits.calm`, and passes. `requests_keep_their_share_of_a_shard_that_workflows_use_too` has seeds 7001 and 7025 of `shop`, and is expected to fail.

## Cost
What a request of several steps gains, those of one step lose: in seed 24, `restock` keeps 55% and not 80%. No format changes.

## Review
Someone who had not written the ranks ran a scripted overload of twice a window's capacity for 20 s, with 100 clients that retried. Each was served at least six times.
By reading, a workflow's step at a node that also serves HTTP now has a smaller chance in a standing queue, until it is overdue.

## A further case
The last search of fresh seeds found one of 66 overload seeds of `chat`, 246678, that keeps 67% of the capacity, where 70% is asked. Two kinds of request fall to just over half of their rate, while the other two double.
A later search found 253337, which keeps 64%. It is filed here for its symptom: its cause is unknown, and no fix has been tried. `a_surge_of_chat_leaves_most_of_each_kind_of_request`, in `sim-tests/tests/overload.rs`, is expected to fail.
