# 1421. The quiet time could end 3 s early

## How it showed
By reading: [bug 480](480-sure-time-counts-late-packets.md) admits it. It takes a leader with a fast clock, and a backlog of packets.

## Cause
Sure time can gain 3.5 s for time from before a wait began. The quiet time allowed for 0.5 s, because 20 tests had failed with more.

## Fix
It allows for all 3.5 s.

Those tests share one operator, in `protocols/resolving.rs`, who came back exactly a second after the quiet time. No document promises an end that soon: the manual says to repeat the command until it says so. That operator now comes back after four.
Two more took it that six calls, resolved one after another, were all still in memory. Their operator now halts all six first. No assertion has changed.

## Test
`no_wait_ends_early_whatever_one_clock_and_the_network_do`, in `clocks/sure_time/tests.rs`, failed at its first seed.

## Cost
Each quiet time is 3 s longer.
