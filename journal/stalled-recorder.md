# A recorder that stalls

## The problem
On ca9cdd6, `audit/run --seed 7 --hubs 3 --nodes 12` had eight findings of *adds-go-on*: writes that lost their connections, all in one
of six recorders. Taking the first as time 0, every node was killed at -1.91 s and back at -1.32 s, and that recorder's event loop
stalled from -2.46 to -1.07 s and from -1.06 to 0.93 s. The run's record is not at hand, so that timeline is all the evidence.

## The suspects
- **A gateway that has just started closes connections.** By `net/src/http`, it closes one only at its limit of connections or of buffered
  bytes, after 10 s of a transfer or 300 s of idling, on an error, or after saying `Connection: close`. None fits a process that is 1.3 s old
  under this load, and the other five recorders used the same gateways.
- **The recorder used connections to the process that was killed.** It asked only its event loop whether a connection had ended. Against
  this, the loop did turn at -1.07 s, after the kill, so it should have heard.

## The cause
The loop had heard of the connections that were idle, but not of those that had a request under way when the first stall began. Each of
those has an answer waiting, and behind it the end of the stream. `asyncio` reads a socket once in a turn, and runs the tasks that it
has woken before it reads again. So:

1. The first turn after the stall reads the answers, and wakes their tasks and all whose timers have come due.
2. In the second, those tasks put their dead connections among the idle, as just used. The task that records stalls runs too, at -1.07 s.
3. The loop stalls again, still in that turn. The remaining tasks then begin their attempts, at time 0, and take the dead connections.

The rule applies from 1 s after a restart, so the recorder must stay behind for that long, which is why this is rare.

## How it was shown
A real cluster of three nodes to a role had every node killed 13 times (`--seed 7 --processes 2 --rate 130 --only blackout --seconds 60`).
One recorder was made to block, as an attempt began, from 0.55 s before each kill until 0.84 s after it. Once it had recorded that
stall, it blocked again until 1.91 s after the kill. The other recorder was left alone. Each row is one run.

| Recorder | Findings in the one that stalled | In the other |
| --- | --- | --- |
| As it was | **33**, all *adds-go-on* with a lost connection; up to 7 at a kill, at 11 of the 13 | 0 |
| Mended | 0. It passed over a dead connection in 120 attempts, each time one last used before its gateway was back | 0 |

Of those 120, 30 began after the second stall. Every one of the 30 had met a connection whose last request was begun before the first
stall and read after it, as the steps above predict.

`audit/test_recorder.py` has the smallest form, with no cluster and no race. The old recorder fails its first test with this finding.

This shows that the recorded stalls are enough to give these findings from a sound gateway. Without the record, it cannot be shown of those eight
connections themselves. Why the recorder stalled is not known either, beyond that the machine was overloaded.

## The options
| | Why not |
| --- | --- |
| Excuse a lost connection when the recorder was behind | It would hide a gateway that does hang up, on any busy machine |
| Send again after a lost connection | The same, on every machine |
| A new connection for each attempt | It changes the workload, and keep-alive is no longer tried |
| **Ask the kernel before reusing a connection** | Chosen |

An attempt's time is taken before the kernel is asked. So a kill either shows there, or falls within the attempt, where the rules know of it.

Asking the kernel would by itself hide a gateway that closes a connection just after answering on it. So the attempt records what it found,
as `found_closed`, and the rules count that as no answer unless the gateway has been killed since the connection's last request began.
