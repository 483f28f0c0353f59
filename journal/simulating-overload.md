# Simulating overload

**The problem.** In the simulator work took no time, so it could not see a collapse. Every one so far was found in a benchmark, on a noisy machine, and could not be replayed.

## The choice
Ordinary seeds only gained what reaches the new code: clients hang up, and nodes are told of long delays, so that their windows shrink.

An *overload scenario* (`--overload`) is a second kind of seed. Each node is one processor, and pays for every request, refusal, message, packet and byte
([cpu.rs](../crates/tools/sim/src/world/cpu.rs)). It takes its input in batches, and its effects leave when the batch is done. The proportions are those of a real machine, but a storage node is 300 times slower,
so Quillmart's capacity is about 1,200 requests a second. The runtime's timeouts are not scaled. A seed has 4,000 to 60,000 requests, and takes one to five seconds.

The capacity is measured in each seed, by 48 clients in a closed loop. Then open-loop clients send 40% of it for nine seconds, and from the first to the fifth there is trouble.
The [judgement](../crates/tools/sim/src/oracle/overload.rs) asks for:
- 70% of the capacity during a surge of three times as much, and some of every kind of request;
- prompt answers for 90% of the clients that have no need of the slow service, the slow shard or the greedy client's keys, and for 90% of all three seconds after the trouble;
- no answer after its time limit, at most one resend for each request, and at most 1.5 times the budget of memory.

The usual oracle judges every answer as well. The limits were [calibrated after seeds had failed](test-changes.md#calibrating-the-overload-scenarios).

## Before and after
Quillmart, with ten seeds of each trouble. "Before" is the runtime with its 28 limiters, under the scenarios' first form.

| Trouble | Failed before | Goodput | Resends a request | Failed after | Goodput | Resends a request |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Surge | 10 | 7 to 27% | 1.0 to 5.0 | 0 | 87 to 95% | up to 0.02 |
| Surge and slow service | 10 | 9 to 32% | 0.5 to 4.8 | 0 | 80 to 99% | up to 0.07 |
| Slow service | 0 | | 0.3 to 0.8 | 0 | | up to 0.04 |
| Greedy client | 8 of 8 | | 2.1 to 5.9 | 0 | | up to 0.03 |
| Slow shard | 3 | | 0.4 to 1.1 | 0 | | up to 0.37 |
| Dead shard | 1 | | 0.2 to 1.8 | 0 | | up to 0.12 |

Before, no surge was over three seconds after it ended. No answer was late in either. The figures under "after" were taken before the last fix below.

## What it found
These were in the first version of the credits. `seeds_that_once_collapsed` has a seed for each.
- **Merges flooded a leader.** They go to every replica, but only the middle grant held them back, and a leader is the busiest of its shard. The window is now no larger than any leader's grant.
  The price is that a leader with a slow processor slows its shard's merges.
- **A long queue pushed sent requests out of memory**, so the work spent on them was lost. Of the queued and the sent, the more numerous now go first.
- **Workflows were admitted faster than they finished**, since `Waiting` gave a gateway its credits back while the leader's own steps were queued. It is now withheld then, until the gateway asks again.
- **Every workflow fell behind every read**, since it added eight times as much to its key's debt when it queued. Ordinary work now counts alike.
- **A silent shard was sent a full window at each timeout**, and so had more to do each time that it spoke. A timeout now shrinks the window to its least, until the next packet.
- **A greedy client shrank the grant for everyone.** With half a window and a short round trip it set the pace, and a leader's requests, which take longer, had no room. Those deep in debt now get an eighth.

An ordinary seed of `oddments`, 104181, had failed "requests finish". A few requests at a threshold held a gateway's whole bulkhead for 9.5 s each, and 1,164 attempts were refused while 21 got in. The bulkheads are gone, and it passes.

## A wrong guess
A request with two steps loses in a queue twice. Putting later steps first only moved the starvation: stock reads recovered, and restocks, which share their second window, fell to 6%.

## What still fails
[These have since been diagnosed](bugs/faults-of-the-tests.md), and some of the causes below were wrong.

Of 120 seeds for each of the seven examples, 6 failed while a request of several steps had to keep only 20% of its rate. The limit is [30% again](test-changes.md#looser-or-eased-after-a-failure),
and of the first 60 seeds of five examples, `auction` 24 and 47 now fail as well.

| Seeds | What | Cause |
| --- | --- | --- |
| `auction` 42, 53, 54, 89 | In a surge, `bid` keeps 17 to 20% of its rate | It has two steps in one window. Giving each request one random rank for all its steps, as DAGOR does, might cure it. |
| `auction` 30 | Only 85% are prompt three seconds after a surge | Not found. |
| `ledger` 98 | 1.4 resends for each request, beside a slow shard | Not found. Probably the leases of workflows that wait for that shard. |

Seeds 0 to 29 of fifteen programs were run again at `d1c680b`. None failed for Quillmart, `poll`, `seats`, `chat`, `auction`, `ledger`, `shop`, `closes` or `several_keys`. The others became known issues.

| Program | Failed, of 30 | Bug |
| --- | ---: | --- |
| `limits.calm` | 1 | [92](bugs/92-surge-starves-some-requests.md) |
| `rules` | 11 | [150](bugs/150-less-busy-keys-take-a-shard.md) |
| `oddments`, `corners`, `late_faults` | 25, 12 and 1 | [151](bugs/151-waiting-workflows-fill-a-shard.md) |
| `reach` | 1, and none of 56 more | [152](bugs/152-revived-shard-stays-slow.md) |

## What it does not show
- The edge. Gateways are made fast enough to refuse the whole surge, there are no fronts, and the queue before a gateway is a model of the server's. So a late answer is unlikely here.
- A workflow's own code and a rule's cost nothing, beyond their messages and their log.
- One credit is far more of a node's capacity than it really is, and a lease of one second is far shorter.
- A program whose requests get dearer as its keys grow has no steady capacity, and one whose every request waits for the slow service renews its leases more than once. Either may fail without a fault.
