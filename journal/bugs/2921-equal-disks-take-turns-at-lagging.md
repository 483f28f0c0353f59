# 2921. Equally slow disks take turns at being judged to lag

A scripted test found it, when a heartbeat grew by one byte. No answer was wrong.

**Seen.** With syncs of 1.5 s on every replica, the leader gave up its group after nearly three minutes. `a_leader_is_elected_and_stays_however_slow_every_sync_is` had passed only by the phase of its syncs.

**Cause.** The leader was spared for its lag, and a slow peer counts as fitter than that. By our reading, an echo through a log with nothing to sync is answered at once, so an idle disk seems quick, and one long sync elsewhere fills five spans.

**Fix.** A replica whose last sync took 500 ms, or whose backlog lasts, tells its peers that it is behind. Work moves only to a peer that is not.

**Test.** `no_replica_is_spared_among_equal_disks_whatever_their_phases`.

**Cost.** Among disks that all take over 500 ms, the slowest keeps its groups. Witnesses could not tell those apart anyway.

**A wrong guess:** that no slow peer should take work. See [ends.md](../ends.md).
