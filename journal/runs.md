# The log of runs

These accounts were moved here from `docs/guarantees.md` and the audit's README, in the words of their time. Each speaks only for the commit that it names.

## 0.8.0
| Run | Commit | Outcome |
| --- | --- | --- |
| `.ci/run` | 8e2f02c2 | Failed, in four of 3,634 tests, all of the simulator. Changes of timing had put a planted bug and a path out of its reach, left a failure that would not shrink, and made one more seed of [bug 2920](bugs/2920-backlog-outlasts-its-cause.md) last. That seed is now expected to fail. |
| `.ci/run` | 4421aafc | Passed in 995 s, with 3,635 tests. |

**`verify/check` ran only in part:** 13 of its 103 runs, on 4421aafc, with fresh seeds. The first six ran beside `.ci/run`. The testers' scripts of earlier bugs were not run again, but for those of the bugs that were fixed.

```text
recuts-stuck           seed 8177     117 s  held         attempts: 57215
sick-disks             seed 8115     142 s  held         attempts: 75401
stale-routes           seed 8185     130 s  held         attempts: 63238
four-shards            seed 8106     253 s  held         attempts: 166841
hubs                   seed 8103     322 s  held         attempts: 176538
rush                   seed 8114     166 s  held         attempts: 83602
tiers-reconciled       seed 8366      84 s  held         attempts: 41007
trials                 seed 8396      90 s  held         attempts: 39467
last-release-up        seed 8397      92 s  held         attempts: 39841
recovery               seed 8326     123 s  held         attempts: 66416
doubts                 seed 8369     156 s  held         attempts: 76205
last-release-backup    seed 8399     162 s  held
restores               seed 8386     230 s  held
```

## 0.7.0
These shared 32 cores with builds and other tests, at loads of 100 to 150.

| Run | Commit | Outcome |
| --- | --- | --- |
| The quick tier | 83c37a16 | 2,977 of 2,981 passed. The documents lacked the release, two new cases of the checker were mistyped, and a checkout sent 5,903 bytes against a limit of 5,900. |
| Every test | c86f95c2 | Stopped for newer code. 3,464 had passed, and three had failed: one of those cases, the bytes at 5,901, and the manual's client, which no longer read JSON that came without its type. The 66 tests of `faults` were then run apart, and passed. |
| `.ci/run` | 4998f586 | Passed in 1,755 s, with 3,586 tests. |
| 86 of the testers' 99 scripts, once each | 4998f586 | 82 passed. [2712](bugs/2712-six-live-reads-hang-a-browser.md) still shows. Three could not tell, since a fix changed their procedure, and their adapted copies passed. One of the 82 first failed twice to build, for a misplaced cache. |

**`verify/check` ran only in part:** 12 of its 103 runs, on the product of ae49d707, in the development profile. Only the packing of a header's flags changed after that. The last release is now 5e352f38.
`four-shards` and `recuts-stuck` held with a fresh seed, and with the seeds at which they were timed on 0.6.0. Nothing was aimed at `recuts-stuck`, so it may only have been lucky.

```text
courtesy               seed 127010     0 s  INCONCLUSIVE it ended with 1: ["ModuleNotFoundError: No module named 'hpack'"]
recovery               seed 127026   174 s  held         attempts: 73488
doubts                 seed 127069   174 s  held         attempts: 74529
restores               seed 127086   197 s  held
last-release-backup    seed 127099   209 s  held
trials                 seed 127096    86 s  held         attempts: 23462
four-shards            seed 127006   309 s  held         attempts: 167121
last-release-up        seed 127097   103 s  held         attempts: 41900
recuts-stuck           seed 127077   143 s  held         attempts: 60651
stale-commands         seed 127052   332 s  held         attempts: 305197
diaries                seed 127082   154 s  held         attempts: 53070
last-release-file      seed 127098   103 s  held         attempts: 40287
recuts-stuck           seed 97077    138 s  held         attempts: 62181
four-shards            seed 97006    267 s  held         attempts: 167170
courtesy               seed 97010    272 s  held         attempts: 167086
```

## The whole check, on the last code of 0.6.0
**`verify/check 97000 18`** ran on 4866dff2. Its author wrote none of the product. **Of 103 runs, 99 held, two were timed and two broken. None had a wrong answer,** in over 8.8 million attempts.
It had the machine to itself, took 24 minutes, and still reached a load of 130. `rush`, `surges`, and the upgrades and the restore from beb76120 held.

The four were then played again with the same seeds, beside only two builds at idle priority, to tell starvation from the product. **Three did not hold, so their cause is not starvation.** None is traced or fixed.

| Run | In the check | Again |
| --- | --- | --- |
| `four-shards` | Timed: 4 adds took up to 1.6 s while replicas reached the gateways but not each other | Timed: 18 writes were late in that scene, and some got 504. Four shards use coordinators, so we suspect [their new budget](copies-for-a-slow-shard.md). The run last held before batches |
| `recuts-stuck` | Timed: 155 requests took up to 1.5 s during a recut | Timed: 56 writes, and some got 504. It held on 65d851eb with another seed, and was timed on an earlier commit |
| `large-carts` | Broken: its racing adds left 1,919 lines, and the scene needs over 2,000 to test its case | The same, with 1,958 |
| `large-carts-five` | Broken in the same way, with 8,353 late requests while its recorder stalled for up to 6.8 s | Held |

```text
clocks-leaders         seed 97000    407 s  held         attempts: 196524
clocks-followers       seed 97001    351 s  held         attempts: 171469
clocks-groups          seed 97002    412 s  held         attempts: 192713
hubs                   seed 97003    405 s  held         attempts: 198870
stuck-payments         seed 97004    412 s  held         attempts: 199538
deck                   seed 97005    297 s  held         attempts: 151165
four-shards            seed 97006    317 s  TIMED        attempts: 183723; 4 adds-go-on; own scheduling delay: worst 1.26 s; slowest fsync beside the nodes: 0.07 s
five-replicas          seed 97007    304 s  held         attempts: 155753
fronts                 seed 97008    284 s  held         attempts: 155769
tls                    seed 97009    307 s  held         attempts: 175281
courtesy               seed 97010    345 s  held         attempts: 192993
courtesy-fronts        seed 97011    220 s  held         attempts: 103806
outages                seed 97012    221 s  held         attempts: 152789
dead-shards            seed 97013    312 s  held         attempts: 276493
rush                   seed 97014    188 s  held         attempts: 101006
sick-disks             seed 97015    188 s  held         attempts: 85328
idle-disks             seed 97016     82 s  held         attempts: 50830
upgrades               seed 97017    268 s  held         attempts: 135677
volumes                seed 97018    117 s  held         attempts: 51022
hostile                seed 97019    159 s  held         attempts: 73911
overload               seed 97020    249 s  held         attempts: 141629
busy-gateway           seed 97021     85 s  held         attempts: 36496
passes                 seed 97022    147 s  held         attempts: 69713
full-disks             seed 97023    128 s  held         attempts: 59533
large-carts            seed 97024    189 s  BROKEN       attempts: 124637; 1 troubles, the first: not so: racing adds leave a cart with over twice its limit: [1919, 1312] lines; own scheduling delay: worst 2.20 s; slowest fsync beside the nodes: 0.09 s
large-carts-five       seed 97025    207 s  BROKEN       attempts: 134023; 8353 adds-go-on; 1 troubles, the first: not so: racing adds leave a cart with over twice its limit: [1569, 1792] lines; own scheduling delay: worst 6.84 s; slowest fsync beside the nodes: 0.64 s
recovery               seed 97026    133 s  held         attempts: 67070
recovery-groups        seed 97027    106 s  held         attempts: 46773
recovery-five          seed 97028    112 s  held         attempts: 56670
stale-checkouts        seed 97029    119 s  held         attempts: 68596
stale-checkouts-groups seed 97030    105 s  held         attempts: 62093
stale-survivors        seed 97031    122 s  held         attempts: 73444
checkpoints            seed 97032    138 s  held         attempts: 66371
aftermath              seed 97033     90 s  held         attempts: 36530
new-provider           seed 97034     86 s  held         attempts: 49108
backups                seed 97035    138 s  held         attempts: 65195
bare-mounts            seed 97036     51 s  held         attempts: 11817
throng                 seed 97037     63 s  held         attempts: 21478
strangers              seed 97038     56 s  held         attempts: 20930
strangers-tls          seed 97039     56 s  held         attempts: 18424
pages                  seed 97040     94 s  held         attempts: 33332
sluices                seed 97041    156 s  held         attempts: 33002
auction                seed 97042     74 s  held         attempts: 22145
chat                   seed 97043     84 s  held         attempts: 33742
ledger                 seed 97044     95 s  held         attempts: 34284
poll                   seed 97045     75 s  held         attempts: 46323
reach                  seed 97046     74 s  held         attempts: 37431
seats                  seed 97047     84 s  held         attempts: 41088
basket                 seed 97048     72 s  held         attempts: 27623
roads                  seed 97049     75 s  held         attempts: 34816
language               seed 97050      2 s  held         attempts: 69
cut-link               seed 97051    107 s  held         attempts: 40726
stale-commands         seed 97052    302 s  held         attempts: 266295
stale-commands-groups  seed 97053    326 s  held         attempts: 287275
second-payments        seed 97054    222 s  held         attempts: 188704
second-payments-groups seed 97055    219 s  held         attempts: 195591
silent-leaders         seed 97056    163 s  held         attempts: 73451
surges                 seed 97057    151 s  held         attempts: 74819
backup-payments        seed 97058    162 s  held         attempts: 140547
backup-payments-groups seed 97059    161 s  held         attempts: 136146
busy-carts             seed 97060     71 s  held         attempts: 28478
old-release-up         seed 97061     99 s  held         attempts: 43146
old-release-file       seed 97062    100 s  held         attempts: 41879
tiers                  seed 97063    302 s  held         attempts: 192189
tiers-groups           seed 97064    275 s  held         attempts: 141404
tiers-fronts           seed 97065    290 s  held         attempts: 151809
tiers-reconciled       seed 97066     91 s  held         attempts: 54005
tiers-reconciled-groups seed 97067     98 s  held         attempts: 49744
reconciled             seed 97068    101 s  held         attempts: 52152
doubts                 seed 97069    156 s  held         attempts: 85661
accounts               seed 97070     94 s  held         attempts: 39117
just-filled            seed 97071     60 s  held         attempts: 27988
copied-anchors         seed 97072     73 s  held         attempts: 23817
admin-tls              seed 97073     40 s  held         attempts: 6243
recuts-before          seed 97074    260 s  held         attempts: 123769
recuts-after           seed 97075    205 s  held         attempts: 97332
recuts-separate        seed 97076    437 s  held         attempts: 206836
recuts-stuck           seed 97077    140 s  TIMED        attempts: 64755; 155 adds-go-on; own scheduling delay: worst 0.31 s; slowest fsync beside the nodes: 0.04 s
lifetimes              seed 97078    229 s  held
tiers-overload         seed 97079    343 s  held         attempts: 208654
pads                   seed 97080    174 s  held         attempts: 41640
pads-recuts            seed 97081    181 s  held         attempts: 50312
diaries                seed 97082    147 s  held         attempts: 48568
cells                  seed 97083    193 s  held         attempts: 96184
edits-and-backups      seed 97084    147 s  held         attempts: 73578
stale-routes           seed 97085    143 s  held         attempts: 60052
restores               seed 97086    202 s  held
restores-machines      seed 97087    201 s  held
drills                 seed 97088    219 s  held
parcels                seed 97089    146 s  held         attempts: 55812
parcels-recuts         seed 97090    188 s  held         attempts: 79677
reordered-merge        seed 97091     74 s  held         attempts: 36211
power-cuts             seed 97092    127 s  held         attempts: 61075
two-tiers              seed 97093    325 s  held         attempts: 198496
two-tiers-recuts       seed 97094    346 s  held         attempts: 168867
two-tiers-machines     seed 97095     74 s  held         attempts: 25666
trials                 seed 97096     86 s  held         attempts: 21497
last-release-up        seed 97097    100 s  held         attempts: 40937
last-release-file      seed 97098    106 s  held         attempts: 44338
last-release-backup    seed 97099    180 s  held
two-tiers-reconciled   seed 97100     80 s  held         attempts: 46062
two-tiers-restores     seed 97101    210 s  held
two-tiers-power-cuts   seed 97102    132 s  held         attempts: 61430
```

The second plays:

```text
recuts-stuck           seed 97077    126 s  TIMED        attempts: 61442; 56 adds-go-on; own scheduling delay: worst 0.10 s; slowest fsync beside the nodes: 0.01 s
large-carts-five       seed 97025    133 s  held         attempts: 105848
large-carts            seed 97024    149 s  BROKEN       attempts: 113407; 1 troubles, the first: not so: racing adds leave a cart with over twice its limit: [1958, 1795] lines; own scheduling delay: worst 1.11 s; slowest fsync beside the nodes: 0.05 s
four-shards            seed 97006    281 s  TIMED        attempts: 175749; 18 adds-go-on; own scheduling delay: worst 0.11 s; slowest fsync beside the nodes: 0.01 s
```

## CI, with joint reads and queued rows
| Run | Commit | Outcome |
| --- | --- | --- |
| `.ci/run`, in a fresh clone, at a load of 120 to 230 | 3685d63a | **Failed** after 37 minutes: 3,351 of 3,368 passed. We ended 14 searches of the simulator, which were starved, and whose code had changed meanwhile. The other three are below |
| `overload`, alone | d551b99f | **Failed** at seed 5 of `seats`, through [bug 92](bugs/92-surge-starves-some-requests.md#a-request-that-had-to-win-twice), which was then fixed |
| `.ci/run`, in a fresh clone | 4866dff2 | **Passed** in 1,405 s, with all 3,390 tests. A release build ran beside it for four minutes. Later commits change only documents and results |
| The README's first command in a fresh clone, and `cargo install --git` with `becalm new --example quillmart` elsewhere, each with an empty cache of builds | 1182d509 | Both served an add, a checkout and a stock read |
| The 17 scripts of the latest reported bugs and regressions, with the changelog's steps for scripts | 4866dff2 | All were gone |

- The simulator's `trials` found [bug 2410](bugs/2410-deposed-leader-repeats-an-erased-answer.md), a wrong answer, which is fixed.
- The real processes' `trials` did not reconcile its waits, as a restore now must.
- `nodes_come_back_with_corrupt_disks` gives three emptied replicas 4 s to catch up, and then ends a peer of each for good. Two took 1.7 and 2.7 s. Stock's had its Raft log but not yet its lattices, so that shard had lost two replicas, and rightly answered no more reads.
  At a third of that load the same build took 0.5 s, and passed. We put it down to the starved host, but did not trace those 4 s.

## The last changes, under heavy load
[The tester's account](testers-last-changes.md) says what these try. **No history that was checked broke a promise.** The host's load was 15 to 230. Rates are in thousands a second, and attempts in millions.

| Run | Commit | Offered, served | Attempts | Outcome |
| --- | --- | --- | --- | --- |
| Joint reads, with three faults, to try the rig | 3685d63a | 20, 20 | 0.3 | Held |
| Joint reads, with 15 kills, pauses of 0.3 to 0.7 s, cuts and old disks | 3685d63a | 50, 49 | 3.8 | Held |
| The same faults, over HTTP/1.1 | b3da1b98 | 90, about 20 | | **No verdict.** The generator was starved, and the tester's time limit ended it during its check |
| The same, at a rate that the host could offer | b3da1b98 | 60, 53 | 5.0 | Held |
| Every stock read of one item, which sells out, with six faults | b3da1b98 | 140, 62 | 7.2 | Held |
| `slow-provider`, with five faults of the second tier | d551b99f | 50, 50 | 2.1 | Held |
| A surge with four kills, over HTTP/2 | b3da1b98 | 150, about 80 | 4.1 | Held, but only 200 were refused |
| The same over HTTP/1.1, on one core, with impatient clients | b3da1b98 | 75, 6 | 3.2 | Held, with 1,220,242 refused. It was overloaded throughout |
| The same on two cores, with obedient clients | b3da1b98 | 120, about 23 | 3.1 | Held, with 354,011 refused. It refused none 14 s after the surge |
| Two splits and two merges, with kills, to try the rig | 3685d63a | 12, 12 | 0.5 | Held |
| The same | b3da1b98 | 70, 35 | 5.5 | Held. The generator was starved |
| The same, with the kills in another order | d551b99f | 120, 120 | 7.3 | Held |
| `upgrade/standard` from beb76120, and its second run | b3da1b98 | 50, 22 and 35 | 8.6 | Held. The generator was starved |
| `upgrade/run cluster-file` from 65d851eb, seed 97200 | 3685d63a | | 0.04 | Held |
| `diaries`, seed 97082, with `old_disk` and three merges | 3685d63a | | 0.05 | Held, with no operator |
| **`rush`, seed 97014,** on 14 cores | b3da1b98 | | 0.1 | **Held,** narrowly: 801 payments were left after 66 s, of the 70 allowed |
| `reconcile waits` and `set`, after a restore | 3685d63a | | | The first run failed, since the tester's script misread the file. The second held |
| `--history` and `--rolled-back`, after 0.5.0 | 3685d63a | | | Held |
| The 275 scripts of earlier bugs: 18 on 3685d63a, and the rest on | b3da1b98 | | | 263 were gone, **2 showed,** 9 could not tell, and one was cut short. [None was traced to the product](testers-last-changes.md#the-scripts-of-earlier-bugs) |

## The runs that this design had never had
**`verify/check 96000`** ran in part on 65d851eb, by a checker who wrote none of the product. Of 43 runs, **41 held, `cells` was timed, and one was spoilt by its rig and held once that was mended.** No working cluster gave a wrong answer, in 2,885,796 attempts, and every seeded violation that had a place was found.
Two ran at a time, on four cores of their own, but the disk was shared with builds and benchmarks. **That is not the last commit:** joint reads, queued rows, and changes to splits and to slow leaders came afterwards.

They were the 31 that `94000` and `95000` had both left out, [six new ones](test-changes.md#fitting-the-whole-check-into-half-an-hour), and six that had last been broken or timed on a starved host: `clocks-leaders`, `stuck-payments`, `recuts-separate`, `two-tiers-recuts`, `recuts-stuck` and `pads`.

| Run | Finding | Cause |
| --- | --- | --- |
| `cells`: timed | `status` said once that all twelve disks were slow | They were. The audit's own syncs had stalled for 0.65 s, under 5 s before. It was not run again |
| `two-tiers-power-cuts`: **broken** | After the first cut no replica could sync, so none started. 64 requests were never answered, and three charges were never confirmed | The rig. The volume stayed shut down when it was mounted again, as it does if another mount namespace has a copy of the mount. [That had happened before](#epochs-and-the-send-thread). With a mount namespace for each run, the same seed held |

`recuts-separate` took 463 s, against 279 s on 371974bd, and about 23 s for each change of size. It needs nearly two cores and shared four, but the cause was not traced. Together the runs took 7% longer than they did then.
`last-release-backup` restored a backup of beb76120 that had 13 calls in flight, twice.

```
recovery-groups          seed 96027  137 s  held    attempts: 49546
recovery-five            seed 96028  170 s  held    attempts: 59241
stale-checkouts          seed 96029  142 s  held    attempts: 67974
drills                   seed 96088  220 s  held
aftermath                seed 96033  108 s  held    attempts: 35576
reordered-merge          seed 96091   75 s  held    attempts: 26273
cells                    seed 96083  191 s  TIMED   attempts: 92689
backup-payments          seed 96058  161 s  held    attempts: 132264
lifetimes                seed 96078  220 s  held
tiers-reconciled         seed 96066   98 s  held    attempts: 53669
backup-payments-groups   seed 96059  157 s  held    attempts: 139494
tiers-reconciled-groups  seed 96067   85 s  held    attempts: 43294
two-tiers-reconciled     seed 96100   90 s  held    attempts: 47700
two-tiers-restores       seed 96101  191 s  held
two-tiers-power-cuts     seed 96102  390 s  BROKEN  attempts: 142405
last-release-backup      seed 96099  239 s  held
doubts                   seed 96069  164 s  held    attempts: 76466
two-tiers-power-cuts     seed 96102  135 s  held    attempts: 62029
copied-anchors           seed 96072   61 s  held    attempts: 24329
bare-mounts              seed 96036   37 s  held    attempts: 10736
just-filled              seed 96071   66 s  held    attempts: 29777
new-provider             seed 96034   92 s  held    attempts: 47878
last-release-up          seed 96097   95 s  held    attempts: 40802
pads-recuts              seed 96081  176 s  held    attempts: 51786
last-release-file        seed 96098   97 s  held    attempts: 42078
old-release-up           seed 96061  101 s  held    attempts: 44053
old-release-file         seed 96062  107 s  held    attempts: 42579
silent-leaders           seed 96056  159 s  held    attempts: 73501
sick-disks               seed 96015  183 s  held    attempts: 91508
idle-disks               seed 96016   88 s  held    attempts: 56332
busy-carts               seed 96060   72 s  held    attempts: 26243
courtesy-fronts          seed 96011  191 s  held    attempts: 97580
overload                 seed 96020  213 s  held    attempts: 126905
hostile                  seed 96019  167 s  held    attempts: 74228
throng                   seed 96037   68 s  held    attempts: 19173
strangers                seed 96038   56 s  held    attempts: 19622
strangers-tls            seed 96039   65 s  held    attempts: 18546
admin-tls                seed 96073   35 s  held    attempts: 5706
two-tiers-recuts         seed 96094  389 s  held    attempts: 202873
recuts-separate          seed 96076  463 s  held    attempts: 230211
stuck-payments           seed 96004  374 s  held    attempts: 199280
clocks-leaders           seed 96000  360 s  held    attempts: 185373
recuts-stuck             seed 96077  136 s  held    attempts: 59677
pads                     seed 96080  163 s  held    attempts: 36400
```

**Not run:** the other 60, among them `rush`, which has yet to hold on this design. Of the 275 scripts of earlier bugs only six were, with the changelog's steps for scripts, and none showed.
The check's load is about 600 requests a second, which is too light for what only busy nodes do, such as epochs.

[The list of promises](../verify/promises.md) lacked P530 and P531. It had an old rate in P200, and did not say that the README no longer claims P201 and P202.

**Making the whole check fit.** The guess was that builds had starved `95000`. But once the runtime is built, a program takes only about 6 s. The seeded violations cost more: about 100 s of CPU in a run of 68,000 attempts, whose cluster and clients took 150. They now take 31 s.
A cache keeps 1 GiB of binaries and the check needs 2, so building all first takes three caches.

## The independent check, with epochs and live reads
**`verify/check 94000`** ran in part on 86caeb14e, by a checker who wrote none of it. Of 21 runs, **20 held, `rush` is broken, and none had a wrong answer,** in 1,325,290 attempts. Every seeded violation that had a place was found.
Each ran once, with the seed that it has in the whole check. They shared 32 cores with builds and simulations, at loads of 33 to 113. The other 76 were not begun.

These held: `auction`, `basket`, `chat`, `edits-and-backups`, `hubs`, `language`, `ledger`, `parcels-recuts`, `passes`, `poll`, `power-cuts`, `reach`, `recuts-after`, `restores-machines`, `roads`, `seats`, `surges`, `trials`, `two-tiers`, `two-tiers-recuts`.

**`rush`, seed 94014, missed its time.** Of 300,514 payments, 30,124 were left after 70 s, and under 1,000 after 88 s. It needs eight cores of its own, and the load was 50 to 78, so want of CPU is the likely cause.
From 69 s on, two replicas each judged themselves to lag, and passed the lead back and forth four times in 10 s. That began too late to cause the miss, and has not been traced.

| Also run | Seeds | Outcome |
| --- | --- | --- |
| `verify/upgrade/run up` and `cluster-file`, from 49f1eb608 | 94100, 94101 | Both held, in 43,591 and 49,259 attempts |
| The same, from 901701b5, which is 0.4.0 | 94102, 94103 | Both held, in 40,062 and 44,714 attempts |
| The audit at the end of `.ci/run` | Its default | Held, in 44,210 attempts |
| `test_recorder.py`, `test_expiry.py`, `test_cuts.py` | | All passed |

Those upgrades stand in for `old-release-up` and `old-release-file`, which start from 0.1.0. No build of that was at hand.

**`verify/check 95000`** ran in part on b68fb1887, which has the last change to the product. Of 49 runs, **20 held, 6 were timed, 23 are broken, and none had a wrong answer,** in 6,466,948 attempts. Every seeded violation that had a place was found.
**The host was starved, so this check says little about time limits.** The checker started 30 runs at once, and another audit took 14 of the 32 cores for their first 150 s. The load reached about 400, and was over 150 for most of the check.
A run that waited in vain for health may have cut a scene short. None was run again.

| Verdict | Runs | Finding | Cause |
| --- | --- | --- | --- |
| Broken | `courtesy`, `deck`, `five-replicas`, `four-shards`, `outages`, `pads`, `pages`, `recuts-separate`, `tiers`, `tiers-fronts`, `tiers-overload`, `tls`, `trials`, `two-tiers`, `two-tiers-recuts`, `upgrades` | Not healthy within a minute, because `status` said that disks were slow. `courtesy` also had eight slow elections | Starvation. Each of those waits began in the first three minutes, and the last ended about a minute after the cores came back |
| Broken | `diaries` | The same, and **11 erased diaries were still in `DATA/leftovers`** of one node | The node set files aside when it started during the scene `old_disk`. `status` then failed with `overdue_copies`, and [the manual](../docs/operations/expiry.md#erasure) has the operator delete them. The run has no such step. Why those files did not fit was not traced |
| Broken | `sluices` | Its 400 workflows took 18 s to go on, and disks were slow | Probably starvation |
| Broken | `rush` | It did not reach 300,000 checkouts in time, and its payments took over 70 s | Probably starvation. **It has held in neither check** |
| Broken | `clocks-leaders`, `clocks-groups` | Scenes did not reach their cases: the wrong clocks were not the leaders', or the lead was not shared again | Probably starvation, which moves the lead. Not traced |
| Broken | `stuck-payments` | The next leader did not list the stuck calls within 5 s | Probably starvation. Not traced |
| Broken | `busy-gateway` | Beside a costly request, 16,162 views were served, against 31,038 alone | The load changed during the run, which may explain it. Not traced |
| Timed | `dead-shards`, `large-carts`, `large-carts-five`, `stale-commands`, `stale-commands-groups` | `status` failed, and named slow disks wherever that was read. `large-carts-five` also had 5,632 late requests | Starvation. The recorders of the first three stalled for about 3 s or more |
| Timed | `recuts-stuck` | 19 requests were late. The first took 1.25 s, during a recut | Starvation, or [a switch's pause](../docs/known-issues.md) |

These held: `accounts`, `backups`, `checkpoints`, `clocks-followers`, `cut-link`, `fronts`, `full-disks`, `parcels`, `reconciled`, `recovery`, `recuts-before`, `restores`, `second-payments`, `second-payments-groups`, `stale-checkouts-groups`, `stale-routes`, `stale-survivors`, `tiers-groups`, `two-tiers-machines`, `volumes`.

These 17 ran only in `94000`: `hubs`, `passes`, `auction`, `chat`, `ledger`, `poll`, `reach`, `seats`, `basket`, `roads`, `language`, `surges`, `recuts-after`, `edits-and-backups`, `restores-machines`, `parcels-recuts`, `power-cuts`.

**These 31 ran in neither:** `courtesy-fronts`, `sick-disks`, `idle-disks`, `hostile`, `overload`, `recovery-groups`, `recovery-five`, `stale-checkouts`, `aftermath`, `new-provider`, `bare-mounts`, `throng`, `strangers`, `strangers-tls`, `silent-leaders`, `backup-payments`, `backup-payments-groups`, `busy-carts`, `old-release-up`, `old-release-file`, `tiers-reconciled`, `tiers-reconciled-groups`, `doubts`, `just-filled`, `copied-anchors`, `admin-tls`, `lifetimes`, `pads-recuts`, `cells`, `drills`, `reordered-merge`.

[The list of promises](../verify/promises.md) lacked P490, P501 and P524 to P526. It also did not say that the manual has weakened P300 and P301.

## Epochs and the send thread
These are of `86caeb14e`, on two to five cores of a host with a load of 45 to 120, so no time is claimed. [The tester's account](testers-epochs.md) describes the forced build, and the clients of HTTPS that ran beside the generator.
The first table's runs had three machines, or six where it says so. **No history of the generator's broke a promise.** A *boot* kills a machine's nodes and deletes their anchors in memory.

| Faults | Build | Seed | Requests | Outcome |
| --- | --- | --- | --- | --- |
| Leaders killed and paused, gateways killed, boots | Usual | 1 | 638,308 | **The new clients' check failed,** 290 times. It held a pipelined view to lines that a live stream had shown after that view was sent. That was mended |
| The same | Usual | 2, 3 | 1,564,723 | Held. Epochs were off in the first, and on for part of the time in the second |
| The same | Forced | 13 | 415,024 | Held |
| Drains of gateways, a leader and whole machines | Forced | 4 | 207,177 | Held, with none refused |
| One to three cart nodes killed, and started at once | Forced | 5, 10 | 430,486 | Held. Starts were refused until the old process had gone |
| Splits and merges, cancelled and with agents killed | Forced | 6; 7 and 12 on six machines | 735,392 | Held. Seed 12 did both while a recut was queued, and had 43 refusals. The traffic ended during or before the merges |
| `hubs_within_cells`, with hubs killed and paused, carts paused, and a boot | Forced | 8 | 167,114 | Held |
| Three backups, one with a leader killed; a drill from the last | Forced | 9 | 143,327 | Held. The drill had all of an earlier export, and nothing that a later one lacked |
| A surge to 150,000/s over HTTP/1.1 | Usual | 11 | 1,556,680 | Held, but **no overload:** the generator was the limit |
| Surges over HTTP/2, with the service on one core | Usual | 11, 11, 14 | 3,563,527 | Held, with 28,536 refusals. They offered 72,000/s, and then twice 150,000, and about 40,000 to 50,000 were served |

| Other runs | Outcome |
| --- | --- |
| The audit's `power_cuts`, with two tiers and three groups, seed 2390 | **No verdict:** a volume stayed shut down after it was mounted again, so no replica could start. Another mount namespace on the host had a copy of the mount |
| The same in a mount namespace of its own, with the forced build | Held, in 69,589 attempts |
| `verify/upgrade/standard` from `49f1eb608` and from `beb76120`, to today's Quillmart, at 400/s | Held, in 82,898 and 78,182 attempts |
| `verify/upgrade/run up` from both, seed 2390 | Held, in 14,732 and 15,893 attempts, with two suspended payments and one |
| `_live.py` with tokens of 4 to 60 s, seed 3: a split, an upgrade and a merge | Held, with 8,487 events. 385 streams ended with 401, and none showed a line from after its token's end. Python itself aborted as it exited, after the verdict |
| The simulator's Quillmart with epochs in every node | Held, in 1,446 runs: plain, combined, in groups, in cells, with recuts and with backups. Seed 509 **failed** as expected with the simulator's fix left out |
| `lag.rs`, `failover.rs` and `recovery_under_traffic.rs` in epochs | **Seven tests failed.** [Each was traced](testers-epochs.md#the-scripted-tests-that-failed-in-epochs). Without epochs, one control that lost two disks 40 packets into a checkout gave its repeat 500, as [the limits](../docs/limits.md) allow |

## New drivers, and the scripts of earlier bugs
These shared 32 cores with builds, at loads of 70 to 155. [The tester's account](testers-processes.md) says what each tries.

| On 49f1eb608 | Seed | Outcome |
| --- | --- | --- |
| `_rows.py`, with surges of under twice what was served | 3000 | Held, in 1,067,404 attempts |
| `_rows.py`, with one tier, fronts and two tiers | 3001 to 3003 | Held, in 5,408,027 attempts. Of the adds, 1,049,919 got 503 or a refused stream, and 313,381 got 413. In most of the 24 surges, over three times as much was asked as served |
| `_loans.py` | 3000, 3002 | Held, with 5,451 loans and 36,000 rows |
| `_loans.py` | 3001 | **Failed:** the driver gave up on a file that `send` refused during an upgrade, and counted it as sent. With that mended it held, with 3,023 loans |
| `_calls.py` | 3000 | Held, with 24,000 payments over 621 connections. The provider refused 780 attempts that it had charged before |
| The 275 scripts of earlier bugs | | 248 were gone, **3 showed** and 24 could not tell. [Each was traced](testers-processes.md#the-scripts-of-earlier-bugs), and one was a bug: [2370](bugs/2370-new-leader-queues-first-calls-as-retries.md) |

**With the fix of bug 2370,** the 1,266 scripted tests passed, and so did the simulator's `quillmart` and `shop`, five of its pinned tests and two of its overloads.

**Two trial merges** had the work on checkpoints, hubs, resends, epochs, splits, the send thread and live reads, before most of it had landed. The runtime was built with its assertions, at `opt-level` 1, and the load was 130 to 310.
The first merge lacked the rule that hurries a recut's last checkpoints. No run had a wrong answer.

| Run | Merge, and seed | Outcome |
| --- | --- | --- |
| `_rows.py` | First, 4000 and 4001; second, 5001 | **No verdict:** a split or a merge was still copying after 90 s. No rule had been broken by then |
| `_loans.py` | First, 4000 | **No verdict,** likewise |
| `_rows.py` | Second, 5003 | Held, in 2,342,733 attempts. Its merge of shards took 49 s. Single processes counted up to 27,123 rows, 12,487 hand-overs and 891 cold keys |
| `_loans.py` | Second, 4000 | Held. Its merge of shards took 57 s |
| `_live.py` | First, 4000 and 4001 | Held, with 37,384 events and 1,252 sets paged through |
| `_calls.py` | First, 4000; second, 5000 | Held, with 48,000 payments |
| The script of bug 50, three times | First | Gone each time |
| `becalm fuzz --from 20 --programs 1` | First | Passed, with the fix of bug 2246 |
| The audit's `power_cuts`, with two tiers | First, 4000 | Timed: `status` said once that disks were slow. 74,605 attempts |
| The audit on six machines, with kills, pauses and faults of hubs | Second, 5000 | Held, in 51,511 attempts |
| The audit's usual faults, with two tiers, full carts and HTTP/2 | Second, 5001 | Timed: three adds took 1.03 s or just under, beside syncs of 0.7 s. 170,244 attempts |

A source's copy begins again when that source restarts, and the drivers kill some node about every 7 s. Rounds of copying took up to 7 s on this host, so one attempt after another was cut short.
On 49f1eb608, at a load of about 100, such steps had taken 5 to 33 s. The last runs below suggest that the load made the difference, but the two builds were not run side by side.

**On d86bb5639,** which has all that work except the splits', built likewise, at a load of about 80:

| Run | Seed | Outcome |
| --- | --- | --- |
| `_rows.py`, with seven steps and no restore | 6000 | Held, in 1,187,983 attempts. Its split and its merge took 26 and 30 s |
| `_loans.py` | 4000 | Held, with 2,620 loans. Its merge took 4 s |
| `_calls.py` | 6000 | Held, with 24,000 payments |
| The audit, with two tiers, HTTP/2, and six kinds of kills, pauses and bad disks | 6000 | Timed: `status` said twice that disks were slow. No wrong answer in 268,139 attempts. It was stopped for time before it had tried its seeded violations |

**On 86caeb14e,** which has the splits' work too, `_rows.py 6000` and `_loans.py 4000` each took only a split and a merge, at a load of about 85. Both held, in 529,913 attempts and 733 loans. Those steps took 16 and 17 s, and 3 and 5 s.

## The independent check, with batches and two tiers
**`verify/check 92000`** ran in part on 2ee0dfb5, by a checker who wrote none of it. Of 48 runs, **45 held, three were timed, and none had a wrong answer,** in 4,119,009 attempts. Every seeded violation that had a place was found.
Each ran once, with the seed that it has in the whole check. They shared 32 cores with builds, and at the end with CI, at loads of up to 135.
**That is not the last commit.** The last fix of bug 2030 came afterwards, and changes the guards and the upgrade of old folders.

| Held | Runs |
| --- | --- |
| Layouts, with the usual faults | `deck`, `two-tiers`, `tiers`, `tiers-groups`, `fronts`, `hubs` |
| On machines | `two-tiers-machines`, `cells`, `stale-routes` |
| Recuts | `two-tiers-recuts`, `recuts-before`, `recuts-after` |
| Forced recoveries | `recovery`, `recovery-groups`, `recovery-five`, `stale-checkouts-groups`, `stale-survivors` |
| Old, slow and full disks | `volumes`, `backups`, `copied-anchors`, `checkpoints`, `sick-disks`, `idle-disks`, `full-disks` |
| Clocks and leaders | `clocks-leaders`, `clocks-groups`, `silent-leaders` |
| Overload and limits | `overload`, `tiers-overload`, `just-filled` |
| Restarts and edits | `upgrades`, `courtesy` |
| All 13 examples | `auction`, `basket`, `chat`, `diaries`, `ledger`, `pads`, `pages`, `parcels`, `poll`, `reach`, `roads`, `seats`, `sluices` |

| Timed | Findings | Cause, from the record |
| --- | --- | --- |
| `tls`, 92009 | Seven writes through one gateway got 504 after 3.5 to 3.8 s. `status` twice said that disks were slow | Their recorder was stalled for most of that time. They were answered about 2 s after the next fault had cut that gateway off, so they probably reached it only then. Meanwhile the other recorder's writes through it got 200 |
| `five-replicas`, 92007 | `status` said for 10 s that one disk was slow | Other runs shared the disk, and a sync beside the nodes took 0.24 s |
| `power-cuts`, 92092 | `status` said five times that disks were slow | Likewise, with 0.26 s |

| Also run | Outcome |
| --- | --- |
| `verify/upgrade/run up` and `cluster-file`, from beb76120 under load, with the seeds 92100 and 92101 | Both held, in 42,762 and 40,803 attempts |
| Four scripts of earlier bugs | `close_hides_a_racy_read` and `missing_table_stops_a_replica` did not show. `no_leader_is_elected_while_disks_are_slow` could not tell: its rig gives no `--separate`, and so did not start the nodes of the new default. `answer_goes_to_another_client` was stopped with no verdict. The other 99 were not run |

These 48 were not begun, for lack of time: `passes`, `four-shards`, `tiers-fronts`, `clocks-followers`, `reordered-merge`, `outages`, `busy-carts`, `hostile`, `pads-recuts`, `parcels-recuts`, `lifetimes`, `restores`, `edits-and-backups`, `stuck-payments`, `recuts-stuck`, `recuts-separate`, `stale-checkouts`, `aftermath`, `dead-shards`, `busy-gateway`, `courtesy-fronts`, `throng`, `drills`, `cut-link`, `large-carts`, `large-carts-five`, `new-provider`, `bare-mounts`, `strangers`, `strangers-tls`, `language`, `stale-commands`, `stale-commands-groups`, `second-payments`, `second-payments-groups`, `backup-payments`, `backup-payments-groups`, `tiers-reconciled`, `tiers-reconciled-groups`, `reconciled`, `doubts`, `accounts`, `admin-tls`, `restores-machines`, `rush`, `surges`, `old-release-up`, `old-release-file`.

## CI, with epochs and live reads
| Run | Commit | Outcome |
| --- | --- | --- |
| `.ci/run`, in a fresh clone, beside other work | 86caeb14 | Failed after 1,529 s. 3,299 of 3,303 passed. A snapshot was stale, a metric had no help text, and two simulated overloads missed their targets because of [bug 2330](bugs/2330-waiting-requests-push-out-those-in-flight.md). |
| `.ci/run`, in the same clone | 79b6cce0 | Stopped after five minutes, for one more fix. None had failed. |
| `.ci/run`, in the same clone, with much already built | b68fb188 | **All 3,316 tests passed, by 959 s,** and so did the linters, the scripted tests without batches and the doctests. It then failed at 1,012 s, because we had killed a model's process by mistake, while ending those of the stopped run. |
| The audit of `.ci/run`, alone | b68fb188 | Cut off by our own limit of 150 s, which its build had used up. |
| The same, at a load of 250 to 390 | b68fb188 | Failed, with no wrong answer in 46,110 attempts. `status` twice said that two disks were slow, beside the check of the promises. |
| The same, once that check had ended; and the seven models | b68fb188 | Passed, with no finding in 43,973 attempts. |
| Six runs of `verify/check 95000` that had been broken on the starved host, now by themselves | b68fb188 | `deck`, `two-tiers`, `trials` and `diaries` held, in 363,861 attempts. `clocks-leaders` and `stuck-payments` were stopped for time after 290 s, with no verdict. |

## CI, with batches and two tiers
| Run | Commit | Outcome |
| --- | --- | --- |
| `.ci/run`, in a fresh clone, with every kind of test side by side | 0b99bd8d | Failed after 1,463 s. Five tests of real processes failed beside a stalled disk, so [the tests now run in phases](faster-ci.md#three-phases). |
| `.ci/run`, with the tests nearly built, beside other work | 13ec0b59 | Failed after about 1,190 s. 3,198 of 3,201 passed, and so did the linters and the models. The format's digests had not been recorded again, a test expected an identity in hexadecimal, and [the oracle misjudged seed 17258](test-changes.md). |
| 153 tests, among them those three; the scripted tests without batches; the doctests | 2ee0dfb5 | All passed. |
| `.ci/run`, in a fresh clone, with an audit beside its first four minutes | 2bffeca6, with a rule for more gateways that was then dropped | **Passed, in 1,216 s,** with 3,215 tests. They were built by 260 s, and had passed by 1,052. So 15 minutes is missed. |
| The 338 tests of real processes, without that rule | c766609e | Stopped for time after 469 s. 295 had passed, and none had failed. Ten were still running, and 33 had not begun. |

**`verify/check 93000`** ran in part on c766609e, which has the last change to the product. It took most of the runs that `92000` had left out, and some again. Of 49, **46 held, two were timed, one is broken, and none had a wrong answer,** in 4,522,618 attempts.
Up to 26 ran at once, at loads of up to about 90. Neither check ran `rush`, `surges`, `old-release-up` or `old-release-file`.

| Run | Finding | Cause |
| --- | --- | --- |
| `passes`, seed 93022: **broken** | The scene `orphans` froze no cart, so it did not reach its case. | The recorder made no connection for 117 of its 120 checkouts within their 0.2 s, on the busy machine. The scene alone, with another seed, then held. Nothing was changed. |
| `large-carts-five`, 93025: timed | 983 late requests, and one `status`. | The recorder itself was delayed by over 3 s. |
| `power-cuts`, 93092: timed | `status` said once that disks were slow. | Other runs shared the disk. |

These held: `accounts`, `admin-tls`, `aftermath`, `backup-payments`, `backup-payments-groups`, `bare-mounts`, `busy-carts`, `busy-gateway`, `clocks-followers`, `courtesy-fronts`, `cut-link`, `dead-shards`, `doubts`, `drills`, `edits-and-backups`, `five-replicas`, `four-shards`, `hostile`, `language`, `large-carts`, `lifetimes`, `new-provider`, `outages`, `pads-recuts`, `parcels-recuts`, `reconciled`, `recuts-separate`, `recuts-stuck`, `reordered-merge`, `restores`, `restores-machines`, `second-payments`, `second-payments-groups`, `stale-checkouts`, `stale-commands`, `stale-commands-groups`, `strangers`, `strangers-tls`, `stuck-payments`, `throng`, `tiers-fronts`, `tiers-reconciled`, `tiers-reconciled-groups`, `tls`, `two-tiers`, `upgrades`.

## The last wrong answers of 0.6.0
These shared 32 cores and one disk with builds, at loads of 40 to 200. *Before* is 0b99bd8d. *With batches* is 10754dec and the fixes of bugs 1001, 2030 and 2100 and of lost answers.

**Recoveries.**

| Run | Build | Outcome |
| --- | --- | --- |
| `recovery`, 90026, and `recovery-groups`, 90027 | Before | Held, and **broken**: nine checkouts were declined with no call. All had begun in the last 0.8 s before the kills, and the operator had declined their unsent calls. [The check was wrong](test-changes.md#the-independent-check-after-0b99bd8d) |
| The same two, with the new check | With batches | Held, and timed: `status` twice said that disks were slow, beside syncs of 0.47 s |
| `force_recover` with its wait at 2.6 s; and at 2.75 s, with twice the load | Before; with batches | Both held, and neither had a `lost`, since few checkouts were waiting |
| `force_recover`, with stock paused for 1.5 s first | With batches | Held, with [two `lost`](lost-answers.md#the-audits-two-checkouts) and unsent calls. All four new seeded violations were found |
| Every node killed under 24 clients, and then all anchors lost (three times), those and a disk (twice), or two disks after 2.5 s of rest | With batches, when the commit index had a sync of its own | Each client's last three answers were the same, 432 in all |

**Data of 0.4.0,** from a build of 901701b5.

| Run | Outcome |
| --- | --- |
| The script of bug 2030 | The repeat was refused, and the fund stayed at 105 |
| Two rules into a `Max` with old tags, on 60 keys, half with a replica down | All 120 values were right |

**Fixes that nobody had tried,** with batches.

| Attack | Outcome |
| --- | --- |
| A role added after a split, and then 2, 4, 3 and 1 shards under load, with `up` killed between | 9,302 bookings, exact counts, and 1,500 repeats with the same answers |
| `_recounts.py ledger 2 --recover` with two shards, for bug 2040 | Exact |
| A recount of `ledger` while eight clients went on | Exact. Their 268 transfers all went through after `resume` |

**Four tests that had failed beside a saturated disk** were run with slow syncs. None broke a promise, and no cause is new since 0.5.0.

| Test | Syncs | Outcome |
| --- | --- | --- |
| `swapping_two_keys_…`, `a_shard_that_lost_two_machines_…` | Unchanged; and 18 runs with stalls of 0.8 to 6 s | One failure, at line 60 as in CI, with stalls of 6 s. The test looked once, and only a leader lists calls |
| The same | 20 ms with stalls of 1.5 s in 4; 100 ms with 3 s in 7; 300 ms | Five of six failed, since `status` said for a whole minute that the disks were slow. So did the start of `three_machines_…` |
| `one_shard_grows_…`, `three_machines_grow_…` | 15 ms, with 1.5 s in 12 | Passed |
| The same | 40 ms with 2.5 s in 9; 60 ms with 4 s in 15 | `scale` was at its last step after four minutes. That showed [bug 2100](bugs/2100-stalls-put-off-a-split.md) |
| 41 tests of recoveries, restores and rollbacks, and the fixtures | Unchanged | One failed, by [bug 2101](bugs/2101-slow-sync-fails-a-recovery.md), which `a_shard_that_lost_two_machines_…` can meet too |
| The two tests of scaling, with those slowest syncs again, after the fix of bug 2100 | The same, at a load of 400 | Splits took 5 to 16 rounds. `one_shard_grows_…` got through its first `scale`, and was stopped to free the machine. `three_machines_grow_…` still ran out of its four minutes, at 6 of 9 steps. No promise was broken |

**`verify/check 91000`** ran in part on 1ce045d8, which has batches, two tiers and the gateway's limit in a surge, at loads of 300 to 460. Thirteen runs had no wrong answer.

| Runs | Verdict |
| --- | --- |
| `two-tiers-machines`, `reordered-merge`, `reconciled`, `just-filled`, `diaries`, `reach` | Held |
| `two-tiers-recuts`, `overload` | No finding. They were stopped while their seeded violations were being planted, as the next three were |
| `two-tiers`, `tls` | Timed: 7 and 169 slow adds. The recorder was itself up to 3.6 s late |
| `stale-checkouts-groups` | **Broken:** the workflows from before the recovery did not end in 90 s. The audit's operator gives one command at a time, and needed 111 s for 34 calls and the cancellations. `status` was healthy 2 s later. It was not run again |
| `lifetimes`, `stale-survivors` | Timed: slow disks in `status`, and one slow add while the recorder was 4.5 s late |
| `large-carts` | Not begun |

Of the simulator's tests only `latency`, `allocations`, `auction`, `rules` and the five of single seeds ran, and passed. Bug 1240's stopped clocks were not tried on real processes.

## 0.6.0
These ran on 32 cores. Other work shared them, unless a row says otherwise.

| Run | Commit | Outcome |
| --- | --- | --- |
| Every test but the simulator's, at loads of over 100 | 90ba48fd | 2,754 of 2,763 passed. Six failures were of unfinished changes, and were mended. `one_shard_grows_to_four_…` failed at a load of 150, and two tests of `restored_folders` hung in code that has since been replaced. None of those three was traced. |
| `.ci/run`, at a load of 200 | ed4184fb | Stopped. The tests were built by 878 s, and then the disk was full. |
| The tests that start no cluster, at a load of 170 | ed4184fb | Stopped for newer code after 1,561 tests. One had failed: a checkout made 277.8 allocations against a limit of 277. One allocation was then removed. |
| `.ci/run`, in a fresh clone | 87f65860 | Failed after 1,272 s, of which 269 built the tests. 3,020 of 3,022 passed. A link was broken, and [one harness lost packets](test-changes.md#the-disks-test-of-splits). A fuzz target did not compile. |
| `.ci/run`, in a fresh clone | 5957ec59 | Stopped after ten minutes, when `shards_of_five_replicas_…` had failed: none of five agents answered `scale` in time, at a load of over 400 and with the disk saturated. A test of `admin_tls` failed because `status` rightly said that a disk was slow. Fewer clusters now run at once. |
| `.ci/run`, in a fresh clone | b18e4cbd | Failed after 1,592 s, of which 234 built the tests. 3,024 of 3,025 passed, and [the other raced with a commit](test-changes.md#answers-just-before-a-forced-recovery). The linters and the models passed, the latter in 995 s. The host withheld up to 35% of the CPU, and `verify/check` ran beside the second half. |
| The steps of `.ci/run` that follow the tests, by hand | The same product | The doctests and the audit's own tests passed. The audit had no finding in 44,893 attempts. |

**`.ci/run` has not passed whole on this release, and 15 minutes is missed.** The tests take 4 minutes to build, and the simulator then needs more CPU than the others leave it. The model `seal` alone needs over 8 minutes of one core.

**`verify/check 90000`** ran only in part, on the product of b18e4cbd, at loads of 100 to 300. Of the 41 runs that ended, 38 held.
Fourteen others were stopped to free the machine, with no verdict: the three of clocks, the four of recuts, `hubs`, `stuck-payments`, `deck`, `four-shards`, `five-replicas`, `fronts` and `tiers-overload`.
`tls` and the two of `courtesy` did not start; the one log that was read lacked Python's `hpack`. A second start of `tls` and `four-shards` found their folders in use. The rest were not begun.

| Run | Findings | Cause, from reading the record and the code |
| --- | --- | --- |
| `recovery`, seed 90026, and `recovery-groups`, 90027: **broken** | Three and four checkouts were `payment_declined`, though the provider had no call of theirs. | A call in flight at a recovery now waits for the operator. The audit's operator declines one that never arrived, and its ledger has no record of that. The checker has not been changed. |
| `recovery` | Two checkouts that had had no answer got 500 `lost`. Neither was charged. | Probably their rejections were being committed when two replicas were killed, and [such an answer is lost](lost-answers.md). The scene excuses nothing. This was not traced further. |
| `edits-and-backups`, 90084: timed | `status` said six times that disks were slow. | Other runs shared the disk. |

## Format 25
These ran on 2e115fc1, side by side on 32 cores, at loads of up to 170. No later commit changes the product.

- **`.ci/run`** passed in 2,621 s, with 2,860 tests, in a clone that had begun with no build. Three earlier runs did not end: one failed the formatter, and two were stopped for newer code, with no failure so far. It has not passed three times on one commit.
- **`verify/check 80000 10`:** 92 of 93 runs held, and none had a wrong answer. In `stale-routes`, two adds took 1.79 s beside a starved machine, as the known issues have it.
- **The 155 scripts of 901701b5:** 149 passed, and none showed. Five could not tell, since `resume` now needs waivers, and passed when given those that it asked for. In the other, a move ended before it could be cancelled.
- **The 103 of earlier fixes:** 99 passed, and that of [bug 67](bugs/67-draining-gateway-breaks-requests.md) showed. Three could not tell, which was not traced: `examples_answer_422_…`, `old_volume_undoes_adds_…` and `cancel_of_half_a_transfer_…`.
- **`verify/upgrade/standard`,** from 901701b5 at 1,000 requests a second: no violation in 172,483 attempts, through the upgrade, kills, pauses and unsaved refusals. It does not judge latency, which missed. **The test of `verify/upgrade/edit`** passed from 901701b5.
- **The README's first command** built and served a cart in that clone, with an empty cache.
- **[The cost](benchmark-runs.md#what-the-fixes-of-050-cost)** was also measured at 5b476912: 48.15, 46.36 and 45.03 µs against 46.10, 46.71 and 46.14 with `--combine`, and 51.53, 52.15 and 50.60 against 46.64, 43.85 and 44.57 without.
- **Before that commit,** each form of [bug 2020](bugs/2020-vote-outlives-a-reverted-disk.md)'s fix moved the simulator's schedules. Six of its tests failed at one time or another. One was a gap in the oracle, and none was a wrong answer. [The changes to tests](test-changes.md) has them.

## Format 24
These ran side by side on 32 cores, at loads of up to 225.

- **The tests,** at 0259394b: 2,753 of 2,754 passed. The other lacked the manual's row for the format. An earlier, unfinished run had five failures, which were mended.
- **`.ci/run`,** at 2495b2d4, failed in the balancer's test of an idle connection, probably by a lost signal. That test now repeats the signal, which nobody else has read. It then passed once, but `.ci/run` was not run again.
- **`verify/check 70000 12`,** at 9873ef41: 77 of 93 held, 7 were timed and 9 broke, with no wrong answer. `strangers` and `strangers-tls` found `hash_seed` in the data folders. `deck`, `tls`, `fronts`, `five-replicas`, `hubs` and `courtesy` met slow disks, and `clocks-groups` missed its case.
- **The 155 scripts:** 144 passed, and 11 could not tell. **The 103 of earlier fixes:** 95 passed, 7 could not tell, and that of damage in an older log file shows.
- **Cost,** in µs of CPU for each request at 120,000 a second, beside 901701b5: 54.70, 56.04 and 51.24 against 48.55, 50.49 and 47.42, with each one's default layout. With `--combine`, 47.53, 44.84 and 47.22 against 45.72, 46.13 and 45.47.

## Old disks, audits and receipts in 0.5.0
These ran on the product code of d26e1ebf, side by side on 32 cores, at loads of up to 170.

- **`verify/check 60000 14`:** 85 of 92 runs held. `tls`, `courtesy`, `courtesy-fronts`, `fronts`, `hubs` and `stuck-payments` had timed findings, which were not traced.
  `stale-survivors` is **broken**, with 40 wrong answers by its rules. Its scene demands that paid carts take adds after a recovery, which is bug 1381, and does not know 500 `lost`. It has yet to be rewritten.
- **The 155 scripts of 901701b5:** 148 pass, and `key_without_a_limit…` shows. Four cannot tell, since `resume` now needs waivers, and pass when given those. One lacked the build of 0.1.0. In `deadlines_fire_late…` the leader changed, as it has in six runs of seven.
- **The 103 of earlier fixes:** 100 passed, none showed and 3 could not tell. Those were not traced.
- **`verify/upgrade/standard`,** from 901701b5 at 1,000 requests a second: no violation in 175,219 attempts, through the upgrade, kills, pauses and unsaved refusals.
- **`.ci/run` was not run in one piece.** Under nextest, with nodes built at opt-level 1, 2,618 of 2,619 tests passed. The other is [bug 1503](bugs/1503-recovered-data-hangs-after-recuts.md). The models and the audit passed, and the linters did shortly before.
  Three earlier runs of the suite, on earlier commits, had failures that were then mended.
- **Cost,** at 120,000 requests a second for 30 s, in alternating runs: 47.6, 44.3 and 44.2 µs of CPU a request at 901701b5, and 42.9, 42.8 and 48.5 at b0e4fe07. All six passed.

## The first fixes of 0.5.0
All of these ran on the product code of 177854b5, side by side on one machine of 32 cores, whose load passed 200.

**`verify/check 59000 11`:** 86 of 92 runs held, with 7,002,212 attempts and no wrong answer.

| Run | Verdict | Why |
| --- | --- | --- |
| `rush` | **Broken** | Payments took over 70 s. It did that beside other load on 0.4.0 too. |
| `sick-disks` | **Broken** | 6 of 10 checkouts got 503 after an election on very slow disks, as has been seen before. |
| `passes` | **Broken** | A replica drained and ended, as on SIGTERM, which this scenario does not send. The sender was not found. One more run with that seed held. |
| `tls`, `courtesy`, `courtesy-fronts` | Could not start | The machine lacked Python's `hpack`. |

A second command ran those last three, and 36 others again, with the same seeds. All 39 held.

**The scripts of bugs:**

| Scripts | Pass | Show their bug | Cannot tell |
| --- | --- | --- | --- |
| The 155 that showed a bug at 901701b5 | 122 | 32 | One was not given the build of 0.1.0 that it needs. It had passed with one. |
| The 51 of [the new tests](testers.md#040-and-the-first-fixes-of-050) | 34 | 15 | In two, a fix has removed what the script waits for. |
| The 103 of earlier fixes | 101 | 0 | Two send `ledger` no token. |

The scripts of bugs 1221 and 1222 first passed falsely, since their edit had a third change, which is now refused. `scaling/machine_with_a_full_disk_cannot_be_removed` passes only because `scale` now names the cause, so its bug is still listed.
On 793afcf6, the scripts of earlier fixes had found a metric with no HELP line, since mended. Two more could not tell there: `damaged_folder_leaves_no_room_to_catch_up`, whose disk stayed under its margin, and `one_cut_link_stops_reclaiming_dedup_records`, whose leaders moved. Neither was traced.

**Quillmart on data of 901701b5:** a loaded `up` was killed with 42 calls in flight, and started by the new release. Nodes were killed and paused, and the provider was slow and gave 130 refusals that it did not save. In 31,483 attempts nothing was wrong or late. The clients were the audit's, at a modest rate.

**`.ci/run`** did not pass in one piece. It stopped at one new test, which showed [a gap in a procedure](bugs/README.md#found-since-040) (bug 1080). After that was mended, the test passed 12 times of 12. The tests that follow it, and the audit, passed when run separately.

## The check of release 0.4.0
The nodes' data was on a tmpfs, and the machine was shared with builds and tests.

### 94a9b3af
`verify/check 66000 18`, beside the CI, with the same product code as 371974bd. **88 of 92 runs held, and none had a wrong answer.** `upgrades` held this time.

| Run | Verdict | Why |
| --- | --- | --- |
| `rush` | Broken | Its payments took over 70 s. The simulator's tests had every core then, which is the likely cause. |
| `surges` | Broken | The surge of views did not meet the run's own condition for an overload, beside the same tests. |
| `courtesy`, `courtesy-fronts` | Timed | One `status` and 19 adds were late. The load reached 270, and the recorder itself was seconds behind. |

### 371974bd
`verify/check 65000 18`, beside the CI and the simulator. **90 of 92 runs held, and none had a wrong answer.**

| Run | Verdict | Why |
| --- | --- | --- |
| `upgrades` | Broken, for want of a case | No old workflow made its last attempt in the 4 s after the new address was everywhere. The nearest came under 0.1 s before. By the provider's ledger, no key went to both addresses. |
| `courtesy-fronts` | Timed | One checkout got 504 in a rolling restart, while the recorder was 0.4 s behind. It was not traced. |

```
clocks-leaders         seed 65000    456 s  held         attempts: 184657
clocks-followers       seed 65001    323 s  held         attempts: 167685
clocks-groups          seed 65002    389 s  held         attempts: 193605
hubs                   seed 65003    461 s  held         attempts: 184144
stuck-payments         seed 65004    499 s  held         attempts: 190602
deck                   seed 65005    304 s  held         attempts: 123484
four-shards            seed 65006    257 s  held         attempts: 165722
five-replicas          seed 65007    246 s  held         attempts: 130455
fronts                 seed 65008    247 s  held         attempts: 132474
tls                    seed 65009    271 s  held         attempts: 133307
courtesy               seed 65010    298 s  held         attempts: 149203
courtesy-fronts        seed 65011    199 s  TIMED        attempts: 105631
outages                seed 65012    209 s  held         attempts: 163312
dead-shards            seed 65013    207 s  held         attempts: 209916
rush                   seed 65014    165 s  held         attempts: 85517
sick-disks             seed 65015    169 s  held         attempts: 82426
idle-disks             seed 65016     86 s  held         attempts: 56703
upgrades               seed 65017    287 s  BROKEN       attempts: 122874
volumes                seed 65018    104 s  held         attempts: 46168
hostile                seed 65019    162 s  held         attempts: 79953
overload               seed 65020    201 s  held         attempts: 131952
busy-gateway           seed 65021     82 s  held         attempts: 38842
passes                 seed 65022    150 s  held         attempts: 72713
full-disks             seed 65023    119 s  held         attempts: 58954
large-carts            seed 65024    150 s  held         attempts: 115058
large-carts-five       seed 65025    139 s  held         attempts: 117199
recovery               seed 65026    121 s  held         attempts: 73178
recovery-groups        seed 65027     86 s  held         attempts: 38964
recovery-five          seed 65028     99 s  held         attempts: 55216
stale-checkouts        seed 65029    121 s  held         attempts: 71531
stale-checkouts-groups seed 65030    116 s  held         attempts: 67992
stale-survivors        seed 65031    101 s  held         attempts: 66645
checkpoints            seed 65032    126 s  held         attempts: 62753
aftermath              seed 65033     87 s  held         attempts: 31734
new-provider           seed 65034     75 s  held         attempts: 47030
backups                seed 65035    107 s  held         attempts: 57378
bare-mounts            seed 65036     45 s  held         attempts: 10700
throng                 seed 65037     54 s  held         attempts: 19871
strangers              seed 65038     47 s  held         attempts: 19888
strangers-tls          seed 65039     50 s  held         attempts: 19091
pages                  seed 65040     87 s  held         attempts: 28681
sluices                seed 65041    142 s  held         attempts: 25756
auction                seed 65042     78 s  held         attempts: 23414
chat                   seed 65043     81 s  held         attempts: 34219
ledger                 seed 65044     88 s  held         attempts: 37365
poll                   seed 65045     74 s  held         attempts: 42588
reach                  seed 65046     82 s  held         attempts: 45639
seats                  seed 65047     77 s  held         attempts: 41558
basket                 seed 65048     76 s  held         attempts: 27534
roads                  seed 65049     85 s  held         attempts: 36214
language               seed 65050      1 s  held         attempts: 69
cut-link               seed 65051    101 s  held         attempts: 40540
stale-commands         seed 65052    287 s  held         attempts: 281773
stale-commands-groups  seed 65053    281 s  held         attempts: 276158
second-payments        seed 65054    204 s  held         attempts: 196039
second-payments-groups seed 65055    201 s  held         attempts: 197731
silent-leaders         seed 65056    168 s  held         attempts: 75756
surges                 seed 65057    136 s  held         attempts: 68309
backup-payments        seed 65058    141 s  held         attempts: 115434
backup-payments-groups seed 65059    147 s  held         attempts: 122607
busy-carts             seed 65060     71 s  held         attempts: 27989
old-release-up         seed 65061    120 s  held         attempts: 45898
old-release-file       seed 65062    105 s  held         attempts: 45840
tiers                  seed 65063    288 s  held         attempts: 159592
tiers-groups           seed 65064    224 s  held         attempts: 125791
tiers-fronts           seed 65065    236 s  held         attempts: 133785
tiers-reconciled       seed 65066     68 s  held         attempts: 37500
tiers-reconciled-groups seed 65067     76 s  held         attempts: 48514
reconciled             seed 65068     67 s  held         attempts: 39150
doubts                 seed 65069    137 s  held         attempts: 75766
accounts               seed 65070     82 s  held         attempts: 36312
just-filled            seed 65071     73 s  held         attempts: 29289
copied-anchors         seed 65072     48 s  held         attempts: 15031
admin-tls              seed 65073     31 s  held         attempts: 8257
recuts-before          seed 65074    226 s  held         attempts: 84959
recuts-after           seed 65075    170 s  held         attempts: 73714
recuts-separate        seed 65076    279 s  held         attempts: 142434
recuts-stuck           seed 65077    146 s  held         attempts: 64732
lifetimes              seed 65078    207 s  held
tiers-overload         seed 65079    303 s  held         attempts: 178607
pads                   seed 65080    171 s  held         attempts: 42230
pads-recuts            seed 65081    172 s  held         attempts: 50154
diaries                seed 65082    132 s  held         attempts: 46451
cells                  seed 65083    193 s  held         attempts: 94260
edits-and-backups      seed 65084    165 s  held         attempts: 77043
stale-routes           seed 65085    129 s  held         attempts: 55393
restores               seed 65086    185 s  held
restores-machines      seed 65087    209 s  held
drills                 seed 65088    169 s  held
parcels                seed 65089    158 s  held         attempts: 59755
parcels-recuts         seed 65090    198 s  held         attempts: 87747
reordered-merge        seed 65091     70 s  held         attempts: 24165
```

`becalm sim --from 9000000 --keep-going --strict` ran 40,000 seeds of Quillmart and 10,000 of each other example. **None had a wrong answer.**
Of the 66 overloads that follow each search, 9 missed a target in `seats`, which now has reservations, and one in `reach`. They look like [bug 92](bugs/92-surge-starves-some-requests.md)
and [152](bugs/152-revived-shard-stays-slow.md), but were not traced. `becalm sim examples/seats --seed 60011 --overload` replays one.

Of 103 reproductions of earlier bugs, none showed, and four could not tell. Three of those could not before either, and the fourth starts `chat` without the keys that it now needs.
In a fresh clone, the README's `up` served the requests that it printed, and that build passed all 43 conformance cases. The CI passed.

### 2cecc4b4
`verify/check 71000 8`, with only the runs that were new or had changed, and some of their neighbours.

```
volumes                seed 71018    104 s  held         attempts: 44185
backups                seed 71035    122 s  held         attempts: 54556
chat                   seed 71043     85 s  held         attempts: 32463
seats                  seed 71047     81 s  held         attempts: 40408
stale-routes           seed 71085    107 s  held         attempts: 45576
parcels                seed 71089    120 s  held         attempts: 60209
parcels-recuts         seed 71090    161 s  held         attempts: 83943
reordered-merge        seed 71091     55 s  held         attempts: 23627
```

### 9249a400
Single runs, to follow up the check below. **None had a wrong answer.**

| Run | Seeds | Verdict |
| --- | --- | --- |
| `slow_disks`, of `sick-disks` | 70001 to 70003 | One **broken**, and on 6791b508 two. So [bug 240](bugs/240-slow-commits-fill-a-small-leader.md#it-has-not-got-worse) is no worse. |
| `diaries`, with the audit mended | 64082 | Held, in 45,368 attempts |
| `stale-routes` | 64085 | **Broken** by the gauge, in 71,831 attempts. Three adds took 1.8 s. |
| `starved_machine` alone | Fifteen, from 70011 | Six **broken** by the gauge, which was [the test's fault](test-changes.md#the-gauge-of-a-starved-replica). One **timed**, for an add of 1.8 s. |
| The same, mended | 70021 to 70024 | Held. Two of these seeds had failed. |
| `reordered-merge` | 70061 to 70063 | Held, in 69,902 attempts |
| `parcels` and `parcels-recuts`, on a build from just before 2cecc4b4 | 70089, 70090 | Held, in 56,771 and 89,380 attempts. With 20,000 calls waiting, no node of 16 MiB had over 48. |
| `verify/upgrade/edit`, from data of 6791b508 | | Passed |
| The contract's conformance cases | | 43 of 43 passed |

The slow adds were to two of the largest carts, beside a starved replica. That fits [bug 37](bugs/37-full-key-gets-504.md), but was not traced.

### bdf01ab0
`verify/check 64000 21` was stopped after 87 runs, before `rush` and `surges`. **Of those, 83 held, and none had a wrong answer.**

| Run | Verdict | Why |
| --- | --- | --- |
| `sick-disks` | Broken | All ten checkouts got 503 after the election. That looks like [bug 240](bugs/240-slow-commits-fill-a-small-leader.md), but is more than before, and was not examined. |
| `stale-routes` | Broken | The starved replica reported 35%, and not 45%. |
| `courtesy` | Timed | One checkout got 504 in a rolling restart, while the recorder was 3.2 s behind. |
| `diaries` | Inconclusive | The audit itself failed, when `old_disk` chose a node that the cluster no longer had. |

`rush` was run by itself, and held with seed 62014. With seed 63014, at a load of 140, it kept to its memory, but its payments took over 70 s.

### f7142e12
`verify/check 62000 16`, beside the CI, which passed. **87 of 89 runs held, and none had a wrong answer.**
`sick-disks` met [bug 240](bugs/240-slow-commits-fill-a-small-leader.md), and held when it was run again. `rush` failed one of two more runs, with 67 MiB. That was [a fault in the fix of bug 760](bugs/760-unsent-call-queues-as-a-retry.md#what-was-tried).

```
clocks-leaders         seed 62000    421 s  held         attempts: 178284
clocks-followers       seed 62001    298 s  held         attempts: 168515
clocks-groups          seed 62002    341 s  held         attempts: 187402
hubs                   seed 62003    420 s  held         attempts: 180930
stuck-payments         seed 62004    437 s  held         attempts: 201942
deck                   seed 62005    277 s  held         attempts: 124432
four-shards            seed 62006    253 s  held         attempts: 161950
five-replicas          seed 62007    257 s  held         attempts: 132788
fronts                 seed 62008    246 s  held         attempts: 134455
tls                    seed 62009    244 s  held         attempts: 137924
courtesy               seed 62010    273 s  held         attempts: 135603
courtesy-fronts        seed 62011    168 s  held         attempts: 95610
outages                seed 62012    194 s  held         attempts: 161818
dead-shards            seed 62013    210 s  held         attempts: 206171
rush                   seed 62014    160 s  BROKEN       attempts: 88748; 1 troubles, the first: not so: with 300401 checkouts waiting, checkout-1 is near its budget of 16 MiB, with 95; own scheduling delay: worst 0.05 s; slowest fsync beside the nodes: 0.00 s
sick-disks             seed 62015    175 s  BROKEN       attempts: 91109; 1 troubles, the first: not so: carts are bought after an election on very slow disks: {'confirmed': 7, 503: 3}; own scheduling delay: worst 0.05 s; slowest fsync beside the nodes: 0.02 s
idle-disks             seed 62016     89 s  held         attempts: 60166
upgrades               seed 62017    292 s  held         attempts: 121312
volumes                seed 62018     98 s  held         attempts: 43651
hostile                seed 62019    156 s  held         attempts: 81473
overload               seed 62020    184 s  held         attempts: 124790
busy-gateway           seed 62021     82 s  held         attempts: 36695
passes                 seed 62022    139 s  held         attempts: 68464
full-disks             seed 62023    126 s  held         attempts: 59108
large-carts            seed 62024    139 s  held         attempts: 113688
large-carts-five       seed 62025    102 s  held         attempts: 91307
recovery               seed 62026    124 s  held         attempts: 67871
recovery-groups        seed 62027     93 s  held         attempts: 42466
recovery-five          seed 62028     98 s  held         attempts: 50827
stale-checkouts        seed 62029     94 s  held         attempts: 56881
stale-checkouts-groups seed 62030    109 s  held         attempts: 67529
stale-survivors        seed 62031    111 s  held         attempts: 71352
checkpoints            seed 62032    120 s  held         attempts: 57193
aftermath              seed 62033     81 s  held         attempts: 31603
new-provider           seed 62034     74 s  held         attempts: 44700
backups                seed 62035    108 s  held         attempts: 60004
bare-mounts            seed 62036     48 s  held         attempts: 9748
throng                 seed 62037     69 s  held         attempts: 23744
strangers              seed 62038     59 s  held         attempts: 19540
strangers-tls          seed 62039     71 s  held         attempts: 20036
pages                  seed 62040     94 s  held         attempts: 29063
sluices                seed 62041    144 s  held         attempts: 29386
auction                seed 62042     77 s  held         attempts: 23964
chat                   seed 62043     71 s  held         attempts: 32547
ledger                 seed 62044     89 s  held         attempts: 34483
poll                   seed 62045     81 s  held         attempts: 48410
reach                  seed 62046     86 s  held         attempts: 47658
seats                  seed 62047     76 s  held         attempts: 40206
basket                 seed 62048     75 s  held         attempts: 29612
roads                  seed 62049     77 s  held         attempts: 37877
language               seed 62050      1 s  held         attempts: 65
cut-link               seed 62051     86 s  held         attempts: 40037
stale-commands         seed 62052    280 s  held         attempts: 270518
stale-commands-groups  seed 62053    264 s  held         attempts: 275656
second-payments        seed 62054    198 s  held         attempts: 192004
second-payments-groups seed 62055    197 s  held         attempts: 190877
silent-leaders         seed 62056    175 s  held         attempts: 74062
surges                 seed 62057    141 s  held         attempts: 70302
backup-payments        seed 62058    148 s  held         attempts: 133212
backup-payments-groups seed 62059    135 s  held         attempts: 122377
busy-carts             seed 62060     64 s  held         attempts: 27529
old-release-up         seed 62061    108 s  held         attempts: 44204
old-release-file       seed 62062     95 s  held         attempts: 42542
tiers                  seed 62063    283 s  held         attempts: 165299
tiers-groups           seed 62064    226 s  held         attempts: 121670
tiers-fronts           seed 62065    217 s  held         attempts: 132362
tiers-reconciled       seed 62066     68 s  held         attempts: 38055
tiers-reconciled-groups seed 62067     64 s  held         attempts: 37417
reconciled             seed 62068     61 s  held         attempts: 36175
doubts                 seed 62069    149 s  held         attempts: 74498
accounts               seed 62070     73 s  held         attempts: 35170
just-filled            seed 62071     49 s  held         attempts: 26744
copied-anchors         seed 62072     42 s  held         attempts: 13338
admin-tls              seed 62073     28 s  held         attempts: 5065
recuts-before          seed 62074    216 s  held         attempts: 89931
recuts-after           seed 62075    167 s  held         attempts: 77987
recuts-separate        seed 62076    250 s  held         attempts: 135323
recuts-stuck           seed 62077    147 s  held         attempts: 57485
lifetimes              seed 62078    199 s  held         
tiers-overload         seed 62079    250 s  held         attempts: 183563
pads                   seed 62080    169 s  held         attempts: 33595
pads-recuts            seed 62081    173 s  held         attempts: 51244
diaries                seed 62082    131 s  held         attempts: 47449
cells                  seed 62083    189 s  held         attempts: 90178
edits-and-backups      seed 62084    166 s  held         attempts: 83755
stale-routes           seed 62085    134 s  held         attempts: 56982
restores               seed 62086    182 s  held         
restores-machines      seed 62087    214 s  held         
drills                 seed 62088    154 s  held         
```

### 79227f80
The check with seed 61000 ran at a load of 150 to 200 on 32 cores, and was stopped after 18 runs. Thirteen held, and none had a wrong answer. `deck`, `tls`, `stuck-payments` and `courtesy` had timed findings.
`outages` was broken, since too few carts were served. In those five the recorder itself was up to 9 s behind.

## The first runs of cells, restores and erasure
These ran on the product of 7eaa6b58, beside builds and the CI, at a load of 100 to 330 on 32 cores. [The testers' log](testers.md#backups-restores-cells-and-erasure) has the runs before them.

```
diaries                seed 85182    232 s  held         attempts: 48203
cells                  seed 85183    247 s  held         attempts: 106169
edits-and-backups      seed 85184    238 s  held         attempts: 74736
stale-routes           seed 85185    404 s  BROKEN       attempts: 207297; not so: starved replicas say so
restores               seed 85186    330 s  held
restores-machines      seed 85187    398 s  BROKEN       not so: `becalm reconcile answers` succeeds; nor `abandon`
drills                 seed 85188    243 s  held
```

Neither had a wrong answer. In `restores-machines`, two commands met a change of leader. The audit's operator now repeats a step that says so, as the manual allows.
`stale-routes` wanted both starved replicas to report 45% in one pair of scrapes, while the recorder itself was up to 7.6 s behind. Their leaders did leave. Whether the scrapes failed or showed less was not recorded.
Each replica must now report that at some time, and the figures are printed. Only their author has checked these two changes. With them:

```
stale-routes           seed 85185    173 s  BROKEN       attempts: 85167; not so: starved replicas say so
restores-machines      seed 85187    233 s  held
```

One replica reported 98%, and the other at most 24%, though its leader left too. Either its later scrapes timed out, or the harness had starved the wrong thread, which it took to be the one with the lowest id.
It now takes the main thread. In the next run both reported 100%:

```
stale-routes           seed 85185    121 s  TIMED        attempts: 59222; 7 adds-go-on; own scheduling delay: worst 0.18 s; slowest fsync beside the nodes: 0.04 s
```

The seven adds got 200 after 1.1 to 1.4 s, while one replica was starved. All were for the last places of two nearly full carts, which looks like [bug 37](bugs/37-full-key-gets-504.md). The rule was left as it is.
A starved node can be silent for longer than a scrape waits, so the fault has since asked this of only one replica. It still requires every leader to leave.

## The check of release 0.3.0
The nodes' data was on a tmpfs, and the machine was shared with builds and tests.

### 170ae800
`verify/check 56000 12`, beside the CI. **All 81 runs held.** The only later change to the product is that a draft of an image unlocks its file.

```
clocks-leaders         seed 56000    387 s  held         attempts: 177545
clocks-followers       seed 56001    294 s  held         attempts: 162143
clocks-groups          seed 56002    342 s  held         attempts: 192935
hubs                   seed 56003    404 s  held         attempts: 181272
stuck-payments         seed 56004    419 s  held         attempts: 193219
deck                   seed 56005    280 s  held         attempts: 126077
four-shards            seed 56006    233 s  held         attempts: 167909
five-replicas          seed 56007    247 s  held         attempts: 124458
fronts                 seed 56008    227 s  held         attempts: 122666
tls                    seed 56009    246 s  held         attempts: 132841
courtesy               seed 56010    281 s  held         attempts: 138887
courtesy-fronts        seed 56011    170 s  held         attempts: 95578
outages                seed 56012    195 s  held         attempts: 165039
dead-shards            seed 56013    228 s  held         attempts: 213631
rush                   seed 56014    163 s  held         attempts: 87345
sick-disks             seed 56015    159 s  held         attempts: 86771
idle-disks             seed 56016    100 s  held         attempts: 66829
upgrades               seed 56017    271 s  held         attempts: 128794
volumes                seed 56018    101 s  held         attempts: 47320
hostile                seed 56019    147 s  held         attempts: 73544
overload               seed 56020    183 s  held         attempts: 123822
busy-gateway           seed 56021     83 s  held         attempts: 39327
passes                 seed 56022    140 s  held         attempts: 71171
full-disks             seed 56023    135 s  held         attempts: 59696
large-carts            seed 56024    148 s  held         attempts: 110187
large-carts-five       seed 56025    113 s  held         attempts: 98136
recovery               seed 56026    125 s  held         attempts: 65902
recovery-groups        seed 56027     90 s  held         attempts: 44612
recovery-five          seed 56028     99 s  held         attempts: 54156
stale-checkouts        seed 56029     95 s  held         attempts: 58780
stale-checkouts-groups seed 56030    102 s  held         attempts: 61290
stale-survivors        seed 56031    114 s  held         attempts: 62067
checkpoints            seed 56032    112 s  held         attempts: 57785
aftermath              seed 56033     72 s  held         attempts: 29045
new-provider           seed 56034     71 s  held         attempts: 46018
backups                seed 56035    110 s  held         attempts: 56645
bare-mounts            seed 56036     50 s  held         attempts: 13098
throng                 seed 56037     60 s  held         attempts: 23240
strangers              seed 56038     51 s  held         attempts: 17153
strangers-tls          seed 56039     57 s  held         attempts: 18762
pages                  seed 56040     95 s  held         attempts: 34378
sluices                seed 56041    144 s  held         attempts: 29249
auction                seed 56042     71 s  held         attempts: 21078
chat                   seed 56043     79 s  held         attempts: 36190
ledger                 seed 56044     91 s  held         attempts: 39347
poll                   seed 56045     72 s  held         attempts: 46871
reach                  seed 56046     78 s  held         attempts: 41779
seats                  seed 56047     75 s  held         attempts: 39713
basket                 seed 56048     82 s  held         attempts: 32140
roads                  seed 56049     74 s  held         attempts: 35217
language               seed 56050      1 s  held         attempts: 65
cut-link               seed 56051     91 s  held         attempts: 37515
stale-commands         seed 56052    276 s  held         attempts: 272360
stale-commands-groups  seed 56053    285 s  held         attempts: 293128
second-payments        seed 56054    193 s  held         attempts: 186458
second-payments-groups seed 56055    199 s  held         attempts: 191378
silent-leaders         seed 56056    167 s  held         attempts: 72158
surges                 seed 56057    133 s  held         attempts: 69869
backup-payments        seed 56058    143 s  held         attempts: 115773
backup-payments-groups seed 56059    144 s  held         attempts: 133521
busy-carts             seed 56060     68 s  held         attempts: 27634
old-release-up         seed 56061     94 s  held         attempts: 44900
old-release-file       seed 56062    108 s  held         attempts: 43561
tiers                  seed 56063    277 s  held         attempts: 156691
tiers-groups           seed 56064    229 s  held         attempts: 126673
tiers-fronts           seed 56065    230 s  held         attempts: 126332
tiers-reconciled       seed 56066     67 s  held         attempts: 32775
tiers-reconciled-groups seed 56067     68 s  held         attempts: 39888
reconciled             seed 56068     77 s  held         attempts: 48155
doubts                 seed 56069    145 s  held         attempts: 74810
accounts               seed 56070     81 s  held         attempts: 36041
just-filled            seed 56071     52 s  held         attempts: 28821
copied-anchors         seed 56072     41 s  held         attempts: 15031
admin-tls              seed 56073     31 s  held         attempts: 5789
recuts-before          seed 56074    165 s  held         attempts: 77169
recuts-after           seed 56075    126 s  held         attempts: 66514
recuts-separate        seed 56076    187 s  held         attempts: 94030
recuts-stuck           seed 56077    116 s  held         attempts: 55478
tiers-overload         seed 56078    495 s  held         attempts: 185071
pads                   seed 56079    162 s  held         attempts: 32952
pads-recuts            seed 56080    164 s  held         attempts: 48621
```

### 2c9b21cc
`verify/check 55000 10`, at a load of 60 to 280. No run gave a wrong answer, and 69 of 74 held. The checkout was moved to `ccdbb49c` after about 30 runs, so the rest had later scripts and programs than their compiler.
- `stuck-payments` was [the audit's own fault](test-changes.md#the-first-payment-that-is-withheld).
- Four runs had slow answers. In the findings that were read, the auditor itself had been kept from running for longer than the answer took. They were not repeated on this commit.

```
clocks-leaders         seed 55000    815 s  held         attempts: 178409
clocks-followers       seed 55001    350 s  held         attempts: 172353
clocks-groups          seed 55002    380 s  held         attempts: 195978
hubs                   seed 55003    813 s  held         attempts: 184021
stuck-payments         seed 55004    838 s  BROKEN       attempts: 198365; 2 status; 2 troubles, the first: not so: 0 stuck calls are listed; own scheduling delay: worst 0.64 s; slowest fsync beside the nodes: 0.01 s
deck                   seed 55005    368 s  held         attempts: 125528
four-shards            seed 55006    341 s  held         attempts: 169491
five-replicas          seed 55007    268 s  held         attempts: 136985
fronts                 seed 55008    264 s  TIMED        attempts: 139176; 3 adds-go-on; own scheduling delay: worst 1.83 s; slowest fsync beside the nodes: 0.01 s
tls                    seed 55009    274 s  TIMED        attempts: 126902; 24 adds-go-on; own scheduling delay: worst 2.73 s; slowest fsync beside the nodes: 0.01 s
courtesy               seed 55010    566 s  held         attempts: 138913
courtesy-fronts        seed 55011    208 s  held         attempts: 93415
outages                seed 55012    261 s  held         attempts: 161587
dead-shards            seed 55013    316 s  held         attempts: 225312
rush                   seed 55014    185 s  held         attempts: 94254
sick-disks             seed 55015    234 s  held         attempts: 93571
idle-disks             seed 55016     99 s  held         attempts: 58431
upgrades               seed 55017    474 s  held         attempts: 129011
volumes                seed 55018    122 s  held         attempts: 44341
hostile                seed 55019    171 s  held         attempts: 83315
overload               seed 55020    227 s  held         attempts: 130359
busy-gateway           seed 55021    101 s  held         attempts: 39063
passes                 seed 55022    181 s  held         attempts: 70792
full-disks             seed 55023    134 s  held         attempts: 61881
large-carts            seed 55024    166 s  held         attempts: 115459
large-carts-five       seed 55025    155 s  TIMED        attempts: 119128; 550 adds-go-on; own scheduling delay: worst 3.73 s; slowest fsync beside the nodes: 0.05 s
recovery               seed 55026    152 s  held         attempts: 73050
recovery-groups        seed 55027    102 s  held         attempts: 43844
recovery-five          seed 55028    115 s  held         attempts: 60708
stale-checkouts        seed 55029    118 s  held         attempts: 74847
stale-checkouts-groups seed 55030    138 s  held         attempts: 76716
stale-survivors        seed 55031    120 s  held         attempts: 73126
checkpoints            seed 55032    135 s  held         attempts: 58066
aftermath              seed 55033     84 s  held         attempts: 36789
new-provider           seed 55034     77 s  held         attempts: 50335
backups                seed 55035    115 s  held         attempts: 62524
bare-mounts            seed 55036     36 s  held         attempts: 8678
throng                 seed 55037     72 s  held         attempts: 23816
strangers              seed 55038     66 s  held         attempts: 17389
strangers-tls          seed 55039     60 s  held         attempts: 19585
pages                  seed 55040    100 s  held         attempts: 17716
sluices                seed 55041    151 s  held         attempts: 11940
auction                seed 55042     92 s  held         attempts: 14709
chat                   seed 55043     82 s  held         attempts: 19883
ledger                 seed 55044    138 s  held         attempts: 26945
poll                   seed 55045     96 s  held         attempts: 29353
reach                  seed 55046     89 s  held         attempts: 26240
seats                  seed 55047    100 s  held         attempts: 30246
basket                 seed 55048     85 s  held         attempts: 11349
roads                  seed 55049     96 s  held         attempts: 21161
language               seed 55050      3 s  held         attempts: 64
cut-link               seed 55051    104 s  held         attempts: 42279
stale-commands         seed 55052    389 s  held         attempts: 282523
stale-commands-groups  seed 55053    431 s  held         attempts: 278410
second-payments        seed 55054    217 s  held         attempts: 203679
second-payments-groups seed 55055    240 s  held         attempts: 197149
silent-leaders         seed 55056    242 s  held         attempts: 74928
surges                 seed 55057    135 s  held         attempts: 68395
backup-payments        seed 55058    162 s  held         attempts: 121369
backup-payments-groups seed 55059    163 s  held         attempts: 123689
busy-carts             seed 55060     81 s  held         attempts: 26228
old-release-up         seed 55061    113 s  held         attempts: 41476
old-release-file       seed 55062    106 s  held         attempts: 50489
tiers                  seed 55063    508 s  held         attempts: 147085
tiers-groups           seed 55064    311 s  held         attempts: 127050
tiers-fronts           seed 55065    276 s  TIMED        attempts: 125442; 8 adds-go-on; own scheduling delay: worst 3.61 s; slowest fsync beside the nodes: 0.00 s
tiers-reconciled       seed 55066     78 s  held         attempts: 48329
tiers-reconciled-groups seed 55067    159 s  held         attempts: 42264
reconciled             seed 55068    126 s  held         attempts: 37795
doubts                 seed 55069    200 s  held         attempts: 77054
accounts               seed 55070    123 s  held         attempts: 33893
just-filled            seed 55071     96 s  held         attempts: 33120
copied-anchors         seed 55072     66 s  held         attempts: 13361
admin-tls              seed 55073     39 s  held         attempts: 5275
```

## The check of release 0.2.0
By a checker who wrote none of the product, with [`verify/check`](../verify/check), which has each run's shape and faults. The nodes' data was on a tmpfs, and the compiler was a debug build, whose runtime is optimised.
**The machine was shared:** its 32 cores had a load of 30 to 120, mostly from builds and other tests. Every run that was started is here, with the latest commit first.

### 736e767d
This is the commit of format 19, and no source outside tests has changed since. The whole check ran once, by `verify/check 54000 12`, beside the whole of `.ci/run`, at a load of up to 190.
It made 6,446,007 attempts. Of its 74 runs 72 held, and none had a wrong answer.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 54000 | 183,104 | Held |  |
| `clocks-followers` | 54001 | 168,376 | Held |  |
| `clocks-groups` | 54002 | 194,579 | Held |  |
| `hubs` | 54003 | 179,019 | Held |  |
| `stuck-payments` | 54004 | 196,096 | Held |  |
| `deck` | 54005 | 124,669 | Held |  |
| `four-shards` | 54006 | 162,073 | Held |  |
| `five-replicas` | 54007 | 132,292 | Held |  |
| `fronts` | 54008 | 130,820 | Held |  |
| `tls` | 54009 | 134,708 | Held |  |
| `courtesy` | 54010 | 144,208 | Held |  |
| `courtesy-fronts` | 54011 | 92,951 | Held |  |
| `outages` | 54012 | 172,630 | Held |  |
| `dead-shards` | 54013 | 232,405 | Held |  |
| `rush` | 54014 | 85,665 | Held |  |
| `sick-disks` | 54015 | 90,430 | **Trouble** | Four of ten checkouts got 503 after an election on very slow disks, as in [bug 240](bugs/240-slow-commits-fill-a-small-leader.md) |
| `idle-disks` | 54016 | 61,470 | Held |  |
| `upgrades` | 54017 | 129,310 | Held |  |
| `volumes` | 54018 | 49,182 | Held |  |
| `hostile` | 54019 | 78,078 | Held |  |
| `overload` | 54020 | 124,403 | Held |  |
| `busy-gateway` | 54021 | 40,171 | Held |  |
| `passes` | 54022 | 69,426 | Held |  |
| `full-disks` | 54023 | 62,593 | Held |  |
| `large-carts` | 54024 | 113,127 | Held |  |
| `large-carts-five` | 54025 | 94,778 | Held |  |
| `recovery` | 54026 | 73,124 | Held |  |
| `recovery-groups` | 54027 | 45,063 | Held |  |
| `recovery-five` | 54028 | 53,632 | Held |  |
| `stale-checkouts` | 54029 | 69,079 | Held |  |
| `stale-checkouts-groups` | 54030 | 68,872 | Held |  |
| `stale-survivors` | 54031 | 71,798 | Held |  |
| `checkpoints` | 54032 | 60,159 | Held |  |
| `aftermath` | 54033 | 34,075 | Held |  |
| `new-provider` | 54034 | 48,927 | Held |  |
| `backups` | 54035 | 60,642 | Held |  |
| `bare-mounts` | 54036 | 10,560 | Held |  |
| `throng` | 54037 | 23,481 | Held |  |
| `strangers` | 54038 | 21,256 | Held |  |
| `strangers-tls` | 54039 | 18,240 | Held |  |
| `pages` | 54040 | 28,724 | Held |  |
| `sluices` | 54041 | 24,738 | Held |  |
| `auction` | 54042 | 26,422 | Held |  |
| `chat` | 54043 | 33,494 | Held |  |
| `ledger` | 54044 | 31,818 | Held |  |
| `poll` | 54045 | 44,745 | Held |  |
| `reach` | 54046 | 46,836 | Held |  |
| `seats` | 54047 | 39,731 | Held |  |
| `basket` | 54048 | 27,907 | Held |  |
| `roads` | 54049 | 31,606 | Held |  |
| `language` | 54050 | 64 | Held |  |
| `cut-link` | 54051 | 41,353 | Held |  |
| `stale-commands` | 54052 | 262,672 | Held |  |
| `stale-commands-groups` | 54053 | 280,027 | Held |  |
| `second-payments` | 54054 | 196,728 | Held |  |
| `second-payments-groups` | 54055 | 186,252 | Held |  |
| `silent-leaders` | 54056 | 74,824 | Held |  |
| `surges` | 54057 | 72,642 | Held |  |
| `backup-payments` | 54058 | 124,084 | Held |  |
| `backup-payments-groups` | 54059 | 132,747 | Held |  |
| `busy-carts` | 54060 | 27,009 | Held |  |
| `old-release-up` | 54061 | 42,713 | Held |  |
| `old-release-file` | 54062 | 46,492 | Held |  |
| `tiers` | 54063 | 163,125 | **Timed**: 14 *adds-go-on* | The recorder was itself behind, by 4.5 s during the first add listed, which took 3.7 s |
| `tiers-groups` | 54064 | 131,562 | Held |  |
| `tiers-fronts` | 54065 | 136,951 | Held |  |
| `tiers-reconciled` | 54066 | 34,990 | Held |  |
| `tiers-reconciled-groups` | 54067 | 48,874 | Held |  |
| `reconciled` | 54068 | 45,519 | Held |  |
| `doubts` | 54069 | 71,826 | Held |  |
| `accounts` | 54070 | 36,238 | Held |  |
| `just-filled` | 54071 | 29,034 | Held |  |
| `copied-anchors` | 54072 | 13,222 | Held |  |
| `admin-tls` | 54073 | 5,567 | Held |  |

To tell the machine from the product, `tiers` was run once more with the same seed, beside only the tests. Its verdict was *held*, in 159,724 attempts. The first verdict stands.

### cc537f46
After a change to `status --ready` for bare secrets, by `verify/check 53000 4 --only …`.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `new-provider` | 53034 | 46,415 | Held |  |
| `accounts` | 53070 | 34,452 | Held |  |

### fe0a5185
After fixes to the check for room, to inherited takes and to bare secrets, ten runs were made with `verify/check 52000 10 --only …`. They made 688,395 attempts, and all held.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `large-carts` | 52024 | 106,867 | Held |  |
| `stale-checkouts` | 52029 | 67,671 | Held |  |
| `stale-survivors` | 52031 | 78,871 | Held |  |
| `new-provider` | 52034 | 50,498 | Held |  |
| `basket` | 52048 | 29,721 | Held |  |
| `backup-payments` | 52058 | 117,677 | Held |  |
| `tiers-groups` | 52064 | 120,188 | Held |  |
| `tiers-reconciled` | 52066 | 41,671 | Held |  |
| `reconciled` | 52068 | 47,833 | Held |  |
| `just-filled` | 52071 | 27,398 | Held |  |

### a1fff1be
After more fixes to the hold, to calls in doubt and to `cancel`, ten runs that they touch were made with `verify/check 51000 10 --only …`. They made 891,155 attempts, and all held.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `recovery-groups` | 51027 | 40,037 | Held |  |
| `stale-checkouts` | 51029 | 60,058 | Held |  |
| `stale-checkouts-groups` | 51030 | 70,014 | Held |  |
| `stale-commands` | 51052 | 282,884 | Held |  |
| `backup-payments` | 51058 | 121,596 | Held |  |
| `tiers` | 51063 | 162,360 | Held |  |
| `tiers-reconciled` | 51066 | 38,617 | Held |  |
| `tiers-reconciled-groups` | 51067 | 44,369 | Held |  |
| `reconciled` | 51068 | 36,347 | Held |  |
| `accounts` | 51070 | 34,873 | Held |  |

Someone else ran `verify/audit/run --only forgotten_payments` at 419c160b, and it was **broken**: a sealed cart's checkout was told `contended`. That is [bug 437](bugs/437-contended-for-a-sealed-cart.md). The six runs of that fault here did not meet it.

### 83d1d85e
The whole check ran once, by `verify/check 50000 12`. It made 6,393,966 attempts. Of its 74 runs 72 held, and none had a wrong answer or a timed finding.
Two faults were mended while it ran, before their runs began: the wait after `resume` in `reconciled_sales`, and the pauses in `overfull_carts`.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 50000 | 179,050 | Held |  |
| `clocks-followers` | 50001 | 164,061 | Held |  |
| `clocks-groups` | 50002 | 193,705 | Held |  |
| `hubs` | 50003 | 178,863 | Held |  |
| `stuck-payments` | 50004 | 191,430 | Held |  |
| `deck` | 50005 | 122,517 | Held |  |
| `four-shards` | 50006 | 160,061 | Held |  |
| `five-replicas` | 50007 | 128,680 | Held |  |
| `fronts` | 50008 | 132,383 | Held |  |
| `tls` | 50009 | 138,229 | Held |  |
| `courtesy` | 50010 | 148,554 | Held |  |
| `courtesy-fronts` | 50011 | 99,443 | Held |  |
| `outages` | 50012 | 165,794 | Held |  |
| `dead-shards` | 50013 | 217,963 | Held |  |
| `rush` | 50014 | 119,768 | **Broken** | 1 trouble: 78,002 of 300,000 payments were left after 70 s. They all finished later. See below |
| `sick-disks` | 50015 | 87,785 | Held |  |
| `idle-disks` | 50016 | 57,339 | Held |  |
| `upgrades` | 50017 | 118,563 | Held |  |
| `volumes` | 50018 | 49,000 | Held |  |
| `hostile` | 50019 | 77,184 | Held |  |
| `overload` | 50020 | 128,833 | Held |  |
| `busy-gateway` | 50021 | 37,128 | Held |  |
| `passes` | 50022 | 71,125 | Held |  |
| `full-disks` | 50023 | 64,611 | Held |  |
| `large-carts` | 50024 | 114,182 | Held | Its racing adds left 2,562 and 2,576 lines |
| `large-carts-five` | 50025 | 111,811 | Held | 4,581 and 4,730 lines |
| `recovery` | 50026 | 69,449 | Held |  |
| `recovery-groups` | 50027 | 39,904 | Held |  |
| `recovery-five` | 50028 | 54,269 | Held |  |
| `stale-checkouts` | 50029 | 73,024 | Held |  |
| `stale-checkouts-groups` | 50030 | 69,413 | Held |  |
| `stale-survivors` | 50031 | 65,513 | Held |  |
| `checkpoints` | 50032 | 58,002 | Held |  |
| `aftermath` | 50033 | 30,117 | Held |  |
| `new-provider` | 50034 | 47,220 | Held |  |
| `backups` | 50035 | 57,307 | Held |  |
| `bare-mounts` | 50036 | 10,922 | Held |  |
| `throng` | 50037 | 17,723 | Held |  |
| `strangers` | 50038 | 18,380 | Held |  |
| `strangers-tls` | 50039 | 17,469 | Held |  |
| `pages` | 50040 | 32,943 | Held |  |
| `sluices` | 50041 | 29,689 | Held |  |
| `auction` | 50042 | 22,930 | Held |  |
| `chat` | 50043 | 31,132 | Held |  |
| `ledger` | 50044 | 34,826 | Held |  |
| `poll` | 50045 | 43,988 | Held |  |
| `reach` | 50046 | 41,779 | Held |  |
| `seats` | 50047 | 40,295 | Held |  |
| `basket` | 50048 | 27,139 | Held |  |
| `roads` | 50049 | 38,423 | Held |  |
| `language` | 50050 | 64 | Held |  |
| `cut-link` | 50051 | 39,127 | Held |  |
| `stale-commands` | 50052 | 275,362 | Held |  |
| `stale-commands-groups` | 50053 | 275,220 | Held |  |
| `second-payments` | 50054 | 188,003 | Held |  |
| `second-payments-groups` | 50055 | 193,181 | Held |  |
| `silent-leaders` | 50056 | 69,419 | Held |  |
| `surges` | 50057 | 71,742 | Held |  |
| `backup-payments` | 50058 | 124,362 | Held |  |
| `backup-payments-groups` | 50059 | 121,318 | Held |  |
| `busy-carts` | 50060 | 29,533 | Held |  |
| `old-release-up` | 50061 | 45,185 | Held |  |
| `old-release-file` | 50062 | 42,778 | Held |  |
| `tiers` | 50063 | 156,007 | **Broken** | The check's fault: it found nothing wrong, but had planted `shrinking_cart` where that was no violation. With [the plant mended](test-changes.md#the-checkers-own-changes), the same record passes |
| `tiers-groups` | 50064 | 123,095 | Held |  |
| `tiers-fronts` | 50065 | 135,081 | Held |  |
| `tiers-reconciled` | 50066 | 45,270 | Held |  |
| `tiers-reconciled-groups` | 50067 | 36,330 | Held |  |
| `reconciled` | 50068 | 42,291 | Held |  |
| `doubts` | 50069 | 70,250 | Held |  |
| `accounts` | 50070 | 32,923 | Held |  |
| `just-filled` | 50071 | 27,807 | Held |  |
| `copied-anchors` | 50072 | 13,301 | Held |  |
| `admin-tls` | 50073 | 6,399 | Held |  |

`rush` needs eight cores of its own. It had none, and the checker's own build and the runs of a1fff1be added to the load. To tell that from a slower product, the same command and seed were then run
on this commit and on 6791b508, side by side, under a load of 19 to 30. The two took the same time, so want of CPU is the likely cause. The failure stands all the same.

| Commit | Attempts | Verdict | Its payments took |
| --- | --- | --- | --- |
| 83d1d85e | 90,185 | Held | 50 s of their 70 |
| 6791b508 | 84,363 | Held | 49 s |

These runs tried out the new faults on the same commit.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `tiers-reconciled` | 49166 | 32,639 | Held |  |
| `doubts` | 49169 | 75,141 | Held |  |

| By `verify/audit/run`, seed 1 | Attempts | Verdict |
| --- | --- | --- |
| `overfull_carts`, first version | 23,356 | Held, with carts of 915 and 1,124 lines |
| `overfull_carts`, as it is now | 23,515 | Held, with 2,573 and 2,750 |
| `overfull_carts` at 6791b508, for comparison | 24,565 | Held, with 2,637 and 3,072 |
| `--combine --only reconciled_sales`, with an operator who neither marks nor lowers | 11,352 | **Broken, as it must be:** carts were charged twice, and 56 of 46 units were sold |
| `--combine --only two_accounts`, with a false `replaces=` | 10,927 | **Broken, as it must be:** four carts were charged twice |

### 1f3ec27f
The first trials of the new faults, and of old ones whose procedures had changed, by `verify/check 49000 12 --only …`.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `large-carts` | 49024 | 115,320 | Held | Its racing adds left only 1,004 and 1,156 lines, so the fault was sharpened |
| `stale-checkouts` | 49029 | 58,548 | Held |  |
| `new-provider` | 49034 | 47,219 | Held |  |
| `strangers-tls` | 49039 | 16,520 | Held |  |
| `second-payments` | 49054 | 188,759 | Held |  |
| `reconciled` | 49068 | 106,762 | **Broken** | The check's fault: it waited until no shopper had a call. `status` had passed a second after `resume` |
| `doubts` | 49069 |  | **Inconclusive** | The new fault misread a key in `workflows --json`, and stopped |
| `accounts` | 49070 | 33,048 | Held |  |
| `just-filled` | 49071 | 29,615 | Held |  |
| `copied-anchors` | 49072 | 13,587 | Held |  |
| `admin-tls` | 49073 | 7,194 | Held |  |

## The check of the promises, from 08985fa on
By a checker who wrote none of the fixes, with [`verify/check`](../verify/check), which has each run's shape and faults. A seed here is the run's own.
Two or three runs shared four cores, on a machine whose other cores and disk were very busy. Unless a note says otherwise, the nodes' data was on a tmpfs.
Every run that was started is here, with the latest commit first. A *trouble* is something that a fault expected of the nodes, and did not find.
The tables for 6f9c025 and the one after it were made with the checker's script by an author of the fixes.

### 402a1a4
The whole check ran once, by `verify/check 45000 16` on 24 cores of its own, with the nodes' data on a tmpfs. The simulator ran on the machine's other eight cores.
It made 5,464,376 attempts. Of its 61 runs 60 held, none had a wrong answer or a timed finding, and none was repeated.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 45000 | 189,884 | Held |  |
| `clocks-followers` | 45001 | 181,146 | Held |  |
| `clocks-groups` | 45002 | 200,251 | Held |  |
| `hubs` | 45003 | 171,090 | Held |  |
| `stuck-payments` | 45004 | 189,837 | Held |  |
| `deck` | 45005 | 124,252 | Held |  |
| `four-shards` | 45006 | 158,182 | Held |  |
| `five-replicas` | 45007 | 124,245 | Held |  |
| `fronts` | 45008 | 131,385 | Held |  |
| `tls` | 45009 | 130,658 | Held |  |
| `courtesy` | 45010 | 146,208 | Held |  |
| `courtesy-fronts` | 45011 | 99,822 | Held |  |
| `outages` | 45012 | 162,160 | Held |  |
| `dead-shards` | 45013 | 217,692 | Held |  |
| `rush` | 45014 | 82,887 | Held |  |
| `sick-disks` | 45015 | 83,087 | **Trouble** | Two of ten checkouts got 504, 503 and 503 after an election on very slow disks, as in [bug 240](bugs/240-slow-commits-fill-a-small-leader.md) (P49). Both were confirmed once the disks were well |
| `idle-disks` | 45016 | 68,166 | Held |  |
| `upgrades` | 45017 | 115,244 | Held |  |
| `volumes` | 45018 | 45,943 | Held |  |
| `hostile` | 45019 | 81,732 | Held |  |
| `overload` | 45020 | 127,325 | Held |  |
| `busy-gateway` | 45021 | 38,473 | Held |  |
| `passes` | 45022 | 66,646 | Held |  |
| `full-disks` | 45023 | 56,478 | Held |  |
| `large-carts` | 45024 | 109,548 | Held |  |
| `large-carts-five` | 45025 | 95,497 | Held |  |
| `recovery` | 45026 | 54,452 | Held |  |
| `recovery-groups` | 45027 | 41,749 | Held |  |
| `recovery-five` | 45028 | 41,968 | Held |  |
| `stale-checkouts` | 45029 | 54,333 | Held |  |
| `stale-checkouts-groups` | 45030 | 62,985 | Held |  |
| `stale-survivors` | 45031 | 60,602 | Held |  |
| `checkpoints` | 45032 | 58,781 | Held |  |
| `aftermath` | 45033 | 33,113 | Held |  |
| `new-provider` | 45034 | 48,872 | Held |  |
| `backups` | 45035 | 56,659 | Held |  |
| `bare-mounts` | 45036 | 9,831 | Held |  |
| `throng` | 45037 | 20,687 | Held |  |
| `strangers` | 45038 | 17,546 | Held |  |
| `strangers-tls` | 45039 | 18,664 | Held |  |
| `pages` | 45040 | 30,061 | Held |  |
| `sluices` | 45041 | 30,065 | Held |  |
| `auction` | 45042 | 24,098 | Held |  |
| `chat` | 45043 | 33,208 | Held |  |
| `ledger` | 45044 | 34,121 | Held |  |
| `poll` | 45045 | 41,008 | Held |  |
| `reach` | 45046 | 37,645 | Held |  |
| `seats` | 45047 | 36,787 | Held |  |
| `basket` | 45048 | 31,168 | Held |  |
| `roads` | 45049 | 33,719 | Held |  |
| `language` | 45050 | 64 | Held |  |
| `cut-link` | 45051 | 41,154 | Held |  |
| `stale-commands` | 45052 | 239,128 | Held |  |
| `stale-commands-groups` | 45053 | 242,077 | Held |  |
| `second-payments` | 45054 | 177,861 | Held |  |
| `second-payments-groups` | 45055 | 188,357 | Held |  |
| `silent-leaders` | 45056 | 77,394 | Held |  |
| `surges` | 45057 | 74,982 | Held |  |
| `backup-payments` | 45058 | 144,373 | Held |  |
| `backup-payments-groups` | 45059 | 141,701 | Held |  |
| `busy-carts` | 45060 | 27,325 | Held |  |

On the same commit the simulator ran 109,000 fresh seeds, from 38000000: 40,000 of Quillmart, 10,000 of each of the six other examples, and 3,000 of each of `limits`, `shop` and `several_keys`. Most programs also had 20 or 66 seeds of overload.
Two failed, and neither with a wrong answer. Later commits change only documents, and add one expected failure.

| Program | Seed | Broken promise | Verdict |
| --- | --- | --- | --- |
| `quillmart` | 38034597 | Only a recovery with no intact replica stops every call | A new bug, [296](bugs/296-founder-forgets-an-intact-survivor.md) |
| `chat`, overload | 253337 | A surge leaves most of the capacity: 64%, where 70% is asked | The same symptom as seed 246678, under [92](bugs/92-surge-starves-some-requests.md). It was not diagnosed |

The 69 reproductions that came with the first 68 bugs were each run once on this commit, and 67 found nothing. That of [67](bugs/67-draining-gateway-breaks-requests.md) had one broken request in 15,239, which fits the known issue.
That of [43](bugs/43-no-leader-on-slow-disks.md) also failed. A leader had been elected, but the script counts only checkouts that are confirmed at their first attempt, and with syncs of 0.62 s none was.
With repeats, they took 12 to 15 s, which is past one attempt's 10 s. That was the same, to a tenth of a second, on `591b265`, `9e96c2a` and this commit, in two runs each.

### 9e96c2a
The whole check ran once, by `verify/check 44000 7` on ten cores of its own, with the nodes' data on a disk that other work shared. It made 5,464,242 attempts. Of its 61 runs 56 held, none had a wrong answer, and none was repeated.
The four timed runs ran side by side, and all of their late writes (P36) were sent in the same second, in which a sync beside the nodes took 0.85 s and the next 0.34 s. Each of those writes got 200.
That is outside assumption T. A separate load that wrote heavily to the same disk was running then, and may have caused the stall.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 44000 | 195,866 | Held |  |
| `clocks-followers` | 44001 | 178,085 | Held |  |
| `clocks-groups` | 44002 | 197,172 | Held |  |
| `hubs` | 44003 | 181,174 | Held |  |
| `stuck-payments` | 44004 | 187,755 | Held |  |
| `deck` | 44005 | 126,376 | Held |  |
| `four-shards` | 44006 | 152,827 | Held |  |
| `five-replicas` | 44007 | 128,898 | Held |  |
| `fronts` | 44008 | 132,515 | Held |  |
| `tls` | 44009 | 136,082 | Held |  |
| `courtesy` | 44010 | 159,274 | **Timed**: 1 *adds-go-on* | The stall of the disk |
| `courtesy-fronts` | 44011 | 108,709 | Held |  |
| `outages` | 44012 | 167,728 | **Timed**: 25 *adds-go-on* | The stall of the disk |
| `dead-shards` | 44013 | 210,818 | **Timed**: 74 *adds-go-on*, 6 *status* | The stall of the disk, after which `status` reported slow disks for 6 s |
| `rush` | 44014 | 90,171 | Held |  |
| `sick-disks` | 44015 | 79,602 | **Timed**: 27 *adds-go-on* | The stall of the disk |
| `idle-disks` | 44016 | 51,004 | Held |  |
| `upgrades` | 44017 | 122,056 | Held |  |
| `volumes` | 44018 | 47,744 | Held |  |
| `hostile` | 44019 | 73,907 | Held |  |
| `overload` | 44020 | 134,329 | Held |  |
| `busy-gateway` | 44021 | 37,617 | Held |  |
| `passes` | 44022 | 69,875 | Held |  |
| `full-disks` | 44023 | 60,737 | Held |  |
| `large-carts` | 44024 | 115,712 | Held |  |
| `large-carts-five` | 44025 | 97,417 | Held |  |
| `recovery` | 44026 | 54,948 | Held |  |
| `recovery-groups` | 44027 | 39,983 | Held |  |
| `recovery-five` | 44028 | 43,381 | Held |  |
| `stale-checkouts` | 44029 | 56,124 | Held |  |
| `stale-checkouts-groups` | 44030 | 59,909 | Held |  |
| `stale-survivors` | 44031 | 65,160 | Held |  |
| `checkpoints` | 44032 | 60,683 | Held |  |
| `aftermath` | 44033 | 35,734 | Held |  |
| `new-provider` | 44034 | 47,913 | Held |  |
| `backups` | 44035 | 60,038 | Held |  |
| `bare-mounts` | 44036 | 11,083 | Held |  |
| `throng` | 44037 | 19,074 | Held |  |
| `strangers` | 44038 | 15,910 | Held |  |
| `strangers-tls` | 44039 | 18,256 | Held |  |
| `pages` | 44040 | 28,322 | Held |  |
| `sluices` | 44041 | 28,405 | Held |  |
| `auction` | 44042 | 23,306 | Held |  |
| `chat` | 44043 | 37,096 | Held |  |
| `ledger` | 44044 | 36,878 | Held |  |
| `poll` | 44045 | 48,120 | Held |  |
| `reach` | 44046 | 41,915 | Held |  |
| `seats` | 44047 | 37,262 | Held |  |
| `basket` | 44048 | 26,548 | Held |  |
| `roads` | 44049 | 34,741 | Held |  |
| `language` | 44050 | 64 | Held |  |
| `cut-link` | 44051 | 44,651 | Held |  |
| `stale-commands` | 44052 | 239,502 | Held |  |
| `stale-commands-groups` | 44053 | 221,483 | Held |  |
| `second-payments` | 44054 | 141,360 | Held |  |
| `second-payments-groups` | 44055 | 171,663 | Held |  |
| `silent-leaders` | 44056 | 71,352 | Held |  |
| `surges` | 44057 | 71,956 | Held |  |
| `backup-payments` | 44058 | 158,934 | **Trouble** | Seven of 24 `resolve` commands failed, since others had used up their challenges, which is [bug 290](bugs/290-resolves-refuse-one-another.md). Each cart had one charge |
| `backup-payments-groups` | 44059 | 141,507 | Held |  |
| `busy-carts` | 44060 | 27,531 | Held |  |

A second load and checker ran a program that folds, takes, calls, seals, and merges under limits, while nodes were killed, paused, cut off and given empty disks. Its seven runs made 893,052 attempts, with no wrong answer.
Trials of single shapes found that waves of folds of a large value take replicas to up to twelve times their `memory` (P51), and that a cart can stay frozen for 21 s after its shard is back from a long outage (P18).

### 2bdfbdb
The whole check ran once, by `verify/check 43000 20` on 28 cores, with builds on the other four. It made 5,397,382 attempts. Of its 61 runs 59 held, none had a wrong answer, and none was repeated.
Later commits change only tests, the simulator and documents.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 43000 | 191,063 | **Timed**: 36 *adds-go-on* | A new bug, [272](bugs/272-full-key-and-a-stopped-clock.md) |
| `clocks-followers` | 43001 | 178,197 | Held |  |
| `clocks-groups` | 43002 | 205,075 | Held |  |
| `hubs` | 43003 | 180,475 | Held |  |
| `stuck-payments` | 43004 | 193,132 | Held |  |
| `deck` | 43005 | 125,466 | Held |  |
| `four-shards` | 43006 | 160,368 | Held |  |
| `five-replicas` | 43007 | 125,339 | Held |  |
| `fronts` | 43008 | 130,360 | Held |  |
| `tls` | 43009 | 135,201 | Held |  |
| `courtesy` | 43010 | 148,119 | Held |  |
| `courtesy-fronts` | 43011 | 111,327 | Held |  |
| `outages` | 43012 | 163,379 | Held |  |
| `dead-shards` | 43013 | 225,681 | Held |  |
| `rush` | 43014 | 85,632 | Held |  |
| `sick-disks` | 43015 | 91,017 | **Trouble** | Four of ten checkouts were refused or unanswered three times, as in [bug 240](bugs/240-slow-commits-fill-a-small-leader.md) |
| `idle-disks` | 43016 | 67,604 | Held |  |
| `upgrades` | 43017 | 118,755 | Held |  |
| `volumes` | 43018 | 44,298 | Held |  |
| `hostile` | 43019 | 77,227 | Held |  |
| `overload` | 43020 | 126,444 | Held |  |
| `busy-gateway` | 43021 | 36,675 | Held |  |
| `passes` | 43022 | 73,752 | Held |  |
| `full-disks` | 43023 | 60,985 | Held |  |
| `large-carts` | 43024 | 115,013 | Held |  |
| `large-carts-five` | 43025 | 99,864 | Held |  |
| `recovery` | 43026 | 53,953 | Held |  |
| `recovery-groups` | 43027 | 38,631 | Held |  |
| `recovery-five` | 43028 | 43,368 | Held |  |
| `stale-checkouts` | 43029 | 56,943 | Held |  |
| `stale-checkouts-groups` | 43030 | 59,745 | Held |  |
| `stale-survivors` | 43031 | 52,886 | Held |  |
| `checkpoints` | 43032 | 59,269 | Held |  |
| `aftermath` | 43033 | 31,534 | Held |  |
| `new-provider` | 43034 | 47,925 | Held |  |
| `backups` | 43035 | 58,173 | Held |  |
| `bare-mounts` | 43036 | 9,785 | Held |  |
| `throng` | 43037 | 17,555 | Held |  |
| `strangers` | 43038 | 16,563 | Held |  |
| `strangers-tls` | 43039 | 19,751 | Held |  |
| `pages` | 43040 | 28,673 | Held |  |
| `sluices` | 43041 | 28,499 | Held |  |
| `auction` | 43042 | 20,619 | Held |  |
| `chat` | 43043 | 32,469 | Held |  |
| `ledger` | 43044 | 38,243 | Held |  |
| `poll` | 43045 | 45,080 | Held |  |
| `reach` | 43046 | 42,525 | Held |  |
| `seats` | 43047 | 41,651 | Held |  |
| `basket` | 43048 | 27,299 | Held |  |
| `roads` | 43049 | 35,580 | Held |  |
| `language` | 43050 | 64 | Held |  |
| `cut-link` | 43051 | 41,140 | Held |  |
| `stale-commands` | 43052 | 211,335 | Held |  |
| `stale-commands-groups` | 43053 | 235,669 | Held |  |
| `second-payments` | 43054 | 137,421 | Held |  |
| `second-payments-groups` | 43055 | 179,304 | Held |  |
| `silent-leaders` | 43056 | 76,882 | Held |  |
| `surges` | 43057 | 72,534 | Held |  |
| `backup-payments` | 43058 | 104,410 | Held |  |
| `backup-payments-groups` | 43059 | 132,776 | Held |  |
| `busy-carts` | 43060 | 28,680 | Held |  |

The simulator ran fresh seeds twice: 40,000 of Quillmart, 10,000 of each of the six other examples, and 3,000 of each of three programs of its own, which is 109,000 each time. Most programs also had 66 seeds of overload.
From seed 36000000, at f10b619, only `shop` 36001657 failed. The simulator's rule was at fault, and was mended. From seed 37000000, at f4df5c3, with the final runtime, four failed, and none with a wrong answer:

| Program | Seed | Broken promise | Verdict |
| --- | --- | --- | --- |
| `quillmart` | 37006269 | Only a recovery with no intact replica stops every call | The simulator took a replica that was down for one that had kept running. It is mended, and the change was checked independently |
| `limits` | 37002612 | A new member catches up under load | A new bug, [273](bugs/273-new-member-needs-three-snapshots.md) |
| `chat`, overload | 246678 | A surge leaves most of the capacity | Open, under [92](bugs/92-surge-starves-some-requests.md) |
| `reach`, overload | 246669 | What was in trouble serves again | [152](bugs/152-revived-shard-stays-slow.md) is open again |

That review found one gap in the simulator, which remains: a call whose halt is refused or lost, and which is never sent again, is not judged a second time.

### 591b265
The whole check ran once, by `verify/check 42000 5` on eight cores of its own, and made 5,205,427 attempts. Of its 60 runs 58 held, and none had a wrong answer or a timed finding.
An earlier one, from seed 41000, was begun, and its machine was stopped before anything was recorded. The new run `busy-carts` was tried once, with seed 41900, and held in 28,352 attempts.
[Testers](testers.md) made further runs with checkers of their own.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 42000 | 180,581 | Held |  |
| `clocks-followers` | 42001 | 158,865 | Held |  |
| `clocks-groups` | 42002 | 191,245 | Held |  |
| `hubs` | 42003 | 178,766 | Held |  |
| `stuck-payments` | 42004 | 191,902 | Held |  |
| `deck` | 42005 | 125,610 | Held |  |
| `four-shards` | 42006 | 154,909 | Held |  |
| `five-replicas` | 42007 | 130,484 | Held |  |
| `fronts` | 42008 | 136,155 | Held |  |
| `tls` | 42009 | 139,438 | Held |  |
| `courtesy` | 42010 | 165,358 | Held |  |
| `courtesy-fronts` | 42011 | 107,472 | Held |  |
| `outages` | 42012 | 163,025 | Held |  |
| `dead-shards` | 42013 | 211,211 | Held |  |
| `rush` | 42014 | 94,430 | Held |  |
| `sick-disks` | 42015 | 87,391 | **Trouble** | One of ten checkouts got 504, 503 and 503 after an election on very slow disks, as its leader's 4 MiB for workflows had filled. The contract allows that |
| `idle-disks` | 42016 | 66,096 | Held |  |
| `upgrades` | 42017 | 114,164 | Held |  |
| `volumes` | 42018 | 44,149 | Held |  |
| `hostile` | 42019 | 77,933 | Held |  |
| `overload` | 42020 | 131,800 | **Inconclusive** | Its floods caused no refusal |
| `busy-gateway` | 42021 | 35,003 | Held |  |
| `passes` | 42022 | 68,675 | Held |  |
| `full-disks` | 42023 | 58,154 | Held |  |
| `large-carts` | 42024 | 116,661 | Held |  |
| `large-carts-five` | 42025 | 103,583 | Held |  |
| `recovery` | 42026 | 53,870 | Held |  |
| `recovery-groups` | 42027 | 45,447 | Held |  |
| `recovery-five` | 42028 | 36,969 | Held |  |
| `stale-checkouts` | 42029 | 49,850 | Held |  |
| `stale-checkouts-groups` | 42030 | 64,976 | Held |  |
| `stale-survivors` | 42031 | 61,112 | Held |  |
| `checkpoints` | 42032 | 58,794 | Held |  |
| `aftermath` | 42033 | 31,778 | Held |  |
| `new-provider` | 42034 | 49,970 | Held |  |
| `backups` | 42035 | 61,764 | Held |  |
| `bare-mounts` | 42036 | 9,013 | Held |  |
| `throng` | 42037 | 22,592 | Held |  |
| `strangers` | 42038 | 16,958 | Held |  |
| `strangers-tls` | 42039 | 19,722 | Held |  |
| `pages` | 42040 | 30,431 | Held |  |
| `sluices` | 42041 | 30,386 | Held |  |
| `auction` | 42042 | 23,012 | Held |  |
| `chat` | 42043 | 33,829 | Held |  |
| `ledger` | 42044 | 39,988 | Held |  |
| `poll` | 42045 | 43,641 | Held |  |
| `reach` | 42046 | 41,850 | Held |  |
| `seats` | 42047 | 41,955 | Held |  |
| `basket` | 42048 | 27,055 | Held |  |
| `roads` | 42049 | 33,535 | Held |  |
| `language` | 42050 | 64 | Held |  |
| `cut-link` | 42051 | 42,273 | Held |  |
| `stale-commands` | 42052 | 188,102 | Held |  |
| `stale-commands-groups` | 42053 | 184,039 | Held |  |
| `second-payments` | 42054 | 147,072 | Held |  |
| `second-payments-groups` | 42055 | 123,615 | Held |  |
| `silent-leaders` | 42056 | 69,780 | Held |  |
| `surges` | 42057 | 70,017 | Held |  |
| `backup-payments` | 42058 | 113,799 | Held |  |
| `backup-payments-groups` | 42059 | 105,109 | Held |  |

### cd8a2f2
The whole check ran once, by `verify/check 40000 20` on 32 cores with nothing beside it. It made 5,084,877 attempts in 16 minutes.
All 60 runs held, and none was repeated. The checks found every planted violation that had a place in a record; `read_needs_a_hub` had a place in none.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 40000 | 184,512 | Held |  |
| `clocks-followers` | 40001 | 163,880 | Held |  |
| `clocks-groups` | 40002 | 191,000 | Held |  |
| `hubs` | 40003 | 176,798 | Held |  |
| `stuck-payments` | 40004 | 195,427 | Held |  |
| `deck` | 40005 | 126,408 | Held |  |
| `four-shards` | 40006 | 153,903 | Held |  |
| `five-replicas` | 40007 | 125,629 | Held |  |
| `fronts` | 40008 | 128,026 | Held |  |
| `tls` | 40009 | 129,919 | Held |  |
| `courtesy` | 40010 | 142,383 | Held |  |
| `courtesy-fronts` | 40011 | 100,213 | Held |  |
| `outages` | 40012 | 154,686 | Held |  |
| `dead-shards` | 40013 | 210,861 | Held | The recorder stalled for up to 3.0 s, for which the timed rules allow |
| `rush` | 40014 | 80,199 | Held | Its payments took 48 s of their 70 |
| `sick-disks` | 40015 | 84,655 | Held |  |
| `idle-disks` | 40016 | 56,535 | Held |  |
| `upgrades` | 40017 | 116,942 | Held |  |
| `volumes` | 40018 | 43,135 | Held |  |
| `hostile` | 40019 | 75,256 | Held |  |
| `overload` | 40020 | 123,830 | Held | Its floods had only 2 recorded requests refused |
| `busy-gateway` | 40021 | 34,887 | Held |  |
| `passes` | 40022 | 64,008 | Held |  |
| `full-disks` | 40023 | 57,982 | Held |  |
| `large-carts` | 40024 | 115,890 | Held |  |
| `large-carts-five` | 40025 | 97,999 | Held |  |
| `recovery` | 40026 | 54,200 | Held |  |
| `recovery-groups` | 40027 | 38,259 | Held |  |
| `recovery-five` | 40028 | 38,985 | Held |  |
| `stale-checkouts` | 40029 | 55,070 | Held | The recorder stalled for up to 2.0 s, for which the timed rules allow |
| `stale-checkouts-groups` | 40030 | 56,616 | Held | The recorder stalled for up to 2.0 s, for which the timed rules allow |
| `stale-survivors` | 40031 | 54,875 | Held | The recorder stalled for up to 5.0 s, for which the timed rules allow |
| `checkpoints` | 40032 | 59,767 | Held |  |
| `aftermath` | 40033 | 32,370 | Held |  |
| `new-provider` | 40034 | 47,681 | Held |  |
| `backups` | 40035 | 59,998 | Held | The recorder stalled for up to 3.1 s, for which the timed rules allow |
| `bare-mounts` | 40036 | 9,990 | Held |  |
| `throng` | 40037 | 24,813 | Held |  |
| `strangers` | 40038 | 16,375 | Held |  |
| `strangers-tls` | 40039 | 17,598 | Held |  |
| `pages` | 40040 | 34,722 | Held |  |
| `sluices` | 40041 | 31,798 | Held |  |
| `auction` | 40042 | 21,129 | Held |  |
| `chat` | 40043 | 30,615 | Held |  |
| `ledger` | 40044 | 32,977 | Held |  |
| `poll` | 40045 | 47,195 | Held |  |
| `reach` | 40046 | 43,817 | Held |  |
| `seats` | 40047 | 40,139 | Held |  |
| `basket` | 40048 | 26,553 | Held |  |
| `roads` | 40049 | 37,105 | Held |  |
| `language` | 40050 | 64 | Held |  |
| `cut-link` | 40051 | 41,312 | Held |  |
| `stale-commands` | 40052 | 186,418 | Held |  |
| `stale-commands-groups` | 40053 | 193,977 | Held |  |
| `second-payments` | 40054 | 127,019 | Held |  |
| `second-payments-groups` | 40055 | 126,652 | Held |  |
| `silent-leaders` | 40056 | 77,824 | Held |  |
| `surges` | 40057 | 67,066 | Held | It served 120% of 504,000 views a second, 84% of 243,000 adds and 105% of 38,000 checkouts |
| `backup-payments` | 40058 | 109,190 | Held |  |
| `backup-payments-groups` | 40059 | 107,745 | Held |  |

### f776c0e
Some of the runs that force a recovery, with the audit as it is described for d96dc09, on eight cores of their own.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `recovery-groups` | 34027 | 41,079 | Held |  |
| `stale-checkouts` | 34029 | 59,036 | Held |  |
| `stale-checkouts-groups` | 34030 | 52,089 | Held |  |
| `second-payments` | 34054 | 122,844 | Held |  |
| `backup-payments` | 34058 | 105,140 | Held |  |

### d96dc09
The runs that force a recovery or catch a replica up, by a second checker who wrote none of the fixes. They shared eight cores with [the clusters on which the manual was followed](#following-the-manual-at-d96dc09). This was not the whole check.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `volumes` | 28018 | 46,603 | Held |  |
| `recovery` | 28026 | 59,785 | Held |  |
| `recovery-groups` | 28027 | 45,078 | Held |  |
| `recovery-five` | 28028 | 40,565 | Held |  |
| `stale-checkouts` | 28029 | 50,378 | Held |  |
| `stale-checkouts-groups` | 28030 | 63,140 | Held |  |
| `stale-survivors` | 28031 | 54,720 | Held |  |
| `backups` | 28035 | 57,261 | Held |  |
| `stale-commands` | 28052 | 186,267 | Held |  |
| `second-payments` | 28054 | 127,123 | Held |  |
| `backup-payments` | 28058 | 97,927 | Held |  |

The audit's operator released [forgotten takes](bugs/142-forgotten-takes-are-not-listed.md) already, but their item was never counted. Now just the missing units must be listed, and the stock must be exact afterwards, also after a forgotten command.
From seed 32024 on, the compiler also had new messages for the operator. The two runs with large carts went side by side, as `verify/check` now has them on eight cores.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `stale-checkouts` | 31029 | 53,586 | Held | 40 units were missing, and 40 listed |
| `stale-checkouts-groups` | 31030 | 62,978 | Held | 40 units were missing, and 40 listed |
| `large-carts` | 32024 | 118,310 | Held |  |
| `large-carts-five` | 32025 | 107,928 | Held |  |
| `stale-commands` | 32052 | 192,459 | Held |  |
| `stale-commands-groups` | 32053 | 183,556 | Held |  |
| `second-payments-groups` | 32055 | 125,081 | Held |  |
| `backup-payments-groups` | 32059 | 102,508 | Held |  |
| `stale-checkouts` | 33029 | 169,950 | **Broken** on purpose: 1 *leak*, 3 troubles | The audit's operator was made to release no take, to see that the audit notices |

### e512c12
The runs that bear most on the changes to founding, readiness and operators' commands, five at a time on eight cores of their own. This was not the whole check.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `deck` | 30005 | 126,005 | Held |  |
| `volumes` | 30018 | 45,093 | Held |  |
| `recovery` | 30026 | 59,539 | Held |  |
| `recovery-groups` | 30027 | 41,805 | Held |  |
| `recovery-five` | 30028 | 46,124 | Held |  |
| `stale-survivors` | 30031 | 60,260 | Held |  |
| `backups` | 30035 | 54,814 | Held |  |
| `bare-mounts` | 30036 | 8,854 | Held |  |
| `cut-link` | 30051 | 15,115 | Held |  |
| `second-payments-groups` | 30055 | 133,851 | Held |  |

### e37b904
Likewise, for the changes to operators' commands and forced recoveries, and to long answers.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `deck` | 29005 | 128,151 | Held |  |
| `hostile` | 29019 | 82,995 | Held |  |
| `recovery-groups` | 29027 | 44,252 | Held |  |
| `stale-checkouts` | 29029 | 54,458 | Held |  |
| `stale-checkouts-groups` | 29030 | 49,882 | Held |  |
| `stale-survivors` | 29031 | 68,781 | Held |  |
| `stale-commands` | 29052 | 186,938 | Held |  |
| `stale-commands-groups` | 29053 | 194,591 | Held |  |
| `second-payments` | 29054 | 133,647 | Held |  |
| `backup-payments-groups` | 29059 | 115,145 | Held |  |

### 0306771
Likewise, for the fix of [bug 131](bugs/131-forced-recovery-forgets-a-resolve.md). Commands now fail while a replica is away, so only `backup-payments` and its twin, which ran on busy cores, forget a decision that had taken effect.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-groups` | 28002 | 190,849 | Held |  |
| `upgrades` | 28017 | 114,558 | Held |  |
| `recovery` | 28026 | 59,728 | Held |  |
| `recovery-groups` | 28027 | 43,783 | Held |  |
| `recovery-five` | 28028 | 40,081 | Held |  |
| `stale-checkouts` | 28029 | 50,417 | Held |  |
| `stale-checkouts-groups` | 28030 | 60,112 | Held |  |
| `stale-survivors` | 28031 | 62,151 | Held |  |
| `new-provider` | 28034 | 47,691 | Held |  |
| `stale-commands` | 28052 | 195,386 | Held |  |
| `stale-commands-groups` | 28053 | 181,667 | Held |  |
| `second-payments` | 28054 | 126,587 | Held |  |
| `second-payments-groups` | 28055 | 128,026 | Held |  |
| `backup-payments` | 28058 | 101,229 | Held |  |
| `backup-payments-groups` | 28059 | 105,333 | Held |  |

### e0987a7
The whole check ran once, by `verify/check 27000 11` on 16 cores of its own, with `rush` afterwards. It made 4,291,189 attempts.
51 of the 52 runs held, and none found a wrong answer.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 27000 | 176,724 | Held |  |
| `clocks-followers` | 27001 | 164,874 | Held |  |
| `clocks-groups` | 27002 | 187,048 | Held |  |
| `hubs` | 27003 | 177,928 | Held |  |
| `stuck-payments` | 27004 | 200,451 | Held |  |
| `deck` | 27005 | 127,384 | Held |  |
| `four-shards` | 27006 | 158,242 | Held |  |
| `five-replicas` | 27007 | 125,600 | Held |  |
| `fronts` | 27008 | 135,161 | Held |  |
| `tls` | 27009 | 141,590 | Held |  |
| `courtesy` | 27010 | 148,339 | Held |  |
| `courtesy-fronts` | 27011 | 96,893 | Held |  |
| `outages` | 27012 | 163,133 | Held |  |
| `dead-shards` | 27013 | 250,761 | Held | The recorder stalled for up to 3.7 s, for which the timed rules allow |
| `rush` | 27014 | 94,828 | Held | On ten cores of its own. Its payments took 64 s of their 70 |
| `sick-disks` | 27015 | 85,226 | Held |  |
| `idle-disks` | 27016 | 61,361 | Held |  |
| `upgrades` | 27017 | 119,851 | Held |  |
| `volumes` | 27018 | 46,507 | Held |  |
| `hostile` | 27019 | 75,755 | Held |  |
| `overload` | 27020 | 139,704 | Held | Its floods had only 3 recorded requests refused |
| `busy-gateway` | 27021 | 43,363 | Held |  |
| `passes` | 27022 | 72,438 | Held |  |
| `full-disks` | 27023 | 60,708 | Held |  |
| `large-carts` | 27024 | 121,513 | Held |  |
| `large-carts-five` | 27025 | 144,092 | **Timed**: 5,894 *adds-go-on* | The recorder stalled for up to 3.9 s |
| `recovery` | 27026 | 56,868 | Held |  |
| `recovery-groups` | 27027 | 44,852 | Held |  |
| `recovery-five` | 27028 | 44,903 | Held |  |
| `stale-checkouts` | 27029 | 52,400 | Held |  |
| `stale-checkouts-groups` | 27030 | 66,643 | Held |  |
| `stale-survivors` | 27031 | 64,949 | Held |  |
| `checkpoints` | 27032 | 62,584 | Held |  |
| `aftermath` | 27033 | 34,625 | Held |  |
| `new-provider` | 27034 | 51,844 | Held |  |
| `backups` | 27035 | 58,630 | Held |  |
| `bare-mounts` | 27036 | 11,100 | Held |  |
| `throng` | 27037 | 22,687 | Held |  |
| `strangers` | 27038 | 17,153 | Held |  |
| `strangers-tls` | 27039 | 19,178 | Held |  |
| `pages` | 27040 | 27,199 | Held |  |
| `sluices` | 27041 | 27,476 | Held |  |
| `auction` | 27042 | 24,432 | Held |  |
| `chat` | 27043 | 32,382 | Held |  |
| `ledger` | 27044 | 32,724 | Held |  |
| `poll` | 27045 | 46,275 | Held |  |
| `reach` | 27046 | 43,575 | Held |  |
| `seats` | 27047 | 45,423 | Held |  |
| `basket` | 27048 | 31,369 | Held |  |
| `roads` | 27049 | 35,363 | Held |  |
| `language` | 27050 | 64 | Held |  |
| `cut-link` | 27051 | 17,017 | Held |  |

Every finding in `large-carts-five` was about the one cart for which a single process opens 5,120 connections at once. In those that were read, that process was itself behind for about as long as the request took,
and over half never connected. To test that explanation, the run was made once more, with the same seed and limits, on six cores of its own. It held (120,157 attempts).
`verify/check` now runs only as many side by side as there are cores for.

The reproductions of the 68 bugs that were known at 08985fa were run too, 69 in all, and none showed its bug.

These runs are new, and had eight cores between them. Those that broke show what was left of [bug 131](bugs/131-forced-recovery-forgets-a-resolve.md).

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `stale-commands` | 27052 | 130,166 | Held |  |
| `stale-commands-groups` | 27053 | 134,878 | Held |  |
| `second-payments` | 27054 | 94,442 | **Broken**: 14 carts charged twice |  |
| `second-payments-groups` | 27055 | 88,441 | **Broken**: 9 carts charged twice |  |
| `silent-leaders` | 27056 | 71,526 | Held |  |
| `surges` | 27057 | 67,381 | Held | It served 89% of 370,000 views a second, 58% of 296,000 adds and 61% of 46,000 checkouts, and refused about as many again or more |
| `backup-payments` | 27058 | 102,767 | **Broken**: 12 carts charged twice | On busy cores |

While those faults were being written, they were dealt on busy cores, and to 08985fa, as follows.

| Faults | Commit | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- | --- |
| `forgotten_declines`, `forgotten_cancels` | e0987a7 | 27100 | 156,594 | **Inconclusive** | The fault killed the stock, and so could not list the workflows. It now cuts the stock off |
| `forgotten_second_payments` | e0987a7 | 27101 | 105,176 | **Broken**: 9 carts charged twice |  |
| `forgotten_declines`, `forgotten_cancels`, three groups | e0987a7 | 27102 | 156,396 | Held | Commands that were sent at one moment used up each other's challenges, so 12 of 48 failed. They are now spaced |
| `leaders_silenced` | e0987a7 | 27103 | 71,277 | Held | Requests were served again 0.6 to 1.1 s after each fault |
| `forgotten_cancels` | e0987a7 | 27105 | 34,996 | Held | To find out why those commands failed |
| `surges` | e0987a7 | 27106 | 78,638 | **Inconclusive** | The fault misread the status 200, and so counted nothing as served |
| `surges` | e0987a7 | 27107 | 73,423 | Held |  |
| `forgotten_declines` | 08985fa | 27104 | 115,217 | **Broken**: 7 carts charged twice | So the fault finds its bug |
| `forgotten_cancels` | 08985fa | 27108 | 35,235 | **Broken**: 12 carts charged twice | Likewise |
| `surges` | 08985fa | 27109 | 66,118 | Held | It served 65% of 404,000 views a second, 79% of 203,000 adds and 78% of 42,000 checkouts |
| `leaders_silenced` | 08985fa | 27110 | 73,002 | Held |  |

### 0f36b05
The whole check, `verify/check 26000 27`, ran once on 32 cores beside a run of `cargo test`, and made 4,501,864 attempts in 8 minutes.

41 of the 52 runs held, and none found a wrong answer. Nine had timed findings and two had troubles.
The machine was starved, with a load average of up to 337. Around every timed finding, the recording process was itself behind for over 2.5 s in all, and for over half as long as the request took.
So want of CPU is the likely cause, but these runs do not show that their timed promises hold. `rush` has now missed its time twice.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 26000 | 181,347 | Held |  |
| `clocks-followers` | 26001 | 167,521 | Held |  |
| `clocks-groups` | 26002 | 186,099 | Held |  |
| `hubs` | 26003 | 181,691 | Held |  |
| `stuck-payments` | 26004 | 200,882 | Held |  |
| `deck` | 26005 | 120,765 | **Timed**: 18 *adds-go-on* | The recorder stalled for up to 2.6 s |
| `four-shards` | 26006 | 168,256 | Held |  |
| `five-replicas` | 26007 | 122,265 | Held |  |
| `fronts` | 26008 | 127,834 | **Timed**: 26 *adds-go-on* | The recorder stalled for up to 4.7 s |
| `tls` | 26009 | 115,642 | **Timed**: 94 *adds-go-on* | The recorder stalled for up to 5.2 s |
| `courtesy` | 26010 | 180,811 | Held |  |
| `courtesy-fronts` | 26011 | 101,217 | **Timed**: 42 *adds-go-on*, 48 *drain* | Requests in a rolling restart got no answer. The recorder stalled for up to 1.8 s |
| `outages` | 26012 | 186,248 | Held |  |
| `dead-shards` | 26013 | 296,547 | **Timed**: 1 *adds-go-on* | The recorder stalled for up to 6.4 s |
| `rush` | 26014 | 217,927 | **Broken**: 2 troubles | The rush did not reach 300,000 waiting checkouts in 150 s, and its payments did not finish within 70 s. They did in the further 150 s that the run waits. The recorder stalled for up to 3.9 s |
| `sick-disks` | 26015 | 79,386 | **Timed**: 1 *adds-go-on* | The recorder stalled for up to 2.7 s |
| `idle-disks` | 26016 | 66,826 | Held |  |
| `upgrades` | 26017 | 122,186 | Held |  |
| `volumes` | 26018 | 48,528 | Held |  |
| `hostile` | 26019 | 76,121 | **Timed**: 369 *adds-go-on*, 1,153 *cut-off* | Honest requests lost their connections beside an attack. The recorder stalled for up to 1.3 s |
| `overload` | 26020 | 161,136 | Held |  |
| `busy-gateway` | 26021 | 38,360 | Held |  |
| `passes` | 26022 | 73,090 | **Broken**: 1 trouble | `orphans` froze none of its 60 carts, so it did not show that such carts are freed. It gives its checkouts 0.2 s to arrive, and the recorder stalled for up to 1.2 s |
| `full-disks` | 26023 | 58,877 | Held |  |
| `large-carts` | 26024 | 160,276 | **Timed**: 5,644 *adds-go-on* | The recorder stalled for up to 11.5 s |
| `large-carts-five` | 26025 | 113,217 | **Timed**: 19,503 *adds-go-on* | The recorder stalled for up to 13.2 s |
| `recovery` | 26026 | 62,440 | Held |  |
| `recovery-groups` | 26027 | 44,183 | Held |  |
| `recovery-five` | 26028 | 42,381 | Held |  |
| `stale-checkouts` | 26029 | 53,643 | Held |  |
| `stale-checkouts-groups` | 26030 | 59,838 | Held |  |
| `stale-survivors` | 26031 | 58,268 | Held |  |
| `checkpoints` | 26032 | 61,296 | Held |  |
| `aftermath` | 26033 | 33,053 | Held |  |
| `new-provider` | 26034 | 43,218 | Held |  |
| `backups` | 26035 | 56,031 | Held |  |
| `bare-mounts` | 26036 | 10,503 | Held |  |
| `throng` | 26037 | 35,001 | Held |  |
| `strangers` | 26038 | 21,132 | Held |  |
| `strangers-tls` | 26039 | 18,362 | Held |  |
| `pages` | 26040 | 27,663 | Held |  |
| `sluices` | 26041 | 32,108 | Held |  |
| `auction` | 26042 | 22,584 | Held |  |
| `chat` | 26043 | 30,822 | Held |  |
| `ledger` | 26044 | 32,697 | Held |  |
| `poll` | 26045 | 44,686 | Held |  |
| `reach` | 26046 | 42,529 | Held |  |
| `seats` | 26047 | 41,317 | Held |  |
| `basket` | 26048 | 27,644 | Held |  |
| `roads` | 26049 | 31,065 | Held |  |
| `language` | 26050 | 64 | Held |  |
| `cut-link` | 26051 | 16,281 | Held |  |
| `language` | 25950 | 64 | Held | Run alone beforehand, to build the runtime, and not in the total |

To test that explanation, an author of the fixes made those eleven runs again, with the same seeds and limits, on 18 cores that nothing else used. Ten held. `rush` did not, and was then run alone on eight cores.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `deck` | 26005 | 121,925 | Held |  |
| `fronts` | 26008 | 131,602 | Held |  |
| `tls` | 26009 | 135,271 | Held |  |
| `courtesy-fronts` | 26011 | 108,825 | Held |  |
| `dead-shards` | 26013 | 230,240 | Held |  |
| `rush` | 26014 | 172,492 | **Broken**: 1 trouble | The rush did not reach 300,000 waiting checkouts in 150 s. The recorder stalled for up to 1.4 s |
| `sick-disks` | 26015 | 87,015 | Held |  |
| `hostile` | 26019 | 74,418 | Held |  |
| `passes` | 26022 | 70,856 | Held |  |
| `large-carts` | 26024 | 122,614 | Held |  |
| `large-carts-five` | 26025 | 149,479 | Held |  |
| `rush`, alone | 26014 | 95,046 | Held | The recorder stalled for up to 0.06 s |

So `rush` holds only with cores to spare, and the whole check has not passed in one go on this commit.

### f1da80b
The runs that bear most on the last fixes, four at a time on six cores, like those of the next three commits.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `dead-shards` | 25013 | 214,004 | Held |  |
| `sick-disks` | 25015 | 93,823 | Held |  |
| `hostile` | 25019 | 68,571 | Held |  |
| `overload` | 25020 | 131,867 | Held |  |
| `busy-gateway` | 25021 | 36,159 | Held |  |
| `recovery` | 25026 | 55,279 | Held |  |
| `stale-checkouts` | 25029 | 56,324 | Held |  |
| `stale-checkouts-groups` | 25030 | 61,316 | Held |  |
| `stale-survivors` | 25031 | 62,646 | Held |  |
| `checkpoints` | 25032 | 61,513 | Held |  |
| `throng` | 25037 | 20,160 | Held |  |
| `sluices` | 25041 | 28,223 | Held |  |

### 59b221b
| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-followers` | 24001 | 157,474 | Held |  |
| `clocks-groups` | 24002 | 187,382 | Held |  |
| `deck` | 24005 | 127,896 | Held |  |
| `courtesy-fronts` | 24011 | 117,142 | Held |  |
| `dead-shards` | 24013 | 220,102 | Held |  |
| `rush` | 24014 | 179,925 | **Broken**: 1 trouble | 130,754 payments were left after 70 s, on three cores |
| `volumes` | 24018 | 47,576 | Held |  |
| `overload` | 24020 | 130,738 | **Inconclusive** | No finding, but its floods had no recorded request refused, so they may not have overloaded anything |
| `recovery-five` | 24028 | 43,882 | Held |  |
| `stale-checkouts-groups` | 24030 | 52,969 | Held |  |
| `stale-survivors` | 24031 | 58,522 | Held |  |
| `aftermath` | 24033 | 34,003 | Held |  |
| `backups` | 24035 | 60,945 | Held |  |
| `bare-mounts` | 24036 | 11,952 | Held |  |
| `strangers` | 24038 | 17,178 | Held |  |
| `sluices` | 24041 | 30,595 | Held |  |
| `basket` | 24048 | 27,608 | Held |  |
| `roads` | 24049 | 36,440 | Held |  |

`rush` was then run beside the same on 1374045, with seed 24102 and more cores. Both held, in 69 and 66 s (92,212 and 87,888 attempts), and both leaders took over a core meanwhile.
So its 70 s has little margin, and want of CPU is the likely cause of the failure. That was not measured in the run itself.

`old_volume_after_recovery` was given a second checkout of its carts. With seed 24100 those got 409, which the record could not account for, so it had 40 findings in 34,529 attempts. They are now judged by the fault and the ledger.
With seed 24101 it held (36,044 attempts), and on 1374045 it was **broken**: all 20 carts were bought twice (50,682 attempts).

### cfd24e3
| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 23000 | 177,639 | Held |  |
| `hubs` | 23003 | 175,457 | Held |  |
| `stuck-payments` | 23004 | 189,488 | Held |  |
| `five-replicas` | 23007 | 121,263 | Held |  |
| `fronts` | 23008 | 129,454 | Held |  |
| `tls` | 23009 | 138,686 | Held |  |
| `courtesy` | 23010 | 144,198 | Held |  |
| `outages` | 23012 | 165,310 | Held |  |
| `sick-disks` | 23015 | 85,508 | Held |  |
| `idle-disks` | 23016 | 59,388 | Held |  |
| `upgrades` | 23017 | 116,493 | Held |  |
| `volumes` | 23018 | 46,372 | Held |  |
| `hostile` | 23019 | 75,291 | Held |  |
| `busy-gateway` | 23021 | 37,296 | Held |  |
| `passes` | 23022 | 68,971 | Held |  |
| `large-carts-five` | 23025 | 167,913 | Held |  |
| `new-provider` | 23034 | 44,557 | Held |  |
| `bare-mounts` | 23036 | 11,567 | Held |  |
| `throng` | 23037 | 18,242 | Held |  |
| `strangers-tls` | 23039 | 18,026 | Held |  |
| `pages` | 23040 | 30,046 | Held |  |
| `auction` | 23042 | 17,588 | Held |  |
| `chat` | 23043 | 33,836 | Held |  |
| `ledger` | 23044 | 32,345 | Held |  |
| `poll` | 23045 | 45,742 | Held |  |
| `seats` | 23047 | 42,204 | Held |  |
| `language` | 23050 | 64 | Held |  |
| `cut-link` | 23051 | 16,224 | Held |  |

### 66e2214
| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `deck` | 22005 | 124,754 | Held |  |
| `four-shards` | 22006 | 156,580 | Held |  |
| `dead-shards` | 22013 | 219,995 | Held |  |
| `sick-disks` | 22015 | 85,444 | **Broken**: 1 trouble | After an election on very slow disks, 1 of 10 checkouts was refused three times. That was not yet fixed |
| `idle-disks` | 22016 | 70,753 | Held |  |
| `overload` | 22020 | 123,430 | Held |  |
| `full-disks` | 22023 | 60,189 | Held |  |
| `large-carts` | 22024 | 119,506 | Held |  |
| `recovery` | 22026 | 53,565 | Held |  |
| `recovery-groups` | 22027 | 38,409 | Held |  |
| `recovery-five` | 22028 | 37,058 | Held |  |
| `stale-checkouts` | 22029 | 53,037 | Held |  |
| `stale-checkouts-groups` | 22030 | 48,592 | Held |  |
| `stale-survivors` | 22031 | 57,669 | Held |  |
| `checkpoints` | 22032 | 58,801 | Held |  |
| `aftermath` | 22033 | 30,924 | Held |  |
| `backups` | 22035 | 58,543 | Held |  |
| `pages` | 22040 | 26,410 | **Broken**: 1 trouble | A replica took 419 MiB of 128. That was not yet fixed |
| `sluices` | 22041 | 28,024 | **Broken**: 1 trouble | The last workflow went on 30 s late |
| `reach` | 22046 | 43,393 | Held |  |
| `basket` | 22048 | 27,900 | Held |  |
| `roads` | 22049 | 34,313 | Held |  |

### New faults, on 08985fa and 1374045
The check had no fault for some known bugs, and its faults for others had never shown them. Each new one was made stronger until it showed its bug on 08985fa.
These are all of those trials, with their attempts in brackets. Most shared very busy cores. The end of a leader's numbers cannot be reached from outside.

| Fault | Seed | On 08985fa | On 1374045 |
| --- | --- | --- | --- |
| `other_formats` | 21100 | **Broken**: all data was set aside (23,808) | Held (7,280) |
| `forgotten_payments` | 21101 | **Broken**: 40 carts were reopened, and 19 charged twice (51,030) | Held (56,737) |
| `old_volume_after_recovery`, and on 1374045 `forgotten_restocks` | 21102 | **Broken**: 20 acknowledged adds were erased (38,999) | Held (55,891) |
| `shard_down_for_long` | 21103 | Held. The dead carts had a Checkout shard to themselves (77,093) |  |
| The same, with one Checkout shard | 21104 | **Broken**: every checkout was refused (77,530) | Held (76,167) |
| `stock_down_for_long` | 21105 | **Broken**: every checkout was refused while the shard had no leader (154,615) | **Broken** in the same way (148,996) |
| `copied_backup`, with a longer new log | 21106 | Held. The end of that log did not name its incarnation (36,425) | Held (36,503) |
| The same, with a restart at its end | 21110 | **Broken**: 122 wrong answers (37,546) |  |
| The same, and `only_a_gateway_remembers` | 21119 |  | Held (59,807) |
| An election under load, with syncs of 1 s | 21107 | Held (31,054) | Held (28,245) |
| Four such elections | 21111 | Held (77,071) |  |
| Four, with syncs of 0.62 s | 21115 | Held (61,604) |  |
| Four, with syncs of 1.5 s | 21116 | Held (90,451) | Held (86,064) |
| `idle_slow_disks`, which replaced those | 21123 | **Broken**: no leader in 30 s (94,519) | Held (62,893) |
| `provider_down_in_a_rush`, with 16 MiB | 21108 | **Broken**: a Cart replica took 133 MiB, and 175,661 were left after 70 s (204,890) |  |
| The same, on two cores | 21120 |  | **Broken**: a Checkout replica took 75 MiB, and 126,858 were left after 70 s (168,080) |
| The same, on six cores | 21124 |  | **Broken**: the leader took 66 MiB, where 64 are allowed. The payments ended in 67 s (95,537) |
| With 32 MiB, on three cores | 21125 | **Broken**: a Cart replica took 122 MiB, and 170,630 were left after 70 s (155,711) | Held, with 84 MiB and 67 s (81,956) |
| `busy_beside_a_bomb`, and newcomers that came too slowly | 21109 | **Broken** by the bomb alone (51,366) |  |
| `newcomers_in_a_flood` | 21118 | **Broken**: 1,574 were late (27,593) |  |
| Both | 21121 | **Broken**: 1,547 were late, and 3% of views were served beside the bomb (36,682) | Held (36,514) |
| `pages` | 21112 | **Broken**: 477 MiB of 128 (25,134) | **Broken**: 438 MiB of 128, and 10 of 23 writes to other keys failed (24,081) |
| `sluices` | 21113 | **Broken**: 11 of 400 were over 70 s late (32,649) | **Broken**: 27 of 400 were over 70 s late (32,395) |
| `full_disks`, then `no_volumes` | 21114 |  | **Inconclusive**: the audit crashed on its own mount points |
| The same, once `full_disks` moved the data back | 21117 |  | Held (83,731) |
| `recovery-groups`, with an operator who keeps at it | 21122 |  | Held (39,795) |

The rush was given 32 MiB after it had failed with 16. A Checkout leader then takes about 50 MiB more than its budget, at either size, and the check allows the budget and 32 MiB more.
It has 16 MiB again since [the cause](bugs/81-digests-fill-a-small-node.md) was fixed, and then held with seed 24052 (127,122 attempts).

### 1374045
The whole check: `verify/check 21000 4`, on six cores of its own, in 28 minutes. None of the 3,464,974 attempts had a wrong answer.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 21000 | 174,775 | Held |  |
| `clocks-followers` | 21001 | 155,064 | Held |  |
| `clocks-groups` | 21002 | 192,933 | Held |  |
| `hubs` | 21003 | 172,306 | Held |  |
| `stuck-payments` | 21004 | 187,245 | Held |  |
| `deck` | 21005 | 123,552 | Held |  |
| `four-shards` | 21006 | 159,842 | Held |  |
| `five-replicas` | 21007 | 124,799 | Held |  |
| `fronts` | 21008 | 138,897 | Held |  |
| `tls` | 21009 | 137,634 | Held |  |
| `courtesy` | 21010 | 148,390 | Held |  |
| `courtesy-fronts` | 21011 | 106,849 | Held |  |
| `outages` | 21012 | 165,196 | Held |  |
| `sick-disks` | 21013 | 85,512 | Held |  |
| `upgrades` | 21014 | 114,492 | Held |  |
| `volumes` | 21015 | 47,482 | Held |  |
| `hostile` | 21016 | 71,580 | Held |  |
| `overload` | 21017 | 113,652 | **Timed findings**: 33 holds | Carts were held before their payment began |
| `passes` | 21018 | 71,074 | Held |  |
| `full-disks` | 21019 | 49,979 | Held |  |
| `large-carts` | 21020 | 118,679 | Held |  |
| `large-carts-five` | 21021 | 127,784 | Held |  |
| `recovery` | 21022 | 56,065 | Held |  |
| `recovery-groups` | 21023 | 39,803 | **Broken**: 1 trouble | `becalm workflows` said to try again, as groups changed leaders just after the recovery. The manual allows that, so the audit's operator now does |
| `recovery-five` | 21024 | 39,742 | Held |  |
| `checkpoints` | 21025 | 63,212 | Held |  |
| `aftermath` | 21026 | 36,979 | **Broken**: 1 trouble | Rejected checkouts left carts frozen |
| `new-provider` | 21027 | 47,289 | Held |  |
| `backups` | 21028 | 39,979 | Held |  |
| `bare-mounts` | 21029 | 11,072 | Held |  |
| `throng` | 21030 | 21,842 | Held |  |
| `strangers` | 21031 | 18,876 | Held |  |
| `strangers-tls` | 21032 | 18,564 | Held |  |
| `auction` | 21033 | 25,122 | Held |  |
| `chat` | 21034 | 28,801 | Held |  |
| `ledger` | 21035 | 38,837 | Held |  |
| `poll` | 21036 | 44,342 | Held |  |
| `reach` | 21037 | 45,160 | Held |  |
| `seats` | 21038 | 39,596 | Held |  |
| `basket` | 21039 | 27,082 | Held |  |
| `roads` | 21040 | 34,832 | Held |  |
| `language` | 21041 | 63 | Held |  |

Then some of the new runs, and one whose operator had been edited.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 21200 | 178,633 | Held |  |
| `dead-shards` | 21213 | 203,732 | **Broken**: 1 trouble | A shard of stock with no leader stopped all checkouts |
| `stale-checkouts` | 21229 | 51,327 | Held |  |
| `stale-checkouts-groups` | 21230 | 53,515 | Held |  |
| `stale-survivors` | 21231 | 54,549 | Held |  |

### 6f9c025
The whole check at once: `verify/check 20000 21`, on 32 idle cores, in six and a half minutes. None of the 3,421,647 attempts had a wrong answer.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-leaders` | 20000 | 181,530 | Held |  |
| `clocks-followers` | 20001 | 170,378 | Held |  |
| `clocks-groups` | 20002 | 195,615 | Held |  |
| `hubs` | 20003 | 172,004 | Held |  |
| `stuck-payments` | 20004 | 187,462 | Held |  |
| `deck` | 20005 | 119,898 | Held |  |
| `four-shards` | 20006 | 166,441 | Held |  |
| `five-replicas` | 20007 | 122,984 | Held |  |
| `fronts` | 20008 | 126,338 | Held |  |
| `tls` | 20009 | 134,413 | Held |  |
| `courtesy` | 20010 | 151,902 | Held |  |
| `courtesy-fronts` | 20011 | 108,165 | Held |  |
| `outages` | 20012 | 156,191 | Held |  |
| `sick-disks` | 20013 | 87,101 | **Broken**: 1 trouble | After an election on very slow disks, 5 of 10 checkouts were refused three times |
| `upgrades` | 20014 | 112,108 | Held |  |
| `volumes` | 20015 | 42,468 | Held |  |
| `hostile` | 20016 | 71,970 | Held |  |
| `overload` | 20017 | 114,845 | **Timed findings**: 36 holds | Carts were held before their payment began |
| `passes` | 20018 | 66,963 | Held |  |
| `full-disks` | 20019 | 48,456 | Held |  |
| `large-carts` | 20020 | 111,441 | Held |  |
| `large-carts-five` | 20021 | 103,460 | Held |  |
| `recovery` | 20022 | 51,900 | Held |  |
| `recovery-groups` | 20023 | 37,493 | Held |  |
| `recovery-five` | 20024 | 39,149 | Held |  |
| `checkpoints` | 20025 | 63,256 | Held |  |
| `aftermath` | 20026 | 32,963 | **Broken**: 1 trouble | Rejected checkouts left carts frozen |
| `new-provider` | 20027 | 48,519 | Held |  |
| `backups` | 20028 | 36,640 | Held |  |
| `bare-mounts` | 20029 | 10,355 | Held |  |
| `throng` | 20030 | 17,865 | Held |  |
| `strangers` | 20031 | 17,114 | Held |  |
| `strangers-tls` | 20032 | 18,453 | Held |  |
| `auction` | 20033 | 24,402 | Held |  |
| `chat` | 20034 | 33,280 | Held |  |
| `ledger` | 20035 | 35,406 | Held |  |
| `poll` | 20036 | 43,788 | Held |  |
| `reach` | 20037 | 47,749 | Held |  |
| `seats` | 20038 | 42,911 | Held |  |
| `basket` | 20039 | 32,819 | Held |  |
| `roads` | 20040 | 35,389 | Held |  |
| `language` | 20041 | 63 | Held |  |

### Between c956b94 and daaa8ae
Also with seals that keep their tokens.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-followers` | 19001 | 155,075 | Held |  |
| `recovery` | 19022 | 52,134 | Held |  |
| `recovery-groups` | 19023 | 39,092 | Held |  |
| `recovery-five` | 19024 | 38,458 | Held |  |

### 8accd62
Also with the suspension of workflows that owe a reopening.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `outages` | 18012 | 150,666 | Held |  |
| `aftermath` | 18026 | 38,799 | **Broken**: 1 trouble | Rejected checkouts left carts frozen |
| `passes` | 18018 | 67,604 | Held |  |

### 83ac87c
Also with the vetting of a volume that comes back.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `deck` | 17005 | 124,986 | Held |  |
| `volumes` | 17015 | 43,870 | Held |  |
| `checkpoints` | 17025 | 57,992 | Held |  |
| `backups` | 17028 | 39,361 | Held |  |
| `bare-mounts` | 17029 | 9,361 | Held |  |
| `recovery` | 17022 | 53,386 | Held |  |
| `basket` | 17039 | 26,870 | Held |  |

### 6b69a94
Also with a checkpoint's entries sorted, and keys in doubt after a forced recovery. `checkpoints` is new, since few other runs fill a cache.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `checkpoints` | 16025 | 60,566 | Held |  |
| `backups` | 16028 | 39,675 | Held |  |
| `recovery` | 16022 | 52,418 | Held |  |
| `recovery-groups` | 16023 | 40,154 | Held |  |
| `recovery-five` | 16024 | 40,644 | Held |  |
| `bare-mounts` | 16029 | 11,254 | Held |  |
| `hostile` | 16016 | 76,624 | Held |  |
| `throng` | 16030 | 20,203 | Held |  |
| `sick-disks` | 16013 | 78,340 | Held | With three tries, as at first, after c07da45 had made such elections quicker |
| `volumes` | 16015 | 51,402 | Held |  |
| `aftermath` | 16026 | 36,649 | **Broken**: 1 trouble | Rejected checkouts left carts frozen |
| `full-disks` | 16019 | 54,263 | Held |  |
| `ledger` | 16035 | 37,108 | Held |  |
| `auction` | 16033 | 20,425 | Held |  |
| `seats` | 16038 | 41,884 | Held |  |
| `reach` | 16037 | 48,320 | Held |  |
| `basket` | 16039 | 28,966 | Held |  |
| `language` | 16041 | 63 | Held |  |
| `strangers-tls` | 16032 | 17,188 | Held |  |
| `passes` | 16018 | 69,467 | Held |  |

### def49f6
Also with what reviews of storage and slow disks found.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `clocks-groups` | 15002 | 186,560 | Held |  |
| `deck` | 15005 | 125,369 | Held |  |
| `five-replicas` | 15007 | 122,800 | Held |  |
| `sick-disks` | 15013 | 166,953 | **Broken**: 344 troubles | The same panic as in `backups` at 602cedc |
| `large-carts` | 15020 | 124,575 | Held |  |
| `recovery` | 15022 | 30,779 | Held |  |

### 602cedc
Also with histories that are never joined.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `bare-mounts` | 14028 | 11,419 | Held |  |
| `aftermath` | 14025 | 32,856 | **Broken**: 1 trouble | Rejected checkouts left carts frozen |
| `overload` | 14017 | 110,166 | **Timed findings**: 25 holds | Carts were held before their payment began |
| `four-shards` | 14006 | 159,054 | **Timed findings**: 21 adds-go-on | Full carts got 504 or a late 413, from 1.1 to 2.2 s into a cut |
| `courtesy-fronts` | 14011 | 109,843 | Held |  |
| `backups` | 14027 | 74,318 | **Broken**: 150 troubles | **A new bug, in a fix:** a replica that had checkpointed panicked at every start. 981ad18 fixed it |
| `tls` | 14009 | 137,441 | Held |  |
| `strangers` | 14030 | 16,852 | Held |  |

### 9d72835
Also with the fixes for queued seals, secrets and retries.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `large-carts` | 13020 | 121,235 | Held |  |
| `new-provider` | 13026 | 44,161 | Held |  |
| `aftermath` | 13025 | 35,309 | **Broken**: 1 trouble | Rejected checkouts left carts frozen |
| `upgrades` | 13014 | 112,773 | Held |  |
| `hostile` | 13016 | 74,249 | Held |  |
| `sick-disks` | 13013 | 91,869 | **Broken**: 1 trouble | The election took 17 s, and 8 of 10 checkouts were then refused three times. The checker proposed more tries, since the contract allows a refusal. The review did not accept that |
| `stuck-payments` | 13004 | 190,518 | Held |  |
| `passes` | 13018 | 68,828 | Held |  |
| `basket` | 13038 | 27,769 | Held |  |
| `outages` | 13512 | 166,319 | Held | With twice the carts. It still did not show that a dead shard can stop the others' checkouts |

### 29c2b39
Also with the fixes for the store and the log, slow disks, and gateways that are busy.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `overload` | 12017 | 120,838 | **Timed findings**: 63 holds | Carts were held before their payment began |
| `sick-disks` | 12013 | 100,868 | **Broken**: 1 trouble | On disks with syncs of 0.62 s the election took 27 s, and 7 of 10 checkouts were then not confirmed in three tries |
| `aftermath` | 12025 | 65,659 | **Broken**: 2 troubles | Rejected checkouts left carts frozen, and recent payments were not retried |
| `backups` | 12027 | 40,210 | Held |  |
| `full-disks` | 12019 | 56,323 | Held |  |
| `outages` | 12012 | 143,791 | Held |  |
| `recovery` | 12022 | 34,977 | Held |  |
| `recovery-groups` | 12023 | 20,662 | Held |  |
| `recovery-five` | 12024 | 22,864 | Held |  |
| `volumes` | 12015 | 44,785 | Held |  |
| `fronts` | 12008 | 129,400 | Held |  |
| `clocks-leaders` | 12000 | 175,041 | Held |  |
| `reach` | 12036 | 46,742 | Held |  |
| `roads` | 12039 | 39,019 | Held |  |

### ca926a4
Also with limits in the examples, and a forced recovery that stops its shard first.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `poll` | 11035 | 44,626 | Held |  |
| `chat` | 11033 | 33,970 | Held |  |
| `ledger` | 11034 | 33,514 | Held |  |
| `recovery` | 11022 | 34,678 | Held |  |

### 112a406
Also with the fixes for limits, a leader's numbers, rules and HTTP/2. The short audit of `.ci/run` held too. A first start of these runs named no compiler, and began no cluster.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `basket` | 10038 | 32,657 | Held |  |
| `hostile` | 10016 | 69,843 | Held |  |
| `reach` | 10036 | 48,591 | Held |  |
| `tls` | 10009 | 133,716 | Held |  |
| `four-shards` | 10006 | 160,079 | **Timed findings**: 1 adds-go-on | One add to a full cart got 504, 2.2 s into a cut. The machine is unlikely to be to blame |
| `throng` | 10029 | 25,495 | Held |  |
| `large-carts-five` | 10021 | 137,782 | Held |  |
| `courtesy` | 10010 | 165,796 | Held |  |
| `deck` | 10005 | 128,251 | Held |  |
| `hubs` | 10003 | 182,622 | Held |  |
| `five-replicas` | 10007 | 124,980 | Held |  |

### b26f6d7
Also with the fixes for rollbacks that a gateway remembers, and for the budget of a key that is past its limit.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `backups` | 9527 | 39,354 | Held |  |
| `large-carts` | 9520 | 121,263 | **Timed findings**: 2495 unavailable | `unavailable` with every node up, which was not yet fixed |
| `basket` | 9538 | 30,472 | **Broken**: 11 more items than the replicas can have admitted | Workflows passed the limit, which was not yet fixed |

### 9f8fdb1
With the fixes for another format, request ids, and four holes in the checker.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `throng` | 9029 | 26,328 | Held |  |
| `language` | 9040 | 57 | Held |  |
| `roads` | 9039 | 35,509 | Held |  |
| `auction` | 9032 | 21,320 | Held |  |
| `seats` | 9037 | 43,727 | Held |  |

### 08985fa
These runs also tried the new faults on code that was known to be broken, and a fault that missed its bug was made stronger. Two plain audits came first, on the real disk:
`--seed 8101` held, in 128,461 attempts. `--seed 8102`, with the arguments of `courtesy`, had five timed findings of `status`: the busy disk really was slow, and `status` said so.

| Run | Seed | Attempts | Verdict | Notes |
| --- | --- | --- | --- | --- |
| `throng` | 8226 | 17,413 | Held | On the real disk. It missed its bug, since newcomers did not ask again |
| `backups` | 8225 | 33,691 | **Broken**: 20 saved, 20 sealed-exactly | On the real disk. Orders lack acknowledged adds after a rollback that only a gateway remembers |
| `large-carts` | 8220 | 111,102 | **Timed findings**: 19 adds-go-on, 2243 unavailable | On the real disk. `unavailable` with every node up. One full cart got 504. The other 18 came from the check itself, which overloaded one key as it settled, and now does not |
| `strangers` | 8227 | 17,039 | Held |  |
| `hostile` | 8216 | 71,981 | **Broken**: 1 refused-appears, 44 cut-off, 2 troubles | A fragment was run, a control byte ended a shared connection, waiting clients were cut off, and two attacks took 178 and 298 MiB of 64 |
| `overload` | 8217 | 92,741 | Held | It missed carts that are held before their payment, so it was given a rule for that |
| `sick-disks` | 8213 | 86,647 | **Broken**: 1 trouble | A leader with a stuck store refused every checkout |
| `outages` | 8212 | 134,508 | Held | It was too small to show the known bugs of long outages |
| `large-carts-five` | 8221 | | **Inconclusive** | The report crashed on a checkout's 422. Checked again, its 91,415 attempts were **broken**: a cart of 5,120 lines could not be bought |
| `tls` | 8209 | 138,589 | Held |  |
| `recovery-five` | 8224 | 24,114 | Held |  |
| `strangers-tls` | 8231 | 17,528 | Held |  |
| `five-replicas` | 8207 | 126,783 | Held |  |
| `four-shards` | 8206 | 158,250 | **Timed findings**: 76 adds-go-on | Full carts got 504 while a replica was away |
| `throng` | 8329 | 19,498 | **Broken**: 8 sealed-unpaid, 34 one-order, 34 final, 1 sealed-for-good, 1 leak | Clients were sent each other's orders |
| `reach` | 8336 | 59,935 | **Broken**: 136 the rules did not reach their fixpoint, 10 troubles | A rule stopped at a large key, so `status` failed and paths were missing |
| `basket` | 8338 | 52,913 | **Broken**: 23 more items than the replicas can have admitted, 1 trouble | Workflows passed the limit. The trouble was the check's own, which withheld payments for too long, and now does not |
| `ledger` | 8334 | 29,617 | Held | Its large key was too small, and was enlarged |
| `poll` | 8335 | 68,694 | **Broken**: 2 quorum got 422, which the program does not give | A large key |
| `chat` | 8333 | 43,183 | **Broken**: 2 receipts got 422, which the program does not give | A large key |
| `aftermath` | 8425 | 61,024 | **Broken**: 3 troubles | Rejected checkouts left carts frozen, `/healthz` gave 503, and recent payments were not retried |
| `new-provider` | 8426 | 44,385 | **Broken**: 82 secret | Each provider's secret went to the other |
| `bare-mounts` | 8428 | 9,430 | **Broken**: 761 saved, 178 sealed-for-good, 204 session, 99 sealed-exactly, 26 reason, 5 one-order, 921 majority, 6 leak, 1 held, 2 status, 1 trouble | `init` founded a shard that had data |
| `large-carts` | 8470 | 118,434 | **Broken**: 10 form, 1758 unavailable, 1 trouble | A paid cart could not be read, and `unavailable` with every node up |
| `overload` | 8517 | 112,201 | **Timed findings**: 25 holds | Carts were held before their payment began |

## The whole audit at cbe9c76, after one flow control
By a checker who had written none of the flow control, but who wrote the last three commands, and then the three fixes below. The sixteen commands ran once each, each
with a virtual machine of 8 cores to itself. **All exited with 0: none had a wrong answer, a timed finding or trouble with a node, in 7,567,111 attempts.**
No seeded violation was missed, and each of the 43 had a place in some run.

| Arguments | Attempts | Recorder behind, at worst | Seeded violations that had a place, all found |
| --- | --- | --- | --- |
| none | 759,961 | 0.22 s | 35 |
| `--seed 2 --nodes 6 --processes 3 --only new_settings new_program` | 284,768 | 0.11 s | 35 |
| `--seed 3 --processes 3 --only wrong_leaders` | 520,771 | 0.16 s | 36 |
| `--seed 4 --processes 3 --only wrong_followers` | 483,613 | 0.16 s | 34 |
| `--seed 5 --nodes 6 --processes 3 --only no_volumes silent_rollback full_disks` | 283,851 | 0.15 s | 35 |
| `--seed 6 --processes 3 --only stuck_payments long_partitions status_tells` | 572,585 | 0.16 s | 37 |
| `--seed 7 --processes 3 --only damage_told` | 32,825 | 0.00 s | 31 |
| `--seed 7 --hubs 3 --nodes 12` | 1,110,871 | 0.70 s | 37 |
| `--seed 8 --hubs 3 --nodes 6 --memory 16MiB --only crowd force_recover back_to_hubs` | 192,980 | 0.04 s | 34 |
| `--groups 3 --fronts` | 795,270 | 0.38 s | 35 |
| `--seed 3 --processes 3 --groups 3 --only wrong_leaders` | 560,315 | 0.15 s | 36 |
| `--seed 8 --processes 3 --groups 3 --fronts cart --only force_recover` | 74,954 | 0.04 s | 32 |
| `--seed 9 --nodes 6 --processes 3 --only answered_then_killed orphans mixed_builds` | 206,185 | 0.09 s | 34 |
| `--seed 10 --processes 4 --watchers --http2 --only rolling_drain leaders_killed payments_watched hang_ups full_carts` | 649,344 | 0.10 s | 38 |
| `--seed 11 --processes 4 --watchers --http2` | 551,683 | 0.14 s | 36 |
| `--seed 12 --processes 4 --watchers --http2 --groups 3 --fronts --only rolling_drain leaders_killed payments_watched` | 487,135 | 0.09 s | 37 |

The records have 778,702 attempts over HTTP/2, and 89,305 views answered during a payment, 1,178 of them with every checkout node dead. They have 172,184 requests answered
in rolling restarts, with no connection broken, and 3,208 sent just after a leader's death. The audit causes no overload, and uses no TLS.

### It failed first, at a8cb1f3
Eleven commands passed, four failed, and the last was stopped, since its fronts kept crashing. No answer was wrong in the 7,147,539 attempts that were checked. Each fix has a scripted test that failed before it, and no rule of the audit was changed.

| Finding | Cause | Fix |
| --- | --- | --- |
| **Gateways and fronts crashed**, often all at once, in each of the three new commands | A client reset a stream of HTTP/2 while its write waited for a shard to answer a ping. The next stream got the same id, which was still listed as waiting. | fca0a9a |
| A full cart gave 504 for two seconds after a replica was paused or cut off, and not for one | A replica was pinged after a second of silence, and was away only a second after that. | 8d9b00b |
| Eleven calls were left to the operator long before their time, in the two `wrong_leaders` | A leader whose clock leapt suspended its calls as if they had waited for a day, so no leader looked at them for 30 to 60 s. The copy retries for only 30 s. | cbe9c76 |

The first two had shown at f2c1655, in trials of the new faults. A round at 8d9b00b was cut short for the third fix. Ten commands had passed by then, two more had no finding, and four were stopped unfinished.

## The whole audit at 3f1fdb1, after the rewrites
By a checker who had written none of the system, and of the audit only the last command's faults. The thirteen commands ran once each, side by side, in 7 minutes
on 32 oversubscribed cores. **All exited with 0: none had a wrong answer, a timed finding or trouble with a node, in 5,990,729 attempts.**
No seeded violation was missed, and each of the 38 had a place in some run. The timed rules allow for the time by which the recorder was behind, which was more than at 1608e5f.

| Arguments | Attempts | Recorder behind, at worst | Seeded violations that had a place, all found |
| --- | --- | --- | --- |
| none | 782,686 | 0.57 s | 33 |
| `--seed 2 --nodes 6 --processes 3 --only new_settings new_program` | 290,093 | 0.35 s | 33 |
| `--seed 3 --processes 3 --only wrong_leaders` | 536,855 | 0.27 s | 33 |
| `--seed 4 --processes 3 --only wrong_followers` | 492,783 | 0.36 s | 32 |
| `--seed 5 --nodes 6 --processes 3 --only no_volumes silent_rollback full_disks` | 282,230 | 0.45 s | 33 |
| `--seed 6 --processes 3 --only stuck_payments long_partitions status_tells` | 588,742 | 0.42 s | 34 |
| `--seed 7 --processes 3 --only damage_told` | 36,105 | 0.18 s | 29 |
| `--seed 7 --hubs 3 --nodes 12` | 1,118,057 | 1.07 s | 34 |
| `--seed 8 --hubs 3 --nodes 6 --memory 16MiB --only crowd force_recover back_to_hubs` | 193,115 | 0.55 s | 32 |
| `--groups 3 --fronts` | 819,631 | 1.76 s | 33 |
| `--seed 3 --processes 3 --groups 3 --only wrong_leaders` | 562,551 | 0.80 s | 33 |
| `--seed 8 --processes 3 --groups 3 --fronts cart --only force_recover` | 76,622 | 0.19 s | 30 |
| `--seed 9 --nodes 6 --processes 3 --only answered_then_killed orphans mixed_builds` | 211,259 | 0.18 s | 32 |

The last command is new, and its faults took effect. In `orphans`, all 60 carts that were tried were frozen, all 60 checkouts that were repeated had left nothing in the log, and all
120 carts then took an add. So did the 180 of `answered_then_killed`. In `mixed_builds`, 20 payments passed to the optimised build, and 21 to the other.
These faults have not been run against a build with a bug planted. `answered_then_killed` has only checkouts of empty carts, and kills the nodes some milliseconds after most answers.

## The whole audit at 1608e5f, after the last fix
By a checker who had written neither the system nor the audit, after 1cee742 ended a busy node's sleep under a stopped clock. The twelve commands ran once each,
side by side, in 7 minutes on 32 oversubscribed cores. **All exited with 0: none had a wrong answer, a timed finding or trouble with a node, in 5,757,096 attempts.**
No seeded violation was missed, and each of the 38 had a place in some run. The timed rules allow for the time by which the recorder was behind.

| Arguments | Attempts | Recorder behind, at worst | Seeded violations that had a place, all found |
| --- | --- | --- | --- |
| none | 783,241 | 0.30 s | 33 |
| `--seed 2 --nodes 6 --processes 3 --only new_settings new_program` | 288,025 | 0.09 s | 33 |
| `--seed 3 --processes 3 --only wrong_leaders` | 531,379 | 0.18 s | 33 |
| `--seed 4 --processes 3 --only wrong_followers` | 495,622 | 0.20 s | 32 |
| `--seed 5 --nodes 6 --processes 3 --only no_volumes silent_rollback full_disks` | 279,715 | 0.26 s | 33 |
| `--seed 6 --processes 3 --only stuck_payments long_partitions status_tells` | 575,990 | 0.23 s | 34 |
| `--seed 7 --processes 3 --only damage_told` | 35,119 | 0.06 s | 29 |
| `--seed 7 --hubs 3 --nodes 12` | 1,110,888 | 0.77 s | 34 |
| `--seed 8 --hubs 3 --nodes 6 --memory 16MiB --only crowd force_recover back_to_hubs` | 191,878 | 0.32 s | 32 |
| `--groups 3 --fronts` | 829,574 | 0.75 s | 33 |
| `--seed 3 --processes 3 --groups 3 --only wrong_leaders` | 558,358 | 0.27 s | 33 |
| `--seed 8 --processes 3 --groups 3 --fronts cart --only force_recover` | 77,307 | 0.12 s | 30 |

The command that failed at 3ee12e6, `wrong_leaders` with groups, passed. That hang needs a node to be busy when its clock stops, so a pass alone says little about the fix.

## The whole audit at 3ee12e6, with groups and fronts
By a checker who had written none of the system, with the audit as [the eighth review](test-changes.md#an-eighth-review-groups-and-fronts-in-the-audit-and-the-simulator) left it.
The twelve commands ran once each, side by side, in 7 minutes on 32 oversubscribed cores. **None had a wrong answer or a timed finding, in 5,751,990 attempts.
One failed, with trouble with a node.** No seeded violation was missed, and each of the 38 had a place in some run. The timed rules allow for the time by which the recorder was behind.

| Arguments | Attempts | Recorder behind, at worst | The record also shows |
| --- | --- | --- | --- |
| none | 783,984 | 0.41 s | 6,966 writes that were only ever refused |
| `--seed 2 --nodes 6 --processes 3 --only new_settings new_program` | 288,940 | 0.20 s | 38 payments finished by the earlier edition, 13 by the later, and 29 workflows that awaited their version |
| `--seed 3 --processes 3 --only wrong_leaders` | 527,416 | 0.33 s | 95 calls that ran out of time and were resolved |
| `--seed 4 --processes 3 --only wrong_followers` | 481,710 | 0.27 s | 73 such calls |
| `--seed 5 --nodes 6 --processes 3 --only no_volumes silent_rollback full_disks` | 279,425 | 0.21 s | 9,059 writes refused, and 3,977 reads served, on nearly full disks |
| `--seed 6 --processes 3 --only stuck_payments long_partitions status_tells` | 590,147 | 0.21 s | 29 payments that settled after over a minute, and 424 exact counts in a partition |
| `--seed 7 --processes 3 --only damage_told` | 35,991 | 0.14 s | |
| `--seed 7 --hubs 3 --nodes 12` | 1,110,768 | 0.62 s | |
| `--seed 8 --hubs 3 --nodes 6 --memory 16MiB --only crowd force_recover back_to_hubs` | 193,937 | 0.34 s | |
| `--groups 3 --fronts` | 817,250 | 0.44 s | 16,666 writes that were only ever refused |
| `--seed 3 --processes 3 --groups 3 --only wrong_leaders` | 563,246 | 0.23 s | **Failed:** `status` did not name every stopped clock |
| `--seed 8 --processes 3 --groups 3 --fronts cart --only force_recover` | 79,176 | 0.19 s | |

**A busy node whose clock stopped hung until the clock ran again.** For those 20 s `cart-2` did not answer `status`, and its shard went on without it. Groups had no part in this.
Since 81a4c63 a busy node slept by `Condvar::wait_timeout_while`, which asks the clock how much of the sleep is left, and so waited again and again. A quiet node does not
sleep, which is why the other runs passed. A script that stopped the clocks of nodes just after a pause, when they are busy, hung 9 of 36, and a debugger showed one in `Mailbox::sleep`.

The node now waits once. With that fix, which is the checker's own, the script hung none of 36, and the failed command was run once more and had no finding in 559,022 attempts.
The other eleven were not repeated. No test in `cargo test` can stop the clock, so only the audit can catch this, and only when the node happens to be busy.

**Three earlier runs had failed,** while groups and fronts were being written. Their records were read for this account.

| Run | Finding | What was wrong |
| --- | --- | --- |
| The default deck, with groups and fronts | After a column was replaced, one charged checkout stayed a stuck call, and held its cart | It fits the rule that a replaced replica's clock gave no age. The system was changed in d7aa007 |
| `wrong_leaders`, with groups | From the fifth election on, a replica did not get its groups back in 20 s | The system: the wait doubled after handovers that succeeded. Fixed in c1083c8 |
| `new_program` | Not healthy within a minute | [The test](test-changes.md#the-audits-new_program-was-wrong) |

## Following the manual at d96dc09
Someone who wrote none of the code followed the procedures for operators' commands and forced recoveries again, on four clusters of 12 processes on loopback. One had three groups, and one a Quillmart with two ways to pay.
A throwaway script typed the commands. Four carts a second were filled and bought throughout, 4,108 in all, by clients that retried until they were answered. After each procedure, every cart was compared with the provider's charges,
and the stock with the sales. **No cart was charged twice, and `status` always came back to healthy.** Volumes were folders, and time limits were not judged.

| Procedure | What happened |
| --- | --- |
| `resolve` and `cancel` with a replica away | Each failed after 10 s and named it, and took effect when it came back. If the leader was killed meanwhile, the workflow stayed listed, and the repeated command worked. |
| A rolling restart, with another node killed in it | `status --ready` failed until that node was started. Nothing was lost. |
| An old volume mounted again, in each role, with a peer killed just afterwards | It waited for that peer, and caught up. Nothing was lost. |
| Checkouts recovered from a stale replica, three times, with the leader killed in step 4 | Up to 25 keys in doubt and 24 takes were listed, and the new leader listed them again. Once they were released, no unit was missing or spare. |
| All of the checkouts' shard lost | Likewise, with 15 of each. |
| Checkouts recovered from a backup, after five had been paid in the second way | All 14 calls were halted, and named the other call. Each cart ended with at most one charge. |
| Carts recovered from a stale replica, and then all lost | 446 paid carts were open again, and only two were listed. A new checkout of each got 409. |
| The stock recovered from a stale replica | Five takes were listed. Once they were released, **the stock was 23 units too high, and `status` was healthy**. The manual allows that, but gave no step that would find it. |
| All of the stock lost | It started empty, and checkouts were refused as out of stock. |

No fault was found in the nodes. These were in the manual and the messages, and have been mended:

- The operator was to find out whether a forgotten take was sold, but a take has no identity. The manual now has each counter checked as a whole, and `status` warns that released units can be sold again.
- Step 4 read as one pass, but takes appear some seconds after the recovery, and 7 of the 14 halted calls did too. The manual and `force-recover` now say to go on until `status` has been healthy for a minute.
- A command whose leader died gave only the error of the connection. It now says that it may have to be repeated.
- `status` reported a workflow that was halted to be cancelled as one that had errored after a call.
- The manual said that a key whose shard has forgotten its seal is listed. That is so only if it is still frozen.
- By reading: to refund the other call and then repeat the old answer, as the manual allowed, would confirm an order whose payment was refunded. And a `resolve` should not be repeated without asking the service again.

## Following the manual at ba87e58
Someone new to the code followed `docs/operations` and the section on edits in `docs/up.md`, with Quillmart as 12 processes on
loopback, over TLS. Each procedure was done once cleanly and once with a node killed part of the way through. Three clients wrote
throughout, and after each procedure every acknowledged line and order was read back and compared with the provider's charges.
**Nothing acknowledged was lost, and nobody was charged twice.** Volumes were folders that were renamed, and full disks were small tmpfs mounts.
Not tried: systemd, Kubernetes, a failing sync or read, and a majority lost while the survivor was behind.

Five procedures did not work as they were written. In each case the manual was changed and not the system, and the new steps were followed again.

| Procedure | What happened | Now |
| --- | --- | --- |
| Changing a provider's address and secret | A workflow that waited for data was not a call, so the manual let it be. It later sent the new secret to the old address. | Wait for every workflow, and start the gateways last |
| Going back before the second pass | With `serve` taken out, a node that crashed came back on the new binaries, and stopped for lack of a new setting. | Leave `serve` |
| Changing addresses or ports | `status --ready` could not pass in the rolling restart. Moving one machine at a time let it pass, but checkouts stopped while the next machine was down. | Restart the whole cluster |
| Changing `admin_key` | `status --ready` could not pass until the last machine. | Go by `/ready` |
| Forced recovery, with the founder killed | Two recent calls were no longer retried, as the guarantees allow, so the last step, `status --wait`, never passed. | Use `--ready`, and resolve the calls |

The reproductions of part D were run with `prepare` and `init` added. D1, D3, D4's fold, D5 to D7, D14 and D15 gave what they expect.
D2, D4's event, D11, D12 and D17 to D19 were refused before any harm. In D13 the nodes do not start; if the bare mount points are prepared
against the manual, the shards wait and answer 503. D8 to D10 were seen only through the scripted tests in `clocks.rs`, and D16's clocks were not tried.

## The check of ca9cdd6
[The independent audit](../verify/audit/README.md) ran on commit **ca9cdd6**, after the last change to the compiler or the runtime.
It recorded 4,247,856 attempts while nodes failed under load, on a real disk, and found **no wrong answer**. Each run was made once.
**One run failed a timed rule.**

| Faults | Attempts | Timed findings |
| --- | --- | --- |
| 20 kinds: kills, pauses, partitions, and lost, old and corrupt disks | 783,224 | 0 |
| Rolling restarts with new settings and an edited program | 223,682 | 0 |
| A wrong clock in each shard, on its leader | 523,679 | 0 |
| The same, on a follower | 496,464 | 0 |
| Missing volumes, undeclared rollbacks and full disks | 286,692 | 0 |
| Stuck payments, long partitions, and what `status` says | 577,342 | 0 |
| Every file of a replica damaged | 33,321 | 0 |
| 26 kinds, with four shards of each role and three hubs, which fail too | 1,126,564 | **8** |
| Gateways full of connections, and forced recoveries, on 16 MiB nodes | 196,888 | 0 |

Those eight writes lost their connections, about 1.3 s after every node had been killed and started again. Their recorder was stalled for
up to 2 s at a time, from before the kill until after they were sent, and such stalls made it use connections that were already dead.
That [has been reproduced, and the recorder mended](stalled-recorder.md).

On the same commit the simulator ran 225,000 seeds beyond those of `cargo test`, of four programs. **Four failed**, in two ways that were
[faults of its judgement](sequels.md#where-the-simulator-was-wrong), and have since been mended.

**The audit leaves out** a power cut, a disk that fails a sync or a read, two wrong clocks in a shard, a suspended machine or one
resumed with its memory, budgets, overload, a `cancel` that succeeds, TLS, five replicas, and every program but Quillmart. It cannot see
whether replicas converge, and a `retry for` of 30 seconds stands in for 23 hours. It has [the full list](../verify/audit/README.md#not-checked).

These are older. They were made on commit **b0aa309**, and the compiler and the runtime have changed since:

| Check | Size | Result |
| --- | --- | --- |
| The audit, under heavy load on 16 MiB nodes | 1,494,969 attempts | No wrong answer and no timed finding |
| `bench/simulate` | 100,000 seeds of Quillmart, 10,000 of each of seven other programs, and 600 nodes | No divergence |
| `becalm fuzz --programs 300 --seeds 100` | 30,000 runs | No divergence |

The real power cuts were not repeated either. The one to all twelve machines of a cluster was made before reads were allowed to skip
the sync, and the one to 6 machines of 600 after that.

**One time limit was once broken.** Connections beyond a gateway's limit used to wait in the kernel, and an earlier audit on
16 MiB gateways had 16 of 1.5 million attempts answered after up to 3.4 s, where the contract says 2 s. A full gateway now
closes an idle connection or refuses the new one at once. The heavy run on b0aa309 found no late answer, nor did the run with full
gateways above.

Second readers of the changes to tests found several excuses wider than they need be, and those have been narrowed; see
[the journal](test-changes.md).

## The audit, run by run
On commit **ca9cdd6** the nine runs below were made again, once each; the table is above. None
had a wrong answer or trouble with a node. **`--seed 7 --hubs 3 --nodes 12` failed**, with eight findings of *adds-go-on* in one recorder, while
the tests and the simulator were running on the same machine. Taking the first of them as time 0, every node was killed at -1.91 s and back at
-1.32 s, and the recorder's event loop stalled from -2.46 to -1.07 s and from -1.06 to 0.93 s. Stalls at those times make the recorder reuse
connections that died in the kill. That [has been reproduced, and the recorder mended](stalled-recorder.md).

On **99142f3** all nine were made twice, with no finding of any kind in 8,402,460 attempts.

On commit **4ffea67**, by a checker who wrote neither the system nor the audit. The seven commands and two runs with hubs ran side
by side, in 8 minutes, on a real disk and 32 oversubscribed cores. **None had a wrong answer, a timed finding or trouble with a
node**, in 4,254,870 attempts. No lie was missed, and each of the 36 had a place in some run. The timed rules allow for the time
by which the recorder was itself behind, so they were looser at those moments.

| Run | Attempts | Recorder behind, at worst | The record also shows |
| --- | --- | --- | --- |
| Seed 1 | 795,817 | 0.81 s | 7,137 writes that were only ever refused |
| Seed 2 | 221,444 | 0.10 s | 22 calls that kept their address, and 23 payments finished by an earlier edition |
| Seed 3 | 527,478 | 1.05 s | 108 calls that ran out of time and were settled |
| Seed 4 | 496,472 | 0.31 s | 96 such calls |
| Seed 5 | 282,003 | 0.33 s | 7,593 writes refused, and 4,208 reads served, on nearly full disks |
| Seed 6 | 574,356 | 1.30 s | 47 payments that settled after over a minute, and 419 exact counts in a partition |
| Seed 7 | 34,112 | 0.07 s | |
| `--seed 7 --hubs 3 --nodes 12` | 1,127,027 | 1.34 s | |
| `--seed 8 --hubs 3 --nodes 6 --memory 16MiB --only crowd force_recover back_to_hubs` | 196,161 | 0.67 s | |

**Seed 2 was started twice.** Its first start exited with 1 before any load or fault, unable to tell the shards from their
connections, because `becalm up` had given it the same loopback addresses as seed 3. `up` picks one of 64,000 blocks by the
cluster's random name, and does not check that it is free. That was not mended. Every other command was started once.

### Earlier runs
On **f6c77e3** the seven commands had no wrong answer in 2,919,498 attempts, but two failed. One lie was missed, having been planted
where the recorder was behind. And `status` said nothing of damaged data, where the manual had it fail. It now names the node and
passes, and the manual and `damage_told` were changed to say so; see [the review](test-changes.md#a-fifth-review-from-486583e-to-b8b9052).

On commit **b0aa309**, once each, up to three at a time on 23 cores and a real disk. **None had a wrong answer, a timed finding
or trouble with a node.** The recorder was never more than 0.14 s behind.

| Arguments | Attempts | Lies found |
| --- | --- | --- |
| none | 762,321 | all 26 that had a place |
| `--seed 2 --nodes 12` | 779,400 | all 26 that had a place |
| `--seed 5 --processes 10 --rate 130 --memory 16MiB --seconds 106 --only storm blackout blackout_with_one_off replace_every_machine corrupt_disk crossed replicas_apart one_way packet_loss --no-doctor` | 1,494,969 | not tried |
| `--seed 7 --hubs 3 --nodes 12` | 1,096,479 | all 27 |
| `--seed 8 --hubs 3 --nodes 6 --memory 16MiB --only crowd force_recover back_to_hubs` | 183,748 | all 25 that had a place |

An earlier finding no longer stands. Gateways at their limit of connections left new ones in the kernel's queue, and under
heavy load 16 answers in 1.5 million took 2.6 to 3.4 s. The third of these runs has that load, and in the fifth each gateway was sent
3,072 idle connections against a limit of 2,048, and kept under 1,900.
