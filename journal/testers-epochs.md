# Epochs and the send thread, forced on

[Epochs](epochs.md) and [the send thread](send-thread.md) work only in busy nodes, so few tests meet them. A tester who wrote neither forced them on, in `86caeb14e`.
**No loss, wrong answer, hang or crash was found.** One older bug was, which costs only time: [2390](bugs/2390-shared-stall-moves-the-leader.md). [The log of runs](runs.md#epochs-and-the-send-thread) has every run.

## The scripted tests that failed in epochs
With epochs of 6 ms in every node, a scripted cluster is founded 50 ms later. That moves its timers against the test's faults.

| Test | Cause | How that was shown |
| --- | --- | --- |
| Four in `lag.rs` with `Stalls(70)` | The later founding | All four pass if epochs begin after the founding, and all four fail if they end there |
| `a_stall_of_a_disk_that_all_replicas_share_…` | The later founding, and bug 2390 | Of ten starts, six fail in epochs and the other four fail without |
| `a_leader_with_a_slow_disk_gives_way_…` | The replica, whose syncs take 100 ms, is also judged to lag. It is then spared for 25 s, and the test waits for 8 | Its log says so. It passes in epochs at three other starts |
| `recovery_under_traffic.rs`, with lost disks | The test lets its last checkout reach its call while time stands still. In epochs that has not called yet, and after a forced recovery it [waits for the operator](../docs/limits.md) | Of 1,110 cases 71 fail, all at the last assertion, "a call is never sent". None does if the checkout is given 100 ms. It fails without epochs too, if the disks are lost 10, 20 or 30 packets into that checkout |

So the lag tests have little margin: with some phases of the timers, a machine that stalls 70% of the time keeps its group for over 3 s.
Those tests propose no entries, and so say nothing of lag in a tier that is busy with workflows.

Quillmart's simulated seed 509 still stops at `only a checkpoint that was handed over can end` if a machine's pace is left out of its replay, and passes with it. So that was the simulator's fault, and is mended.

## On real processes
The standard traffic needs about 100,000 requests a second before epochs begin, which four shared cores cannot give. So most runs had a *forced* build.
Its nodes keep epochs in six of every seven spans of 200 ms, each at its own phase, and its send thread shares from two answers on. In two of three gateways that thread has the usual priority.
Each group then logged 170 to 250 entries a second, against over 500 without.

Beside the load generator, 100 or 200 clients of HTTPS each wrote to a cart of their own, all at the same moments. They pipelined up to four adds and views, and put `Connection: close` in one pipeline of twenty. Forty more followed live views.

- An answer must be whole, and be that of its request.
- A view or an event must have all that was acknowledged before it.
- An add must never appear if it got 503, or came behind an answer that closed the connection.
- At the end, every open stream must catch up within 8 s.

In the drains, no request of theirs met a broken connection.

**A cart node that is restarted at the moment of its kill refuses to start,** since the dying process still has its folder. That lasted for one to ten tries, and under half a second. Nothing was damaged.

On starved machines, a split from two shards to four took about 44 s, with three agents killed, where the plan said 6. Its rounds were slow to shorten.

## Suspected, and not shown
The folder's lock is on a file of its own, and a joint write is asynchronous. A dying process waits for such writes as it frees its memory, before it closes its files.
But if another process is reading its `/proc` entry just then, that one frees the memory, and the lock may go first. A write that the disk then held up for a whole restart could land after the new process's.
That is from our knowledge of Linux, and was not reproduced. Locks on the log's and the anchor's own descriptors would rule it out.

## Not tried
- A load at which the unchanged build keeps epochs throughout.
- The forced build with debug assertions, or with HTTP/2.
- The other scripted tests that fail in epochs, which their author put down to instant proposals.
