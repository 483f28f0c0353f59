# 296. A forced recovery that begins twice leaves every call in flight to an operator

**This is open.** No answer is wrong.

## How it showed
The last search of fresh seeds found it, in one of 40,000 seeds of Quillmart, 38034597. Two replicas lost their anchors, and the third kept running. After the forced recovery, a call was halted as if no replica had been intact. It has not been seen on real nodes.

## Cause
The founder noted that the survivor was intact, and asked its peers to stop. The survivor did. Then the other peer's heartbeat, for a moment, did not name the founder's offer, and the founder dropped its intent.
When the command was repeated, the survivor had stopped, and so no longer counted as intact. The operator must then resolve each call, as in [bug 237](237-workflows-left-to-an-operator.md).

## What could be done
No fix has been tried, as it was found last. A survivor that is still stopped for this founder's earlier intent has missed nothing since, so the founder could go on counting it. A mistake there would bring back [bug 131](131-forced-recovery-forgets-a-resolve.md).

## Test
`a_survivor_is_still_intact_when_its_founder_begins_again`, is expected to fail, both in `sim-tests/tests/examples.rs`, which has the seed, and in `protocols/interrupted_recovery.rs`, which scripts the schedule. The seed can stop showing it when checkpoints move.
