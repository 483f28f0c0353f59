# 2740. Checkouts stayed collapsed after two slow seconds

## How it showed
An independent test ran 5,000 checkouts a second over a round trip of 100 ms, which was 400 ms for 2 s. The p99 went from 1.4 s to 9 s or no answer, and stayed.

## Cause
An entry grew with the backlog, up to 4 MiB. Over 512 KiB its append is a long message, which takes several round trips. The next entry grew as long meanwhile.
A leader of counters closed no entry at all, since only workflows and sweeps did so.

## Fix
An entry is closed, also between requests, at a quarter of what its group has committed in the last tenth or fifth of a second, and at between 64 and 256 KiB.
Up to 16 closed entries are in flight, at the pace that long messages already had: 128 KiB, and as much more as was committed in that time. An append begins a new packet once the last has 64 KiB.

| Option | On a link of 500 kB a second, with a backlog of 3.5 MB |
| --- | --- |
| Entries of 256 KiB, and 4 MiB in flight | Reads failed, since their rounds waited behind it all |
| Entries of 256 KiB, at that pace | Each took half a second, and two or three were on the link |
| Entries that follow the pace | A read waited behind at most 284 kB, and 353 kB at twice the rate |

Entries of always 64 KiB were not tried, since a leader looks a key up in each entry that waits.

The leader of the thin links lost its place with each option, and we first blamed a missed election timeout. In the last two it had been found to [lag](../lag.md), and had given way. With one follower it stays.

## Test
`protocols/backlogs.rs` writes 5 MB a second over the same round trips. Without the fix a write took up to 196 ms before them, and 698 ms 3 s after. With it both are 152 ms. That file also has the thin links.

`the_replicas_of_a_large_value_…` ([282](282-watermark-copies-large-outcomes.md)) was expected to fail, and now passes in a run five times as long: 9.5 MB, from 18.5.

`a_service_that_takes_no_connections_…` failed with this change, and was wrong. Its outage of 3,000 ticks lasted 57.7 s, since a tick ends at some node's timer, and its last retry came 40 s later, of the 100 s that its calls had.
The change made the outage 62.8 s, and one call expired. Without the change, outages of 58, 61, 63 and 66 s each let three or more expire. Its calls now have 200 s, and each must be heard within 60 s of the service's return. That the retries of 70 suspended workflows take 40 s is still to be looked into.

## Cost
A leader whose backlog fills thin links to both followers is now found to lag, and hands its group over. In the same test with long messages it was not.
On slow disks the window grows by 128 KiB with each commit, and 1 to 4 MiB are in flight, where 8 could be. It has not been run on many machines, where short entries alone were no cure.

The three seeds of `a_surge_of_impatient_clients_…`, which is expected to fail, no longer show [153](153-latency-after-a-surge.md). Nothing here was aimed at that, so the test goes on to further seeds.
