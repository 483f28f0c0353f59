# 2773. A returning replica loads all that has expired

An independent test found it, and **it is open.** No fix has been tried.

**Seen.** A replica was away while 360 MB of answers expired, and then needed a snapshot. With a `memory` of 32 MiB it peaked at 394 to 550 MiB, in three runs. By reading, one that is killed for that meets the same chunk at each start.

**Cause.** The leader ends a chunk by its own bytes, and an expired answer is only a marker there. `UndoState::store` copies all of the follower's answers in that range into undo records at once.

**Direction.** Let the follower say how far it can go, or take a chunk in steps.

**Test.** [`returning_replica_loads_all…`](../../verify/bugs/storage/returning_replica_loads_all_that_has_expired.py) is expected to fail.
