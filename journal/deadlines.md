# Waits with deadlines

## The problem
The checker let no hold through a wait, since a wait might never end. So seats could not be held for ten minutes. The way round was to commit first, and to restock from a second
workflow that cron began. A first draft of that lost 2 of 10 units, and passed the checker.

| Option | Verdict |
| --- | --- |
| A value `now` | Every use of it is a race that no mark shows, and one wrong clock gives wrong answers. |
| A step that sleeps | The hold would last the whole time, even if it were confirmed at once. |
| **`within` on a wait, with the arm `late`** | Chosen. The wait then ends, so the rule for holds needs only one exception, and the proof that each is settled once needs none. |

## The rules
1. **The deadline is logged when a read first falls short**, as a reading of the group's elapsed time. That count is never fast, so the deadline is the duration from then, and the 3.5 s that it may overcount.
2. **A wait is late only if a read that began after the deadline falls short.** So whatever was acknowledged in time wins, and a shard that is down makes nobody late.
3. **`late` is an outcome of the read**, and is logged like any other. Reads that fall short still leave no trace, and a replay needs no clock.
4. **The group logs its elapsed time once a second** until the last deadline that its leader knows of. So a change of leader costs at most about 4.5 s, and the time without one.
   A new leader learns of suspended waits' deadlines from the survey that it begins at once.
5. **An heir's deadlines are moved into its own time**, since it takes the least of its sources' counts. One that is still further off than its duration, as after a forced recovery, is set again.
6. **A suspended wait's reminder is due no later than its deadline.** Before then it is looked at only as often as leaves the calendar time to keep up, however many wait.

## Attacks on paper
| Attack | What would go wrong | Why it does not |
| --- | --- | --- |
| One clock is fast, or every clock leaps | Holds are released early. | Elapsed time is a sum of sure time. |
| A confirmation is acknowledged just before the deadline, and its wake-up is lost | The seats go to another. | Rule 2. |
| Leaders change every few minutes | Each begins the ten minutes again. | Rules 1 and 4. |
| A deposed leader finds the wait late | It releases what its successor commits. | A release is sent only once the journal before it is committed. |
| A shard that is a year old merges with a new one | The hold lasts a year. | Rule 5. |
| A forced recovery makes the calendar leap | Every deadline is due. | The calendar only says when to look. The journal has the deadline. |
| A recovery forgets `late` and the release, and then the data arrives | It commits units that have been sold. | A take that has had a step since is confirmed with its counter first, and a lost one waits for an operator. |
| A restore, a week later | Every hold lapses before clients can reach the cluster. | Time without a leader is not counted. The time for which a shard is held is, though no step is taken in it. |
| A million wait | Looks fall behind, each waits 500 s for its turn, and so each deadline is that late. | Rule 6. |
| An edit or a setting changes the duration | A wait in flight ends early. | The duration is part of the workflow's version, and a setting travels in its event. |
| The awaited key expires or is erased | The take is kept for ever. | The wait ends as `expired`, which releases it, or has an arm that the checker has followed. |
| An operator cancels | Nothing new: a workflow at a threshold could always be ended. | |
| A seal is held through the wait | The key's writers, and perhaps the awaited request, wait for ten minutes. | Only a take may be held. |

## On real processes
These are single runs, on a machine whose load from other work was from 50 to 260.

Four shards of three nodes, with 512 MiB each, took 1,000,480 holds of 150 s within a minute. The largest node had 478 MiB while they waited, and 542 MiB as they ended.
All were still held at 155 s. They were then released as fast as they had come, and the last between 215 and 221 s.

| `bench/examples.py`, median and p99 in ms | 500 a second | 8,000 a second |
| --- | --- | --- |
| `book`, for comparison | 10.6, 21 | 29, 133 |
| `reserve` | 6.3, 18 | 16, 44 |
| `confirm` | 404, 1,000 | 645, 1,034 |

`confirm` was slow because [wake-ups were gathered for a second](bugs/903-early-workflow-wakes-late.md).

With that mended, these are the medians of three runs of `bench/examples.py --example seats --seconds 1.2`, on 8 cores of an idle machine. The worst p99 is in brackets.

| Median and p99 in ms | 1,000 a second | 20,000 a second |
| --- | --- | --- |
| `book` | 9.4, 13 (14) | 24, 33 (33) |
| `reserve` | 6.3, 9.9 (10) | 14, 34 (37) |
| `confirm` | 25, 27 (27) | 33, 85 (86) |

One program had a token, an early answer, a hold of 20 s and then a call, on two shards. Its receiver was down until every hold had ended, and then took 200 ms for a call.
In both runs each payment made in time counted, no hold ended early, repeats got their own answers, the counters matched the sales, and each sale was delivered under one key.

| Single runs, on a busy machine | No faults | 9 kills (6 at once) and 2 pauses of 6 s, in 50 s |
| --- | --- | --- |
| Reservations | 12,000 | 9,000 |
| How late a hold ended: least, median, most | 3.5, 4.3, 5.5 s | 3.8, 13, 30 s |
| Backlog, and the time to deliver it | 8,751 in 6.5 s | 7,065 in 8.1 s |
| Most calls in flight | 619 | 542 |

## Wrong guesses
- That a wait ends within 7 s of its deadline whenever it began. One that begins in a leader's first seconds is later by those, since they are not counted.
- That nothing woke a suspended wait, and an index of waiters had to be built. Replicas had one already.
