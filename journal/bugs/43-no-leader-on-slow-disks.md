# 43. No leader was elected while syncs took 0.6 s

## How it showed
Every disk of the Checkout shard took 0.62 s for each sync, and checkouts were still confirmed. After one restart of the leader, terms rose and none was confirmed until the disks recovered.

## Cause
An election waits for the candidate's sync and then for a voter's, and each may first wait for a sync that has begun. The timeouts were fixed at 0.8 to 1.2 s.
A leader that did win stepped down, because the responses to its heartbeats waited for the followers' disks too.

## Fix
1. Each term that passes without a working leader lengthens the next election's timeout, up to 16 times (`consensus/backoff.rs`). It is short again once an entry of the current term is applied.
2. A response to a heartbeat is sent at once. Votes and appends still wait for the disk.
3. A disk counts as hanging when a sync has taken a second more than *twice the last one*, and no longer after a fixed second. So a steadily slow disk goes on with Raft's timers.

A review on paper found two flaws in the first design. A follower whose disk hangs would have kept in place a leader that can commit nothing, so such a follower still falls silent.
And with no cap, an outage could have outlasted its cause by minutes.

## Test
`a_leader_is_elected_and_stays_however_slow_every_sync_is` (0.35 to 3 s) and `a_leader_keeps_its_place_while_only_its_followers_are_slow`, in `node/tests/protocols/troubled_disks.rs`, fail without the fix.
`followers_whose_disks_hang_do_not_keep_a_leader_in_place` and `elections_are_quick_again_once_one_has_succeeded` guard what it might have broken.

## Cost
After several elections have failed in a row, the next may begin up to 19 s later. A disk that was slow and then hangs is noticed later than one that was prompt.
Syncs of much over 3 s can still keep a shard without a leader, but no checkout could be answered in time at that speed.

## Review
An independent review of the code found two bugs that the third part of the fix had caused. Each has a test in `troubled_disks.rs` that failed, passes with the old fixed second, and passes now.

- **A leader whose syncs took over a second kept its place, if its peers' took 60 ms.** All were *slow*, equals never trade places, and it no longer counted as hanging. Heartbeats now say how long the last sync was waited for.
  A leader that waits over a second gives way to a peer that waits less than a quarter as long, once that has been so for a second
  (`a_leader_whose_syncs_take_over_a_second_gives_way_to_peers_that_are_only_a_little_slow`). `a_leader_keeps_its_place_under_load_among_disks_that_are_about_as_slow` guards the other side.
- **A hang of a minute excused two minutes of the next.** Meanwhile a follower kept in place a leader that could commit nothing. A wait now counts only up to the time at which it was taken for a hang
  (`a_follower_whose_disk_hangs_again_after_a_long_hang_soon_falls_silent`).

The first adds a field to heartbeats.

The check of the promises then found that the fix was slow. With every sync at 0.62 s and checkouts coming, elections took 17 and 27 s, since each failed term adds only one timeout. A member now also allows for
four of its own syncs from the first term. In `an_election_on_busy_slow_disks_allows_for_them_from_its_first_term`, which failed before, elections take 3.5 to 5.4 s where they took 6.6 to 10.5.
With syncs of 1.2 s they take 9 to 11 s, where they took 25 to 42.
Someone else read that change, and found no flaw: it only skips ticks while no leader is known, and the old bound on the timeout still holds. They wrote no test of it.

## Refusals after the election
A leader was now elected. But in `sick-disks` with seed 20013, five of ten new checkouts were then refused with 503 three times running.

**Cause.** The nodes' metrics were read four times a second in six runs. In five, no leader was full or overloaded, and in all the gateways queued requests though the leader granted all its credits.
A caller that hears nothing for 100 ms cuts its window to 32 credits, which is four workflows, until the next packet comes. A repeat of an answered workflow is answered only after the next commit,
and the leader said nothing meanwhile. So four repeats filled the window, and new requests expired unsent after 0.9 s. An election leaves clients with much to repeat.

**Fix.** While an entry has waited a whole tick for its commit, a leader answers each request at once with a packet that has only a header. That acknowledges nothing, and a leader whose disk hangs does not send it.

**Test.** `repeats_that_wait_for_slow_commits_keep_no_new_workflow_out` had 4 refusals with syncs of 620 ms, and 97 with 950 ms. It now has none.
On real processes, of about 600 checkouts sent in the 8 s after the election, 9 to 184 were refused in each of six runs before the fix, and none in any of sixteen after it. Four of those sixteen had seed 20013.
The check's own ten checkouts got through in all 22 runs, so it is those counts that show the difference.

**Cost.** One short packet for each caller and iteration, while commits take over 100 ms.

At this speed a checkout takes about 6 s, and those in flight come to nearly all of the 4 MiB that such a node has for them. In one run before the fix, after an election of 9 s, they passed it, and the leader was
full for 2 s. That is a refusal for want of memory, which `status` reports. The runs after the fix came as near as 3.8 MiB, so it can happen again.

Someone else read the code that sends that packet, and found no flaw. They wrote no test of it.
