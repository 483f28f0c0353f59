# 153. Latency can still be over its target three seconds after a surge

**This is still open.** No answer is wrong. The cause is only partly established.

## How it showed
In half of [the runs of `surge` and `flood`](costs.md#a-surge), the p99 of the five seconds that begin 3 s after the surge was over 20 ms.

## Cause
We ran `bench/resilience.py 140000` ten more times, and read the nodes' metrics and their threads' CPU in each second. Four runs were of e0987a7, and six had the first fixes of [91](91-busy-key-stays-in-debt.md) and 92.

| The host kept the cores waiting for | Runs | Worst second of the surge | p99 from 3 s after it, ms |
| --- | --- | --- | --- |
| 1 to 2.5 s of the run | 2 surges | 112 and 113% | 7 and 9 |
| | 3 floods | 93 to 111% | 11, 26 and 31 |
| 24 to 110 s | 2 surges | 87 and 95% | 78 and 125 |
| | 3 floods | 64 to 78% | over 1% unanswered |

- **It is not 91.** In the quiet runs every shard granted all its credits from 3 s after the surge, and nothing queued for them.
- **The clients' retries use up most of the 3 s.** Each tries seven times, so some 500,000 attempts a second go on failing for over 2 s after the surge. In the quiet runs that ended within the third second, and with less CPU it ended in the fourth.
  A gateway cannot tell a retry from a new request, and serves both as fast as it can.
- **A busy host misses the target without any surge.** In those three floods the p99 was already 27 to 139 ms before it.
- **In a flood the gateways have no cores of their own**, because the scenario restarts them, and `becalm up` shares out cores only among the nodes that it started. In the two quiet floods that missed, they waited for a core a fifth of the time, in the seconds that were slow.
  We read the threads of one of them. Its two slow seconds had checkpoints under way, but so did two that were not slow.

[Later runs](../worst-moments.md#after-the-fixes-of-the-known-bugs) missed too, on a host that kept the cores waiting for only 2 and 6 s. Two more had a busy host. In one, a surge fell to 66% but had a p99 of 11 ms after it.
In the other, a flood, the overload came back twice, 4 and 7 s after its end. Checkpoints were under way, the gateways waited for a core up to two fifths of the time, and clients hung up and opened some 20,000 connections a second.

## What was tried
Checkpoints ask the kernel for slices of 20 ms, so we compared that with 1 ms, in three floods each. The host was so busy that all six missed by far, and nothing was learnt. The change was not kept.

## Test
`a_surge_of_impatient_clients_is_over_three_seconds_later`, in `sim-tests/tests/overload.rs`, is expected to fail. It shows the part that the retries play. The rest depends on the machine, so only the benchmark shows it.
