# 152. A shard with rules is still slow three seconds after it was dead

**This is still open.** No answer is wrong.

## How it showed
In overload seed 21 of the example `reach`, a shard is dead for 4 s, and every client is impatient. Three seconds after its return, 81 to 86% of all clients are answered promptly, where 90% is asked. Those that do not need the shard all are.
It does so with and without the fixes of [91](91-busy-key-stays-in-debt.md) and [92](92-surge-starves-some-requests.md).

## Cause
It has not been established, and no fix has been tried. The other shard's rules may still be sending what they derived meanwhile: each of its replicas has as many credits as a gateway, as workflows' leaders do in 92.

## Test
`a_shard_with_rules_serves_again_soon_after_it_was_dead`, in `sim-tests/tests/overload.rs`, is expected to fail.
