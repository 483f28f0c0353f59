# Runs of the benchmarks

[bench/README.md](../bench/README.md) has the latest figure of each kind. This entry keeps the runs that led to those, and the comparisons between commits, as they were written at the time. Its commands are in `bench/`.

## On 8 cores
A rate counts only if it passes three runs of three, because single runs of `b0aa309` on a Xeon passed rates that have not repeated.
Our own rates from before `04400a0` cannot be compared with later ones, since [that generator](generator.md) made the server pay for waking it.
With it, [PostgreSQL passed 25,000/s](../bench/results/first-postgres.json) on an EPYC in two runs of three. Tables that older entries mention are in the history of `bench/README.md`.

## One hot item ([journal](hot-counter.md))

| command | what it showed |
| --- | --- |
| `hot.py sell-out` | Exactly sold out, with declines, a restock and the item's leader killed |
| `hot.py designs` | Escrow shares save 10 to 15 ms and up to a tenth of the CPU; the combining owner is kept, since it is not the bottleneck |
| `hot.py flash` | [Both the flash sale](../bench/results/hot-flash.json) and the standard traffic pass at 100,000/s on 8 cores, the highest rate tried; most other runs were disturbed |
| `hot.py rate --cores 12 --shards 5 --cart-shards 1 --rate 60000` | [**60,000/s** sustained](../bench/results/hot-rate-12-cores.json) for 10 s, but with a p99 of 424 ms; 27,000/s passes. [An earlier try](../bench/results/hot-rate.json) on 18 cores managed only 40,000/s |

`fbb993e` and `b8653d3` also took turns on 12 cores of a 32-core EPYC virtual machine, three times each. The runs were **shorter than the rules ask**, with 3 s of warm-up and 10 s.
None broke a promise. **The goal of 60,000/s is missed, and the new commit passes no higher rate than the old.** It was not run at 27,000/s.

```sh
bench/compare.py --system becalm --cores 12 --carts 1 --items 1 --threads 12 --warm-up 3 --seconds 10 --provider=--instant --rate 40000 60000 \
    --up=--nodes=cart=3 --up=--nodes=checkout=15 --up=--nodes=stock=3 --up=--nodes=gateway=4 -- --traffic hot
```

| | rate | runs passed | median, ms | p99, ms | CPU µs a checkout |
| --- | --- | --- | --- | --- | --- |
| `fbb993e` | 27,000 | 3 | 48, 42, 55 | 72, 53, 81 | 315, 300, 325 |
| | 40,000 | 1 | 73, 51, 80 | 141, 65, 236 | 238, 230, 247 |
| `b8653d3` | 40,000 | 1 | 50, 39, 73 | 127, 59, 164 | 244, 243, 253 |
| | 60,000 | 0 | 475, 252, 1,171 | 840, 733, unanswered | 175, 175, 171 |
| with 6 checkout nodes and `--groups 3` | 40,000 | 0 | 55, 72, 92 | 144, 227, 485 | 235, 229, 244 |
| | 60,000 | 0 | 173, 451, 1,319 | 397, 1,073, unanswered | 175, 171, 172 |

At 60,000/s the service uses over 10 of its 12 cores, and the checkout role takes nearly two thirds of that. The virtual CPUs waited for the host's for at most 3.4% as long as they ran.
In one run of `hot.py sell-out --cores 12 --shards 2 --cart-shards 1 --up=--groups=3`, `b8653d3` sold exactly 67,500 of 67,500 units, and 9,000 of 9,000 in the flash sale, with a stock node killed in each.

## Every example, before and after

`examples.py --seconds 2` ran `fbb993e`, `b8653d3` and `b8653d3` with `--no-optimise` in turn, three times, on 8 cores of a 32-core EPYC virtual machine. No answer was wrong.
These are the median latencies of the three runs, in ms, and the median of their CPU. In the new commit's second round the virtual CPUs waited 246 s for the host's, and under 2 s in every other.

| route | `fbb993e` | `b8653d3` | without the passes | CPU µs a request, in that order |
| --- | --- | --- | --- | --- |
| `auction.list` | 13.5, 13.3, 13.6 | 7.8, 8.6, 9.2 | 7.5, 8.2, 8.4 | 138, 224, 227 |
| `auction.hammer` | 25.3, 26.5, 25.7 | 16.0, 15.6, 28.3 | 18.3, 17.0, 17.9 | 230, 328, 317 |
| `chat.post` | 9.5, 9.5, 10.2 | 5.7, 5.1, 5.6 | 5.5, 6.4, 6.0 | 147, 208, 215 |
| `chat.messages` | 2.4, 2.5, 2.5 | 1.2, 1.3, 1.3 | 1.3, 1.5, 1.3 | 76, 113, 133 |
| `ledger.deposit` | 13.3, 13.5, 15.2 | 7.6, 26.9, 8.1 | 8.2, 60.7, 8.0 | 130, 227, 222 |
| `ledger.transfer` | 26.3, 25.2, 31.6 | 16.0, 260, 17.7 | 21.7, 213, 17.8 | 162, 229, 228 |
| `quillmart.checkout` | 33.8, 32.4, 30.9 | 21.2, 111, 18.4 | 25.8, 283, 30.9 | 315, 393, 341 |
| `reach.link` | 4.5, 3.9, 4.9 | 2.7, 10.8, 3.0 | 3.6, 16.0, 3.5 | 335, 353, 360 |
| `seats.book` | 22.7, 23.4, 22.8 | 8.4, 48.5, 9.3 | 11.5, 21.0, 13.0 | 210, 291, 317 |
| `seats.cancel` | 15.4, 15.9, 16.5 | 7.9, 34.7, 8.9 | 7.7, 11.3, 8.8 | 188, 254, 269 |
| `seats.vacancies` | 2.1, 2.1, 2.0 | 0.9, 3.0, 1.0 | 0.9, 0.9, 0.9 | 90, 151, 142 |

In the two quiet rounds, none of the other 15 routes was more than 0.3 ms slower than before. The routes in the table answer sooner, but for one run of `auction.hammer`.
**At this low rate they pay for that with up to 75% more CPU**, with the passes or without. [The journal](rewrites.md#what-each-gained) has what each pass gains under the standard traffic.

## Hostile clients
The results also keep a first series, with two clusters at once on the machine. That was too much for it: the control missed, with a
checkout p99 of 111 ms, and so did `costly`, `unpaid`, `hogs` and `waiters`, with 103 to 125. `stuck` and `silent`
[missed by far more](suspended-workflows.md#under-load). An attack that is sent fast enough is an overload, and limits for each client are
the balancer's to set.

**`silent` has never passed in full.** Alone on the machine, `d325f30` left 209,227 requests unanswered while the calls arrived, for want of
free ports. That is fixed, but the one run since, at `99142f3`, missed in all three stages for a reason that is not known
([journal](suspended-workflows.md#a-provider-that-hangs)).

## Faults, overload and other traffic on one machine

Unless they say otherwise, these ran on a quiet 32-core AMD EPYC virtual machine, a fresh one for each commit measured. None broke a promise.

### Faults ([at 154,000/s](../bench/results/faults-at-154k.json), [at 175,000/s](../bench/results/faults-at-175k.json))

`compare.py --system becalm --rate RATE --seconds 75 --faults ...` on the Xeon, with the runtime of `b0aa309`, one run each. Adds and views keep p99.9 within 300 ms, but **miss p99 in three runs of four**, because
of the seconds without a gateway: the generator gives all of its share to the next one, which then needs more than its core.
Checkouts stop for about a second when a leader fails.

| faults, in turn | rate | add p99, p99.9, ms | view | stock read | checkout |
| --- | --- | --- | --- | --- | --- |
| kill a cart, a checkout and a stock node, and a gateway | 154,000 | 35.8, 40 | 34.8, 38 | 352, 1,020 | 1,409, 2,130 |
| | 175,000 | 31.9, 147 | 31.1, 145 | 363, 1,024 | 1,409, 2,130 |
| pause a cart node, a checkout node and a gateway; empty a cart node's disk | 154,000 | 11.7, 35 | 12.0, 25 | 11.0, 21 | 930, 1,622 |
| | 175,000 | 26.0, 50 | 24.3, 38 | 25.3, 40 | 958, 1,622 |

Through the other faults, the p99 of all quick requests was 6 to 18 ms in most seconds, and up to 64 ms in the one when the disk was
emptied. Requests to the killed or paused gateway all succeeded on retry. Two earlier runs at 175,000/s had slower
[repair](coming-back.md#repair-under-load) and a rule for refusing that was since reverted; in one of them 862 such
requests did not.

A slow disk was measured on 12 machines, where it can be capped: at 50 operations a second on a node of each role in turn, adds
and views were no slower than without (`bench/results/machines-12-slow-disk-*.json`).

### Overload ([results](../bench/results/overload.json), [journal](admission.md))

`compare.py --system becalm --carts 600000 --items 50000 --warm-up 5 --seconds 22 --rate 112000 -- --surge 7:10:3.57`, one
run at `6150dad`. That is 400,000/s for 10 s, 2.5 times a rate that [narrowly missed](../bench/results/pinned-generator.json) there.

| target | result |
| --- | --- |
| answers 80% of the passing rate | 212,000 to 246,000 a second: over 130% |
| bounded memory | a peak of 4.2 GiB over all nodes, 387 MiB of it in gateways |
| within its limits 5 s later | after 5 s, at 70% of that rate; runs of nearby commits took 6 to 8 s |
| checkouts that have begun finish | p99 113 to 188 ms, and none was `unavailable` or `contended` |
| refuses early | **missed**: the first 503 came in the 5th second, as the queue was in the clients, which have 16,000 connections. With 32,000 it came in the first, and recovery took 6 s |

### Other traffic ([results](../bench/results/other-traffic-full.json), [journal](big-values.md))

`compare.py --items 50000 --rate RATE -- --traffic TRAFFIC` on 8 cores, at `e454c23` and `6150dad`. Single runs at guessed
rates, not either system's highest. Becalm's are full length; PostgreSQL's were stopped once they could not pass.

| traffic | Becalm passes | CPU µs a request | PostgreSQL misses | CPU µs a request |
| --- | --- | --- | --- | --- |
| `big` | 12,000 | 405 | 1,500 (a 10 s run): add p99 52 ms | 1,278 |
| `shared` | 120,000 | 50 | 30,000: add p99 26 ms | 215 |
| `checkout-heavy` | 18,000 | 278 | 8,000: cannot sustain the rate | 1,042 |

In short runs Becalm missed `big` at 16,000/s and `checkout-heavy` at 25,000/s, both by checkouts' p99. An add to a cart of 500
lines costs 137 µs and one to a small cart 123, at 20,000/s.

In [short runs of `cold` at half its size](cold.md#before-and-after-with-cores-to-itself), `6b66502` passed 60,000/s once in three, and `fbb993e` never.
The cart nodes' CPU fell from 68 µs a request to 47, but the two misses had a worse tail than before.

### 250,000/s for five minutes ([results](../bench/results/peak-one-machine.json))

```sh
bench/compare.py --system becalm --cores 22 --rate 250000 --seconds 300 --carts 40000000 --items 2000000 \
    --up=--nodes=gateway=12 --up=--nodes=cart=9 --up=--nodes=checkout=6 --up=--nodes=stock=6
```

With all 40 million carts it **sustained the rate, but missed one limit**: checkouts' p99 was 131 ms, and may be 100. With
a tenth of the carts, an earlier commit passed. One run each, of about 95 million checked attempts:

| commit | cores | carts | items | verdict | worst p99, ms | checkout p99, ms | generator's lag, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `66d9ed8` | 20 | 8 million | 200,000 | miss | 124 | 176 | 103 |
| [`0dcf92b`](../bench/results/pinned-generator.json) | 22 | 4 million | 400,000 | **pass** | 16 | 96 | 0.5 |
| `571f839` | 22 | 40 million | 2 million | miss | 17 | 131 | 1.0 |

The first says little about the service, since [the generator](generator.md) was itself late. The second had 14
gateways and the default checkout and stock nodes. The last used 17 cores and 13.6 GiB. Its machine was not quiet: the
virtual CPUs waited for the host's for 9% as long as they ran. We do not know whether that, the size or the six more
checkout and stock nodes slowed the checkouts.
Two runs with 40 million carts on a Xeon [also missed](store.md#forty-million-carts-on-one-disk).

**On 16 cores it has passed once and missed once.** At `dc920d8`, [one run](../bench/results/forty-million-becalm.json) on a quiet 32-core EPYC passed, with `--cores 16 --up=--nodes=cart=6`: a worst p99 of
16.5 ms, 86 ms for checkouts, 44 µs a request, and 95 million attempts that broke no promise. A rate is claimed only after three passes, so this one is not. That run stalled for 65 to 90 ms exactly
every 120 s. No timer of ours has that period, and the cause is not known.

The earlier `6b66502` had one run on a busier 32-core EPYC virtual machine, with `--cores 16` and no `--up` option but `--up=--nodes=cart=6`.
It answered 249,666 a second at 53 µs each, which is 13.3 cores, and its 99 million attempts broke no promise. But a view's p99 was 2.0 s, against a median of 4.8 ms,
a checkout's was 2.5 s, and over 0.1% of requests got no final answer. The p99 was over 20 ms in 104 of the 300 seconds. The three worst stalls after the warm-up came about 110 s
apart, which suggests periodic work in the nodes, though we have not confirmed that. The virtual CPUs waited for the host's for 4% as long as they ran.

## The figures of 0.1.0
These were the manual's figures for 0.1.0, whose roles had nodes of their own, and whose adds took one round trip. None has been measured on the present design, apart from those that
[the benchmarks](../bench/README.md) give anew. Each result file names its commit and its command. No run broke a promise. Unless it says otherwise, a run was on a 32-core AMD EPYC virtual machine.

### Quiet, and over HTTP/2
An idle node used 0.01% to 0.24% of a core, and a lone add took 0.79 ms, or 1.14 at p99 (`quiet.py`). With `--http2 16 --threads 8`, [200,000/s passed two runs of three](http2.md#the-rate-on-8-cores), at 34 to 35 µs a request.

### Other traffic, beside PostgreSQL
[Single runs](../bench/results/other-traffic-full.json) of `compare.py --items 50000 --rate RATE -- --traffic TRAFFIC`, at guessed rates, which are not either system's highest. Becalm's are of full length. PostgreSQL's were stopped once they could not pass.

| traffic | Becalm passes | CPU µs a request | PostgreSQL misses | CPU µs a request |
| --- | --- | --- | --- | --- |
| `big` | 12,000 | 405 | 1,500 (a 10 s run): add p99 52 ms | 1,278 |
| `shared` | 120,000 | 50 | 30,000: add p99 26 ms | 215 |
| `checkout-heavy` | 18,000 | 278 | 8,000: cannot sustain the rate | 1,042 |

In short runs Becalm missed `big` at 16,000/s and `checkout-heavy` at 25,000/s, both by checkouts' p99. An add to a cart of 500
lines costs 137 µs and one to a small cart 123, at 20,000/s.

With `cold` traffic at half its size, 60,000/s [passed one short run of three](cold.md#before-and-after-with-cores-to-itself).

### 250,000 a second on one machine
```sh
bench/compare.py --system becalm --cores 16 --rate 250000 --seconds 300 --carts 40000000 --items 2000000 --up=--nodes=cart=6
```

[One run passed](../bench/results/forty-million-becalm.json), with a worst p99 of 16.5 ms, 86 ms for checkouts, and 44 µs of CPU a request. It stalled for 65 to 90 ms every 120 s, for a reason that is not known.
[Runs on busier hosts missed](#250000s-for-five-minutes-results), so the rate is not claimed.

### The worst moments
These are [single runs on 12 one-core machines](../bench/results/resilience-machines-after.json), with a `RATE` of 12,000/s. Eleven of fourteen passed ([all of them](worst-moments.md#after-on-twelve-machines)).

| scenario | result |
| --- | --- |
| A leader killed | A new one within 0.1 s |
| A leader paused, cut off, or on a slow disk | Checkouts resumed after 1.0 s, 1.48 s and 0.6 s at worst |
| A rolling restart | No attempt failed |
| `surge`, and `flood` with and without HAProxy | **Missed.** Without HAProxy, answers were late. In [later runs on one machine](bugs/costs.md#a-surge) none was, but latency [can stay high for over 3 s](../docs/known-issues.md#overload) |

With a disk capped at 50 operations a second, on a node of each role in turn, adds and views were no slower (`results/machines-12-slow-disk-*.json`).
Under [kills and pauses at full load](#faults-overload-and-other-traffic-on-one-machine) on one machine, adds and views kept their p99.9, but missed their p99 in three runs of four.

### Failures that only appear at scale
These runs were shorter than the workload's, and other work shared the machine and its one disk.

| command | what it showed |
| --- | --- |
| `narrow.py scaling` | Four times the nodes and cores: **2.5 times** the checkouts (target 3.2); 1.4 times if `global` |
| `narrow.py cut` | One group paused for 6 s: its carts wait, and the slowest other checkout takes 89 ms |
| `soak.py` | [102 million requests](../bench/results/soak.json): deduplication records and logs level off and a replay changes nothing, but memory grows **7%** in the second half (target 5%) |
| `capacity.py` | [40 million carts](../bench/results/capacity.json): 3.2 GiB over all nodes, 213 bytes of disk a cart and replica, a restart in 1.3 s |
| `capacity.py --carts 7000000 --memory 128` | [With data 11 times a budget of 128 MiB](../bench/results/capacity-small.json), no node is over 118 MiB |
| `deltas.py` | In `examples/reach`, a new fact under a key with 100,000 elements costs [at most 2.4 times](../bench/results/deltas.json) the CPU or the bytes of one under a key with 100 |
| `hot.py sell-out` | Exactly sold out, with declines, a restock and the item's leader killed |
| `hot.py designs` | Escrow shares would save 10 to 15 ms and up to a tenth of the CPU. The counter's one owner is not the bottleneck |
| `hot.py flash` | [Both the flash sale](../bench/results/hot-flash.json) and the standard traffic pass at 100,000/s on 8 cores, the highest rate tried; most other runs were disturbed |
| `hot.py rate --cores 12 --shards 5 --cart-shards 1 --rate 60000` | **27,000 checkouts a second pass**, in runs of 10 s. The target of 60,000 is [sustained](../bench/results/hot-rate-12-cores.json), but with a p99 of 424 ms |

### A siege
[The table](../bench/results/siege.json) is of attacks beside 90,000/s, on 8 cores of an AMD EPYC virtual machine, with a budget of
1 GiB for each node. These are single runs of full length. No attack changed a leader.

| part | delivered | verdict | worst p99, ms | checkout p99, ms | largest node, MiB |
| --- | --- | --- | --- | --- | --- |
| `costly` | 2,169 requests over their budget, 20 a second; all got 422 | pass | 8.4 | 43 | 609 |
| `unpaid` | 546 full carts, each declined once and then stuck | pass | 8.0 | 46 | 741 |
| `waiters+hogs` | 2,176 waiters of 65 KB, all woken; 64,400 stalled uploads | pass | 8.3 | 43 | 730 |
| `amplify` | 20,719 checkouts of 1,024 unknown items | pass | 12.2 | 88 | 615 |
| `impostor`, beside a second cluster | 22,194 each of forged commands, forged peers and bare LFs; all refused | pass | 15.5 | 99.8 | 607 |
| `stuck` | 100,000 checkouts get stuck in 91 s | pass, but **over the budget** | 12.7 | 58 | 1,033 |
| | all are stuck | the same | 8.0 | 40 | 1,035 |
| | the leader is killed in the warm-up; then the provider answers | pass | 8.3 | 43 | 819 |

An attack that is sent fast enough is an overload, and limits for each client are the balancer's to set. On a machine that two clusters shared, [most attacks missed, and so did the control](#hostile-clients).
**`silent`, a provider that hangs, has never passed in full**, for [a reason that is not known](suspended-workflows.md#a-provider-that-hangs).

### One-core machines
One-core virtual machines with tunnelled networking, mutual TLS, single runs, judged by the limits for a slow network
(p99 of 100 ms, and 400 ms for checkouts). [The journal](real-machines.md) has the settings for each size, and [machines/](../bench/machines/README.md) the commands.

| machines | carts | rate | verdict | p99, ms: add, stock read, checkout | violations |
| --- | --- | --- | --- | --- | --- |
| 12 | 600,000 | [23,000/s](../bench/results/machines-12-at-23k.json) for 60 s | pass; [26,000/s](../bench/results/machines-12-at-26k.json) misses | 60, 70, 236 | 0 |
| 60 | 2.4 million | [80,000/s](../bench/results/machines-60-at-80k.json) for 60 s | pass | 68, 97, 246 | 0 |
| 150 | 6 million | [160,000/s](../bench/results/machines-150-hubs-at-160k.json) for 60 s | pass; [170,000/s](../bench/results/machines-150-hubs-at-170k.json) misses | 82, 67, 324 | 0 |
| 600 | 40 million | [250,000/s](../bench/results/machines-600.json) for 300 s, then a flash sale with faults | **pass** | 68, 51, 281 | 0 |
| 600 | | [375,000/s](../bench/results/machines-600-at-375k.json) for 60 s | miss | 139, 133, 381 | 0 |
| 600 | | [400,000/s](../bench/results/machines-600-at-400k.json) for 60 s | miss | 100.4, 81, 360 | 0 |
| 600 | | [425,000/s](../bench/results/machines-600-at-425k.json) for 60 s | miss: removals, 100.4 | 99.8, 81, 332 | 0 |
| 600 | | [450,000/s](../bench/results/machines-600-at-450k.json) for 60 s | miss | 116, 148, 485 | 0 |

[A power cut to all of 12 machines](../bench/results/machines-12-power-cut.json) lost nothing that was acknowledged, and they served again after 5 s.
The passing rate for each node is 70% of twelve's at 60 machines, 56% at 150 and 22% at 600. The aim was 80%.

![600 machines: the peak, then a flash sale with faults](../bench/results/machines-600.png)

## What the fixes of 0.5.0 cost
These runs alternated, at 120,000 requests a second for 30 s after 10 s of warm-up, with 500,000 carts. All twelve passed. The highest rate of 0.5.0 has not been searched for.

| CPU µs a request | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| With `--up=--combine` | 44.1, 46.3, 41.8 | 42.3, 45.1, 44.2 |
| With each one's default, which in 0.5.0 gives every role its own nodes | 46.0, 45.8, 43.8 | 52.5, 51.2, 50.1 |

In the second of those last runs, one second had a p99 of 473 ms. That was not traced.
