# 151. Workflows that only wait can fill a slow shard

**This is still open.** No answer is wrong.

## How it showed
With `--overload`, the simulator's program `oddments` fails 25 of 30 seeds, some of them in calm traffic. `late_faults` fails 1, in which a surge does not end with its cause, and `corners` fails 12: ten have more resends than requests, and in two a surge does not end with its cause.

## Cause
These programs pile up workflows that wait: at a threshold, for an operator, or for a slow service or shard. Each costs a few messages a second, in its client's reminders, its looks and its watch.
Those are bounded by numbers that suit a real node, such as 2,000 watches, and do not give way when the shard is short of time. A simulated node is 300 times slower and its timers are not, so two or three hundred waiting workflows fill it.
By the same proportion a real node would need tens of thousands. That has not been measured.

## What was tried
No fix has been tried. The fixes of [91](91-busy-key-stays-in-debt.md) and [92](92-surge-starves-some-requests.md) left it as it was. Pacing looks and reminders by the grant would make [waiting workflows go on later](51-workflows-at-a-threshold-go-on-late.md), which is promised too.
The scenarios and their limits were not changed.

## Test
`workflows_that_wait_leave_their_shard_to_calm_traffic`, in `sim-tests/tests/overload.rs`, is expected to fail.
