# 437. After a forced recovery, a checkout of a sealed cart was told `contended`

## How it showed
In one run of `verify/audit/run --only forgotten_payments`, among 474,908 attempts. A cart was shown as sealed, and 4 ms later a new checkout of it was rejected as `contended`, where the contract asks for 409. Nothing was charged twice.

## Cause
From the record and the code, and not from a scripted test. The first checkout had paid and committed while the surviving replica was down. The cart's shard had the seal, but the recovered workflow was back at its call, where it waited for an operator.
It held the key's lock meanwhile, and `Workflow::seal` says `busy` for a held lock without asking the key's replicas.

## Why it is open
No fix has been tried. A lock from before a forced recovery could count as changing, so that a rival waits, and is told `sealed` or `unavailable`.

## Test
The audit's rule `sealed-for-good`, in that scenario, when a shopper's checkout happens to fall in that time.
