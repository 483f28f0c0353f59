# 281. `resolve` overruled an open attempt after a step of the leader's clock, or if the node had abandoned it

## How it showed
A tester of [bug 229's fix](229-resolve-overrules-an-open-attempt.md) found both on real processes. A new leader's clock was stepped forward by 35 s, while its predecessor's attempt was open at a slow provider. `may_be_in_flight` was false at once.
The operator resolved the call with a refusal, the provider then took the money, and the next checkout charged the cart again.

With no fault, a node abandoned overdue attempts to make room for others. Those did not count as open either, so a call with a `retry for` of under 30 s could be resolved while its provider was still at work.

## Cause
The 31 s after an election were timed by the leader's clock alone, although any one clock may be wrong. And an abandoned attempt was forgotten as if it had been answered.

## Fix
Such waits now go by a count of the time that has surely passed (`clocks/sure_time.rs`). It advances in steps of a fraction of a second, each by the lesser of what this replica's clock and one peer's have advanced, so no one clock can make it fast.
An abandoned attempt counts as open for 30 s more by that count. Nothing else in a `resolve` or a `cancel` is timed.

## Test
`nor_does_it_when_its_clock_leaps_forward` and `nor_does_a_leader_that_has_just_abandoned_an_attempt_to_make_room`, in `protocols/open_attempts.rs`. Each fails without its part of the fix.

## Cost
The wait after an election is up to a second longer, and does not run while the leader hears no peer. A call cannot be resolved for 30 s after its attempt was abandoned. Each such attempt takes a few dozen bytes for that time, or until the next. No format changes.

## Review
Both of the tester's scripts passed on real processes, in one run each. A tester of the fix tried clocks that stop, leap, and run fast or slow, and found [two more ways](295-broken-attempt-counts-as-over.md) to the same wrong answer.
With the new leader's clock at 0.3 times its rate, the wait took 98 s.
