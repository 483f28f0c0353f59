# What the fixes cost

`08985fa`, from before the fixes, took turns with a later commit on an otherwise idle machine of 32 cores, an EPYC virtual machine. The service had 8 of them.
Each figure is the median of three runs, with their range.

## The standard traffic
These runs are **much shorter than the workload asks**, so they compare two commits and establish no passing rate. None broke a promise.

```sh
short="bench/compare.py --system becalm --carts 400000 --items 50000 --warm-up 4 --seconds 12"
$short --rate 100000 140000 160000
$short --rate 160000 --http2 16 --threads 8
```

| rate | commit | passed | CPU µs a request | of which gateways | median, ms | p99, ms | checkout p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000/s | `08985fa` | 3 | 53.9 (53.2–56.4) | 20.3 (19.4–22.2) | 3.6 (3.5–3.7) | 5.7 (5.6–6.0) | 25 (23–26) |
| | `def49f6` | 3 | 55.6 (52.0–57.9) | 22.1 (19.1–23.6) | 3.7 (3.5–3.9) | 6.0 (5.5–6.1) | 24 (19–28) |
| 140,000/s | `08985fa` | 2 | 44.5 (44.2–49.4) | 20.3 (20.2–23.5) | 4.2 (4.1–5.3) | 7.7 (7.6–18) | 35 (33–71) |
| | `83ac87c` | 3 | 46.0 (43.9–47.3) | 21.1 (19.9–22.0) | 4.4 (4.0–4.8) | 9.7 (6.7–11) | 42 (28–49) |
| 160,000/s | `08985fa` | 2 | 42.1 (41.6–42.6) | 20.4 (19.8–21.8) | 5.1 (4.7–5.8) | 13 (10–49) | 50 (46–120) |
| | `def49f6` | 1 | 43.3 (40.5–43.7) | 22.0 (19.2–22.2) | 6.4 (4.4–6.5) | 56 (10–64) | 110 (37–166) |
| 160,000/s, HTTP/2 | `08985fa` | 3 | 37.7 (36.5–39.3) | 15.3 (14.0–16.2) | 4.2 (3.9–4.8) | 7.9 (6.8–9.9) | 41 (34–54) |
| | `def49f6` | 3 | 34.6 (33.7–35.8) | 11.7 (10.7–12.2) | 3.9 (3.8–4.1) | 7.0 (6.6–7.5) | 38 (35–41) |

Over HTTP/1.1 the median CPU rose by 3%, which is less than the runs differ among themselves. 160,000/s is at the limit of both commits on this machine, and three runs cannot tell whether that limit has moved.
Over HTTP/2, where our own code has replaced the `h2` crate, the gateways use about a quarter less CPU.

The fixes from `1374045` to `f1da80b` were timed in the same way, on a host that kept the machine's cores waiting so long that both commits missed in some runs. The differences are within the range of the runs.

| traffic | commit | passed | CPU µs a request |
| --- | --- | --- | --- |
| standard, 140,000/s | `1374045` | 1 | 46.7 (42.9–48.5) |
| | `f1da80b` | 2 | 47.2 (44.4–47.7) |
| mostly checkouts, 15,000/s | `1374045` | 1 | 294 (278–327) |
| | `f1da80b` | 1 | 321 (295–331) |

The fixes of [91](91-busy-key-stays-in-debt.md), [92](92-surge-starves-some-requests.md) and [150](150-less-busy-keys-take-a-shard.md) were timed at 100,000/s on a quiet host, before their last small change. The difference is within the range of the runs.

| commit | passed | CPU µs a request | p99, ms |
| --- | --- | --- | --- |
| `cdfc722` | 3 | 57.3 (57.2–59.3) | 6.1 (6.1–6.2) |
| `d1c680b` | 3 | 57.5 (56.2–59.7) | 6.2 (5.9–6.6) |

## A surge
`bench/resilience.py 140000 --only surge flood` offers 420,000/s for 20 s. No run broke a promise in its checked history. The first fix for late answers made [less be answered, and the runs did not recover](75-new-connections-crowd-out-answers.md).
"Now" is with that fixed too. All but `83ac87c` ran with the generator's own fix.

| | commit | runs | answers later than the contract allows | answered in the worst second (target: 80% of 140,000) | p99 from 3 s after it, ms (target: 20) |
| --- | --- | --- | --- | --- | --- |
| `surge` | `08985fa` | 1 | 152,000 | 133% | 27 |
| | `83ac87c` | 3 | 0 | 64% (64–86%) | over 1% unanswered |
| | now | 3 | 0 | 104% (98–123%) | 11 (7–150) |
| `flood` | `08985fa` | 1 | 169,000 | 115% | 212 |
| | now | 3 | 0 | 90% (84–96%) | 61 (18–328) |

**Answering every attempt in time costs about a fifth of the worst second.** Two surges and one flood met every target, and the other three missed only the latency afterwards.
That surge recovered a second late. In those two floods, the host kept the machine's cores waiting three or four times as long as in the third, and we did not separate that from the service's part. [Later runs](153-latency-after-a-surge.md) say more.

None is a pass: the generator spends all its time on connections that are refused, and says that it could not keep up, which makes the verdict "unsure".
[Behind HAProxy](76-balancer-stops-reusing-connections.md), a smaller surge passed.
