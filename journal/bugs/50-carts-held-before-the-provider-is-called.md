# 50. Carts are held for long before the provider is called

## How it showed
6,000 checkouts came within a few seconds, and the provider took 4 s over each. With nothing failing, some carts took no add for 26 s before the provider had heard of their checkouts.

## Cause
A leader admitted workflows by its memory alone, and not by the queue of first attempts at a service. They froze their keys and took their units, and only then waited for a place in the service's window.
After 0.9 s in that queue an attempt counted as a retry, although it had never been sent, and retries have only an eighth or a half of the window.

## Fix
The first attempts of workflows that have holds now queue in order, ahead of all others, and never become retries (`flow_control/congestion.rs`).
While any has lately had to queue, a workflow of the same step is admitted only if there will be a place for it: one that is free, one whose attempt is overdue and will be abandoned, or one that calls of under a second are freeing anyway.
The rest have begun nothing, and their gateways ask again each second.

Payments that hang become overdue, and so cannot close admission. A wave may get in before its first call shows the congestion. So once an attempt has queued for 5 s, any that is a second old makes way.
The oldest eighth of the window is never abandoned, so that a service which has become slow gets to show how long it takes.

## Test
`protocols/admission.rs`. Three tests failed before, and `calls_that_hang_do_not_close_admission` guards against the trap.

## Cost
While a service is congested, some checkouts get 504 with nothing begun, where they used to hold their carts. That includes those which would have been rejected before their call. Admission is as before while the service keeps up.
A wave of more than five windows, admitted in the milliseconds before its first call, is sent at one window a second from its fifth second on. No format changes. These are reasoned, and not measured.

## Review
Review on paper found that attempts which make way after 5 s must not count as room, or admission would keep the queue long for ever; and that a promised place must not lapse after a second, while some other shard is slow.
Both were changed before the code was written.

A later review found no way to close admission for good, but found that [retries got no place](115-retries-starve-behind-first-attempts.md) while first attempts kept coming.
