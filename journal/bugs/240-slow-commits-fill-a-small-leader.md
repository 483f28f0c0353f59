# 240. Slow commits fill a small leader, which then refuses every checkout

**This is open.**

## How it showed
The check of the promises found it, in `sick-disks` with seed 42015. After an election with syncs of 0.62 s, one of ten checkouts got 504, 503 and 503. [Bug 43](43-no-leader-on-slow-disks.md#refusals-after-the-election) had foreseen it.
The next check, with seed 43015, failed in the same way, for four of the ten. So did a later one, with seed 45015, for two.

## Cause
At that speed a checkout takes about 6 s, and the election's backlog comes on top. A node of 16 MiB has 4 MiB for them, which about 360 fill. They are waiting for commits, so they are not suspended.
The leader then says that it is full, and gateways refuse every checkout. That includes the repeats of those that are running, which a gateway cannot tell from new ones.

The leader's metrics were read in two more runs. It was at its limit for 4 and for 8 s, and in just those seconds 368 and 438 checkouts were refused. With 64 MiB, 6 were.
The check's own ten got through in both, so the run fails only when all three tries of one fall in that time. The contract allows a 503, and nothing is lost. The run has not been changed.

## It has not got worse
The check of bdf01ab0 had all ten refused, which looked like a regression. So `slow_disks` was run on 6791b508 and on 9249a400, each with its own audit, all six at once on a busy machine.

| Seed | Refused of ten, 6791b508 | 9249a400 |
| --- | --- | --- |
| 70001 | 3 | 0 |
| 70002 | 10 | 0 |
| 70003 | 0 | 4 |

On 9249a400 the gateways refused requests for 4 to 7 s in each run, while the leader had its most workflows. The ten are sent together, and three refusals take only a second, so they tend to share their fate.
Three runs of each cannot show a small change.

## What a fix would need
No fix has been tried. Some bound must remain, since a workflow that waits for a commit needs its memory. But a repeat needs none. Gateways could send checkouts on to a full leader, which would have to refuse new ones
in words, where it now drops them. That changes the protocol, and would cost a full leader the work of refusing. It would not help a new checkout.

## Test
`nor_do_slow_commits_keep_any_out_of_a_small_leader`, in `protocols/troubled_disks.rs`, is expected to fail. The test before it shows that the same load is not refused with more memory.
