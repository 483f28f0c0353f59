# What is left of a request's cost on 8 cores

## The problem
8 cores passed [170,000 requests a second](final-rates-of-0.6.0.md), or 1.13 times Redis's rate. The aim was 1.25 times, which takes 190,000. And the fixes of 0.7.0 had never been timed.

Two virtual machines with 32 cores of an AMD EPYC gave the figures, and **only those of one machine compare.** The *quiet* one (family 25) ran nothing else. On the *shared* one (family 26) the service and its generator had
14 cores to themselves, but not their caches or the disk, and a request costs a third less there. Runs are of `bench/compare.py`, with `up`'s defaults. No history that was checked broke a promise.

## 0.7.0 is no slower
These are single runs on the quiet machine at 190,000/s, for 30 s after 10, with a million carts.

| | Verdict | p99 of adds, checkouts, ms | µs a request | Gateways, carts, second tier |
| --- | --- | --- | --- | --- |
| `5e352f38` | pass | 14, 72 | 36.0 | 19.8, 7.6, 8.6 |
| `762670b4` | pass | 16, 83 | 35.4 | 19.6, 7.3, 8.4 |

## Where the time goes
At full length `762670b4` missed that rate, with p99s of 60 and 144 ms, at 39.3 µs. These are µs a request in its last 48 s, by `perf`.

| | Own code | The kernel | Its largest item |
| --- | --- | --- | --- |
| Gateways' loops | 6.2 | 11.6 | Clients' sockets, which are [at their floor](client-sockets.md) |
| Send threads | | 4.1 | The same |
| Carts' loops | 4.4 | 1.3 | Prefetching and finding cached items, 1.0 |
| The second tier's | 5.8 | 1.4 | Copying, 0.4 |
| Logs | 0.5 | 1.6 | Entering the hypervisor, 0.4 |
| Checkpoints | 0.6 | 0.3 | Waiting for items, 0.14 |
| Calls | | 0.7 | |

- **The machine is full, and does not wait.** The 8 cores were 93 to 97% busy. Storage threads waited for a core for as long as they ran.
- **Checkpoints made the worst seconds.** They came in bursts of about a third of a core. A second's p99 was then 60 to 70 ms, and otherwise mostly 15 to 35.
- **A backlog makes a request dearer.** Gateways took 22.1 µs at a median add of 13 ms, and 19.6 at one of 8. More connections are then in use, and each is colder.

So no large item is left, and what was changed is small.

## What was changed
### Loops take turns by whole iterations
Storage threads and send threads had asked Linux for [slices of 0.3 ms](cores.md), and ten of them share four cores. An iteration takes 1 to 2 ms, so each was interrupted several times, and all ended late.
They now ask for 2 ms. That is still under the usual 2.8, so they should still get ahead of a stranger's busy loop, though that was not timed. Logs keep 0.3 ms.

Settings were switched every 2 s, in shuffled order, within one run for each row, and only the last second of each counts. Cells are the median second's p99 and its checkouts', in ms, and then µs a request.

| Machine, rate, seconds for each | Long slices | 0.3 ms | Long |
| --- | --- | --- | --- |
| Quiet, 200,000/s, 5 | 3 ms | 30, 114; 36.7 | **20, 93; 35.8** |
| The same with five gateways | 3 ms | 26, 212; 35.1 | 31, 173; 36.2 |
| Shared, 200,000/s, 3 | 3 ms | 7.3, 50; 24.8 | 6.8, 47; 24.0 |
| Shared, 270,000/s, 4 | 3 ms | 14, 63; 22.4 | 11, 67; 22.6 |
| Shared, 290,000/s, 6 | 3 ms | 12, 70; 21.6 | 12, 61; 21.9 |
| The same with 1 GiB a node, 9 | 2 ms | 18, 87; 23.9 | 22, 80; 24.0 |

**The checkouts' tail is about a tenth shorter in five rows of six.** The other requests gain in three, and CPU shows no clear change.

### Checkpoints are spread evenly
A checkpoint was [to take 30% of the time until the next](slow-seconds.md), or 11 s of 36. It took 4. It was also to end when the node had used 30% of its room, and every cart that is being visited changes again within seconds.
So each looked like a surge. It now has half of the room, and still 30% of the time.

Three that are so long would overlap, since replicas drew their moments from the last quarter of the budget. Now their first checkpoints come at a third, two thirds and all of it, and every later one at 98 to 100%.
Replicas see the same writes, so they go on taking turns, and make a ninth fewer checkpoints. One that was asked for, as by a purge, spaces them afresh. Nothing corrects a drift, so after some hours they are as independent as they were.

| Shared, 200,000/s, at full length, once each | Checkpoints at their peak, % of a core |
| --- | --- |
| `762670b4` | 58 |
| With turns alone | 32 |
| With turns, and half of the room | 26 |

The mean was 12 to 14%. The last run also had other changes, none of them to checkpoints.

**What it costs:** a key is looked for in two generations for longer, and a node whose disk cannot keep up with a surge has half of its room left, where it had 70%.

### Direct calls, and prefetches side by side
On x86-64 Linux, `rustc` sends each call between crates or codegen units through the global offset table, since it asks for full RELRO. A gateway had 93,000 such calls and 69,000 direct ones.
With `-Crelro-level=partial` they are direct, and `-z now` makes the table read-only all the same.

The cache's samples lay on the first prefetch of each page, so it is the page's lookup that is waited for. `prefetch_each` finds a group's addresses first, and then asks for them with nothing in between.

Builds served one cluster side by side on the shared machine, at 200,000/s, and changed places in four runs of 8 s (two for the last row). Figures are changes in a loop's CPU, after a fit for its place and its run.

| Alone | Gateways | Carts | Second tier | Kept |
| --- | --- | --- | --- | --- |
| The noise of one sample | 4.5% | 2.9% | 0.4% | |
| Direct calls | -1.9% | -0.2% | **-1.4%** | Yes |
| Prefetches side by side | +0.3% | -0.8% | +0.5% | Yes, though it shows no gain here. Its target is nearly twice as large on the quiet machine |
| The profile's functions linked next to each other | +2.2% | 0.0% | **-1.8%** | No: the list would have to follow every change of the code |
| Fat LTO, with one codegen unit | -4% | -4% | -5% | No: each edit would take minutes. [The manual](../docs/up.md) says how to turn it on |

## All together
These are runs of full length at 190,000/s, in turn, on another quiet machine, whose host took at most 1 s from each. *Before* is `8fbcad5f`, which is 0.7.0 with the other work on speed until then, and *after* adds this page's changes.

| | Verdict | p99 of views, adds, stock reads, checkouts, ms | µs a request |
| --- | --- | --- | --- |
| Before | None: a time limit ended it while its history was being checked | | |
| After | miss | 19, 27, 22, 97 | 38.2 |
| Before | miss | 14, 21, 18, 91 | 35.3 |
| After | **pass** | 12, 19, 15, 87 | 37.3 |
| Before | miss | 52, 59, 53, 114 | 38.2 |
| After | miss | 14, 21, 18, 94 | 35.6 |

**190,000/s is not claimed, and these runs show no gain in CPU.** One build's cost varies by 3 µs from run to run, mostly in gateways, which is more than all the changes save. Redis was not run beside them.
What stands in the way is that the rate needs 85 to 91% of the 8 cores, and over half of that is gateways, mostly in the kernel.
The largest gains that are known and not taken are [Unix sockets between one machine's nodes](send-thread.md#the-kernels-part), at about 2 µs, and link-time optimisation, at about 1.

## What failed
| Tried, by switching as above | Result |
| --- | --- |
| A cart's and a second tier's thread on each of three cores, with their logs, and send threads on the fourth | 9% less CPU at 200,000/s on the shared machine, 6% at 270,000, and none on the full quiet one, where the p99 was worse. A thread moves only while a core is idle |
| Only the second tier pinned | 5%, 0% and none |
| Nothing pinned | 12% more CPU |
| Logs and calls off the gateways' cores | 3% less CPU on the quiet machine, but checkouts took 122 ms and not 93 |
| Checkpoints off them | 17 ms for 22, but checkouts took 89 and not 80 |
| Checkpoints at the lowest priority; short slices for calls; long ones for logs; `SCHED_BATCH` | Within the noise |
| Five gateways | Checkouts took 170 to 210 ms |

## Wrong guesses
- **That the cache's new table had cost something.** It shows in no figure.
- **That pinning would raise the rate.** It makes a half-idle machine cheaper, and so looked like the largest gain in the first run.
- **That replicas' checkpoints overlapped.** Mostly they did not. Each was too quick.
- **That `SmallVec::extend` was copying bytes one at a time.** The samples were of a hash table's lookups, inlined into it.

## The merged code beside 0.6.0
These are runs of `bench/compare.py` on two otherwise idle machines, in alternation. None of the 35 histories broke a promise. **No higher rate is shown.** The first table is of `e5a40c01`, at full length, in the order run.

| System | Rate | Verdict | p99 of adds, checkouts, ms | µs a request | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| `5e352f38` | 170,000 | pass | 11, 61 | 36.3 | 1 |
| New | 180,000 | pass | 15, 75 | 37.2 | 1 |
| Redis | 150,000 | miss, by 3 ms in stock reads | 18, 54 | 40.2 | 0 |
| `5e352f38` | 180,000 | miss | 60, 152 | 39.8 | 27 |
| New | 180,000 | miss: 174,000 were answered | No answer | 38.1 | 295 |
| Redis | 140,000 | miss | 487, 643 | 42.1 | 319 |
| `5e352f38` | 170,000 | miss | 46, 246 | 40.5 | 1 |
| New | 170,000 | pass | 14, 70 | 38.7 | 1 |
| Redis | 130,000 | pass | 13, 34 | 42.3 | 0 |

The second is of `8e2f02c2`, for 10 s after 4. Each cell has the verdict, a checkout's median and p99 in ms, and µs a request. In a run with a star, over 15 s were stolen.

| Traffic and rate | `5e352f38` | New |
| --- | --- | --- |
| `checkouts`, 16,000 | pass; 48, 69; 306 | pass; 44, 62; 293 |
| 20,000 | miss; 108, 668; 276 | miss; 95, 159; 285 |
| 24,000 | miss; 872, 2,900; 218 | miss; 2,245, no answer; 211 * |
| `hot`, 16,000 | pass; 40, 54; 265 | Not run |
| 20,000 | pass; 57, 81; 262 | pass; 45, 63; 241 |
| 24,000 | miss; 602, 1,016; 206 | miss; 1,016, 3,981; 211 * |
| Standard, 100,000 | pass; 39, 63; 49.0 * | pass; 24, 30; 51.3 |
| Again | pass; 38, 47; 46.3 | pass; 24, 30; 51.7 |
| Again | pass; 38, 46; 44.5 | Not run |
| `flash`, 190,000 | miss; 56, 430; 36.1 * | miss; 165, 338; 38.7 * |
| `big`, 21,000 | pass; 27, 41; 243 | pass; 25, 34; 229 |
| `shared`, 140,000 | pass; 41, 60; 43.6 | pass; 35, 49; 43.1 |
| `slow-provider`, 100,000 | pass; 42, 63; 53.2 | pass; 32, 49; 57.0 |
| `checkout-heavy`, 24,000 | pass; 54, 73; 217 | Not run |
| `cold`, 60,000 | pass; 37, 51; 99 | Not run |

So a checkout under a moderate load takes 24 ms and not 38, for a tenth more CPU while half of the cores are idle. In every miss of this table, attempts also waited for the generator's connections.
