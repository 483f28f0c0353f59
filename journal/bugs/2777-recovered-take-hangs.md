# 2777. After a forced recovery, a take hangs while `status` passes

An independent test found it, first in [a record under load](../testers-0.7.0.md), and **it is open.** No fix has been tried.

**Seen.** One shard of two was recovered from a replica that knew only the start of a take, whose checkout had been declined. 75 s after `resume`, the checkout got 504 and its item had no unit for sale. `status` passed, and `cancel` refused. It lasts until the group's leader changes.

**Cause.** By reading, the shard that was not held drops the repeated take unanswered, since it is below a watermark. The step would give up, but its `has_met_a_hold` is never cleared.

**Direction.** Clear that once the shard is resumed, have a counter answer a spent take, and let `status` fail for a workflow that stays at one step.

**Test.** [`recovered_take_hangs_and…`](../../verify/bugs/recoveries/recovered_take_hangs_and_status_passes.py) is expected to fail. It showed in three runs of four.
