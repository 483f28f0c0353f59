# 2740. Checkouts stayed collapsed after two slow seconds

## How it showed
An independent test ran 5,000 checkouts a second over a round trip of 100 ms, which was 400 ms for 2 s. The p99 went from 1.4 s to 9 s or no answer, and stayed.

## Cause
An entry grew with the backlog, up to 4 MiB. Over 512 KiB its append is a long message, which takes several round trips. The next entry grew as long meanwhile.
A leader of counters closed no entry at all, since only workflows and sweeps did so.

## Fix
An entry is closed at 256 KiB, also between requests. Up to 16 closed entries are in flight, at the pace that long messages already had: two, and as many more bytes as were committed in the last tenth or fifth of a second.
An append begins a new packet once the last has 64 KiB.

| Option | On a link of 500 kB a second, with a backlog of 3.5 MB |
| --- | --- |
| 4 MiB in flight, with no pace | Reads failed, since their rounds waited behind it all |
| The pace alone | The leader was deposed. Two entries shared a packet, so its followers heard nothing for a second |
| The pace, and a packet for each entry | It keeps its place, and under 1 MiB is ahead of a read |

Entries of 64 KiB were not tried. They would suit thinner links, but a leader looks a key up in each entry that waits.

## Test
`protocols/backlogs.rs` writes 5 MB a second over the same round trips. Without the fix a write took up to 196 ms before them, and 698 ms 3 s after. It also has the thin link.

`the_replicas_of_a_large_value_…` ([282](282-watermark-copies-large-outcomes.md)) was expected to fail, and now passes in a run five times as long: 9.5 MB, from 18.5.

`a_service_that_takes_no_connections_…` failed with this change, and was wrong. Its outage of 3,000 ticks lasted 57.7 s, since a tick ends at some node's timer, and its last retry came 40 s later, of the 100 s that its calls had.
The change made the outage 62.8 s, and one call expired. Without the change, outages of 58, 61, 63 and 66 s each let three or more expire. Its calls now have 200 s, and each must be heard within 60 s of the service's return. That the retries of 70 suspended workflows take 40 s is still to be looked into.

## Cost
Below about 270 kB a second, one full entry takes as long as an election timeout. Entries of that size did so before, but a burst of over 512 KiB went in pieces of 64 KiB, and now does not.
On slow disks the window grows by two entries with each commit, and at most 4 MiB are in flight, where 8 could be. It has not been run on many machines, where short entries alone were no cure.
