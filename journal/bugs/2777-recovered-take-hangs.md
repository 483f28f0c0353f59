# 2777. After a forced recovery, a take hung while `status` passed

**Found** by an independent test, first in [a record under load](../testers-0.7.0.md).

**Seen.** One shard of two was recovered from a replica that knew only the start of a take, whose checkout had been declined. 75 s after `resume`, the checkout got 504 and its item had no unit for sale. It lasted until the group's leader changed.

**Cause.** A counter drops a take that its watermark has passed, so the step can only give up. But a step that had once met a held shard never gave up.

**Fix.** It waits on only while some shard that has yet to answer is held, by that shard's last word. It then has one more period to be answered in, and gives up as any step does. A take that cannot give up is suspended, and no watermark turns that away.

**Test.** `a_take_that_a_watermark_has_passed_gives_up_once_the_shard_that_kept_it_waiting_is_resumed`.

**Not done.** A counter still does not answer such a take, so the step ends some seconds after `resume`, and not at once.
