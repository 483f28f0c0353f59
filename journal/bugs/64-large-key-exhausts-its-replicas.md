# 64. One large key takes its replicas to many times its size

**This is still open, and no fix has been made.**

## How it showed
One client grew a key to 30 MB, on nodes with a `memory` of 128 MiB, and sixteen clients then asked for its count. Nodes took several times their budget, and writes to other keys were slow or failed.

## Cause
A read is answered with a copy of the whole value, and a replica's replies are outside its account of memory.

## A direction
Charge replies to the account, and make readers wait for room. Sending a value in pieces would also bound what one read takes.

## Test
`reads_of_one_large_key_stay_within_a_replicas_budget`, in `node/tests/protocols/known_issues.rs`, is expected to fail.
