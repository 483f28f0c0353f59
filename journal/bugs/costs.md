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

## All the fixes up to `0c4941e2`
These runs are as short as those above, on a quiet host. None broke a promise. The p99 leaves out checkouts.

```sh
$short --rate 100000 140000
$short --rate 15000 -- --traffic checkout-heavy
```

| traffic | commit | passed | CPU µs a request | of which gateways | of which checkout nodes | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| standard, 100,000/s | `08985fa` | 3 | 56.1 (55.7–57.1) | 22.0 (21.9–22.4) | 12.6 (12.5–12.8) | 5.9 (5.8–6.1) |
| | `0c4941e2` | 3 | 57.9 (57.5–58.0) | 23.0 (22.8–23.4) | 12.3 (12.1–12.3) | 6.2 (6.1–6.4) |
| standard, 140,000/s | `08985fa` | 2 | 46.7 (43.6–46.8) | 21.6 (19.6–21.8) | 8.3 (8.3–8.6) | 9.7 (6.8–21) |
| | `0c4941e2` | 3 | 47.4 (47.0–48.9) | 22.0 (21.6–23.3) | 8.6 (8.4–8.7) | 9.9 (9.1–15) |
| mostly checkouts, 15,000/s | `08985fa` | 3 | 307 (300–310) | 50.6 (49.8–51.5) | 113 (109–113) | 4.8 (4.8–5.9) |
| | `0c4941e2` | 3 | 334 (327–342) | 56.1 (53.4–58.8) | 127 (127–131) | 5.2 (5.0–5.7) |

**The fixes cost 1% to 3% more CPU on the standard traffic, and 9% more on mostly checkouts**, where the checkout nodes use 13% more.
At each rate, every run of the new commit used more CPU than every run of the old. We did not find out which fixes account for that.

## All the fixes up to `f10b619b`
These runs are as short as those above. None broke a promise. The p99 leaves out checkouts, which have their own column.
The host was noisy in two of the six runs: it kept the machine's cores waiting for 17 s in all in one run of `08985fa`, and for 11 s in one of `f10b619b`, against 1 or 2 s in the others. Every run is counted.

```sh
$short --rate 100000 140000
$short --rate 15000 -- --traffic checkout-heavy
```

| traffic | commit | passed | CPU µs a request | of which gateways | of which checkout nodes | p99, ms | checkout p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| standard, 100,000/s | `08985fa` | 3 | 56.0 (55.3–56.1) | 21.7 (21.4–22.6) | 12.7 (12.6–12.8) | 6.4 (6.0–6.6) | 28 (24–30) |
| | `f10b619b` | 3 | 58.4 (57.6–61.6) | 24.1 (23.3–26.2) | 12.0 (11.8–12.4) | 6.3 (6.3–8.1) | 31 (31–43) |
| standard, 140,000/s | `08985fa` | 1 | 46.3 (46.1–46.7) | 21.5 (21.4–22.0) | 8.3 (8.2–8.3) | 20 (8.4–27) | 57 (40–81) |
| | `f10b619b` | 2 | 48.1 (46.5–50.0) | 22.9 (21.3–24.4) | 8.6 (8.5–8.8) | 13 (9.4–24) | 52 (49–61) |
| mostly checkouts, 15,000/s | `08985fa` | 3 | 316 (307–318) | 52.3 (51.1–54.0) | 118 (114–118) | 4.9 (4.7–5.3) | 47 (46–51) |
| | `f10b619b` | 2 | 318 (310–339) | 51.5 (51.1–59.6) | 122 (118–131) | 5.4 (5.1–5.5) | 54 (45–126) |

**The fixes cost about 4% more CPU on the standard traffic**, most of it in the gateways, though only at 100,000/s did every run of the new commit use more than every run of the old.
On mostly checkouts the median rose by 1%, which is less than the runs differ among themselves, so three runs neither confirm nor rule out the 9% that `0c4941e2` showed.
Both commits missed the limits on latency at 140,000/s in their noisy run, and `08985fa` in a quiet one too; **`f10b619b` missed once on mostly checkouts while the host was quiet**, with a checkout p99 of 126 ms where the limit is 100, and we did not look for the cause.
The one change to the runtime since then is in how `resolve` is refused, which no request reaches.

## All the fixes up to `f4de7af0`
These runs are as short as those above, and each commit ran with its own generator. None broke a promise. The p99 leaves out checkouts, which have their own column.
The host kept the machine's cores waiting for 3.5 s in all in the first run of `08985fa`, and for under 2 s in each of the other five. Every run is counted.

```sh
$short --rate 100000 140000
$short --rate 15000 -- --traffic checkout-heavy
```

| traffic | commit | passed | CPU µs a request | of which gateways | of which checkout nodes | p99, ms | checkout p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| standard, 100,000/s | `08985fa` | 3 | 56.0 (54.0–58.8) | 21.6 (20.1–23.7) | 13.1 (12.3–13.3) | 6.0 (5.8–6.4) | 26 (20–28) |
| | `f4de7af0` | 3 | 56.9 (56.7–60.9) | 22.3 (22.3–26.3) | 12.6 (12.0–12.6) | 6.1 (6.0–7.7) | 26 (25–38) |
| standard, 140,000/s | `08985fa` | 2 | 46.5 (44.5–47.4) | 21.4 (19.6–22.9) | 8.3 (8.2–8.4) | 9.2 (6.9–30) | 44 (35–65) |
| | `f4de7af0` | 3 | 46.0 (45.3–46.9) | 21.2 (20.8–21.2) | 8.5 (8.5–8.5) | 9.3 (7.7–11) | 45 (40–55) |
| mostly checkouts, 15,000/s | `08985fa` | 2 | 315 (284–337) | 51.8 (46.1–59.4) | 117 (104–125) | 5.6 (4.6–5.9) | 46 (36–121) |
| | `f4de7af0` | 3 | 331 (327–333) | 55.3 (54.5–55.6) | 127 (127–128) | 5.6 (5.3–5.6) | 76 (64–78) |

On the standard traffic the median CPU rose by 1.5% at 100,000/s and fell by 1% at 140,000/s. Both are less than the runs differ among themselves, so three runs neither confirm nor rule out the 4% that `f10b619b` showed.
**On mostly checkouts the checkout nodes use 9% more CPU**, and every run of the new commit used more there than every run of the old. The whole service's median rose by 5%, which is within the range of the old commit's runs.
**On that traffic the median checkout p99 rose from 46 ms to 76**, where the limit is 100. Every run of the new commit was slower by that measure than the two runs of the old that passed, though faster than the one that missed. We did not find out which fixes account for either rise.
`f4de7af0` passed every time. `08985fa` missed twice, both in its first run: at 140,000/s with a p99 of 30 ms where the limit is 20, and on mostly checkouts with a checkout p99 of 121 ms.
The one change to the runtime since then is the order in which workflows get room, when memory is short.

## Catching up on an emptied disk
`e0987a75` is from before [the third lap](07-workflows-pass-a-limit.md) and [the undo records](210-half-a-snapshot-counts-twice.md). It took turns with `0c4941e2`, which has other fixes too.
In each run one replica of each role lost its disk, under load. We timed it from its new process id in `cluster.json` until its `/ready` succeeded, asking about every 50 ms. All six runs passed, and none broke a promise.

```sh
bench/compare.py --system becalm --carts 500000 --items 50000 --warm-up 4 --seconds 76 --rate 100000 \
    --faults empty-disk:cart.0@6+1,empty-disk:stock.0@46+1,empty-disk:checkout.0@56+1
```

| commit | Cart, s | Stock, s | Checkout, s | CPU µs a request | p99, ms | checkout p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `e0987a75` | 7.3 (6.9–8.3) | 1.00 (0.94–1.05) | 3.0 (2.9–3.4) | 59.1 (57.7–59.7) | 7.4 (6.9–9.0) | 51 (44–60) |
| `0c4941e2` | 11.1 (10.7–11.4) | 1.14 (1.10–1.15) | 2.9 (2.8–3.0) | 59.1 (58.2–59.1) | 8.3 (7.2–10.2) | 50 (50–71) |

**A cart replica takes about half as long again to catch up**, and its shard cannot afford another failure in that time. Stock takes 14% longer.
A checkout replica is ready as soon as before, though it logs "caught up with its peers" later: after 1.25 s (1.10–1.36), where it was 0.52 s (0.42–0.90). We did not look for the cause.
The stock and checkout replicas had little to fetch: 50,000 items, and under a minute of checkouts. Larger groups, five replicas, a volume that is vetted, and a snapshot sent to a member that has a log were not timed.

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

## The fixes of 0.5.0
`bench/compare.py --system becalm --rate 120000 --carts 500000 --warm-up 10 --seconds 30` ran on 8 cores of an otherwise idle AMD EPYC virtual machine. It alternated 901701b5 with bb84b841, which has all but the last few fixes from bug 1000 on. No run had a violation.

| Run | Verdict | CPU µs a request | p99 of an add, ms | Of a checkout | The virtual CPUs' wait for their host, s |
| --- | --- | --- | --- | --- | --- |
| 901701b5 | pass | 45.5 | 10.6 | 43.5 | 3.2 |
| bb84b841 | pass | 43.5 | 9.2 | 38.7 | 0.5 |
| 901701b5 | pass | 45.3 | 9.6 | 41.0 | 2.3 |
| bb84b841 | pass | 42.8 | 9.0 | 38.1 | 0.4 |
| 901701b5 | miss | 47.8 | 362.5 | 745.5 | 86.2 |
| bb84b841 | pass | 44.3 | 9.3 | 39.2 | 0.6 |

So no cost shows. The difference is no gain either, since each run of the older commit waited longer for its host. Other traffic, faults and the highest passing rate were not measured.
