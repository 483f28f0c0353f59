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

## Erasures from before format 24
Independent testing of that fix showed that an old erasure also spares a state which becomes erasable after the upgrade (`recoveries/edit_keeps_what_an_earlier_release_erased`). To tell the two apart, a group would have to store which states were erasable at its upgrade.

Two ways with no new stored type were worked through, and neither holds. A replica knows which states it has seen become erasable, and could ask for the old markers then. But a verdict names a role's key and no state, so it would also take the key from the states that were spared, with facts that have been acknowledged since.
And a group could widen its old markers at such an edit if no state had been spared, but nothing records whether one was. So the fix needs a verdict for each state, which is a new disk format. Until then `reconcile erase` takes those keys.

### The edit now needs that, or a waiver
`upgrade` counts the old markers, and refuses an edit that adds a state to an `erase` while there are any. `up` and a build by hand have no running cluster to ask.
So a leader whose build carries such an edit goes once round its keys, and fails `status` for as long as it has an old marker. `reconcile erase` widens a marker, and `reconcile spare` changes the rest to a kind that is not reported.
On data of 0.4.0, `upgrade` refused the edit, `status` failed after a build by hand, and passed once the key was erased again. The waiver is in each marker, so splits, new disks and backups keep it. The test is `old_erasures_are_reported_after_an_edit_…`.

| Option | Why not |
| --- | --- |
| Widen every old marker at the edit | That deletes facts which were acknowledged in the states that 0.4.0 spared. |
| A group stores which states were erasable at its upgrade, and gives verdicts for each other state | A restore of an old backup under the edited program would store the wrong set, in silence. |
| The compiler asks for a further consent | It cannot know the data, so every cluster would need it, and it would become a habit. |

Under `up` and by hand, the state then still served those keys until the operator acted, and the report ended with the build that no longer carried the earlier version.
So [both now refuse the edit](../old-data.md): `up` by what it counted when it last ran, and `build` until it has the operator's word. That is the table's last option, but only by hand. The report remains, for a word that is false.
The tests are `a_state_joins_an_erase_only_once_…` and `a_build_refuses_each_edit_that_old_data_could_spoil`.
