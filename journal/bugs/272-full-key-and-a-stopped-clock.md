# 272. Adds to a cart that has just filled get 504 while a replica's clock is stopped

## How it showed
The check of the promises found it, in `clocks-leaders` with seed 43000. A cart reached its limit while one Cart replica's clock was stopped. For 4.1 s, until the clock was mended, 36 adds to it got 504 and not 413. Nothing was lost, and no answer was untrue.

## Cause
`full` needs the word of every replica that was asked, as in [bug 37](37-full-key-gets-504.md). We infer that a replica whose clock has stopped neither syncs nor notices that it has not, and yet answers reads, so that nobody leaves it out.
A scripted replica that does just that gives the same 504, and with a running clock gives `full`. The real replica's state was not read.

## What could be done
No fix has been tried, as it was found last. A replica whose peers say that its clock is slow could report itself absent, as one with a slow disk does.

## Test
`a_gateway_is_told_full_while_a_replicas_clock_is_stopped`, in `protocols/limits.rs`, is expected to fail.
