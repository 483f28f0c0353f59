# 480. Sure time counts late packets

**This is open.**

## How it showed
A replica's sure time, by which the quiet time before `becalm resolve` is measured, can run fast although only one clock is wrong. In a scripted test it gained 119.75 s in 60 s. In another it gained 60 s in no time.
It takes a fast clock and delayed packets together. It was found by asking what an expiry may rely on.

## Cause
Each step is the lesser of the advances of the replica's clock and one peer's. If the replica's own clock is the fast one, that is the peer's advance between two readings, however long ago those were taken.
So a backlog of packets counts time from before a wait began, and a backlog from one peer counts again what the other has already counted.

## Why it is open
A fix and its two tests are on the branch `expiry2`. They use the readings that heartbeats already echo, and leave a wait at most 3 s short. They have not been simulated, or tried on real processes.
