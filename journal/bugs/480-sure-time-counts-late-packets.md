# 480. Sure time counted late packets

## How it showed
A replica's sure time, by which the quiet time before `becalm resolve` is measured, could run fast although only one clock was wrong. In a scripted test it gained 119.75 s in 60 s. In another it gained 60 s in no time.

## Cause
Each step was the lesser of the advances of the replica's clock and one peer's. If the replica's own clock is the fast one, that is the peer's advance between two readings, however long ago those were taken.
So a backlog of packets counted time from before a wait began, and a backlog from one peer counted again what the other had already counted.

We found it by asking what an expiry may rely on. It takes a fast clock and delayed packets together.

## Fix
Heartbeats already carry the last reading that the sender has of the receiver's clock. A step now begins only where the same peer's last one ended, or at a reading that this echo shows to be later than the last step.
And it ends only at a reading that is later than all but the last six steps.

## Test
The last two tests of `node/tests/protocols/sure_time.rs`, which failed before.

## Cost
No message and no stored byte. The count stands still if no peer hears the replica, and loses up to three heartbeats at a start or a change of peer. A wait can still be 3 s short: see [the entry on expiry](../expiry.md#sure-time).
