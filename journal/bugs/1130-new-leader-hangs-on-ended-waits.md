# 1130. A new leader stalled after many waits had ended

## How it showed
Independent testing of the core found it (`core/new_leader_hangs_on_suspended_waits`). After 200,000 reservations had ended and the leader was killed, bookings took seconds, for up to 85 s.

## Cause
A new leader reads the directory of suspended workflows in pages of 4 KiB. Each page passes over all that the cache has of that partition, which includes every deletion. It was charged as 4 KiB, so the survey was quadratic, and nothing paced it.

## Fix
A scan counts the items that it passes, and the survey pays for that as looks do. Its pages grow with that cost, so the number of passes does not grow with the cache. To charge alone would have left the survey as long, and `status` fails until it is over.

A scan still costs a whole table of the cache, and the other readers of that partition, such as `becalm workflows`, still pay that for each page.

## Test
`protocols/surveys.rs`. With only the counting added, four times the workflows cost 11.7 times the work. The test allows 6.

## Cost
A page of the survey may now take about as long to read as its pass does.
