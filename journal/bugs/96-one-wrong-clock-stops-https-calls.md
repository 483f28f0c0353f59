# 96. One wrong clock stopped every call over HTTPS

## How it showed
It was found by reading, and the guarantees admitted it. One clock of a shard may be wrong in any way. But if it was the leader's, and was outside the dates of the service's certificate, every call failed,
the leader stayed, and after `retry for` the calls needed an operator.

## Cause
A certificate was checked by the clock of the machine that made the call, and by no other.

## Fix
A certificate that this clock rejects is checked again, in full, at the median of the shard's reachable clocks (`server/src/calls/certificates.rs`). Of two clocks the later counts, so a peer's wrong clock cannot make an expired certificate pass.
The median alone would not do: a node's time follows its clock only forwards, so a leap of all clocks that was undone would have stopped calls until a restart.

If a replica is away *and* the leader's clock is past the certificate's end, nothing tells that from a peer's clock that is behind and a certificate that has really expired. Calls are then retried until the replica is back.

## Test
`a_call_is_made_though_this_machines_clock_is_outside_the_certificates_dates` makes real calls over TLS, and fails without the fix. Its neighbours show that an expired certificate and another name are still refused.
`certificates_are_checked_at_the_right_time_whichever_one_clock_is_wrong`, in `node/tests/protocols/clocks.rs`, covers the median. It was not run on a whole cluster, since nodes trust only public authorities.

## Cost
A certificate that fails is checked twice. Nothing that is stored or sent has changed.

## Review
An attack on paper found that the saved reading of a replica that has been away for long, with one clock that is behind, would have let an expired certificate pass. So only reachable clocks count.

A second reader found no flaw in the code, and tried no new test.
