# 437. After a forced recovery, a checkout of a sealed cart was told `contended`

## How it showed
In one run of `verify/audit/run --only forgotten_payments`, among 474,908 attempts. A cart was shown as sealed, and 4 ms later a new checkout of it was rejected as `contended`, where the contract asks for 409. Nothing was charged twice.

## Cause
The first checkout had paid and committed while the surviving replica was down. The cart's shard had the seal, but the recovered workflow was back at its call, where it waited for an operator.
It held the key's lock meanwhile, and `Workflow::seal` said `busy` for a held lock without asking the key's replicas.

## Fix
In a group that has been forced to recover, a seal that finds the lock held first reads the key. It ends as `sealed` if the key is, and otherwise as `busy`.
To have the rival wait for the lock was rejected: it would be told `unavailable` with every node up, even where `busy` is true.

If the key's replicas do not answer that read, the seal gives up as any other step does, and ends as `unavailable`, which says nothing of the key.
The first fix said `busy` there, on the wrong guess that the leader had to choose between `busy` and `sealed`.

## Test
`a_rival_is_told_sealed_and_not_busy_…` and `a_rival_is_not_told_busy_while_…`, in `protocols/forgotten_resolutions.rs`. Each failed before its fix.
`a_call_is_retried_once_its_key_can_be_reached_…` had taken `busy` as its proof that the lock was held. It now expects `unavailable`, and that the rival has left no fence behind.

## Cost
One read for each seal that is `busy`, in a group that was ever recovered. Other groups pay nothing.
