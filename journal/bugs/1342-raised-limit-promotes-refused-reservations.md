# 1342: after a `limit` was raised, facts appeared whose workflows had been told `full`

**Found by** independent testing of edits, as `edits/raised_limit_stores_refused_merges`.

**How it showed.** Workflows raced for the last places of a set while one replica was paused, and got 413. After `limit 4` became `limit 8`, a third of those bookings appeared.

**Cause.** A refused reservation may stay at a minority, and anti-entropy spreads it. It was never promoted only because a full key stayed full. A replica judged that by the limit that it served at the time.

**Fix.** A workflow journals the limit with its merge, and each request for a reservation or a promotion names it. A key has separate reservations for each limit, and one is promoted only while a majority is not full under its own.
A claim follows a committed grant, so it is now forced into a key that has no room, whether or not the replica still counts its reservation. Reservations of earlier releases name no limit, and are void in the same way.

**Wrong guesses.** To store the replica's limit, or the leader's, is not enough: during a rollout, one that serves the higher can grant what others then refuse. `verify/models/raised_limit.rs` finds both. The workflow's version would do, but an edit of a limit need not change that.

**Tests.** The model, and two tests in `protocols/edited_states.rs`. Without the fix, the key read `abcdpaid` after `paid` had been told `full`.

**Cost.** Two or three bytes of journal for each such merge. Workflows that hold a grant while the limit is raised, or while this release is installed, can take a key past its limit by those places.
