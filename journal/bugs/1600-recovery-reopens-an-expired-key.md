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

Independent testing of the fix found that a sealed key that had expired comes back too, until it expires again (`recoveries/recovery_brings_back_an_expired_sealed_key`). Its replicas let it go without telling the group. A stamp in the group's marker of the seal would show that it is due. That has not been tried.
