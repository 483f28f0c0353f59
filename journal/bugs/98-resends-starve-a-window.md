# 98. Requests that are resent for ever keep their window from all others

**This is still open.**

## How it showed
In a scripted test, 40 workflows wait at a fold whose version its leader lacks, as in an upgrade that skips a step. Checkouts that need only a counter of the same group are then finally rejected as `unavailable`, with every node up.

## Cause
A queue that has stood for a while is served newest first. A request that is due to be resent gives back its credit, enters the queue as the newest, and so takes that very credit again.
Once a window is full of requests that get no answer, nothing else is ever sent.

## Test
`requests_that_are_resent_for_ever_do_not_keep_the_window_from_others`, in `node/tests/protocols/flow_control.rs`, is expected to fail.
