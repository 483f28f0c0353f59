# 75. In a surge, new connections crowd out answers

## How it showed
After [the fix of bug 53](53-busy-gateway-answers-late.md), the `surge` of `bench/resilience.py` had no late answers. But its worst second fell from 125% of the rate to 64%, and answers went on for up to 24 s after the traffic should have ended.

## Cause
There were two, which we separated by fixing one at a time, and by reading the kernel's counters of connections.

**The gateways spent their time on connections that came to nothing.** They accepted up to 128 in each iteration and thousands whenever the backlog was half full, however much work was waiting.
A standing queue is served newest first, so most of those clients were never served. They hung up after 300 ms and dialled again. Four gateways opened about 57,000 connections a second, and gave 125,000 answers where they can give 200,000.

**The generator prolonged the surge.** While its queue was empty it took only 64 arrivals in a turn of its loop, but sent any number of retries. A refused connection is free again at once, so the queue stayed empty, the turns grew long,
and arrivals fell up to 20 s behind their schedule. It also read few replies in each turn. Before gateways refused connections, its pool had filled instead.

| Single runs | Worst second | Traffic that should end at 32 s ended at | p99 from 3 s after the surge |
| --- | --- | --- | --- |
| Neither fixed | 57% | 39 s | over 1% unanswered |
| Only the generator | 66% | 32 s | 426 ms |
| Both (median of three) | 104% | 32 s | 11 ms |

So refusals and redials were not a state that sustained itself. The gateways lost the throughput, and the generator made most of the long tail.

## Fix
A token bucket rations the connections that displace other work (`http/accepting.rs`). It holds a backlog's worth, so one crowd is served whole. It earns 2,000 a second, and a hundred times as fast while the thread is idle.
- A connection costs a token if it is accepted while work is left over, or with a long backlog, or is reset there. One whose client leaves with all its answers gives a token back.
- A backlog is long once it has more than the tokens would pay for, and over 512. The gateway takes it in for as long as it shrinks, since it would otherwise overflow meanwhile.
- A gateway that has stopped listening goes on refusing until it is out of debt, or for 0.9 s.

The generator now queues the retries that a turn has no time for, and then takes every arrival on schedule. The workload and the targets are unchanged.

These attempts failed.
- Accepting only 8 connections in an iteration, or 1, gave 69% and 74%. The whole backlog was still taken in.
- Listening again as soon as the queue was empty gave 67% to 100%. A fully used thread's queue is often empty for a moment.
- Without the refund, clients that open a connection for each request got a fifth fewer answers than before, and their overload did not end. With it they get as many as before.

## Test
`http/tests/surges.rs` holds the server's clock. Three of its tests fail without the bucket, and `clients_that_hang_up_once_they_are_answered_are_not_rationed` without the refund.
The generator's is `retries_that_one_turn_has_no_time_for_are_queued_even_if_every_connection_is_refused`, which fails without its fix. [The runs of `surge` and `flood`](costs.md#a-surge) have no late answer and keep over 80% in every second.

## Cost
In a lasting overload most new connections are refused, and a few are reset after their clients have sent a request, which is never read. One client that keeps the thread busy and abandons 2,000 connections a second
can bring that about for all newcomers, where it took about ten times as many. Open connections, such as a balancer's, are not affected. That is reasoned, and not measured.

A refusal takes no time, so impatient clients dial far more often than when their attempts were ignored. The generator's 20 threads make 500,000 attempts a second and cannot keep up, so the benchmark says "unsure" at best.

## Review
An independent review found one flaw, which is fixed. A gateway listened again after 0.9 s even if it was still in debt, and the debt could grow with each spell. While the gateway stayed behind, a short backlog was then
neither accepted nor refused until all of that was paid, so a newcomer could wait for many seconds with no answer. What is left of a debt is now written off when the gateway listens again.
`a_server_that_listens_again_leaves_no_newcomer_waiting_for_its_debt_to_be_paid` failed before. The surge was not run again after this change.

A drain serves a backlog that was waiting for tokens (`a_drain_serves_a_backlog_that_was_waiting_for_tokens`). By reading, a gateway that is not draining always listens again within 0.9 s,
one with idle time refills its bucket in some 40 ms, and the admin port has a bucket of its own. A check of `/healthz` can be refused like any newcomer, so the manual's section on HAProxy now says so too.

Some of the new tests depended on the machine's speed: if the process was stopped for a second, the kernel reported that wait, and a request was late. In `surges.rs` the clock now starts at zero, where nothing can have waited.
The test of refunds then passed without them, so it now requires every hundred newcomers to be accepted in one iteration, and fails without refunds again. Those tests pass in a process that is stopped for 1.2 s after every 0.3 s or so.

Someone who had not written the writing off of the debt read it, and found no flaw: whatever runs up a debt also stops the listening, so a gateway that listens has none. Its price is that a flood which overdraws the bucket
can get a whole backlog in after every 0.9 s of refusing, which may be more than 2,000 connections a second. They ran the tests in `http/tests/surges.rs`, and no surge on real processes.
