# 92. A surge leaves some kinds of request far less than their share

No answer was wrong, and the shards stayed fully used. The last part to be fixed was that [a request which waits for a workflow could be starved](#a-request-that-had-to-win-twice).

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
  But a leader of workflows is a caller too, and its steps never expire, so workflows can still triple their rate in a surge. In seed 7001 of `shop`, requests kept 65% in all. Most of that turned out to be [2330](2330-waiting-requests-push-out-those-in-flight.md).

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
`requests_keep_their_share_of_a_shard_that_rules_and_workflows_use_too` has the seeds of `limits.calm`, and passes. `requests_keep_their_share_of_a_shard_that_workflows_use_too` has ten seeds of `shop`, and passes.

## Cost
What a request of several steps gains, those of one step lose: in seed 24, `restock` keeps 55% and not 80%. No format changes.

## Review
Someone who had not written the ranks ran a scripted overload of twice a window's capacity for 20 s, with 100 clients that retried. Each was served at least six times.
By reading, a workflow's step at a node that also serves HTTP now has a smaller chance in a standing queue, until it is overdue.

## A further case
The last search of fresh seeds found one of 66 overload seeds of `chat`, 246678, that keeps 67% of the capacity, where 70% is asked. Two kinds of request fall to just over half of their rate, while the other two double.
A later search found 253337, which kept 64%. The example `seats` kept two thirds in many surges too.

**The cause was that each window shed a surge by itself.** A gateway has one window for a shard's replicas and one for each group's leader, all with the same grant, although they are the same three nodes.
In those seeds of `chat`, the one window of the replicas had to carry some seven times the requests of each leader's. So only it had a queue, and nearly every request for a leader was served.
In `seats` it was the other way round: the one leader's window was full, while confirmations, which ask the replicas, got through at five times their rate.

**The fix is in `caller/shedding.rs`.** While one side has a shrunken grant and a standing queue, a new request for the other takes a turn in that queue first, and no credit. Ranks then give both the same cut-off, as in DAGOR, with no change of protocol.
- A side is spared unless its requests have more than doubled since the other became overloaded. Otherwise a flood of reads would shed workflows that had no part in it.
- Leaders count as overloaded only if all of the shard's are, so one slow leader still binds only its own group.
- The replicas of a tier with an uncoordinated role never wait for its leaders, since workflows give way there.
- A request that has stored something does not wait again.

| Capacity kept, % | `chat` 246678 | 253337 | 500004, with one group | `seats`, four seeds | Quillmart 0, 6 and 24 |
| --- | --- | --- | --- | --- | --- |
| Before | 68 | 69 | 78 | Under 70 | 85, 90, 88 |
| Leaders' requests wait at the replicas | 100 | 100 | 78 | Not run | 85, 89, 91 |
| And the fix of 2330 | Not run | Not run | Not run | 67 to 70 | 85, 89, 91 |
| And replicas' requests wait at the leaders | 100 | Not run | 89 | 87 to 93 | 95, 94, 96 |

Then 194 seeds that had not been used, from 700002 on, were run before and after. The last exemption came afterwards, and was run only on those of `seats`, where it left 2 seeds that miss a target.

| | Surges | Least and mean kept before, % | After | Seeds that miss any target, before and after |
| --- | --- | --- | --- | --- |
| `seats` | 25 | 66, 77 | 77, 90 | 7, 4 |
| `chat` | 25 | 96, 99 | 100, 100 | 0, 0 |
| Quillmart | 6 | 82, 86 | 82, 95 | 0, 0 |
| `shop` | 6 | 79, 88 | 92, 94 | 0, 0 |
| `limits` | 9 | 88, 96 | 88, 93 | 0, 0 |
| `rules` | 9 | 56, 74 | 56, 74 | 1, 1 |
| `auction`, `ledger` and `poll` | 24 | 94, 98 | 94, 99 | 0, 0 |

**None of this has run on real processes.** It does nothing for [150](150-less-busy-keys-take-a-shard.md), where the keys share one window.

Our wrong guess was that the steps of `seats` lacked credits at the other role. With half of the grant, all of it or twice as much, its seeds kept 67 to 71%.
Sizing each window by its demand was not built: a grant of a few credits cannot be divided finely, and a request of two steps would lose at both.

`a_surge_of_chat_leaves_most_of_each_kind_of_request` and `a_surge_of_seats_leaves_most_of_its_capacity` pass, and `a_surge_is_shed_evenly_…` asks for 90%.

## A request that had to win twice
A confirmation in `seats` counts only if its reservation has been run too, and the two were ranked independently. It used to make up for that by not being shed, and then kept about two thirds of its rate, and at times under 30%.
After some changes of timing, seed 5 of the test `seats` kept 8 of 28 a second, and failed.

**The fix is in `caller/ranks.rs`.** A request draws its rank at the first queue that it meets, from the key that it asks for there and a period of 2 s of the wall clock, and keeps it. Requests about one key then win or lose together, at every gateway.
- It is the key of the first queue, and not of the first step, since every request might begin at one idle key. A request that meets no queue draws nothing.
- A key in debt is still ranked by id, or it would get all of a window or nothing. So is one that often waits for a turn in another window, which runs up no ordinary debt.
- Accounts are now hashed with the cluster's secret seed, and not the node's, so that gateways agree. Gateways whose clocks differ by 2 s do not, and are as they were before.
- Keys count only at a gateway where some request has waited at a threshold.

| Fresh seeds | Ranks by id | By key, always | By key, once a request has waited |
| --- | --- | --- | --- |
| `seats`, 24 surges from 800002: mean and least % that `confirm` keeps | 64, 36 | 108, 48 | 108, 48 |
| `seats`, 18 surges from 820000: the same | 64, 40 | Not run | 101, 53 |
| Those 18: mean % of the capacity | 91.1 | Not run | 95.6 |
| `poll`, 18 surges | 99.2 | Not run | 98.5 |
| Quillmart, 60 surges | 93.7 | 92.8 | The same figures as by id, in the 12 that were run |
| `rules`, whose keys are hot, 36 surges | 70.7 | 70.5 | The same figures as by id, in the 12 that were run |

Our wrong guess was that ranks by key would cost other programs nothing. Quillmart lost 0.9 points, with a standard error of 0.3, mostly in `add` and `remove`. The likely reason is that more of the carts that were checked out had lines. Hence the last condition.

`a_surge_of_seats_starves_no_kind_of_request` was expected to fail, and now passes. Seed 5 keeps 26 of 25. The period of 2 s is the only one that was tried.

**What it costs:** a client that retries at once about a quiet key may lose again for up to 2 s. A request still has to win twice if it waits for one about another key, or about a busy one. None of this has run on real processes.
