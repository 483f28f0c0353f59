# 2100: a disk that stalled now and then put a split off for minutes

**Found** by running `one_shard_grows_to_four_…` and `three_machines_grow_to_six_…` with slow syncs, after both had failed on a busy machine.

**Seen.** With syncs of 40 to 60 ms, and a stall of 2.5 to 4 s in every 9 to 15, `scale` did not end within the tests' four minutes. No promise was broken. One split made over 17 rounds of copying, most of 1 to 2 s, before its sources voted.

**Cause.** The sources vote after a quick round, and each round allows a fifth more, so that a slow disk cannot put that off for ever. But the count began again whenever a replica lagged, as each does in a stall. It is the same in 0.5.0.

**Fix.** The planner counts the slow rounds of a recut by itself, and begins again only after an attempt.

**Test.** `a_slow_disk_that_also_stalls_now_and_then_…`. With the old count its allowance never passes 1.2 times the first, so they would never vote. On such disks a step still takes about 40 s, nearly all of it in syncs that follow one another.
