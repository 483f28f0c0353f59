# Long waits, outside calls and a leader's time

This is the leader's part of [one flow control](flow-control.md).

**The problems.** A scan went round all suspended workflows from the first, so the oldest calls took the whole retry window each time, and a service that hung stopped the retries
to every other. The scan replayed 16 workflows an iteration whatever they cost, and a new leader replayed all of its journals in one, so 100 expensive workflows deposed each leader in
turn. And a workflow that waited to merge into a frozen key could never leave memory.

## The rules

### The calendar
1. **One index in the store is ordered by time.** Keys are hashed, so it is a calendar queue of point lookups: `(second, n)` gives an entry, and the group's resident state has the cursor.
2. **Its seconds are counted, not read.** The leader logs one for each second of its own clock while there is any entry. So no wrong clock strands an entry, and a new leader just goes on.
3. **A suspended workflow has one reminder.** Taking it writes the next. One whose workflow has moved on is dropped when it is reached.
4. **The pause** is a thirtieth of the wait so far, times the workflow's weight, with jitter. It is never longer than it takes to keep the group to 100 ordinary looks a second, so a few
   waiters are still looked at each second. A call's is from 1 to 60 s.
5. **Looks take at most a fifth of a core and a quarter of the workflows' memory.** A client that asks gets a look at once. If its workflow is expensive, that is only when looks have time to spare.
   If it is cheap, the look is not counted, or enough clients would put off all other looks without limit.
6. **The listing follows a directory in the store's own order**, in which nothing moves. The calendar would not do, since its entries run ahead of a reader.

### Calls
7. **An attempt needs a place.** A service may take one while it has less than four times as many as are free. So one has up to 80% of them, a second 80% of the rest, and so on.
8. **Within a service's window**, retries may have a half, and those that no client waits for an eighth. The excess waits in the one `Queue`, and counts as a failed attempt if it expires.
9. **An overdue first attempt makes way for a new one**, when the window is full. It is overdue after four times the service's usual time, and at least a second.
   Retries are never abandoned, or a service that had become slow would never get to answer.
10. **The place comes first, and the clocks second.** An attempt that has queued always waits for a ReadIndex round, and the host no longer queues at all.

### Memory
11. **A workflow is charged 4 KB, twice its journal, and what its flow may hold**, to the node's one account. From three quarters of the allowance, those that wait are suspended, largest
    first, until a half is left. New ones are held back only at the allowance itself.
12. **A merge that has waited 3 s can be suspended**, if memory is short.

### Time
13. **The program's code reports what it spends of its budget**, and a turn or a call now costs as much as there is in it. So a unit is at most about a nanosecond.
14. **After 4 Mi units in one iteration, a leader puts the rest in a run queue**: admissions, folds, ended steps and replays. Steps of cheap workflows go first. A new leader reads its
    journals at once, for their locks and names, but replays their flows through that queue.

## What this replaces

| Gone | Now |
| --- | --- |
| The dense indexes, the scan, `LONGEST_PAUSE`, `SCAN_WORKFLOWS`, `SCAN_BYTES`, `SCAN_PAUSE`, `MAX_RESUMED` | The calendar, `FEW_LOOKS`, `WORK_OF_A_LOOK`, `LOOKING_RATE` |
| The retry window, `has_earned_retry`, `WORKFLOWS_PER_RETRY`, `LEAST_RETRY_WINDOW`, the host's semaphore and `MAX_IN_FLIGHT` | `Services`, `max_calls`, `OVERDUE` |
| `max_workflows`, the workflows' own `flow_bytes`, `is_full(75 / 100 / 200)`, `BACKPRESSURE_PERCENT`, `LOOKS` | The account, `OVERHEAD`, `SEARCH_EVERY` |
| Nothing | The run queue and `work_per_iteration` |

## On real processes
Single runs, with one shard of each role and 1 GiB a node, on a machine that was very busy with other work. So the counts mean more than the times.

| | Before | After |
| --- | --- | --- |
| 1,000 open payments of full carts, each asked for every 9.5 s | 64 of 200 honest checkouts refused; the leader at 1,097 MiB | None refused; the leader at 540 MiB, and followers at 388 |
| 600 expensive workflows that wait | The leader at 99% of a core | 2% |
| 100 requests with a long function in a double loop | 7 to 10 elections in 10 s | Over their budget at that size. At a size within it, no election |
| 20,000 payments that hang, arriving at 1,000 a second, beside 10 honest ones a second | | 13,476 in flight at most; the leader at 718 MiB; see below |

The last was run twice. In the second run all 670 honest checkouts were confirmed. **In the first, those after the arrivals nearly all hung too, and that is not explained.** They had places and were sent. The machine's
load was over 300 and its disk nearly full, and nothing recorded whether the stand-in provider was still answering. The second run did record that. The benchmark's own `silent` has not been run again.

## What is left out
- **Calls in flight are not on the account.** A slow provider needs 11,000 to 15,000 at one leader, at some 20 KB each. That is the whole account, so it would hold back every new workflow. `max_calls` bounds them.
- **The 20 MiB of resident journals stays**, because they are copied in one iteration, however much memory there is.
- **A merge that has been suspended can exceed its key's `limit`**, as one that a new leader inherits can. An earlier copy may yet land, so it cannot say `full`. Nor can it be cancelled.
- **One replay is not split.** It takes up to a budget for each step that the workflow has passed.
- A replay under a new build is charged by the new costs. A workflow with long loops that was just within its budget may then not be.

## Wrong guesses
- That it was enough to search for workflows to suspend every 100 ms. In a small account, arrivals went from three quarters to full in less, and some were refused. The search now begins at once.
- That a leader could stay silent when it put off a look that a client had asked for. Those requests kept their credits, and two in three honest checkouts were refused, until it said `Waiting`.
  The same change stopped counting a suspended journal as resident, so either may have been the cure.
- That the calendar's seconds could be exact. Its writes then kept step with the simulator's polls, which never saw a follower that was up to date.
- That an outcome could be put off without remembering the state that it ended. The end of a watch was then journalled, and the next replay failed. The simulator found it in 8 seeds.

## A thaw could lose an add
The new sizes in the simulator changed its schedules, and seed 4,395 of Quillmart then lost an acknowledged add. The cause was older. One replica missed a fence, and acknowledged the add. The seal was committed
without it, and a second replica missed that. No workflow held the key any more, so the second replica was thawed, and gave the other acknowledgement. The model had thaws only of fences that were never committed.

A leader now asks a majority whether the key is sealed before it thaws it. Counting only votes from one phase would also do, but would touch every merge and read.
