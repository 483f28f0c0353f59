# 295. `resolve` overruled an attempt whose connection had broken, or whose leader's clock was slow

## How it showed
A tester of the fix of [281](281-clock-step-ends-the-wait-for-an-attempt.md) found both on real processes, with Quillmart. In each the shopper was told `payment_declined`, was charged, and could buy the cart again.

- An attempt's connection broke, or its leader's clock leapt past its time limit, while the provider went on. `may_be_in_flight` was false at once, and a refusal was taken 2 s after the attempt had been sent.
- A leader whose clock ran at half speed was deposed. It kept its attempt open for longer than the 31 s that its successor waited.

## Cause
An attempt that ended with no response was forgotten, unless it had been abandoned. And an earlier leader's attempts were limited only by its own clock.

## Fix
An attempt that ends with no response counts as open until two clocks agree that its 30 s are over, unless no connection was made (`flow_control/unanswered.rs`). A node that stops leading a group hangs up on that group's attempts, whose responses could reach no workflow anyway.

A leader that is cut off while its clock is stopped does not know that it has been deposed, and so does not hang up. Hence an inherited call also counts as open until every replica has logged an entry of the new leader's.

## Test
`nor_does_one_whose_attempt_has_broken_off_…`, `a_leader_that_is_deposed_hangs_up` and `an_attempt_is_listed_as_open_although_its_leader_is_cut_off_…`, in `protocols/open_attempts.rs`, each fail without their part of the fix.
The simulator's services do not break connections in this way.

## Cost
While a service breaks its connections, a halted call can be resolved only 30 s after its last attempt. If over 16,384 calls have had such an attempt in 30 s, that goes for every call on that node, from when it is halted.
While a replica has been away since the election, `resolve` of an inherited call is refused, where it used to wait for that replica.
At each change of leader a service sees its callers hang up, and then the same keys again. No format changes.

## Review
A tester of the fix found that with 22,000 calls breaking off, no call could be resolved for as long as that lasted. The end for a call that an operator has halted is now kept apart from the others.
The same tester got the wrong answer again through a proxy that answered 502, so that and 504 now count as breaking off. Any other status is taken for the service's own, and the manual's advice must cover a proxy that says 503.
