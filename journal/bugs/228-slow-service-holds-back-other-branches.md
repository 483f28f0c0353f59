# 228. A slow service held back workflows that never call it

**Part of this is still open.**

## How it showed
A tester of what clients see wrote a shop that takes a unit, and then pays by wallet or by card. The wallet's service took 10 s, and the card's answered at once.
With 100 orders a second by wallet and 32 MiB, 231 of 400 orders by card were not answered with 200, and their median took 9.5 s.

## Cause
The fix of [bug 50](50-carts-held-before-the-provider-is-called.md) admits a workflow only if there is a place at every service that any workflow of its `once` has called with holds.

## Fix
A leader now remembers those services by the step of the workflow's first call. While one is congested, it *rehearses* a new request: it runs the body with nothing sent, as if each take and write succeeded, up to its first call.
Only the services that have followed that call can then hold the request back (`congested_services` in `leader/scheduler/mod.rs`).

**What is left.** A rehearsal stops at a seal, a read, a fold or a call, since the choice may depend on its value. Such a request still waits for every service of its `once`. A program can avoid that with a `once` for each way to pay.
No fix has been tried. To guess the values would let in workflows that then hold their keys while they queue, which is bug 50. The compiler would have to work out which choices depend on the request alone.

## Test
`protocols/two_services.rs`. The first test failed before, and the last is expected to fail.

## Cost
While a service is congested, each attempt at admission runs the body up to its first call, seal or read.

## Review
A tester of this fix found, on real processes, that a branch with no call at all was still held back: 213 of 400 orders paid in cash got 504. The rehearsal gave the same result for "no call" as for "cannot tell".
`nor_one_that_calls_no_service` failed before that was mended. The same tester showed that branches which share their first call still wait for each other's services, which is part of what is left.

A second tester found that the rehearsal had brought bug 50 back where a call follows a failed take: about 3,400 workflows held units against 875 calls at the service.
A service that has been called after a failed step now holds back every request of its `once`, as before. `and_those_that_come_to_it_because_a_step_has_failed` failed before that.
