# 45. A slow snapshot exhausted the healthy leader

## How it showed
A replica's disk was replaced, and slowed to a second a sync halfway through its snapshot. The leader, with 64 MiB of `memory`, grew without bound.

## Cause
The leader keeps its log from the index that the copy has reached, and each step of the copy renewed that pin. A copy that gained less than the log grew pinned ever more.

## Fix
A pin holds only while the log is within three times its budget, or 8 MiB if that is more. Beyond that the log is trimmed, and the copy begins again.
The follower counts those restarts, and `status` reports them as `snapshot_restarts`, with what to do.

The first design always kept the log of two round trips. A review on paper showed that this is a bound in seconds and not in bytes, so it was dropped.

## Test
`a_snapshot_that_falls_behind_begins_again_and_does_not_exhaust_the_leader`, in `node/tests/protocols/troubled_disks.rs`. Without the fix the log takes 67 MB in 40 s, on a budget of 8 MiB.
`a_snapshot_that_keeps_up_with_the_writes_is_fetched_once` guards the usual case.

## Cost
A copy that is held up while more than three budgets of log are written, which is 192 MiB at the default `memory`, begins again. One that is always slower than the writes never ends, as before.

## Review
An independent review read what a follower does when the ceiling has trimmed the log that its copy needs, and ran the existing tests. It found nothing.
