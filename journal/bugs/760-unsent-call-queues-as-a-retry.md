# 760. A call that never reached its service queued as a retry

## How it showed
The script of [bug 50](50-carts-held-before-the-provider-is-called.md) failed in 4 of 6 runs on a busy machine: one or two of 60 carts were frozen for 25 s before the provider had heard of their checkouts.

## Cause
The provider's queue of connections overflowed, 1,500 to 3,300 times in a run. Its first answers took 4 s, and until then every attempt counted as overdue after one second, and was abandoned for a newer.
Some had no connection yet. They became retries like the rest, of which there were over a thousand, and retries that no client awaits had 125 places.

We first suspected the new client for calls. The script had failed in the same way before that was written.

## Fix
- The host says whether an attempt was still unsent when it was abandoned. If all of a call's attempts were, and its workflow has holds, the next is a first attempt again. That holds for four attempts, after which the service is taken to be down.
  The leader remembers this beside the call's last failure, and brings a suspended workflow back for it.
- While the last retry at a service has resolved its call, retries have three eighths of the window, and not one.

The call is still in doubt after such an attempt, and still asks the clocks before the next. So a wrong report can change only the order of calls.

## Test
Two tests in `protocols/admission.rs`: `a_call_that_has_never_been_sent_…` and `retries_have_more_of_a_busy_window_…`.

## Cost
A service that leaves connections hanging gets up to four attempts at each call before they count as retries. New calls have five eighths of a window, and not seven, while a backlog of retries is succeeding.

## What was tried
At first the workflow itself remembered that its call was unsent. The script still failed in 3 of 6 runs.

Then a refused connection counted as unsent too. A refusal comes at once, so every checkout in an outage made four first attempts, and a workflow that queues for one stays in memory. The check's `rush` found a leader of 16 MiB at 95 MiB.
In the first 13 s of that rush the leader peaked at 71 and 84 MiB, and at 45 and 46 with no attempt counted as unsent. We first suspected the second allocator, but without that it peaked at 96 and 103.

## What is left
**The script still fails whenever its provider drops many connections.** On a busier machine, with 2,000 to 9,500 overflows a run, it failed 8 runs of 8.

A trial build also counted a request as unsent if none of it had been acknowledged, and logged each attempt. It failed 3 runs of 3, and was not kept. Of its 11 frozen carts:
- Four had a request that the provider's kernel had acknowledged and its program had not read. That cannot be told from one that hangs.
- Two had used up their four attempts, each abandoned after a second.
- Five had had fewer, all unsent. Their leaders had probably changed, or had no memory to bring them back.

Each abandoned attempt adds a connection to a queue that is full already. The next thing to try is to stop counting overdue attempts as room for new workflows while attempts go unsent.
