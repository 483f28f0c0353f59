# 1431. An attempt that a paused leader sent too late went unreported

## How it showed
By reading the assumptions. If a leader's machine is paused for longer than the service's margin just as it sends, the call can take effect twice.

## Cause
A pause can fall between any check and the sending, or come while the bytes are still in the kernel. Only the service could refuse such an attempt, so no fix is possible.

## Fix
The node now says so in its log, whenever an attempt has been open for over ten minutes.

## Test
`a_leader_that_was_paused_with_an_attempt_open_says_that_it_may_have_arrived_late`, in `protocols/slow_clocks.rs`. It was not run before the change, when there was no such line.

## Cost
A clock that leaps gives a false alarm. One that stands still through the pause gives none, and nor do two wrong clocks.
