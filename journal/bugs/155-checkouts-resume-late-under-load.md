# 155. Under load, checkouts can take over 1.5 s to resume after their leader is cut off

**This is still open.** No answer is wrong.

## How it showed
In `bench/resilience.py 140000 --only leader-cut-off`, checkouts must resume within 1.5 s. Two of seven runs on a quiet host missed that. The stock's leader was always replaced in time.

| Commit | Checkouts resumed after, s |
| --- | --- |
| `f8dd243`, without the fixes of [91](91-busy-key-stays-in-debt.md) and [92](92-surge-starves-some-requests.md) | 1.87, 1.40, 1.46 |
| `ece06e1` | 1.71 |
| `c9c1790` | 1.49, 1.45, 1.44 |

## Cause
In a scripted cluster, where work takes no time, workflows are answered 1.0 s after the cut, or 1.2 s if the next replica in rank is behind. That leaves 0.3 to 0.5 s for the new leader to take over thousands of workflows,
and to admit those that have queued meanwhile. We did not measure where that time goes in the runs that miss.

## What was tried
No fix has been tried. A shorter election timeout would make room, but would also replace more leaders that are only slow.

## Test
Only the benchmark shows this. A scripted test of the same fault passed in all of its twelve variants, so there is none that is expected to fail.
