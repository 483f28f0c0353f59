# 1381. After a forced recovery, a paid cart took adds that could never be bought

## How it showed
Independent testing of the manual's warnings found it, with `defaults/paid_cart_takes_adds_after_a_recovery`. The carts' shard was recovered from a replica that had missed a checkout. The cart read as open, and an add got 200, while each checkout got `cart_sealed`.

## Cause
The fix of [105](105-forced-recovery-forgets-a-seal.md) made the deciding group remember the seal, and told the key's replicas nothing. It took sealing the key again to mean erasing what had been acknowledged since.

## Fix
The [audit of keys](../audit-of-keys.md) gives such a key a seal with no note, which keeps its facts and takes no more. So does a commit whose fence has been forgotten.

The first fix left out states that are sealed by a `once` with a constant key, as independent testing of recoveries found (`recoveries/seal_at_a_constant_key_is_not_audited`).
Their replicas cannot tell which group has the markers. So they copy from every group of that role, and serve nothing of the state until then.

## Test
`protocols/audits_of_keys.rs`. With the fix taken out, its adds to sealed keys gave `Done`.

## A bug in the fix
Independent testing of recoveries found that the repeat of an add that was bought was told `sealed`, if the survivor lacked it. The opposite is as wrong: the survivor may have a fact that the seal left out, whose repeat got 200.
The lost disks had the only copy of the sealed value, so every merge into a seal with no note is now the runtime error `lost`. A workflow that meets it after a call, or with a hold and an effect, is listed for an operator like any other.
The test is `a_fact_that_only_the_lost_seal_had_…`, which got `Sealed` before.

## Cost
A read of such a key gets 500 `lost`, where it got a wrong `open`. So does a new add, for which `sealed` would be true. The order is still in the checkout's stored answer.
