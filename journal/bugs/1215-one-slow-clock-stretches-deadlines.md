# 1215: a leader's slow clock stretches every deadline of its group

**Open.** It was found by independent testing of the core. [Its test](../../verify/bugs/core/one_slow_clock_stretches_deadlines.py) is expected to fail.

**How bad.** Late, and never wrong. Takes stay held for that much longer, and `status` passes. It takes one clock that runs slow, which the guarantees allow: "one clock in a shard may be wrong in any way".

**Promise.** P156: "A wait ends about 5 s after its deadline". Only a change of leader, a split or a merge may add to that. By the code, answers and ordered values expire late in the same way (P114).

**Seen.** With the leader's clock at 0.6 times the rate, waits of 40 s ended 33 s late, in 2 of 2 runs. The control's were 4.1 s late. With a follower's clock at 0.6 or 0.8, they were at most 5.5 s late.

**Cause.** `SureTime::handle_reading` (`crates/runtime/node/src/clocks/sure_time.rs:70`) adds the lesser of its own clock's advance and one peer's, so the count never outruns the node's own clock. `Elapsed::now` (`leader/expiry/elapsed.rs:51`) uses only the leader's count, and that leader keeps the lead.

**Direction.** Count the lesser of two peers' advances too, since one of any two clocks is right. Or have a leader whose clock is slower than both peers' hand over.
