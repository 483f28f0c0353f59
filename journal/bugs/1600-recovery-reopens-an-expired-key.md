# 1600. A forced recovery reopened a key that had expired

## How it showed
A review of [the audit of keys](../audit-of-keys.md) found it, and a scripted test showed it. A key expired while one replica was cut off, and clients got 410. After a recovery from that replica, the key was served again and took facts.

## Cause
The deciding group forgot an expiry once a majority had the tombstone, unless the state was erasable. Even then the audit left the marker out, since it looked like that of an answer.

## Fix
The group keeps a copy of the tombstone as the key's marker, in every state. The audit after a recovery hands those out, so a replica that has one already stores nothing more.
If a majority has forgotten the fence, the key stays, and may have new facts. Its marker is then deleted. In an erasable state it used to stay.

## Test
`a_forced_recovery_reopens_no_key_that_has_expired`, in `protocols/audits_of_keys.rs`, read `open a` before.

## Cost
About 36 bytes for good at the deciding role, for each open key that expires. That is counted, and not measured.

## What is left
A key still comes back if the disks are lost between storing its tombstone and the group's logging their replies. The earlier marker, which condemns the key, cannot serve: a recovery may have come between the fence and that marker, and facts have been acknowledged since.
Keys that expired before format 24 have no such marker.

## Sealed keys
Independent testing of the fix found that a sealed key that had expired came back too, until it expired again. Its replicas let it go without telling the group.

A replica now tells the group, once the tombstone is on its disk. If the group remembers the seal, it keeps a copy of the tombstone in a second marker, which the audit hands out like the first. The seal's own marker stays, since it bars a second payment.
`a_forced_recovery_brings_back_no_sealed_key_that_has_expired` read `sealed a` before. It costs a message, and about 36 bytes for good, for each sealed key that expires. Where every visit makes a cart that goes, expiry now adds 17.2% to the bytes that are logged, so that test's bound rose from 16.6% to 18%.

The notice is sent once. So a sealed key can still come back if it expires while its group has no leader, or over 4,096 notices wait there, or if no one role decides on its state's keys. `nor_a_sealed_one_…` is expected to fail.

| Not built | Why |
| --- | --- |
| The replica waits for the group's word | Idle keys do that, and do not expire while their leader is busy. Every paid cart would then stay for as long as the load did. |
| A stamp in the seal's marker | The marker names no state, and so no lifetime. The group's time also lags the replicas'. |

## Closed
A sealed key goes only once its group has logged that. An open key whose expiry a recovery interrupts expires if it is still frozen, and otherwise gets a seal with no note. `a_sealed_key_expires_only_once_…` and `a_recovery_reopens_no_key_whose_leader_…` replace the two expected failures. [The design](../no-single-clock.md) has the rule and the attacks on it.
