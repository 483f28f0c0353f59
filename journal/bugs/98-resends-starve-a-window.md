# 98. Requests that are resent for ever kept their window from all others

## How it showed
In a scripted test, 40 workflows wait at a fold whose version its leader lacks, as in an upgrade that skips a step. Checkouts that need only a counter of the same group are then finally rejected as `unavailable`, with every node up.

## Cause
A queue that has stood for a while is served newest first. A request that is due to be resent gives back its credit, enters the queue as the newest, and so takes that very credit again.
Once a window is full of requests that get no answer, nothing else is ever sent.

## Fix
A request that has been sent three times in vain takes its place in the queue by the time of its last send (`caller/sending.rs`), so whatever has come since goes first. If it then expires it queues afresh, like all else, so it is not starved in turn.

## Test
`requests_that_are_resent_for_ever_do_not_keep_the_window_from_others`, in `node/tests/protocols/flow_control.rs`, fails without the fix.

## Cost
In an overload, such a request is sent again up to 0.9 s later. That is reasoned, and not measured.

## Review
At first every resend lost its place, and Quillmart's overload seed 6 then served 26% of its restocks, where 30% are required. It passes now that a request which was merely lost or late keeps its place.
Only 92 requests were resent in that run, so how they cost so many restocks is not established, and that seed's margin is small.
