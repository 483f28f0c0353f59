# Measuring the worst moments

`bench/resilience.py` plays a slow provider, surges, sudden load and failing machines, and judges each. [Its table](../bench/README.md#the-worst-moments)
says what must hold. This says how that is measured, and where we stood before and after [one flow control](flow-control.md).

## Decisions
- **The last attempt waits.** Impatient clients "hang up and try again, up to 6 times". If the seventh attempt hung up too, 1.8% of payments would outlast
  their checkout's attempts, those checkouts would be infinitely slow, and no service could pass. Duplicates wait too. In a surge they are the witnesses
  that no answer is later than the contract allows.
- **The provider's time** is the longer of how long it kept callers waiting, and how long it took to decide. It used to be only the first, which
  forgot a call that the service had hung up on. The two differ only then.
- **Checkouts have resumed** when nine in ten of those that begin in a twentieth of a second are within their limit again, and none of the rest of the allowed time
  says otherwise. `unavailable` counts as infinitely slow. A client that was refused stays away for a second, so how long the unlucky ones
  waited is shown apart, as `worst_ms`. From the end of the allowed time, through the node's return, at most 1% may be over the limit.
- **No request is excused.** The generator usually sets aside those whose gateway was silent during a fault. These scenarios pass `--gateways-stay-up`.
- **A rolling restart may fail no attempt**, even if a retry would have succeeded. A refused connection is not an attempt, as behind a balancer.
- **Disk trouble is simulated**, by a library that is preloaded into the node, on real machines too. A write and its sync take 100 ms. A disk that is really capped at 20
  operations a second takes several more for a sync. **The power cut is `kill -9`**, so the page cache survives. The traffic starts when every gateway says that it is healthy, or about
  3 s later on many machines, where the generators must first meet.

## The generator's own limits
Hanging up and dialling again is by far its dearest work. Two things made it the limit in a surge, and both are mended:

- When it fell behind, it served its queue before new arrivals. They came up to 10 s late, so the surge went on long after its end. Now arrivals join the queue on time,
  and time in which the queue waits for the thread, and not for a connection, is reported as lag.
- 16,000 connections to one gateway are over half of the ports between two addresses, and from there Linux searches at length for each new one. This is probably the stall
  that [we met before](real-machines.md#overload-on-twelve). On loopback it now dials from 254 addresses.

## Before, on twelve machines
`83db6c3` on one-core virtual machines, with `batch_ms = 3` and the limits for a slow network; [single runs](../bench/results/resilience-machines-before.json). The rate is 12,000/s, which passed one 20 s trial of two; 20,000/s missed by far.
That is half of what [such machines passed before](real-machines.md): the hosts took a fifth of the gateways' time, and the tunnels most of the rest.
Clients had 4,000 connections to each gateway, or 16,000 in the flood. No run broke a promise.

| scenario | verdict | |
| --- | --- | --- |
| `slow-provider` | pass | 0.3 resends a request, at only 6,000/s |
| `surge` | miss | 9% answered in the worst second, 37,571 late answers, and no recovery in 8 s |
| `flood` | miss | Nothing answered in the worst second, 206,213 late answers, and no recovery |
| `flood`, behind HAProxy | miss | On another twelve, which passed 24,000/s: 78% in the worst second, 27,702 late answers, and no recovery in 8 s |
| `step`, `step-after-fill` | pass | |
| `step-after-power-cut` | miss | Stock reads had a p99 of 106 ms |
| `leader-killed` | miss | Checkouts resumed after 1.4 s (their leader) and 1.1 s (the stock's) |
| `leader-paused` | pass | 1.2 s and 0.8 s |
| `leader-cut-off` | miss | 1.6 s and 1.0 s |
| `leader-disk-full` | miss | Not while the checkout leader's disk was full. The stock leader's did no harm |
| `leader-disk-slow` | miss | Not while either disk was slow |
| `checkouts-stop` | pass | |
| `rolling-restart` | miss | One attempt failed, and p99 was 326 ms for stock reads and 1 s for checkouts |

Adds and views kept their limits through every failure of a leader.

The flood behind HAProxy was tried four times. The first is the wrong guess below. With 600 connections to each gateway and a queue of 100 ms, 13% was answered while each
generator and its HAProxy shared four cores, so the table's run gave them eight, on new machines. Even so we do not know how many of its late answers were HAProxy's own: about 340,000 attempts a second were refused.
Before we had measured those machines' rate, they carried all of a flood of 36,000/s through HAProxy, though without it a step to 34,000/s collapsed. **Measure the passing rate anew on each set of machines.**

## After, on twelve machines
`f2c1655`, set up as before, on new machines; [every run](../bench/results/resilience-machines-after.json). The rate is again 12,000/s, which again passed one 20 s trial of two. The other had a stall
of 0.6 s, whose cause we did not find. At 18,000/s adds had a p99 of 155 ms, and 24,000/s missed by far. Such machines differ by a factor of two, so this does not show whether the passing rate has changed.
Eleven scenarios of fourteen pass, where five did. No run broke a promise.

| scenario | before | after | |
| --- | --- | --- | --- |
| `slow-provider` | pass | pass | 0.1 resends a request, at 6,000/s |
| `surge` | miss | **miss** | 114% answered in the worst second, but 21,172 late answers. The limits held again after 5 s, not 3 |
| `flood` | miss | **miss** | 24% in the worst second, and 159,793 late answers. The limits held again after 7 s |
| `flood`, behind HAProxy | miss | **miss** | 112% in the worst second, and no late answer. But p99 was still about 190 ms when the run ended, 8 s after the flood |
| `step`, `step-after-fill` | pass | pass | p99 was 58 and 61 ms |
| `step-after-power-cut` | miss | pass | p99 was 58 ms |
| `leader-killed` | miss | pass | Checkouts never left their limit, which is 400 ms on a slow network. New leaders came after 53 ms (theirs) and 81 ms (the stock's) |
| `leader-paused` | pass | pass | Checkouts resumed after 1.0 s and 0.8 s |
| `leader-cut-off` | miss | pass | 1.31 s and 1.48 s, of the 1.5 s allowed. Another run could well miss |
| `leader-disk-full` | miss | pass | Checkouts never left their limit |
| `leader-disk-slow` | miss | pass | 0.6 s for each |
| `checkouts-stop` | pass | pass | No add failed |
| `rolling-restart` | miss | pass | No attempt failed. p99 was 48 ms, and 122 ms for checkouts |

To learn where the late answers wait, we played `surge` and `flood` once more, with a probe that opened 20 connections a second and viewed a cart on each. Both missed again, and the worst seconds
were 78% and 20%, so **the surge's 80% is not safe either**.

- **Late answers wait to connect.** The generator's clock starts before it connects, and an overloaded gateway ignores new connections. In the surge, 234 of the probe's 511 requests took over 2 s in all, and 3 more never connected.
  In the flood it was 319 and 68, of 510. Yet none took over 1.1 s in the surge, or 1.4 s in the flood, once it was connected. The client waits all the same, so these remain misses.
- **The gateway gets about a seventh of its machine** in either overload. The host takes three tenths, and the kernel and the tunnel take the rest, so ignoring a connection is far from free here.
  Nearly all of the flood's 55,000 refused attempts a second never connected: the gateway that we watched refused only about 500 a second itself.
- **The clients' retries outlast the surge**, and keep the gateways full for several seconds more.
- **Behind HAProxy, the gateways' machines stayed fully busy** after the retries had ended, with a median of 60 ms at a rate that had taken 12 ms before. [HAProxy had probably stopped reusing its connections](bugs/76-balancer-stops-reusing-connections.md).

## After, on 8 cores of a slow host
`a8cb1f3`, with `RATE` set to 160,000, which that kind of machine had passed before; [single runs](../bench/results/resilience-slow-host.json). **That was a mistake: the rate was not measured first.** Straight afterwards, 112,000/s cost
59 µs a request there, where it usually costs under 50, and its p99 was 14.5 ms. So these ran much nearer to the limit than 70%, and the steps beyond it. Two of thirteen passed. No run broke a promise.

| scenario | verdict | |
| --- | --- | --- |
| `slow-provider` | pass | At 80,000/s: p99 of 15.7 ms, and 96 ms for checkouts; 0.1 resends a request |
| `checkouts-stop` | pass | No add failed |
| `surge`, `flood` | miss | 87% and 89% of 160,000/s answered in the worst second, but about 160,000 late answers each, and no recovery in 3 s |
| `step`, `step-after-fill`, `step-after-power-cut` | miss | p99 of 475 ms, of 58 ms, and not all answered |
| `leader-killed` | miss | Checkouts resumed after 390 ms (their leader) and 58 ms (the stock's) |
| `leader-paused`, `leader-cut-off` | miss | 1.51 s and 1.17 s; 1.74 s and 1.22 s |
| `leader-disk-full`, `leader-disk-slow` | miss | Checkouts resumed within 1.2 s, but adds and views had a p99 of 36 to 42 ms |
| `rolling-restart` | miss | 100,028 attempts failed. With one node away the rest were overloaded |

They do show something: **just past its limit, a gateway's tail jumps to a second.** It stops accepting, and clients that open more connections because they are waiting are refused after 0.9 s, or wait for their kernel to try again.

## After, on 8 cores of a quiet host
`8d9b00b`, in single runs. `RATE` was 160,000, which passed a short trial just before; no higher rate was tried. Seven of thirteen passed, and no run broke a promise.

| scenario | verdict | |
| --- | --- | --- |
| `slow-provider` | pass | p99 of 7.6 ms, and 77 ms for checkouts; 0.1 resends a request |
| `surge` | **miss** | 103% answered in the worst second, and within the limits 3 s after it, but 159,024 late answers |
| `flood` | **miss** | 81% in the worst second, 171,234 late answers, and a p99 of 553 ms 3 s after it |
| `step`, `step-after-power-cut` | pass | p99 of 12.5 and 13.9 ms |
| `step-after-fill` | **miss** | p99 of 52 ms. The cause is not known |
| `leader-killed` | **miss** | Checkouts resumed after 329 ms (their leader) and 128 ms (the stock's) |
| `leader-paused` | **miss** | 1.52 s and 1.29 s |
| `leader-cut-off`, `leader-disk-full`, `leader-disk-slow` | pass | 1.38 s, 0.36 s and 0.85 s at most |
| `checkouts-stop` | pass | No add failed |
| `rolling-restart` | **miss** | One attempt failed, for a cause that is not known. The latencies held |

Of [twelve attacks](../bench/results/attacks.json), in short runs beside 80,000/s, eleven passed, the provider that hangs among them, and no node went over its budget. `reminders` missed, with a p99 of 293 ms for checkouts and 86 ms for stock reads.
The flash sale missed at 152,000/s in its one full-length run, on a host that was in a slow spell: over 1% of requests got no final answer.

## After the fixes of the known bugs
`d1c680b`, with `RATE` at 140,000, in single runs on 8 cores of a quiet host. The two that cut links ran on `ece06e1`. Nine of thirteen passed, and no checked history broke a promise.

| scenario | verdict | |
| --- | --- | --- |
| `slow-provider` | pass | p99 of 7.8 ms, and 75 ms for checkouts; 0.1 resends a request |
| `surge` | **miss** | 109% in the worst second and no late answer, but stock reads had a p99 of 22 ms 3 s after it ([153](bugs/153-latency-after-a-surge.md)) |
| `flood` | **miss** | 100% in the worst second and no late answer, but over 1% were unanswered 3 s after it (153) |
| `step`, `step-after-fill`, `step-after-power-cut` | pass | p99 of 13.8, 10.8 and 17.4 ms |
| `leader-killed` | pass | Checkouts resumed after 222 ms (their leader) and 132 ms (the stock's) |
| `leader-paused` | pass | 1.43 s and 1.05 s |
| `leader-cut-off` | **miss** | 1.71 s and 1.06 s ([155](bugs/155-checkouts-resume-late-under-load.md)) |
| `leader-disk-full`, `leader-disk-slow` | pass | 0.31 s and 0.94 s at most |
| `checkouts-stop` | pass | No add failed |
| `rolling-restart` | **miss** | One attempt failed, which [67](bugs/67-draining-gateway-breaks-requests.md) would explain, though it was not traced. p99 was 22 ms, and 107 ms for checkouts |

## Wrong guesses
- **"Any bounded pool will do."** With 2,000 connections to each gateway and a queue of 1 s, HAProxy passed on requests whose clients had left, and under a quarter of the passing rate was answered.
  The pool and the queue together must be shorter than the clients' patience.
- **"The next machine will see the last one go down."** One missed it, and the rolling restart stopped there. Each now signs a cart when its node is back.
