# 1429. No leader was elected while every sync took many seconds

## How it showed
By reading: [bug 43](43-no-leader-on-slow-disks.md) admits it.

## Cause
An election takes up to four syncs, but its timeout was at most 16 times the usual one.

## Fix
That bound now gives way to what the member's own syncs need.

## Test
`a_leader_is_elected_and_stays_however_slow_every_sync_is` has a case of 12 s, which failed before. One of 8 s did not.

## Cost
If the disks recover during such an election, the next may begin up to six of their old syncs later.
