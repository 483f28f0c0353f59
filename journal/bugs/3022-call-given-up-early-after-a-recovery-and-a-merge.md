# 3022. A call is given up early after a forced recovery and a merge

The simulator found it, with the theme that recovers one shard before a merge, and **it is open.** No answer was wrong.

**Seen.** "No call is abandoned: … is given up while it is young." It showed in one of 1,200 runs of that theme's seeds over twenty programs, and in none of 600 of Quillmart. At 886ac5ce:

    cargo run -p becalm-sim-tests --example simulate -- going_on --seed 815 --recut --keep 0,1,2,3,4,13,15,17,25,37,43,45,64,168,170

A shard loses its anchors and is founded again. A call with `retry for 15 seconds` begins 0.12 s after its new leader's election, while its service is down. The shard is merged with its neighbour 2.8 s later.
About 10 s after the call began, its leader shows it as no longer retried, so it waits for an operator. The seed passes without the loss of the anchors (fault 170).

**Cause.** It was not traced, and may be the oracle's. The call may have begun before its leader had readings of the other clocks, while the oracle counts any packet from a peer as a reading. Or the merge may have lost or mismatched them. One clock had been wrong earlier in the run, and was right again by then.

**Test.** None. The seed depends on timing.
