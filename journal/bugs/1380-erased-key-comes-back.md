# 1380. An erased key came back, or was never erased, and could not be erased again

## How it showed
Independent testing of the manual's warnings, and of expiry and erasure, found three cases.

| Script | What was seen |
| --- | --- |
| `defaults/forced_recovery_undoes_an_erasure_for_good` | A shard was recovered from a replica that had missed an erasure. It served the key, and the erasure's repeat got its stored 200. |
| `defaults/erasure_misses_a_state_that_became_erasable` | An edit made a state erasable. It kept the keys that had been erased before. |
| `expiry/waiting_erasure_misses_a_new_state` | An erasure waited while a state was added, and left that state as it was. |

## Cause
An erasure sent its tombstones once, to the states of its workflow's version. Its marker then stopped every later erasure of the key.

## Fix
The leader chooses an erasure's states, and logs them. A replica [audits its keys](../audit-of-keys.md) against the markers after a recovery, and when a state becomes erasable. A group tests the marker whenever an erasable ordered value is used or swept.

## Test
`protocols/audits_of_keys.rs`. With the fix taken out, its reads of erased keys gave `open a`.

## Cost
See the design. A read or a fold of an erasable ordered value takes one more lookup.

The first audit of older data also takes the keys that earlier edits had spared, with whatever they have gained since, and asks no consent. Independent testing of recoveries showed that (`recoveries/new_release_deletes_what_an_edit_spared`).
Counting such states as audited would leave erased users' data in them for good, and only until the next new disk or restore, which cannot tell it from a forgotten erasure. So it is a step of the upgrade.
