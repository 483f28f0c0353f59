# 296. A forced recovery that begins twice left every call in flight to an operator

No answer was wrong.

## How it showed
The last search of fresh seeds found it, in one of 40,000 seeds of Quillmart, 38034597. Two replicas lost their anchors, and the third kept running. After the forced recovery, a call was halted as if no replica had been intact. It has not been seen on real nodes.

## Cause
The founder noted that the survivor was intact, and asked its peers to stop. The survivor did. Then the other peer's heartbeat, for a moment, did not name the founder's offer, and the founder dropped its intent.
When the command was repeated, the survivor had stopped, and so no longer counted as intact. The operator must then resolve each call, as in [bug 237](237-workflows-left-to-an-operator.md).

## Fix
A founder that waits remembers that a peer was intact, until it begins an incarnation or any peer restarts. An operator's decision needs every replica's log, and a replica that waits logs nothing, so the survivor can have missed none meanwhile.
A founder that runs remembers nothing, and a second founder still takes the survivor for an old copy.

## Test
`a_survivor_is_still_intact_when_its_founder_begins_again`, in `protocols/interrupted_recovery.rs`, failed before. So did the seeds 211 of Quillmart and 4149 of the shop.

## Cost
One flag in memory.

## Outcome
The flag and that test are gone, since [no survivor is trusted](../assuming-the-worst.md) any more.
