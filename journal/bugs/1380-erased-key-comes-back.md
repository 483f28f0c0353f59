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

## A bug in the fix
The first audit of older data also took the keys that earlier edits had spared, with whatever they had gained since. Independent testing of recoveries showed that on data of 0.4.0, whose manual promised to keep them.

An erasure now keeps the meaning that it had when it was made. New ones have a marker of a new kind, and only those are audited. The rule is in the deciding group, so it also holds for a new disk, a split and a restore. `reconcile erase` turns an old marker into a new one.
The test is `a_key_that_an_earlier_release_spared_…`, which got `Expired` before.

Counting old states as audited would have lasted only until the next new disk. Sparing each key that has facts would undo the fix for recoveries.

If a shard is recovered from a replica that has lagged since before the upgrade, only `reconcile erase` brings back the old erasures that it missed, as in 0.4.0. Formats 22 and 23 wrote the old marker too, so their erasures no longer reach further states.

## Still open
Independent testing of that fix showed that an old erasure also spares a state which becomes erasable after the upgrade (`recoveries/edit_keeps_what_an_earlier_release_erased`). To tell the two apart, a group would have to store which states were erasable at its upgrade.

Two ways with no new stored type were worked through, and neither holds. A replica knows which states it has seen become erasable, and could ask for the old markers then. But a verdict names a role's key and no state, so it would also take the key from the states that were spared, with facts that have been acknowledged since.
And a group could widen its old markers at such an edit if no state had been spared, but nothing records whether one was. So the fix needs a verdict for each state, which is a new disk format. Until then `reconcile erase` takes those keys.
