# 1525. Forged tokens kept a gateway's thread for seconds at a time

**Part of this is [still open](#what-is-left).**

## How it showed
By reading, and then on real processes. A gateway had four keys of P-384, and 256 connections each sent it tokens with no `kid` and a false signature. Another client's adds took a median of 1.65 s. With tokens of an algorithm that no key had, they took 4 ms.

## Cause
Each such request counted as one of an iteration's 256 units of work, though it cost four checks of about a millisecond. So an iteration lasted over a second, and no reply from a replica was read meanwhile. On a front that is also the replica's thread.

## Fix
Each check of an RSA or curve signature is reported as work, by an estimate for its algorithm. An iteration now ends after about 4 ms of them.

## Test
`each_check_of_a_forged_signature_is_reported_as_work` failed before, with no work reported.

## What is left
In two runs after the fix, at a load of over 100 on 32 cores, the slowest answer took 0.92 s. But 7 of 8 adds got 503 in one, and 4 of 36 in the other. Before, at a load of 65, 2 of 4 had.
The 256 connections still fill the queue, which cannot tell one client from another. Limit each client's rate at the balancer.

## Cost
An iteration admits about 35 tokens that it has not seen before, or four of P-384. The rate of sound tokens was not measured.
