# Independent testing of the new path of an add

A tester who wrote none of it read what the runtime gained from 0b99bd8d to 3a65164a0, and looked for schedules that break it. Both finds are in calls. None is in batches, the cache or cold keys.
**No real cluster was run, and nothing under load.** A row that was only read is an argument, and not a test.

## Found
| What | Outcome |
| --- | --- |
| [Calls that took the places of abandoned ones were never sent, and were put in doubt](bugs/2200-full-connection-rejects-new-calls.md) | Fixed |
| [A call that waited for a stream was sent after it had ended](bugs/2201-call-is-sent-after-its-end.md) | Fixed. If it ends in the very turn in which a stream comes free, its head may still leave in that turn |

## Read, with no find
| Part | Against what |
| --- | --- |
| [Rows and their hand-over](batches.md) | A new layout, era, incarnation or coordinator in the middle of a batch; votes replayed with five replicas; timers; the accounts of memory and credits; held shards; fronts; a backup's cut |
| [Compiled ends](compiled-ends.md) | Budgets, the order of joins, tags and later fields, escapes, erasable states, newer versions and tokens |
| [What heartbeats show to be committed](lost-answers.md) | Five replicas, former logs, learners, reverted disks and delegated groups |
| Rules that read their target, `--replaced` and `--rolled-back` | Silent shards, cancelling, splits and replays. This reading missed the gaps for which the check of changed tests reopened bugs 1001 and 2030 |
| [Calls over HTTP/2](calls-over-http2.md) | Resets, `GOAWAY` and reserved headers. No path takes a call that was sent for unsent |
| The gateway's admission, and HAProxy's resending | Which requests only read, mixed versions, sessions that are shut down, and the accounts of rings and streams |
| [Cold keys](cold-keys.md) and [the cache](cache.md) | Watches, coordinators, cancelled requests, old headers, outdated fetches, tombstones, values in parts, a split's tail and checkpoints |
| [The first lap after a power cut](power-cuts.md), and [lag](lag.md) | Replicas that wait for each other; echoes, and the budget for hedges |

## Run, with no find
**The simulator** ran 18 pairs of a program and options, among them splits, backups, cells, fronts, expiry, erasure and limits. No promise was broken.

| Build | First seed | Runs |
| --- | --- | --- |
| From just before 13ec0b593, with the digests of long values, which are not merged | 7,200,000 | 5,500 |
| 3a65164a0 | 7,400,000 | 7,500 |

**The scripted tests, with every key cold.** For one run the harness called every key cold, gave the cache no memory, and ended fetches only when no packet was on its way, the newest first.
Of 1,261 tests, 68 failed. No assertion of the runtime's own failed, except in the tests that ask for that. Most failures count messages or bytes, or depend on which of two requests is first.
Those were judged by their messages or a glance at the test. These were looked into:

| Failure | Why it is no bug |
| --- | --- |
| `Busy` became 500 `lost`, after two disks of three were lost | The founder had not heard of the commit, which is [the known cost](lost-answers.md#cost) |
| A shard stayed down after a power cut that reverted one disk | The revert was exposed, so a peer lacked its data. That [needs an operator](old-disks.md#the-cost) |
| Two reservations of several facts gave 504 | Such a reservation waits for a silent replica that it may have asked. That it had asked one was inferred, and not traced |

## Noticed by reading, and not changed
None was reproduced, and none can give a wrong answer.

- While a node has no room, 16 long responses that wait can use up an HTTP/2 connection's window of 1 MiB, and hold up short ones.
- A rule that reads its target uses the window of ordinary requests, and not that of rules.
- Eviction passes over a crowded partition's whole table in one iteration.
- `Witnesses` keeps its entry for a shard that has been retired.
