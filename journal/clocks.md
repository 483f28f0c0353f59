# Timing a call when clocks are wrong

**The problem.** A call must not be retried after its service has forgotten the key, or it may take effect twice. And it
must not be given up early, or a payment is stranded until an operator settles it. Any one clock of a shard may be wrong in
any way: set ahead or back, slow, or stopped while its machine is suspended.

## Two designs that failed
**The leader's wall clock.** The start was logged as the leader's time, and whoever led later subtracted that from its own.
A clock five hours fast at the start gave five hours too many of retries. Scripted with `retry for` 100 s, retries were
still going on after 188 to 218 s. The same mistake the other way gave up a call after 39 s.

**Every replica's clock, and the oldest age.** Each clock was compared with itself, so a steady error cancelled. A leader
that had inherited a call took the oldest age, and the leader that began it trusted its own clock, which we thought of as
monotonic and therefore right. Both halves were wrong:

- A monotonic clock can be slow or stand still. A leader that was suspended for 300 s called again on waking, long after
  its successor had charged.
- "The oldest" lets one fast clock decide. On real machines, a leader's clock set 30 hours ahead left 17 checkouts unknown,
  13 of them charged. Mending the clock did not help, since no clock is allowed to go back.

## What is built
Each clock still gives its own age for a call. Any two include a right one, so the true age is at most the second lowest and
at least the second highest. A retry is sent only if the second lowest is below `retry for`.

That holds only for readings that are fresh, and a leader cannot judge freshness by its own clock. So each retry waits for a
*round*: the question that a leader already asks before it answers a read, whose answers now carry the time. A leader that
has been deposed gets no answers, and so sends nothing. A first attempt needs no round if a peer's packet has just committed
it, since that tells the time too. In the simulator, whose disks vary widely, three in four are like that.

At first no first attempt waited, "because no other can have been made". That was wrong. A leader whose own sync was the last
thing that the commit needed could sleep through it, and on waking repeat a call that its successor had made long before. It
showed in one seed of about 100,000 (shop, 124,473), after the change had passed its tests and an independent audit.

| Option | Why not |
| --- | --- |
| Use the readings in the last heartbeats | A leader that wakes with a stopped clock takes its stale readings for new. |
| Ignore steps of the wall clock, and use only the monotonic one | A virtual machine that is suspended then misses the time, and so does a whole shard on one host. |
| Assume that right clocks agree, and take their median | The start is then hours off if it is noted while one replica is away and another clock is wrong. It also loses what we had: that all clocks may be steadily wrong, or all be set back at a restart. |
| One logged clock for the shard, with an offset for each replica that is corrected whenever two outvote it | It heals itself, and may suit timers later. But a jump that comes *before* a call, while a replica is away, cannot be corrected and blocks that call. Comparing each clock with itself does not have that fault. |

Four details were each needed by a scripted case:

- **A replica that is away at the start** is given its last reading plus the time that has surely passed, by the lesser of
  the other two. Before, it was compared with the earliest of the others, which lets one clock that is behind spoil two ages.
- **Giving up is not final.** It is only what the clocks say now, so a call goes on when a third replica comes back to outvote
  a wrong one.
- **A leader whose clock has all but stopped steps down,** when both peers' heartbeats show that. Its timers do not fire, so
  it would never retry, and its own entries would keep the others from standing for election.
- **A call's start is noted again if it looks old before it has been sent.** A leader that wakes with a stopped clock, and has
  kept its lead because a second replica is away, notes it by stale readings. Every packet carries its sender's clock, so
  those that commit the note show that. The simulator found this in one of 30,000 seeds. Asking for a round with each note
  would have done too, at two more packets for each batch of checkouts.

Putting the clock in every packet brought a bug of its own. A node also sends packets to itself, and took those for a peer's, so it
moved its *own* reading on by the time since the last of them. A call's start was then noted seconds too late, and with one slow clock
beside it, the call was retried too long. Two seeds of 100,000 showed that as a double charge.

On one machine all clocks are wrong together. So while workflows are under way a replica logs its clock once a second, and
after a restart goes on from there if the host's is behind.

## Without estimates
The design above filled its gaps with estimates, and each had a bug. A clock that was not known at the start was compared with the earliest of
the others, so one clock that was behind spoiled two ages (D8). A replaced disk forgets how far its clock had been held forward, so two
replacements made an expired call young (D9). And "heard lately" went by the leader's own clock, so a jump made both peers look absent, and a young
call was reported as expired until the second of them spoke (D10).

The rule now has no estimate in it. **A call's start on a clock is the last reading that the replica really gave, with its life.** However old
that reading is, a right clock then gives too high an age and never too low a one, which is the only thing that safety needs. A clock with no
such reading gives no age. When a round has bounded the age by two clocks, any other clock that gives none, or far too high a one, has its start
logged again as its reading less that bound. So a call keeps its age while every disk is replaced in turn. A peer is out of reach after five
*heartbeats* without a word, which no jump can use up.

- **The reading must be from before the round was asked for.** The first draft used the latest. The attack on paper suspended the leader between a
  peer's answer and its own reading of it: the bound was then 30 hours old and the third clock's reading new, and two clocks called an expired call
  young for good.
- **Heartbeats pass readings on,** so that a leader which has just restarted has one for a replica that is away.
- **A replica that has lost its disk is timed by its host's clock,** which is each reading less its lead. That is right whenever the clock is. It took three tries. Forced
  recovery first believed the founder's clock alone, and an independent reading charged twice with one that was five hours fast. Then the founder and one peer had to agree,
  for that process only; a second reading broke that with a lead that was lost with a disk, and showed that every later leader left the calls to an operator. The present
  rule has no special case for a founder.
- **A lead is saved by the start that finds it.** It used to be saved only while a workflow ran. So a clock that had been ahead, and was corrected in a quiet
  time, went back to its last saved reading at the next restart. The same reading found this (`corrected_clocks.rs`).

**The price is D8.** If only two clocks saw a call begin, and one of those then goes wrong or loses its disk before the third has been corrected,
nothing can show that the call is young. It waits, and `status` reports it. The old estimate went on in that case, and was right more often than not,
but the same observations fit a leader whose clock stood still, where a retry charges twice. The simulator's rule against stranded calls
now exempts that case, and [a little more](test-changes.md); 14 of 5,000 seeds of `shop` failed without the exemption, before readings were passed on.

## Certificates while a replica is away
Of two clocks the later counts, or one that is slow would let an expired certificate pass. So a leader whose clock was fast failed every call over HTTPS while a replica was away, even if it had been outvoted until then.

Now each heartbeat at which three clocks are reachable notes how far this one is ahead of their median (`clocks/outvoted.rs`). With only two, that much is taken off this one's reading, and the later still counts.

| Danger | What prevents it |
| --- | --- |
| The remaining peer's clock goes back | The lead is remembered, and not merely whose clock was wrong. The corrected clock is then the later. |
| After a pause, old readings make this clock look fast | The least of ten comparisons counts, and a silent peer is reachable for only five. |
| An operator sets the fast clock right | A clock that is set back by a second or more voids the comparisons. |

The lead is not stored, so a restart forgets it. Nor can anything tell which of two clocks has leapt while the third is away. In both cases calls wait, as before.
The tests show the time at which certificates are checked, and make no call. One older test [had to change](test-changes.md#with-the-fixes-of-1720-and-k85). The last two dangers have only unit tests.

## What cannot be done
With one replica away and the other two in disagreement, nothing can tell "this clock jumped a day" from "we were both
suspended for a day, and that clock stood still". Retries then wait for the third replica, and `status` says that they have
stopped. At first it said nothing, and the simulator found calls that were neither retried nor reported in 4 of 4,000 seeds.

A process that is paused between deciding to send and sending cannot take it back. Time during which every node is down can
only be told by a wall clock. Both are among [the assumptions](../docs/guarantees.md#assumptions).
