# 151. Workflows that only wait can fill a slow shard

**This is still open.** No answer is wrong.

## How it showed
With `--overload`, the simulator's program `oddments` fails 25 of 30 seeds, some of them in calm traffic. `late_faults` fails 1, in which a surge does not end with its cause, and `corners` fails 12: ten have more resends than requests, and in two a surge does not end with its cause.

## Cause
These programs pile up workflows that wait: at a threshold, for an operator, or for a slow service or shard. Each costs a few messages a second, in its client's reminders, its looks and its watch.
Those are bounded by numbers that suit a real node, such as 2,000 watches, and do not give way when the shard is short of time. A simulated node is 300 times slower and its timers are not, so two or three hundred waiting workflows fill it.
By the same proportion a real node would need tens of thousands. That has not been measured.

## What was tried
Three fixes were built, and run on seeds 7000 to 7011 of `oddments` and of `corners`, of which 13 fail. None was kept.

| Fix | Failed, of 24 | Resends for each request |
| --- | ---: | ---: |
| None | 13 | 1.10 |
| The leases of workflows' watches and of clients' reminders grow to 8 s as the grant shrinks, and frozen keys are reported less often | 13 | 0.59 |
| The same, with watches always renewed only every 8 s | 12 | 0.55 |
| Watches and reminders queue behind all other work, for up to 0.9 s | 14 | 1.04 |

Longer leases halve the resends, but only 67% of clients are prompt after the trouble, against 65%. So renewals are not all of the load. They also make [waiting workflows go on later](51-workflows-at-a-threshold-go-on-late.md) when a replica has forgotten them, which is promised too.
The scenarios and their limits were not changed.

## Test
`workflows_that_wait_leave_their_shard_to_calm_traffic`, in `sim-tests/tests/overload.rs`, is expected to fail.
