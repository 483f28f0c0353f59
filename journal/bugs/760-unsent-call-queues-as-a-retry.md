# 760. A call that never reached its service queued as a retry

## How it showed
The script of [bug 50](50-carts-held-before-the-provider-is-called.md) failed in 4 of 6 runs on a busy machine: one or two of 60 carts were frozen for 25 s before the provider had heard of their checkouts.

## Cause
The provider's queue of connections overflowed, 1,500 to 3,300 times in a run. Its first answers took 4 s, and until then every attempt counted as overdue after one second, and was abandoned for a newer.
Some had no connection yet. They became retries like the rest, of which there were over a thousand, and retries that no client awaits had 125 places.

We first suspected the new client for calls. The script had failed in the same way before that was written.

## Fix
- An attempt is *unsent* if the host stopped waiting while it had no connection, or while none of its request was acknowledged. It waits 3 s for each. A refusal does not count.
- If all of a call's attempts were unsent, and its workflow has holds, the next is made at once, as a first attempt. That holds for four attempts, after which the service is taken to be down.
  The leader remembers this beside the call's last failure, and queues a look at a suspended workflow for it.
- For 4 s after such an attempt its service is *backlogged*. No attempt is abandoned then. And no workflow is admitted that would call it with holds, while first attempts have more than an eighth of the window, besides as many as ended briskly in the last second.
- When the host abandons a call, it also ends one that has had no connection for half a second, at most once a second. So the node hears of a backlog before it has thrown away the connections that it has.
- A connection that is freed goes to the attempt that has waited longest. It used to go to the lowest id, so the same calls lost each time.
- While the last retry at a service has resolved its call, retries have three eighths of the window, and not one.

The call is still in doubt after such an attempt, and still asks the clocks before the next. So a wrong report can change only the order of calls.

## Test
Two tests in `protocols/admission.rs`: `a_call_that_has_never_been_sent_…` and `retries_have_more_of_a_busy_window_…`.

`protocols/full_backlog.rs` models the service. Without the rule for a backlog, a call took 11.6 s to reach one that takes few connections, and 292 keys were frozen behind a window of 32 at one that takes none.
Its first model counted rounds of the test as 10 ms, when they take up to 23, and so asked for more than the service could do. `calls/client/backlog_tests.rs` tests the host.

## Cost
A service that leaves connections hanging gets up to four attempts at each call before they count as retries. New calls have five eighths of a window, and not seven, while a backlog of retries is succeeding.

While a service is backlogged, more clients get 504 with nothing begun, as the table below shows. At a service that takes over a second and has many calls, one dead connection can hold back admission for 4 s.
A request that a network loses for 3 s is sent again, under its key, where it used to have 30 s.

## What was tried
At first the workflow itself remembered that its call was unsent. The script still failed in 3 of 6 runs.

Then a refused connection counted as unsent too. A refusal comes at once, so every checkout in an outage made four first attempts, and a workflow that queues for one stays in memory. The check's `rush` found a leader of 16 MiB at 95 MiB.
In the first 13 s of that rush the leader peaked at 71 and 84 MiB, and at 45 and 46 with no attempt counted as unsent. We first suspected the second allocator, but without that it peaked at 96 and 103.

With only the rules for first attempts and retries, the script still failed whenever its provider dropped many connections. On a busier machine, with 2,000 to 9,500 overflows a run, it failed 8 runs of 8.

A trial build also counted a request as unsent if none of it had been acknowledged, and logged each attempt. It failed 3 runs of 3, and was not kept. Of its 11 frozen carts:
- Four had a request that the provider's kernel had acknowledged and its program had not read. That cannot be told from one that hangs.
- Two had used up their four attempts, each abandoned after a second.
- Five had had fewer, all unsent. Their leaders had probably changed, or had no memory to bring them back.

Each abandoned attempt added a connection to a queue that was full already, and let in another workflow. And when refusals stopped counting as unsent, so had connections that timed out, which is just what a full queue gives.

Load alone overflows the queue only sometimes. So these runs had a copy of the script whose provider accepts at a fixed rate. The parts of the fix were not run one by one.

| Connections a second | | Longest freeze before the call, s | Overflows | Checkouts that reached the provider |
| --- | --- | --- | --- | --- |
| 150 | Before | 24, 11 | 6,660, 5,674 | 3,000, 2,419 |
| | After | 9, 7 | 2,253, 2,352 | 2,007, 1,970 |
| 300 | Before | 13, 22 | 2,749, 2,575 | 3,249, 3,188 |
| | After | 2, 2 | 328, 296 | 1,760, 1,752 |

## The limit
A burst of one window for each leader is admitted before any call can show a backlog. If the service cannot take that many calls in 10 s, the last of them wait longer.
