# 351. `resolve` overruled an attempt that a proxy had failed

## How it showed
A proxy passed a payment on, and then answered 503 by itself. `may_be_in_flight` was false at once, the provider had no record yet, and the operator's refusal was taken. The provider then took the money.
With a 502 the same happened if the provider took over 30 s.

## Cause
[229](229-resolve-overrules-an-open-attempt.md), [281](281-clock-step-ends-the-wait-for-an-attempt.md) and [295](295-broken-attempt-counts-as-over.md) each added a way in which an attempt might still be open. No response shows that one is over, so the list could never be whole.

## Fix
One rule replaces the list: `resolve` is refused until every replica has had the call's halt for a quiet time, of five minutes by default (`calls/quiet.rs`). `resolve --halt` begins it without an answer.

## Test
`protocols/open_attempts.rs`, with the default quiet time, and for each way in which an attempt can end.

## Cost
Every `resolve` takes five minutes, and five more after each change of leader. It cannot begin while a replica is away. A service that holds a request for longer than the quiet time can still overrule an operator, and no node can know that. No stored byte changes.
