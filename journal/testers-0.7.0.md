# The tests that led to 0.7.0

Independent testers, who had written none of the code, tried to break 0.6.0 (5e352f38) on unchanged programs, as real processes. Each find has a script that shows it, and passes with its trigger left out.
Providers, S3 and webhooks' senders were mocks. The host was shared, with a load of 45 to 250 on 32 cores, so a time limit that held means something, and one that failed once does not.
[The bugs](bugs/README.md#found-since-060) have a page each. Only the scripts of those that are open are in [`verify/bugs`](../verify/bugs/README.md), and the record's driver and checkers are not in the repository.

## What was found
| Wave | Part | Scripts | The worst |
| --- | --- | --- | --- |
| 1 | The store, and its size | 7 | A kill in a long merge left no replica that could start ([2500](bugs/2500-256-runs-ruin-the-store.md)) |
| 1 | Scaling | 8 | An agent deleted the last readable copy ([2506](bugs/2506-agent-deletes-the-last-readable-copy.md)) |
| 1 | Edits and the language | 19 | Accepted edits lost increments ([2530](bugs/2530-enum-in-place-of-numbers.md)) |
| 1 | The operator's tools, and a new user | 19 | The manual's way to move a counter lost units ([2628](bugs/2628-moved-counter.md)) |
| 1 | Clients and connectors | 29 | A key was sent to an impostor ([2564](bugs/2564-trusted-leaf-speaks-for-any-host.md)) |
| 1 | Workflows | 8 | 410 for a request that ran ([2590](bugs/2590-attempt-that-ran-is-told-expired.md)) |
| 1 | Limits, and the record | 9 | Checkouts stayed collapsed after two slow seconds ([2740](bugs/2740-a-backlog-keeps-its-entries-long.md)) |
| 2 | The core at its limits | 6 | A purge that ran out of room refused writes for good ([2517](bugs/2517-purge-out-of-room-refuses-writes.md)) |
| 2 | Clients, connectors and the record | 12 | A take hung while `status` passed ([2777](bugs/2777-recovered-take-hangs.md)) |
| 2 | The operator's tools | 13 | A seat was sold twice after a restore ([2598](bugs/2598-paid-holder-releases-a-sold-seat.md)) |

The second wave also found that a replica in a crash loop stops the waits of its group. That script passed after the fix of [2596](bugs/2596-waits-stand-still.md), in one run.
Nine of the first wave's 99 are duplicates. The project's own check had found no wrong answer on the same code. It sends about 600 requests a second, to small stores.

## Tests of the fixes
Four more testers then read the fixes, as of e101620d, and tried to break them. Two others took the later fixes of `send` and of the edge, and only read those of the limits. Their verdicts on changed tests are in [test-changes.md](test-changes.md#with-the-other-fixes-of-070).

| Part | New bugs of the fixes | Cases that the fixes had left | What held |
| --- | --- | --- | --- |
| Edits, pages and the checker | Harmless texts and edits were refused: [2543](bugs/2543-second-kept-version.md), [2546](bugs/2546-harmless-edits-were-refused.md), and the first fixes of [2663](bugs/2663-loop-hides-a-paged-field.md) and [2665](bugs/2665-length-of-a-wait-allows-check-then-act.md) | [2544](bugs/2544-constants-that-move.md), [2545](bugs/2545-shared-increment-after-a-once.md) and [2547](bugs/2547-consent-waived-harm-to-stored-facts.md), which lost or doubled increments | Pages on a cluster that 0.6.0 had filled. A trivial edit of each of its programs |
| The store and the agents | [2840](bugs/2840-healthy-source-starts-blank.md), [2841](bugs/2841-withdrawn-anchor-stays.md), [2842](bugs/2842-mount-points.md) | [2842](bugs/2842-mount-points.md) | 43 kills under load, erasures and backups. A backup of 0.6.0 with 256 runs opened, though no note was read back |
| Calls and times | [2784](bugs/2784-handover-holds-back-all-calls.md) | None | None of 1,200 charged checkouts was declined, through drains, kills and pauses. None of 4,849 timers ended early, through 135 faults |
| The operator's tools | [2787](bugs/2787-export-needs-the-workflows-shard.md), [2788](bugs/2788-resume-names-the-wrong-once.md), [2789](bugs/2789-going-back-under-up.md) | [2785](bugs/2785-forgotten-request-takes-another-arm.md), [2786](bugs/2786-backup-still-has-private-settings.md) | The upgrade from 0.6.0, on machines and under `up`, with calls and waits in flight. Counts of workflows through splits and merges |
| `send` | Nine, in [2820](bugs/2820-send-misjudged-who-had-refused.md) and [2821](bugs/2821-send-rejected-rows-that-shared-no-key.md) | [2822](bugs/2822-send-trusted-the-key-of-a-shifted-row.md) | 104 variants of files showed no misreading |
| The edge | Three: in [2703](bugs/2703-half-written-secret-counts.md) and [2708](bugs/2708-passing-failure-ends-a-live-read.md), and a secret with `#` and a space, which is now an upgrade step | None | The upgrade steps, on HAProxy's files of 0.6.0. Deliveries of 8 MiB |

These were then fixed, as their pages say. No further independent test has tried those second fixes.

## Verdicts on old suspicions
These had only been read, and never run. The K numbers are those of the testers' list, and not of [known-faults.md](known-faults.md).

| Suspicion | Verdict |
| --- | --- |
| K7: a 402 settles a call in doubt | Reproduced: charged, and told "declined". Fixed ([2570](bugs/2570-unmarked-402-hides-a-charge.md)), but for a 2xx |
| K22: `resume` during `reconcile set` | Reproduced, and worse: all the remaining flags were raised. Fixed ([2600](bugs/2600-flags-are-raised-after-resume.md)), but for the batch in flight |
| K23: the reverted source of a move | Reproduced as a stale read. Fixed ([2516](bugs/2516-reverted-source-serves-again.md)) |
| K25: a booking goes on by itself after `resume` | Reproduced by the steps of backups.md, and not if refused requests are barred. Fixed ([2599](bugs/2599-refused-booking-books-itself.md)) |
| K25: unmarked settings and claims | One in a wait or a divisor was already rejected. A division by a racy read was reproduced, and is fixed ([2665](bugs/2665-length-of-a-wait-allows-check-then-act.md)). A setting in a product was reproduced, and **is open** ([2776](bugs/2776-setting-in-a-product-refuses-a-repeat.md)) |
| K25: a barred booking's seats are added twice | Not reproduced, in five runs |
| K25: a repeated `abandon` releases sold takes | The mechanism was real, in one run. Fixed ([2598](bugs/2598-paid-holder-releases-a-sold-seat.md)), with no test |

## What held
Most of these were run once.

- Keys of 0 bytes to 1.5 MB through merges, limits, rules, seals, takes, waits, folds, expiry and erasure, with blank disks and a kill of all replicas. With 3 MB, an add to a limited key got only 504.
- Workflows at 20,000 keys, rules with a fan-out of 100,000, seals of 60 MB, and catch-up over a link of 1 Mbit/s.
- A soak of 24 minutes and 25 million attempts, in which carts still gained about 6 MiB in the last 15.
- Backups to S3 through kills and restarts. 24 runs in which machines lost their disks and ledgers during a split, a merge or moves. 92 forced recoveries with a lagging founder, and 239 plans of a restore.
- Strange JSON in requests and responses, and 2,000 live reads of one cart.

## The record
A driver ran programs under agents, on loopback machines in three zones, and wrote down every attempt, event, call, fault and command. Its faults were kills, drains, pauses, reboots, power cuts, cuts of the network, bad disks and wrong clocks, beside scaling, upgrades and backups.
The first two waves ran on 0.6.0. **No record is of this release's last code.**

### The first wave
No loss and no wrong answer was seen in 26 checked records, with 2,029,214 attempts and 504 faults. Of 429 promises, five were broken (P10, P23, P36, P39 and P42), 120 held, and 304 were not checked. The checkers caught all 56 lies that were planted in real records.

| Run | Program | Seed, and options | Attempts | Result |
| --- | --- | --- | --- | --- |
| q1 | Quillmart, default layout | 1 `--volumes` | 153,615 | [2770](bugs/2770-reboot-beside-a-dead-machine.md). The checker wrongly objected to 4 `unavailable` on sealed carts whose replicas were paused, and was mended |
| q2 | 4 and 2 shards | 2 `--apart --clocks` | 187,840 | [2770](bugs/2770-reboot-beside-a-dead-machine.md) |
| q3 | Default, then recut | 5 `--memory 16MiB --noise 15000`, `LONG_IDS`; recuts, exports, backups | 165,243 | Held. A few requests failed in one moment at one gateway, within 22 ms of being sent |
| q4 | Cells and hubs | 8 `--machines 6 --cores cores=4`, `BAD_CARDS`; `scale`, exports | 78,013 | [2771](bugs/2771-bad-card-and-a-kill-freeze-a-cart.md), and those carts kept an export from ending |
| q5 | Five replicas, fronts | 9 `--machines 5 --volumes`, `LONG_IDS`; recuts | 86,945 | Held. A first start had a mistyped option, and ran nothing |
| q6 | Default | 10 `--apart --uneven --volumes --memory 16MiB --calm 1 --also twitch,kill,pause` | 79,647 | Held |
| q7 | Default | 13, a light load; exports, backups | 13,903 | Held |
| q8 | Default, then scaled | 14 `--volumes`, `LONG_IDS`; only power cuts and reboots, during recuts and moves | 49,092 | [2514](bugs/2514-status-waits-for-retired-nodes.md) |
| q9 | 4 and 2 shards | 17 `--apart --delay 60 --cluster "--nodes gateway=3 --nodes cart=12 --nodes checkout+stock=6" --faults replicas_apart,…`, `LONG_IDS` | 113,988 | [2741](bugs/2741-a-silent-coordinator-lengthens-the-timeout.md). Inconclusive: 8 adds took 1.1 s while the checkout tier was paused, just as the clients stalled too |
| q10 | Default | 19 `--delay 15`; two upgrades and a rollback | 76,383 | Held. Two logs reported the damage that the driver had done |
| q11 | Cells and hubs | 20 `--delay 30 --uneven --memory 16MiB --also twitch` | 117,313 | Held |
| q12 | 4 and 2 shards | 21 `--apart --delay 60`, `LONG_IDS`; single faults | 103,990 | No wrong answer. Inconclusive: 16 requests failed in 4 s with no fault, while a link timed out. The driver's own wire was probably starved |
| q13 | `--combine` | 22 `--delay 10 --also export,backup,export`, beside recuts and moves | 70,402 | No wrong answer, and 9 exports and 2 drills were right. Inconclusive for time: most adds failed for two minutes, while the clients themselves stood still for half of the time. One node stopped, by design, as it had been replaced |
| q14, q15 | As q13 | 22, with and without `--delay 10`, and no exports | 26,939 and 30,169 | Held. q13's failures did not come back |
| e1 | Short lifetimes | 16 `--volumes`, `LINGER`; recuts | 86,061 | Held. It drew no wrong clock |
| e2 | Short lifetimes | 24 `--clocks --faults wrong_clocks`, `LINGER` | 61,110 | Held, through 11 wrong clocks |
| t1, l1 | `trials`, `ledger` | 3, 4 | - | Inconclusive, and stopped: the driver failed to move a folder |
| t2 | `trials` | 3 `--volumes` | - | Inconclusive, and stopped: a replica set its data aside after a power cut. The driver had just copied that folder without a sync, which it now does |
| t3 | `trials` | 7 `--volumes --clocks`; recuts | 54,077 | Held. Two payments that raced with an erasure got 500 `partly_done`, as the reference allows |
| t4 | `trials` | 18 `--delay 40 --uneven --memory 16MiB --also twitch`; recuts | 84,476 | Held |
| t5 | `trials` | 25 `--clocks --faults wrong_clocks` | 40,062 | Held, through 14 wrong clocks |
| l2 | `ledger` | 4 `--volumes`; recuts | 27,016 | Held |
| l3 | `ledger` | 12 `--uneven --clocks --memory 16MiB --also twitch,kill`; recuts | 20,224 | Held, once the checker took the 401 of a gateway with a fast clock for a refusal |
| l4 | `ledger` | 15 `--uneven --volumes`; only power cuts and reboots, during recuts and moves | 22,164 | [2514](bugs/2514-status-waits-for-retired-nodes.md) |
| r1 | `reach` | 6 `--volumes --memory 16MiB`; recuts | 136,993 | Held |
| r2 | `reach` | 11 `--apart --uneven --memory 16MiB --also twitch,kill`; recuts | 95,017 | Held |
| r3 | `reach`, fronts | 23 `--delay 40 --volumes --clocks`; recuts and moves | 48,532 | No wrong answer. Inconclusive for time: it was starved at the same moments as q13 |
| | Quillmart | `partitions.py 3` and `12`; `quiet.py 3` and `12`; `edges.py` | | All held |
| | Quillmart | Four bursts of 3,300 adds to one cart, three of them into a partition | | Answers were right. Inconclusive for the bound on a cart: no cart passed 1,262 lines |

### The second wave
It added HTTP/2, TLS, HAProxy, nginx, full disks and forced recoveries. No acknowledged write was lost beyond what a recovery may forget, no cart was charged twice, nothing was oversold, and no 503 had stored anything.
The wrong answers were HAProxy's refused streams, and the adds in the last row. The checker caught all 35 lies that had a place in h1. In r2 it caught 32 of 33, and `leak` was then made strict. The new rules have no lies of their own.

| Run | What it has | Attempts | Result |
| --- | --- | --- | --- |
| h1 | HTTP/1.1 and HTTP/2, TLS, HAProxy, a provider behind nginx; 10 faults | 40,181 | [2700](bugs/2700-haproxy-refuses-a-stream-that-ran.md): 3 streams that HAProxy refused had run |
| h2 | HAProxy with cells, 9 runs of `scale`; kills, drains, reloads | 55,020 | [2700](bugs/2700-haproxy-refuses-a-stream-that-ran.md): 4 such streams. Also 50 needless 503s of HAProxy ([2710](bugs/2710-haproxy-misjudges-gateways.md)). One came during `scale` alone |
| h3 | All through HAProxy; partitions, a tier paused | 24,542 | Held. While a zone was cut off, 3 to 7% of adds got 503, since its gateway stays ready ([2779](bugs/2779-cut-off-gateway-stays-ready.md)) |
| u1 | TLS, HAProxy, nginx; 2 upgrades, 2 rollbacks, 2 backups and drills | 27,838 | Held |
| f1 | 8 full disks, with kills, drains and power cuts | 64,977 | Held |
| a1 | All of these at 16 MiB, with a lost disk and 15 recuts | 81,610 | [2700](bugs/2700-haproxy-refuses-a-stream-that-ran.md): 12 refused streams. One `scale` failed, rightly, in a power cut |
| t1, l1 | `trials` and `ledger`: TLS, HTTP/2, HAProxy, full disks, recuts | 22,869 and 7,091 | Held |
| r1, s1, s2 | Recoveries | - | Inconclusive: the scripted operator could not parse `bar`, and then took `not_held` for a failure |
| r2, r3 | One recovery of all shards that forgets, and one that does not | 22,579 and 16,345 | Held. r3 held again |
| r4 | One that forgets, with kills and pauses during the hold | 51,052 | 2 keys reused with other fields ([2637](bugs/2637-declined-call-is-not-barred.md)) |
| r5 | Two, with 2 and 2 shards | 39,522 | Held, once the checker stopped counting a forgotten call against a later rejection |
| r6 | Two, with 19 power cuts, reboots and other faults during the holds | 90,701 | 1 key reused |
| r7 | Three, with slow links, 16 MiB and recuts | 103,801 | 1 key reused |
| s3, s4 | Only the checkout tier; only one shard of carts | 31,320 and 16,729 | 1 key reused; held |
| s5 | One shard of two of the checkout tier | 44,994 | **A take hung with 3 units, while `status` passed** ([2777](bugs/2777-recovered-take-hangs.md)). 1 key reused |
| s6 | Each tier in turn, with 19 faults during the holds | 109,998 | 5 keys reused |
| s7 | One shard of each tier | 49,850 | `leak` broke for 3 items. Those were a forgotten take that `reconcile takes` had counted as sold, at counters that were not held, which the scripted operator does not mend. The checker now allows just that |
| s4 again | On the last driver | 39,333 | Held |
| s5, s7 again | Likewise | 39,652 and 133,055 | s5 held: the race is rare. In s7, 1 key was reused, and 3 orders lack adds that were acknowledged *after* a recovery of their cart's shard had forgotten their fence. recovery.md admits that ([2778](bugs/2778-add-after-a-recovery-misses-its-order.md)), but it breaks P11 for new writes, and a held shard could refuse them. The checker now allows just that |

### With the first fixes
These are of e101620d, with cards that the provider always refuses. No run had a second charge, an oversold item, or a lost write beyond what a recovery may forget.
The rule `ends-by-itself` breaks by [2771](bugs/2771-bad-card-and-a-kill-freeze-a-cart.md). In h1 and c1 the scripted operator did not wait long enough to resolve those calls, and it was then mended.

| Run | Seed | What it has | Attempts | Result |
| --- | --- | --- | --- | --- |
| d0, on an earlier build | 7101 | 9 drains | 40,949 | Held. No bad card was left |
| d1 | 7201 | 13 drains, nginx and its reloads, TLS, HAProxy | 29,472 | Held. No bad card was left |
| h1 | 7202 | Kills, drains, pauses, cuts; nginx, HAProxy | 34,752 | **Failed:** `ends-by-itself` (4 cards), `refused-stream-of-haproxy` (4), and `resolve-works`, `settles`, `recovers` and `leak`. The operator resolved none. The requests that still hung were those of these 4 carts. The leak was taken for their holds, and was not counted |
| c1 | 7203 | 16 MiB, 6 recuts, drains, kills, lost disks, a wrong clock | 53,844 | **Failed** likewise, but for HAProxy's rule: 6 cards, of which the operator left 4 |
| u1 | 7204 | Uneven disks, slow links, stutters, drains, `scale`, a backup | 41,294 | **Failed:** `recovers`. The build cache was under the driver's own 64 MB `/dev/shm`, so the drill could not compile. All else held |
| s7 | 7205 | A recovery of one shard of each tier | 47,575 | Held |
| r4 | 7206 | A recovery that forgets, with faults during the hold | 26,967 | Held |
| a1 | 7207 | Volumes, 16 MiB, 5 recuts, a full disk, a reboot, kills, drains | 36,399 | **Failed:** only `ends-by-itself` (3 cards, all resolved) |
| s5 | 7208 | A recovery of one checkout shard | 27,505 | **Failed:** `same-call-after-a-recovery` (2: [2637](bugs/2637-declined-call-is-not-barred.md)). The driver's operator bars no declined calls, as the manual now asks |
| h2 | 7212 | As h1, with the patient operator | 58,253 | **Failed:** `ends-by-itself` (7 cards, all resolved) and `refused-stream-of-haproxy` (10: [2700](bugs/2700-haproxy-refuses-a-stream-that-ran.md)). This build lacks that fix, and the driver adds `alpn h2` if the file has no `alpn` |
| c2 | 7213 | As c1, with the patient operator; it drew no wrong clock | 118,033 | **Failed:** only `ends-by-itself` (5 cards, all resolved) |
| u2 | 7214 | Drains, kills, 14 backups, 2 drills; the cache on a disk | 24,801 | Held |

## Leads that nobody has tried
- A drain that is aimed at a split's switch, where q13's failures began.
- Purges of several replicas on one disk at once, after a boot. And anti-entropy with a replica whose syncs take over half a second.
- 100 clients that fold one value of 1.8 MB caused a dozen elections, and peaks of up to 680 MiB under a `memory` of 128. That was not traced.
- Lost probes between HAProxy and gateways, and a provider's address that connects and then hangs.
- In f1, a gateway that had been restarted on a full disk had probably written no id, so `becalm stop` may miss such a node.
- No record had a load at which nodes surely keep epochs, or a recovery of another program than Quillmart.
