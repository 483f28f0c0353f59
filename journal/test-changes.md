# Changes to the fault tests

When a fault test fails, the system is fixed. If the test itself is wrong, it is replaced by one as strict, and someone
who did not write the change checks that. These are the verdicts of a reviewer who wrote none of it, from `git log -p`
of the simulator, the fault tests, the load generator's checker and the audit, up to 97f8bf9.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| 1. A merge into a full key may wait for a stranded replica (fed5e52) | Yes | **No.** It has been narrowed. |
| 2. A counter's deliveries no longer stop at the largest `Int` (d1cd2fe) | Yes | Yes |
| 3. Each known value is compared once (3773c9f) | No, only slow | The same |
| 4. Random programs fault while holding (f2a0457) | Its programs were too weak | Yes |
| 5. Escrow's allowance for lent units (9e68b09) | No | **No**, but 114b06d took all of it out again |

## 1. Full keys
"Requests finish" demanded an answer with one replica of each shard cut off. The design says `full` only when all three
are full, since a late copy could land on the third. Both cannot hold, so the test was wrong. But its replacement let a
client wait for the stranded replica in cases that the design does not need:

- **any** request, even a read of another key, while some workflow anywhere was merging into a key that might be full;
- a merge of a slot that had been acknowledged already, which a majority can always settle;
- a key whose own shard had no replica stranded;
- a 503 or 504 in the middle of the storm, whatever had caused it.

A hang in any of those would have passed, if it ended when the replica came back. `world/limits.rs` now excuses, after
the storm only: a merge of an unacknowledged slot into a key that has been sent more slots than its limit and has a
replica stranded; a request whose own workflow is at such a merge; one that needs a key which that workflow has set out
to seal; and one for a shard that is at its limit of workflows with such a one among them. Each must still finish once
the replica is back.

The wide rule had hidden nothing that these runs show: 5,000 seeds of Quillmart (357 use the excuse), 2,000 of oddments
(105) and 1,000 of the random program that raised the matter (129) all pass. Some slack is left, since the world counts
the slots that were *sent* and not those that landed. The narrower rule is the reviewer's own work.

## 2. Counters
The oracle and the reference both capped the sum of deliveries *before* subtracting takes. So a counter that had been
given the largest `Int` and had it all taken would ignore every later delivery. That contradicts the language ("the
units neither taken nor held") and the runtime's interface, which from its first commit caps only the count that is
shown. Below the cap, nothing changed. Above it, both bounds moved to the exact sum, which allows the takes that were
wrongly forbidden and forbids a `short` that was wrongly allowed. The commit also adds a check, "every key that is short
is named".

## 3. Known values
`known` has two uses, and each asks whether some value was known before a moment. Keeping the earliest moment of each
distinct value gives the same verdict on every history. Only the example in a failure's message can differ.

## 4. Rare paths
What failed was the test's demand on its own coverage, not a promise, and the demand was kept word for word. The new
step draws from the dice, though, so the programs changed, and that could have hidden a failure. It did not: with the
old generator the same 16 programs and 5 seeds pass, and never release a hold on a fault. With the new they do, 28 times.

## The rest
- **Stricter:** `busy` from a seal needs a rival that got its cut, on a key not yet seen sealed (fed5e52). A shard is
  excused from settling only for its own waiting workflows, and data and anchor are rolled back together (d1cd2fe). A
  partition drops all traffic between two nodes, not one port's (3b58149).
- **Different schedules:** eff26ee redraws every seed's faults, and in a third of the seeds keeps them under 300 ms.
  With it undone, 5,000 seeds of Quillmart pass too. d1cd2fe lets a storm be as short as 0.4 s, where it was 1 s; that
  was not run the old way.
- **Done by the rule:** d4c999b made the simulator's last reads fail with 503, and a271473 changed the gateway.
- **Untouched since they were written:** the load generator's `check/`, and every limit, rate and seed in
  `crates/cli/tests/faults.rs`. Its partition tests used to pass with a printed `SKIPPED` where there was no root or
  nftables. They are now marked `#[ignore]`, and `.ci/run` runs every ignored test.

## A second review, at 7c0ab13
Two rules had been seen only by their authors. These are the verdicts of a second reviewer, who wrote neither, and who
changed neither: the narrower versions below were tried on the side.

### `may_hold` in `audit/timing.py`: wider than the contract
It never excuses a request for a checkout of another cart, or for one that was only ever refused. But it excuses four
things that the contract does not:

1. A checkout with no final answer, for any length of time, if *any* gateway was down or at one end of a cut in the last
   10 s, even one that the checkout never used. Most faults do that, so the 10 s limit is tested mainly by `no_stock`.
2. Each retry starts the 10 s again, even once a call to the provider has shown that the checkout began earlier.
3. While a checkout shard lacks a majority, a checkout that was answered minutes ago, if a checkout node was failing at
   about that time. The comment speaks of a quiet spell, but the code does not look for one since.
4. A checkout that began when the write was already more than 1 s late.

It also treats one checkout shard's lost majority as every shard's, which cannot be helped from outside.

The slack hid nothing in the four runs of the last check. `may_hold` excused 2,470 slow or failed requests in them, and a
version with those four gaps closed excuses every one of them too.

### `world/limits.rs`: the right shape, but not quite that narrow
It applies only after the storm, only with a replica of that key's own shard stranded, and the request must still finish
later. But "new fact, full key" is judged loosely:

1. A key counts as full once more slots than its limit were *sent*, even if they were refused and never landed.
2. A merge into a key that is already *sealed* is excused, though a majority can say `sealed`.
3. A slot that a read has shown still counts as new, though it is on a majority.
4. A workflow counts as freezing a key for ever, even after its seal was refused, released or committed.
5. A shard at its limit of workflows is excused if *one* is stuck, though the others might finish and make room.

With 2, 3 and 4 closed, `crates/sim-tests/tests/examples.rs` passes, with its 1,000 seeds of Quillmart. 1 and 5 were not
tried: the first needs to know what each replica holds.

### Both have been narrowed
By someone other than that reviewer. Each now excuses a subset of what it did; no limit, workload or seed was touched.

- **`may_hold`**, all four gaps. Only a fault of a gateway that the checkout used counts. Once the provider has been called,
  a retry no longer restarts the 10 s. An answered checkout is not excused after 5 calm seconds. A checkout that began over
  1 s after the write excuses nothing. One `audit/run` (seed 1, 764,896 attempts) had no finding of either kind.
- **`world/limits.rs`**, gaps 2 to 5, and part of 1: a slot that was answered `full` no longer counts towards the limit, but
  one whose merge is unanswered does, since it may have landed. For 5, the stuck and those at thresholds must fill the shard
  by themselves. 10,000 seeds of Quillmart (710 use the excuse) and 4,000 of oddments (224) pass.

## A random program whose service could never answer
`becalm fuzz` failed on program 7066 with "a service can answer". Its only answer was `{ } if it != { }`, which no response
fits, so the simulator was right to say so, and the fault was the generator's. It no longer puts that condition on a type with
one value. It draws the same dice, so programs are otherwise as they were; the simulator's check is unchanged.

## A third review, from 44db581 to b6b382b
By a reviewer who wrote none of these changes, from their diffs.

| Change | As strict as before? |
| --- | --- |
| `may_hold`, with `history.py` | **Yes, stricter.** Each branch that excuses implies the old one: `late` is never after the answer, and a failing gateway that the checkout used is a failing gateway. Judged by reading; the audit was not run again. |
| `world/limits.rs` | **Yes, stricter.** Each new condition implies the old one. The one new source of slots is reads, and those show nothing unsent, since no rule may feed a state with a limit. |
| The generator (program 7066) | **Yes.** The program was wrong, not the check, which is untouched. The same dice are drawn, and only a condition that no value can meet is left out. |
| The simulator's `oversleep`, `large_bytes`, and phrases in a service's responses | **Yes.** They only add, and no earlier draw moves. But `oversleep` changes the course of up to a fifth of the seeds, so `tests/examples.rs` was run without it too, and passes. |
| The `packets` fuzz target | **Stricter:** its four excused panics are gone. |
| Unit tests of `http/queue.rs` | **No.** Both losses are restored, and pass. |
| The load generator | **Yes**, with the remarks below. |

**The queue.** When the window shrank to 512, `requests_that_hang_do_not_hold_up_others` had its load lowered from 30 a
millisecond to 10, and then 19, to fit. That is changing a test's workload for the system's sake. The window has since
grown again, and the test is back at 30. The test of a 2.5-fold overload had also stopped counting its refusals.

**The load generator.** Its `check/` is untouched, as are the mix, the ids' text, duplicates, and the timing and number of
retries. Latency still runs from the scheduled time. `--obedient` and `--then-flash` are off by default, and a run with
`--obedient` is not the standard traffic. The partition tests' demand for a 503 can no longer be met by an attempt that
never left. Three changes do help the figures, for any service: a busy thread naps for up to 250 µs instead of waiting on
its sockets, which spares the service a wake-up for each reply and sends arrivals in small bunches; threads are pinned; and
more connections are opened during warm-up. **Rates from before and after 04400a0 are not comparable.**

**The runtime's changes were read as well**, and one bug was found. A gateway's time limit began when a request left the
HTTP queue, which now serves in order for longer. In the queue's own model, with 100,000 requests a second that all hang,
some waited 316 ms before their 1.8 s began, against a promised 2 s. The wait now comes off the limit.

## A hand-run fault with hubs
[The test](hubs.md#wrong-guesses) cut off `cart-1` to `cart-8`, failed, and was replaced by one that cuts off `cart-1` and
`cart-10` to `cart-16`. This is the verdict of the independent checker, who started the same 24 cart nodes and read their shards
from their connections.

- **The first test was wrong, and its refusals right.** `cart-2`, `cart-5` and `cart-12` are one shard, so it had no majority,
  and the contract demands 503 there. That shard has an eighth of the carts, which fits the 11% refused. Another shard lost nothing.
- **The replacement is as strict.** It cuts off as many nodes, exactly one from each of the eight shards, which is the most under
  which every add must go on.
- **Not verified:** neither run's record was kept. That the refusals were all of that shard, and that nothing else differed, are
  the author's word. The table says ten shards, and the nodes named cover eight.

So that it no longer rests on a run by hand, `audit/run --hubs 3` now has this fault (`hubs_cut_off`), and also takes away a
majority. It finds the shards for itself.

## A fourth review, from fbb993e to f6c77e3
By a reviewer who wrote none of these changes. No test was deleted.

### Five judgements that were changed after a seed of [the sequels](sequels.md) failed
The first and the last two were undone, and their seeds failed again. Those traces, and the third's, bear the authors out.
Four have been narrowed, which is the reviewer's own work. The simulator's tests pass with them all, so the slack had
hidden nothing that those runs show.

| Change | Was the old one wrong? | Was the new one as strict? |
| --- | --- | --- |
| A step planned before another version redid the last (shop 3717, at eed74fe) | Yes. The commit was planned and never sent. | **No.** It excused all of that process's later steps. One that was carried out is now judged. |
| A stranded leader's traces do not count for limits (oddments 4545) | By reading, yes. **The failure was not reproduced**, at eed74fe or in 8,000 seeds since. | **No.** A merge that no successor took up stayed excused. A leader in reach must now be at it. |
| A restored machine's second end of a step is dropped (ledger 4081) | Yes. The read was made before the snapshot. | Yes. If the log takes another outcome, that still fails, and only the log's can reach a client. |
| Stranding needs two sound clocks in reach (shop 1052) | Yes. A clock jumped 30 hours, and then a replica was cut off. | **No.** A jump of a second, at any time, excused any call. A call may now be early only by the jumps, and only if it began in the storm. |
| A machine resumed with its memory hears only witnesses (shop 6745) | Yes, in general. | **No.** It was shielded for 450 ms, both ways. It now hears everyone from a witness's first packet, and by 400 ms at the latest. |

The last two limits are inherent. To two replicas, "one clock jumped" and "both were suspended, and one clock stood still" look
the same. And a majority of the resumed machine and a replica that missed a write looks just as if there had been no write. But
that needs its clock to go back too. In the simulator it leaps by over a second, so there a new probation would have done.

### The rest
| Change | As strict as before? |
| --- | --- |
| The oracle's counters, merges and `told_at` | **Stricter:** each new condition implies the old one. `full` now counts a merge's own facts, as the language does. |
| The reference takes one key at a time; `meaning.rs`, `progress.rs` | Yes. The meaning is wider on purpose, and the same answers are demanded. |
| `a_take_that_has_failed_…` | **No.** It went from every answer of a race to one. The full list is back beside it. |
| `a_call_that_a_leader_begins_on_waking_…` | The old one passed without the fix, and the new one fails. It had lost its check that the call is shown as expired, which is back. |
| The race of checkpoints and compaction, from 60 batches to 100 | Yes. With 60, every power cut passes, and only its demand that a segment be deleted fails. |
| `check_stored`'s warm-up; `a_scan_keeps_its_tables_…` | Their first versions were not kept. The warm-up's history is checked too. The second fails if retired tables are not spared. |
| `a_damaged_store_…`; `a_folder_is_refused_…` | Stricter. The second now demands the opposite for `EIO`, [on purpose](disk-trouble.md). |
| The partition tests are ignored; `check` is split | The same faults, rates and demands, and both pass. But root no longer gets them from a plain `cargo test`. |
| `shelve_after` | Yes. No draw moves, and 3,000 seeds of Quillmart pass with the usual value too. |
| `planted.rs` skips `StaleSnapshotPiece` | Yes. The bug is new, and `late.rs` plants and catches it. |
| Marks, secrets, fixtures, the generator, `stuck` as a prefix | Yes. Each follows the language or the commands. Rejected programs keep their errors, the generator its coverage, and no old test has a key that the prefix newly matches. |

## A fifth review, from 486583e to b8b9052
By the independent checker, who wrote none of these changes, from their diffs and the audit's kept records. No test was deleted.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The fourth review's four narrowings: `was_committed`, `unopposed_jumps`, `runners`, `Unaware` | Too wide | **Stricter.** Each only adds a condition to an excuse. `Unaware` drops fewer packets, one way only, and for no longer. |
| `may_rebuff` | The language changed: `limit` counts a merge's own facts | Yes. For one fact it excuses no more than before, and for several just what the new wording allows. |
| `".."` in `meaning.rs` and `costs.calm` | The language changed: that address is a fault | Yes. `"..."` still tests the escaping and reaches the call, and the fault has new tests, in both forms. |
| `flow_bytes` | Only an addition | Yes. No judgement and no draw changes. It alters the course of one seed in 36, so `tests/examples.rs` was run without it too, and passes. |
| `meddle`, and cancelled workflows | Only an addition | Yes. It follows seeds that had no sequel, and 409 is accepted only if the log has the cancellation. "Nothing is cancelled after a call" sees only calls that ended; one in flight is left to "each call takes effect once". |
| The generator | The checker now rejects counting on both sides of a race | Yes. It also avoids the one such shape that is accepted, the same delivery on each side, which only the checker's tests now have. |
| `slow_answer` | Yes. Three seconds are not late where the recorder was 1.8 s behind. | Yes. No rule changed. The other lie that moved is now planted more often. |
| Corruption spares `DATA/damaged` | Yes. A blow there was no fault at all. | Stricter: every blow lands on live data. |
| The audit's `status` rule, before its first commit | Yes. It wanted a `problem` with every failure, but a node that is down is not listed as one. All 73 findings were of that kind. | Yes, in when `status` must fail or pass. Nothing checks that it names the node that is down. |
| `damage_told` | See below | **It demands something else**, and as exactly. |

**Damaged data.** The manual said that "the first eight metrics" make `status` fail, and two rows were later put among those
eight. That was a slip: it also pushed out stuck calls, which do make it fail. The audit held `status` to those words, and failed.
The harm that it found was real, since nobody was told of a disk that had returned wrong bytes, and that was mended in the system.
Passing is right, because the manual makes a passing `status` the sign that the next replica may be touched, and a node that has
caught up is safe. So this is a fair mend, but **the written promise did get smaller after a test of it failed**: whoever watches
only the exit code, or the `problems` of `--json`, is still not told, and must watch `becalm_disk_damaged`. Only the audit tests the new line.

## Two false judgements, and a recorder that stalls
These notes are by the author of the changes. No limit, workload, seed or draw was touched, and no test was deleted.

| Change | Why the old one was wrong | What is excused now, and was not before |
| --- | --- | --- |
| The history has a resumed leader's second end of a step, as `EndedAgain` (Quillmart 235,396, 1,006,633 and 1,020,527; oddments 213,738; several keys 202,745, all at 950eb7d) | It was dropped. In all five it was `Unavailable`, so the leader rightly planned a release, which the oracle could not account for. | What that process only *plans*, after an outcome that the log does not have, as for any other leader. It still fails if the outcome was the logged one, if the plan is carried out, or if the log takes the second outcome. |
| A shard that lacks voters has no fair chance to retry a call (shop 205,821, at 950eb7d) | One replica was suspended for 38 s, and another had a bad disk and could not catch up without it. | The time until a shard was last seen with no majority that is awake and has sound disks, and with no leader awake. A suspension alone excuses nothing, as it would if it moved `fair_from`. Other shards are not excused, and nor is giving a call up while it is young. |
| The audit's recorder [asks the kernel whether a connection has ended](stalled-recorder.md) | After a stall it sent requests to a process that had been killed, and blamed the new one. | A connection that is found closed, if its gateway was down at some time since its last request began. "Down" includes paused. The request then goes on another connection, and is judged in full. Any other that is found closed counts as no answer, under *adds-go-on*, *refusal* and *hubs*. |

Each has tests that need no seed, both of what is excused and of what is not: in `oracle/runs.rs`, `world/expiry.rs` and `audit/test_recorder.py`.
The doctor has one more lie, `running_gateway_closes_a_connection`. Every planted bug is still caught, and `RetryByOwnClock`
by the same seeds of the shop's first 4,000. Of its first 5,000, 372 suspend a node, and one lacks voters later than `fair_from`.

## A sixth review, from 950eb7d to fc31b3b
By the independent checker, who wrote none of these changes. The bugs named below were planted for this review, and not kept.
Every bug in `Bug::ALL` is still caught. The changes to the audit and to the simulator's exemptions were run; most others were only read.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `cannot_be_timed` | Obsolete: a call that no two clocks can time is now reported. | **No.** A reading that was a second old excused a call at any age, so a leader that threw such readings away passed. Now such a clock is excused only by the age of its reading, and that bug fails 1 of the shop's first 4,000 seeds and 2 of 3,000 of `late_faults`. See below. |
| `watch_voters` | Yes. No leader was possible. | Yes, by reading. None of the shop's first 4,000 seeds needs it. Nor does 205,821 now, which the exemption above covers, so only its unit tests are left. |
| `EndedAgain` | Yes. The second end was dropped. | Yes. It excuses only a plan that is not carried out, and occurs in 7 of 20,000 seeds of the shop. |
| Volumes, and their theme's weight from 2 to 4 | Only too narrow | Every old fault remains. But for the shop without skew, a missing data volume fell from 8.0% of themed sequels to 5.9%, and each other theme by 7%. All volume faults together rose to 14.8%. |
| The operator founds shards, and deploys both versions | Obsolete: nodes no longer guess that they are new, or replay under other code. | Yes. Recovery is forced only where no data is missing, and no loss is excused. Parking under a build with both versions now fails. |
| The version oracle | Obsolete: the gateway names the version. | **Stricter.** A workflow must be a run of that version, and not of either. `redone_by_other_code` is gone. The other version may stop at a fault before the `once`, which none of 4,000 seeds of the shop needed. |
| A shard with a parked workflow is not settled | Yes. Parked at a threshold passed for waiting there. | **Stricter.** |
| A fault after a call; `oddments` | Obsolete: it is no longer answered. | Yes. The path that `oddments` lost, "released its holds at a fault", is demanded of `late_faults`. |
| `seeds_that_once_charged_twice` | Unchanged | With their bug put back, both fail at 950eb7d and neither does now, because the estimate that it spoiled is gone. They still have wrong clocks, and both charge twice if the lowest age is believed. |
| `refound.rs`, now `founding.rs` | Obsolete in part: the replica with the longest log founds, even without its anchor. | Yes. All four tests are kept. `what_the_last_member_missed_…` now brings the old disk back later, and its former schedule has a test that demands that nothing is lost. |
| `edits.rs`; the fingerprint's two tests | Obsolete | Yes. Three tests also edit the gateway, and demand the same answers. The fingerprint refuses more, and what only changes an event now changes the version. |
| `main.rs`: a logged response that does not fit | Obsolete: that edit is refused. | Yes, for the edits that remain. Nothing now gives a workflow a logged response that its own version cannot read. |
| `status.rs` | Obsolete: two notices became one. | As exact, but an operator is no longer told whether data is known to be lost. |
| `the_largest_cart_is_bought_with_room_to_spare` | Obsolete: a call pays beforehand. | **Looser at one step, on purpose.** It takes 1,408 bytes a line off the call's cost, and holds the whole to 80% of the budget. Every other bound, and the purchase itself, are as before. |
| The audit's `found_closed` | Yes. It blamed a new process for the old one's connection. | **No.** A pause excused a closed connection, though a paused process keeps its connections. Now only a kill does. |
| The audit's `force_recover` | Obsolete: the command asks every shard for its term. | Yes, in what it demands. But recovery while the other roles are down is no longer possible, and so not tested. |
| `prepare` in the audit, the load generator, the crash tests and the tests of real processes | Obsolete | Yes. `no_volumes` also demands a refusal first. The crash tests prepare only until a start has succeeded. |
| `mod operations` in the tests of the examples | No | It had lost its `cfg` for Linux to a new line above it. That is back, and `upgrades`, which uses it, has one too. |

**What the exemption still hides.** Of the shop's first 20,000 seeds, 129 have a reported call that is excused at any age, 11 have one that is
excused in part, and 1,385 have one that is judged in full. With no exemption, 16 of the first 10,000 fail. The oracle does not follow
readings that are passed on or starts that are corrected, so 4,000 seeds pass with either mechanism removed. Two scripted tests catch
the loss of corrections. None caught the loss of passing on, and `a_reading_of_a_replica_that_is_away_outlasts_a_rolling_restart` now does.

**A first draft of the narrower rule was wrong,** and failed seeds 233 and 1,038 of `late_faults`. It bounded a wrong clock by its jumps, which
leave out a clock that is set ahead. And it counted packets that had arrived while the leader was down as readings. A start now forgets
those, which is the one respect in which the rule can excuse more than before.

**The review's own two changes** were read by the author of the runtime, who did not write them. Both are stricter. A start does forget the readings, so clearing them is right.

## Changes after the independent reading
- A `let` before a `once` may no longer be edited. So the fingerprint's test moves `price` after the `once`, keeps every accepted edit of it, and has two more refused edits.
- For the same reason, the shop's second edit changes its event by using one more setting, and no longer by a `let` before the `once`.
- The oracle no longer lets the other version stop at a fault if the attempt reached its `once`. That is stricter.

## Changes for several groups
Two scripted tests of snapshots set the size of a chunk through the number of buckets, which no longer decides it, because all keys of one counter now share a partition.
- `a_fetch_that_is_held_up_…` sets `chunk_bytes` to 500 instead, which again gives four chunks. Its assertions are the same.
- The two tests of a stale chunk need both snapshots to be cut at one place. So the state now changes between them by ten takes, and not by new keys. The planted bug still gives a wrong count.

## A seventh review: the last two sections, lasting ids and the fuzz targets
By a reviewer who wrote none of these changes. The snapshot tests were run, with bugs planted. The rest were only read.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The fingerprint's test; the shop's second edit | Obsolete: a `let` before a `once` is covered. | Yes. Every accepted edit is kept, two more are refused, and the shop's event still changes. |
| The oracle's other version | Too wide | **Stricter.** It only adds a condition to an excuse. |
| `a_fetch_that_is_held_up_…` | Obsolete | **No.** A size of 500 gave three chunks, and not four, so the fetch was over before it was held up. See below. |
| The two tests of a stale chunk | Obsolete | Yes. The fetch is unfinished when the stale chunk comes, the count is still exact, and the planted bug is caught. |
| Lasting ids, in `accepted.rs` | Obsolete: ids are no longer positions. | Yes. Order and arms are still checked, and the ids must differ. `ids.rs` pins their values. |
| Lasting ids, in the oracle and `merge_not_awaited` | Obsolete | Yes. A table is looked up by its id, and an unknown one panics. No rule changed. |
| The `log` fuzz target | It did not compile. | The same assertions. |
| The `packets` fuzz target | Yes. `deliver` had become a workflow, so no increment was sent. | **Stricter.** But it runs one group and no front, so it sends nothing that is new with groups. |

**The fetch that is held up** now has chunks of 450 bytes, and asserts that it is unfinished. That is not enough, because the room for writes in a chunk
grows with its size. The old test failed if `WRITES_PER_CHUNK` was 1, and had writes that took several chunks. The repaired one has neither, and
`a_fetch_gains_on_more_writes_than_fit_in_one_chunk` has both. These two changes are the reviewer's own work.

## An eighth review: groups and fronts in the audit and the simulator
By the audit's checker, who wrote neither these changes nor the system. It covers 9a6c9f3, b856be3, f7eb4e8, 9952978, 66174ab and c1083c8.
The snapshot tests were run with bugs planted, and the audit's rules were tried on kept records. The simulator's were only read.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The audit's `may_lack_data` | Obsolete: a front that waits for its data refuses requests. | **No.** It also excused a 504, a dropped connection or a slow answer from that front. Now only a 503 is excused. |
| `with_gateway`, `one_leader_each`, shards from `status`, a front's limit of connections | Obsolete with fronts or groups | Yes. With gateways and one group, the same nodes fail as before. |
| `stuck_payments` | Too wide: any stuck call would do. | **Stricter.** The next leader must list one of the killed leader's calls. |
| `pass_lead_around` | Obsolete with groups: no replica can be kept from leading. | Yes, and it found a fault in handovers. But with groups `wrong_leaders` and `wrong_followers` are one test, so both are still run with one group. |
| Two seeded violations avoid a gateway that is down | Yes. The rules never judged such an attempt. | Yes. No rule changed. |
| The simulator's voters, convergence and replaced member | Obsolete: each is now judged for every group. | Yes. With one group they are the same, and with more, every group must pass. |
| The excuse of a full shard, in `limits.rs` | Obsolete: a group has its share of the limit. | Yes. It counts only that group's workflows. |
| No image of a front's memory while it has a request | New | It takes nothing from the old shapes, but a front that is resumed in the middle of a request is never simulated. |
| The shapes that seeds draw | Too narrow | No rule is looser. But only 3 seeds in 10 now have one group and no front, and the numbers of seeds did not grow. The two seeds that once charged twice keep their shape. |
| The seventh review's two snapshot tests | Yes, as it says | Yes. With chunks of 500 bytes both fail at their new assertion, and with `WRITES_PER_CHUNK` at 1 the second fails. |
| `a_repeated_fetch_…` | New | It fails without its fix. |

### The audit's `new_program` was wrong
It failed with "not healthy within a minute" three times, and with no wrong answer. The record shows why.

1. It put the new binaries on one column and its gateway, with no `serve`. That gateway served the new version at once, and the other leaders
   lacked it. `status` said `lacks_version`, as the manual has it. The test waited for health before it would upgrade those leaders, so it waited in vain, twice.
2. It withholds some payments until the last column is done, which used to take seconds. After the first lost minute they were stuck calls, rightly
   listed. So the third wait failed too, although every node had the new build and `lacks_version` had gone.
3. Within 10 s of the payments' release, the cluster was healthy with no operator's help.

**Its replacement** follows the manual's two passes, and demands plain `status` after every restart as before. It then goes back by `serve`, which is new.
The rest is kept: the old binaries come back, workflows wait for their version, and the new binaries go out in one pass, after which the cluster must be healthy. No limit
changed. The same change, which is this reviewer's own work, makes the audit stricter in these ways:

- *one-version* no longer excuses a call by other code while a version is missing. The manual has ceased to allow that.
- *served-version* is new, with a seeded violation: no checkout may meet the new edition while the old one is served.
- `status` must report `lacks_version`, and `status --ready` must fail with a node down, and pass with stuck calls or a missing version.
- Before a forced recovery, `status` must name the survivors, and `init` and `force-recover` on a blank replica must fail.
- A blank front's `/healthz` must give 503.

## A ninth review: the rewrites and the new intervals, from 702c5cb to 4142851
By the audit's checker, who wrote neither these changes nor the system. The test of the sync interval was run with a bug planted. The rest was only read.
The authors held that `was_committed` was the only loosening. There were two more.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `was_committed` excuses a seal that may fence at once | Obsolete: such a fence goes out before its commit. | **No, as the authors say.** It excuses only that step, and any effect after it is still caught. It goes by the seed and the state, so it also excuses the unoptimised nodes of a mixed seed, and a fence that should have waited behind a seal that gave up. |
| *No hold is left*, with `world/orphans.rs` | Obsolete: a thaw now reopens a key that a workflow failed to. | **Only in the one seed in five that is unoptimised**, where thawing is off. See below. |
| `neither_a_quiet_node_nor_a_large_batch_waits`, whose text did not change | No | **No: its second half had ceased to test anything.** With syncs one interval apart, no batch of that test waits, large or small. It passed with the rule for large batches removed, and had failed so before. It now has an interval of 4 ms, and fails again. That line is the reviewer's own work. |
| `a_busy_node_shares_a_sync_…` | Obsolete: the interval is shorter. | Yes. It still pins the sharing and the last wake-up, and now a late sync too. |
| A hold's end counts from when the answer was told, if that is earlier | Too loose for stored answers | **Stricter.** Wherever that moment is used, an earlier one allows less. |
| *An answer follows its last step*; *a workflow that is not admitted has no effect*; *orphans are thawed* | New | They only add rules. |
| Seeds draw a build; faults with triggers; the exact latencies | Too narrow | No rule is looser. The build has a stream of its own, and the new themes take seeds that had no second fault phase. But the numbers of seeds did not grow, so each build gets fewer. The two seeds that once charged twice run with all three choices. |
| `planted.rs` | No | Yes. The one bug that it newly skips is new, and a scripted test plants it. |
| The plan's snapshots | Obsolete: streams have lost two properties. | Yes, for all that is still printed. Every example has the same points of coordination. |
| `latency.rs`, `passes.rs`, `deltas.rs`, and the tests of the batch interval | New | They take nothing away. |

**`orphans.rs` makes up for only part of the thaw.** Before, a key that was left frozen at a majority stayed so, and the last read failed. With optimised nodes it is now
noticed only if it is frozen at *every* replica, all of them running, as its workflow finishes, or if it is still frozen when all is quiescent. So a key that is left frozen at
two replicas, while the third is down or missed the fence, is thawed unnoticed. So is any key that has ever had a fence in doubt, which [the authors say](simulating-rewrites.md#what-it-does-not-show).
The check at quiescence compares numbers of keys, and not the keys. Asking that no *majority* be frozen would close the first gap, but needs an excuse for disks that were rolled back, and was not tried.
The audit's `answered_then_killed` checks the same promise from outside, with no node left to thaw.
After this review, `cargo test` was made to run every one of its seeds in the unoptimised build as well, under the old rule in full. The gap remains for the optimised build.

## Waiters and credits
These changed because the behaviour that they pinned was replaced ([flow control](flow-control.md)).

| Test | Change |
| --- | --- |
| Three that send a receiver many MiB, in `backpressure.rs` and `syncs.rs` | Credits would now hold those requests at the caller. The tests grant unlimited credits, and assert what they did. |
| `a_lone_coordinator_…`, `a_seal_drops_a_fact_…` | One replica can no longer say "sealed". The first expects 503, and the second reads from a majority and compares digests. |
| `…_one_for_a_frozen_key_polls`, `replies_that_resolve_nothing_…`, `waiting_on_a_large_key_…` | They asked for a rate of polls. They now bound it from above, or check the ordinary resend. |
| `a_leader_that_has_been_replaced_…` | Following a new leader now counts as a resend. The test asks that no time passes. |
| `a_replica_that_is_catching_up_takes_…` | Such a replica now takes no new fact for a limited key. What was refused must still never appear. |
| `a_fence_of_a_round_that_is_over_…` | A leader now pings replicas that it has not heard from, so the test lets it hear from them first. |
| `a_replica_that_missed_a_release_…` | It takes no timer now, and the bound is tighter. |
| `a_shard_that_is_full_of_work_…` | The gateway hears of it from `Waiting`, so the request that used to bring the news is gone. |
| `heavy_requests_are_refused_…`, `reads_that_wait_…` | The bulkheads are gone. The first now floods one key, and the second has the same bound under the shared budget. |
| The simulator's `max_requests` of 3 | It is a grant of 1 to 3 credits, in the same seeds. |

## Reading a held key
These are the author's own account of the changes that [go with it](held-keys.md).

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `writers_and_readers_wait_for_a_held_key_…` no longer asks that the reader wait | Obsolete: the language now answers it. | Yes. The writer must still wait, and a new test pins what the reader is given during the hold. |
| `an_event_waits_only_for_bounded_input_…` no longer excuses a read of a held key | Obsolete | **Stricter.** |
| The snapshot of a leaked seal's error no longer says that readers wait | Obsolete | Yes. |
| The oracle counts a merge of several keys as having seen one of them sealed | Too loose | **Stricter.** |
| The theme `decide_at_one_replica` | New | It takes only seeds that had no second fault phase. |
| The model drops its two cases in which a frozen replica only fences, and `release-drops-sealed-value` | Obsolete: that variant is not built, and since the fence's write-back that mistake is none. | **Stricter.** Every release in the model now drops the sealed value, which is promised from the end of the fence. |
| `orphans.rs` ignores the end of a workflow at a leader that gave up its seal after a successor had begun that seal | Yes. In seed 8,018,329 a paused leader woke and ended a workflow, in an entry that could never be committed, while the successor's run of it held the key. | It excuses only that one ending. The check at quiescence, and the last reads, still apply to the key. |

## Long waits and calls
`Tuning::max_workflows` is gone, so whatever set it sets something else. No assertion changed.

| Change | Why |
| --- | --- |
| `cramped`, in `suspension.rs`, sets `flow_bytes` to 8 × 4 KB and not `max_workflows` to 8 | That is room for seven, since each is charged a little over 4 KB. |
| `retries_that_no_client_asked_for_share_a_window` sets `max_calls` to 160 | That gives the same 16 places for background retries. |
| The simulator's seeds with `max_workflows` of 2 have `flow_bytes` of 10,000 | The same draw, and room for two. Some seeds also get two places for calls, or one job in an iteration. |
| `world/limits.rs` no longer excuses a request whose group is full of merges that wait | They can now be suspended. This is stricter. |

## Admission at the edge
The queue that these tested was replaced ([the edge](edge.md)). The new tests are in `http/tests/admission.rs`.

| Test | Change |
| --- | --- |
| `a_handler_is_told_how_long_a_request_was_queued` | It held a request back by filling the window, which is gone. It now fills an iteration, and asks for the same exact 300 ms. |
| `what_can_be_served_does_not_wait`, `requests_that_hang_do_not_hold_up_others` | Deleted with the window. The test above asks that a full iteration waits for nothing, and the next that 512 unanswered requests hold nothing up. |
| `what_the_ration_leaves_is_still_refused_in_time` | Replaced by `a_standing_queue_is_served_newest_first_…`, with a bound of 0.9 s in place of 1 s. |
| `a_stall_is_sat_out` | Deleted. Nothing is refused before 0.9 s now, and the first test has a request served after 300 ms. |
| `the_excess_is_refused_early_…` | Deleted, **with nothing as strict in its place**: there is no early refusal any more. |

## Calibrating the overload scenarios
These [scenarios](simulating-overload.md) are new, so no older check is looser. But their first form was changed after seeds had failed, in these ways.

| Change | Why |
| --- | --- |
| A kind of request with several steps at the gateway must keep 20% of its rate in a surge, and not 30% | Two queues that each pass a third leave it 33%, so 30% failed by chance. Other kinds keep 30%. |
| Workflows with a threshold are twenty times rarer than other workflows | Most wait for ever, and their reminders took the capacity away during the run. That hides what thousands of them cost a slow node. |
| Clients at a threshold do not count towards the closed loop | They filled it, and so the capacity was measured too low. This is stricter. |
| A workflow that runs on the slow shard, or waits for an operator, excuses those that wait for its key | Only workflows that *used* the slow shard did so. |
| A plain search has no overloads if a role has few keys | Each key then grows throughout the run. `--overload` still runs them, and `oddments` and `rules` fail. |
| Beside a greedy client, nodes are 100 times slower than real ones, and not 300 | At 300, one credit from each of three gateways saturated a leader, so no window could have helped. The limits are the same. At 100 the seeds still failed, until the runtime was fixed. |
| The coverage of steps on several keys is not taken in an overload | It judges nothing, and took minutes. |

For a while the surge had to leave only 60%, every kind only 20%, and resends had an allowance for leases. All three were put back, and the runtime was fixed instead.
In ordinary seeds, clients now hang up, nodes are told of long delays, and half of the seeds have a least grant of one credit. No rule changed.

## Changes for draining
- `becalm stop` now drains. The tests that used it as a crash (`Fleet::stop`, and two in `starting.rs`) say `stop --kill`, which does what `stop` did.
- The simulator's new theme, `change_leaders`, takes only seeds that had no second fault phase. No other seed's requests or faults have changed.
- A new test of a rolling restart failed at its first run, with 354 attempts refused or unknown. It counted the connections that a draining gateway must refuse. It is now two tests: for replicas no attempt may
  be refused or unknown, and for gateways none may be unknown. The second cannot tell a 503 from a refused connection.
- The provider's ledger lost time when two calls shared a wait and the later one was counted first. After a handover, up to 2 s of the provider's time was then charged to the service. It now counts
  the union of the waits, as its comment always said. This lowers measured latencies, only for checkouts whose calls overlap.

## The model after a commit
Reviewed, by reading, by someone who did not make this change. The old case failed only by the unmuting that the new one plants, so nothing is lost. It would have been better to keep it, as a case that must hold.

`orphan-passes-holder` is no longer among the mistakes that `verify/models/seal.rs` must find. In it, a stray fence raised the token of a key that a workflow held. It lost a write only because that fence unmuted a replica,
which [the runtime no longer does](held-keys.md#three-lost-writes-after-a-commit). With the model's rule corrected, the case holds in all its 3.7 million states; it was not run with a bad disk.
`later-fence-unmutes` replaces it, and must fail by the same unmuting. `thaw-ignores-locks` still covers a reopening that passes the holder. No property was loosened, and one was added: no second workflow is given a sealed value after the commit.

## A tenth review: one flow control, from 83db6c3 to a8cb1f3
By a reviewer who wrote none of it, from the diff of the tests, the simulator, the model, the load generator and the benchmarks. It covers the six sections above,
[the worst moments](worst-moments.md), and the changes marked *unlisted*. **No check of an answer is looser, but for one narrow excuse in `orphans.rs`. Several checks of service under overload are.**

### Looser, or eased after a failure
| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| Overload: a request of several steps must keep 20%, and not 30% | **Not shown.** The 33% follows from queueing each step anew, which is the runtime's choice. Four seeds fail even at 20%. | **It was not. 30% is restored.** The seeds of `cargo test` pass at that, and so do 60 each of Quillmart, `seats`, `chat` and `poll`. Of 60 of `auction`, two more fail. |
| Overload: beside a greedy client, nodes are 100 times slower, and not 300 | In part: one credit is far more of such a node than of a real one. | **No.** The workload was eased after seeds had failed, though it still found a bug. At 300, one seed of `cargo test` now fails, with 89.98% prompt. It was left at 100. |
| Overload: workflows with a threshold are twenty times rarer | In part: the capacity was not steady. But it fell because waiting costs something, which is what was to be tested. | **No**, and nothing else measures that cost. |
| Overload: a plain search skips programs with few keys | Yes, as they have no steady capacity. | **No.** Late answers, resends and memory need no capacity, and now go unchecked for those too. |
| Overload: more of those that wait for a held key are excused | Yes. The contract lets them wait. | It excuses a key for the whole run, and not only while it is held. With too few bystanders left, promptness is not judged. |
| Overload: promptness was judged only on 30 clients or more | Yes. About 28 meet a seal, so 17 of 28 counted as "kept", and at a8cb1f3 `WaitersNotWoken` went uncaught. | **Tightened** to 20, by this reviewer, with the same seed. No other seed of those above fails for it. |
| *Unlisted:* the snapshot of `auction`'s plan has 8 hops, and not 6, for a `hammer` of a sealed lot | Obsolete: one replica cannot say "sealed" | It records a real cost. |
| Overload: `cargo test` runs the first 6 or 12 seeds | New | They pass, but [six later ones are known to fail](simulating-overload.md#what-still-fails). Those are open bugs, and no test is red for them. |
| `the_excess_is_refused_early_…` is deleted | No. The promise was withdrawn, from the documents too. | **No**, as its author says. Clients now learn of an overload after 0.9 s. |
| `heavy_requests_are_refused_…` floods one key, and not ten | Obsolete in counting 8 refusals | **It was not**: nothing tested heavy requests on many keys. **Tightened** by `heavy_requests_on_many_keys_…`, which passes. |
| The rolling restart is split, and gateways may refuse | Yes: it counted refused connections. | **It was not**, since it allowed 503s. The generator now passes over a refused connection, so it is **tightened** to allow none, and passes. The audit's `rolling_drain` restarts all roles together. |
| *Unlisted:* the attacks' buyers try again after a 503, up to 20 times | Yes. The contract allows a 503, and one was reported as "not one key for each". | For the ledger, yes. But the old run also showed that **no buyer was refused**, and now that is only counted, as `checkout 503`. |
| *Unlisted:* the attacks' defaults are 15 s, 100,000 carts and 80,000/s, with 16,500 stuck | No, only slow | **No.** They were 90 s, a million, 90,000/s and 100,000. Only a run of full length can be compared with the old table, or shows that memory holds. A node over its budget now fails, which is stricter. |
| *Unlisted:* the stuck backlog's 300 s began after the last run, and not at the provider's repair | No | It was not. **Tightened** by the length of that run, without running it. |
| `orphans.rs` excuses a deposed leader's ending | Yes. That ending is never committed. | Looser by just that case: the last step gave up, and another process began the same seal later. Keys must still thaw by quiescence. |

### As strict, or stricter
| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The provider's ledger counts the union of waits | Yes, and its new test shows how | Yes. Only a wait that ends when the outcome is ready is counted, so no gap or time is counted that the provider did not take. |
| The provider's time is at least its delay | Yes: it forgot a call that was hung up on | Yes. No checkout can be answered sooner. Both changes lower checkouts' latencies, so runs with faults cannot be compared with older ones. |
| *Unlisted:* in every run, a refused connection is no attempt while another gateway is up, and an attempt that never left is counted but not recorded | Obsolete | Yes for the verdict, since latency still runs from the schedule. `refused` is lower than in older runs that killed gateways. |
| An impatient client's last attempt waits | New | It is needed. But only those and the duplicates can witness a late answer. |
| "Checkouts have resumed" | New | It is a 90th percentile, with a delay capped at the limit and 50 ms, so read it with `worst_ms`. On a slow network the limit is 400 ms, so "0 ms" there **cannot show the 300 ms**. After the first leader's return only one second is judged, and reads of stock never are. The audit's *election* judges each request. |
| *Unlisted:* `world/inspect.rs` sends the last reads in smaller batches | Obsolete | Yes. Every key is read, and a refusal still fails. |
| *Unlisted:* the scripted cluster has no `max_requests` of 20; Quillmart's seeds must reach "dropped for memory", not "refused for its weight" | Obsolete | Yes. They must also reach twelve new paths. |
| *Unlisted:* `a_silent_peer_gets_few_writes_…` is deleted, and the tests of `delays.rs` are in `window.rs` | Obsolete; the same | `a_silent_shard_is_sent_only_its_credits_…` replaces the first, but for one caller and not for 600. |
| Unlimited credits in three tests of a receiver's bounds | Obsolete | Yes, and without that they would test nothing. |
| One replica cannot say "sealed"; a replica that is catching up takes no limited fact | Obsolete | Yes. Both give up some availability, and the documents say so. |
| Upper bounds in place of rates of polling; no time in place of no resend; a release without a timer | Obsolete | Yes, or stricter. `flow_control.rs` tests that waiters are woken. |
| `reads_that_wait_…`, `a_shard_that_is_full_…`, `a_fence_of_a_round_…`, `cramped`, `max_calls`, the seeds' small limits | Obsolete | Yes. The assertions are the same, and the second has lost a crutch. |
| The other tests of admission | Obsolete | Yes. |
| Reads of a held key in the reference; `said_sealed`; `world/limits.rs`; the model's cases | Obsolete, or too loose | **Stricter.** The model's `one-sealed-replica` lives on as two mistakes. |
| `stop --kill` where `stop` was a crash; new themes and draws in the simulator | Obsolete | Yes. Old seeds keep their faults, but hang-ups and windows change their schedules, so a pinned seed may no longer reach its old bug. That was not checked. |

The simulator gives every attempt a new id, where the server reuses them. That hid [a crash](runs.md) from it. And `a_full_key_says_so_…` waited 2.5 s for what
the documents promise after one, which hid that it took two. It now waits 1.1 s.

## A review of the disk, draining and pinned programs
By someone who wrote none of these changes.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `a_damaged_log_…` expects a refusal where a later segment has records | Yes. It required those records to be deleted. | Stricter. It has the same faults at the same offsets, the same exact position for the last segment, and no file may change in a refusal. |
| `a_log_that_does_not_join_its_checkpoint_…` expects damage | Yes, likewise | Stricter: three wrong checkpoints for one, and the log must still be whole afterwards. |
| Data is looked for in `damaged/1/` | Obsolete | Yes. |
| The fuzz target `log` accepts a refusal after damage | Obsolete | Yes for a sound log. After any damage, even to the anchor alone, it cannot tell a needless refusal, and the case ends there. The first row pins when a refusal is right. |
| The crash tests can hold a compaction and fail reads; two new tests wait for the lock, and for the first compaction | New | Yes. No assertion changed. |
| The fixes for slow disks, frozen keys and calls in flight | | They changed no existing test, and only added some. |
| The generator's untimed requests pass over a gateway that refuses connections | Yes. It counted a 503 that no node gave. | Yes. It is the timed requests' rule, and applies only if nothing was processed and another gateway is up. A 503 or a lost answer still counts. |
| The two tests of draining have the machine to themselves | Probably: a starved node may refuse. But the one failure [left no log](bugs/flaky-drain-tests.md), so its cause is not proved. | The workload, faults and limits are the same. The machine is quieter, so **a race in draining that needs a busy one is less likely to show**. No test holds two clusters, so the lock cannot deadlock. |
| Five seeds run on copies of three examples, in `sim-tests/pinned` | Obsolete | Yes. The copies are the old examples to the byte, under a comment. The planted bug is still caught. The four seeds of overload pass on the edited examples too, so the copies hide no failure. |

## A review of the gateway's own HTTP/2, and of how it accepts connections
| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `a_response_reaches_only_the_client_that_asked` looks at the connection's id, and not at part of the request's | Obsolete | Yes. It fails when the check of the request's id is taken out. |
| `planted.rs` passes over `NewcomerInheritsRpc` in its main loop | New | Yes, by reading. Its own test requires that it is caught. |
| `frames_are_counted_however_they_are_split` is deleted | Obsolete | **It was not**: its replacement checks requests, and not what frames are charged. **Tightened** by `frames_run_up_the_same_debt_however_they_are_split`, which fails if `SETTINGS` counts as 250 frames and not 256. |
| The other test of debt, and `odd_requests_are_treated_as_over_http1` | Obsolete | Yes. The figures and the fields are the same. |
| Three tests replace `a_busy_server_accepts_one_connection_…` and `attempts_to_connect_are_ignored_…` | Yes. They asserted that clients are kept waiting. | Yes, by reading. All 100 newcomers must be answered in time, and all 300 of a backlog served, where one of each was looked at. |
| A new gateway is not ready at 0.4 s and is at 0.6 s, where it was 14 s and 16 s | Yes. It asserted the long wait. | Yes, and it now has to serve a request too. |
| A gateway that knows of no leader is looked at after 0.4 s, and not 1 s | Obsolete, since it is ready after 0.5 s | Yes. It fails when the need for a leader is taken out. |
| The HTTP tests' server listens on a port that it names | Needed, to keep the port while it does not listen | No assertion changed. |

## Changes for foundings and histories
Checked by someone who made none of them.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The scripted `Cluster::found` repeats its command until the shard is founded | Obsolete. A founding now takes a round trip, and the tool repeats its command too. | Yes. It fails if there is no founding in ten seconds, and no assertion changed. |
| `what_the_sole_survivor_missed_…` expects the old disk to wait, and then replaces it | Yes. It expected data from before a founding to join, which can erase writes. | Stricter in that, and the counts are checked twice. It no longer shows that a snapshot erases keys, but with the erasure taken out `a_key_that_was_deleted_before_a_snapshot_…` fails. |
| A shard that `starts_again_empty` needs `force-recover`, and `init` must refuse it | Yes. It expected `init` to found a shard that had served. | Yes. The same checks follow. |
| The audit takes its shards from `status`, and not from TCP connections | Obsolete, since a replica that starts now dials every node. | Nearly. It trusts the system for who is in a shard, as it did for fronts, and checks that the shards partition the role. |
| The simulator's operator wipes data of another history | New, and the manual asks for it. | Only a disk that a fault has put back is wiped. That mark is never cleared, so a false report from such a machine later in the run would be excused. |
| The audit's `force_recover` cancels the keys that are in doubt | New, and the manual asks for it. | For answers, yes. It no longer shows that such carts thaw by themselves, which is no longer promised. |

## Seals that give up at a deposed leader
One run of `quillmart` broke "no hold is left" with no fault of the runtime. A leader that had been asleep ended a workflow's seal as `Unavailable`, which was never committed, while its successor went on
with that workflow and held the cart. The check excused that ending, but forgot the workflow's keys, and so blamed the next workflow that found the cart busy. It now keeps those keys, and checks them
when the workflow finishes at the successor, which it did not do before. The same schedule then passes. Later changes to the runtime have moved that seed, so no seed pins it.
Someone else read the change. It is as strict: the keys are now checked at the workflow's real end, and a key that stays frozen at quiescence still fails the run.

## A review of the checker, the budget and the rules
These verdicts are from reading the changes, unless a run is named.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The generator gives `unavailable` only to marked reads, and writes `best - 1` in rules | Obsolete: those programs are now rejected | Yes. It draws the same numbers. |
| The largest cart is 11,736 or 17,590 lines, and may spend 90% of three budgets; `twins.rs` reads `spent()` | Obsolete | Yes. Both edges are still exact, and the two forms must still spend the same. |
| `poll` lists two limits as races; three plans; `merge_not_awaited` gives `Merged::Done` | Obsolete | Yes. `poll` must still have no coordination, and the merge is still dropped. |
| Three tests replace `a_rule_stops_at_the_same_size_in_both_forms` | Yes. It required a large run to derive nothing. | Yes. The edge of the budget is still exact in both forms. |
| A comprehension in `each` runs on deltas; the advice for a stalled rule; more rare paths for `reach` and `rules` | Obsolete | Yes, or stricter. The case that runs on a whole field is kept, with `sorted`. |
| `a_backlog_of_a_few_large_changes_…` takes every write | Yes. It required the refusal. | Yes. It bounds the memory after each write, and wants all the facts. |
| Seeds that retain no log also list only one key | New | It adds no draw, but those seeds now spill where they ran on deltas. The other seeds still reach that path. |
| The oracle no longer takes a merge's `Full` for proof of a committed intent | Yes. A check for room gives it with no intent. | Looser by just that outcome, which the trace cannot tell from the other `Full`. A merge that ends `Done` is judged as before. |

The review made two changes of its own. Someone else read them: the first is looser by just the case that it names, and the second is stricter.

- The oracle made the same mistake about a seal that shares `Sealed` with the fence ahead of it. Such a seal is now excused only if another of that key ended so, in its process, while it waited. The first is judged as before, and `EffectBeforeCommit` is still caught.
- The parameter `..;` in a call's path must now be refused, where the test required it to be sent.

## Orphans that outlast every workflow
The test `quillmart` required one of its 20,000 seeds to come to rest with a key still frozen. At 08985fa five did, by accident, and after the fixes of that round none did, although as many orphans were thawed.
That path is now required of `orphans_that_outlast_every_workflow_are_thawed`, whose seeds end just as they make an orphan (`--leave-orphans`). About one in seventy of them takes it. The seeds of `quillmart` and their checks are as they were.

Someone who had not written the change found it as strict. The same oracle judges the new seeds, and the path is still required. Of the first 500, seven take it, and all pass in the unoptimised build too.
With `NoThaw` planted, six of the first 94 break "orphans are thawed".

## Checkouts on very slow disks
The fault `slow_disks` wants ten checkouts confirmed in three tries, just after an election. When that failed, it was for a while given twenty tries. That was undone, and [the election was made quicker](bugs/43-no-leader-on-slow-disks.md#review).

## A payment for a key that another request has sealed
`a_call_that_was_never_committed_does_not_pay_for_a_key_that_another_has_bought` resolved such a call by hand as paid, and expected the workflow to end. It ended by telling its client that it had sealed the key, which was wrong.
The test now also requires that the client is told no such thing, and that `cancel` ends the workflow.
Someone who had not written the change found it at least as strict.

## Mending the simulator
These notes are by the author of the changes. [The causes](bugs/faults-of-the-tests.md) are written up apart.

| Change | Why the old one was wrong | What is excused now, and what is stricter |
| --- | --- | --- |
| A resumed leader's workflows with numbers from after its image | They were taken for the workflows that first had those numbers. | Until its next incarnation, they are judged as workflows that were never admitted, and so may have no effect. |
| Keys wear out no faster in a surge than at the capacity | Bids were starved of listed lots, and not of credits. | No limit or draw changed. A surge's requests meet on a third as many keys. |
| "An overload ends with its cause" | The cause had not ended, where retries still filled a role. | Clients of such a role are excused in the ninth second, if it is then answering retried workflows at over 60% of their capacity. About half of the surges in which all clients are impatient do that. New: after any impatient surge, all are judged in the twelfth second. |
| "Those that wait for a seal are woken" | It blamed the seal for a backlog. | A late client is left out if it came in the 3 s of recovery, and clients of the same roles that met no seal were late too. `WaitersNotWoken` is caught at all five of its seeds. |
| A slow shard is fast as soon as its trouble ends | It stayed slow for up to 15 s more. | That is a lighter load. New: in every seed, the clients of the slow or dead shard, or of the slow service, must be prompt 3 s later. Two seeds used to ask that after 19 s. |
| `a_slow_shard_serves_again_…` | With the change above, it passes with its bug. | Its seeds must now pass whole, and have half as many resends again if followers resend. In 21 seeds of 21 they had at least 1.8 times as many. |
| Bugs planted in flow control | Each depended on one seed's timing. | Five of them have five seeds, of which most must break the promise, and all must keep it without the bug. `GrantIgnoresDelay` no longer has seed 0, nor `NoDebts` seed 1, which they barely failed. |
| Workflows with a threshold are as frequent as others | It had been eased. | Put back. The first 120 seeds of `poll` pass. |
| Nodes 300 times slower beside a greedy client | It had been eased. | Put back as an option, with six seeds, beside those at 100. Three seeds of `chat` still fail with it. |
| "No hold is left" | It had been eased for optimised builds, and it excused one kind of ending that was never logged. | With releases broken on purpose, 96 of the first 100 optimised seeds fail it. A key may not be frozen at a majority, and each key that is frozen at quiescence must itself be a possible orphan. A workflow that was never admitted excuses nothing. No ending counts whose last outcome, or whose cancellation, the log lacks. A first draft forgot cancellations, and failed `late_faults` 172 and Quillmart 19976. |
| `seeds_that_once_charged_twice` is deleted | It passed with its bug. | Two scripted tests in `protocols/clocks.rs` replace it. |
| The fuzz target `log` | It restored a backup, and blamed the log. | A file that was made a copy of another before the last recovery is not copied from. |

## A review of the changes that came with the fixes of 35, 38, 51, 65, 97 and 99
By a reviewer who wrote none of them. The verdicts are from reading the changes, unless a run is named.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `a_burst_of_folds_…` allows five values in one stored value, where it allowed three | Yes. It had only been an expected failure, and forgot the entry that is yet to be applied. | Looser by those two values, over 50 folds. With the fix taken out it still fails, at 60,154 bytes. |
| A workflow that is given a seal counts as its holder again | Yes | **No.** In 14 of the 16 times that it fired, in 14,000 seeds, the workflow had been given a seal before, so a stale leader could excuse the key for the rest of the run. The rewrite of "no hold is left" has replaced it. There a holder ends with its first logged ending, which closes the gap. |
| Seed 50,000,432 runs on `pinned/auction.calm` | No, but the example has changed | The same. The copy is the old example, byte for byte. |
| `latency.rs` excuses line 43 of `auction`, and the plans of `auction` and `poll` | Obsolete | The same. It is the same step, and `poll` has the second read's two hops. |
| `a_workflow_that_is_suspended_after_its_answer_…` cuts and restarts the gateway | Yes. It required the key to stay frozen though the gateway could reopen it. | Yes. The add now comes before the retry, so only the workflow can have reopened the key. |
| The expected failures of 35, 38, 50 and 51, and `releases_that_wait_…`, are ordinary tests | No | Yes. Their bodies are the same, but that 51's waits 60 s and not 75, and the last asserts more. |
| `recovery_under_traffic.rs` puts the founder behind | Too weak | Stricter. No assertion has changed. |
| The scripted cluster takes a shard for new only if none of its replicas is remembered | Yes | Yes. That is what `becalm init` does. |
| `ready_with_a_cut_link` refuses hubs; `intruders.rs` tries the roll call; crash tests allow no leftovers | New | They only add checks. The fault is dealt only when it is named. |

The reviewer made one change of its own, which someone else must read. The oracle lets a leader have begun the step at which a workflow stopped, though that is not logged. For a `close` it now takes the id of the read that the reference
asks for, where it took the first read's. That is still one id, and other steps are judged as before.

## The generator in a surge, and a response that can never fit
- The generator sent any number of retries in one turn of its loop, so when connections were refused its arrivals fell up to 20 s behind, and [a surge outlasted its time](bugs/75-new-connections-crowd-out-answers.md). It now queues them, and keeps to its schedule.
  The workload and the targets are the same. `08985fa`, which never refused, misses the same targets with either.
- `a_response_that_can_never_fit_costs_nobody_else_a_connection` required that response's connection to be closed at once, which was [a bug](bugs/70-long-answer-is-never-delivered.md). It must now be closed, and its memory freed, when its 10 s are up. The other client must be served as before.

## A review of the mended simulator, the audit and the surge
By a reviewer who wrote none of the changes. The verdicts are from reading them, unless a run is named.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `still_crowded` and `met_a_backlog` | Yes, for a few seeds outside `cargo test`, such as `auction` 30 and `limits.calm` 9. | **No**, since they also applied to seeds that had passed without them. *Mended:* the old rule is judged first, a seed that needs the allowance is counted, and the examples' seeds in `overload.rs` must need none. |
| Keys wear out no faster in a surge | Yes. It compared the rates of two different mixes of requests. | It is another workload, with the same limits. The examples' 36 seeds in `overload.rs` pass with the old one too. |
| A slow shard is fast as soon as its trouble ends | Yes. A fault of 4 s lasted for up to 19. | The load is lighter and the rule stricter. The same 36 seeds pass with the old slowness too. |
| Most of five seeds must catch a bug in flow control | It was brittle. | Yes. No limit moved, and seeds 0 and 1 must still pass whole without a bug. Both still caught theirs when this was written, seed 1 by little (88.6%, where 90% is needed). |
| "No hold is left" | Yes | Stricter. The risk was that endings would go uncounted. In 280 seeds of Quillmart, half of them optimised, all 11,569 workflows that sealed and finished had a counted ending. |
| `Forgotten` | Yes | Yes. Only a leader's own traces are renamed, and not what reaches the log, so such a workflow fails the run if it is admitted or has an effect. |
| `waits_at` | Yes | Yes. It still allows one step, which is the one that the reference asks for. |
| The fuzz target `log`, `drain` in `syncs.rs`, and the longer `copied_backup` and `full_disks` | Yes, or too weak | No assertion has changed. The fuzzer no longer copies an old copy back. |
| `workflows(tries=3)` after a forced recovery | Yes. The manual lets the command fail while a group changes its leader. | Any other error, or a third of these, is still a trouble. |
| `reopen_keys_in_doubt` waits for up to 90 s | Not for `force_recover`, which had never failed for that reason | **No**, since the rules for calm were off meanwhile. *Undone* for `force_recover`, which has its 15 s again. Only the new recoveries that forget payments wait longer. |
| `rush` with 32 MiB | **No.** With 16 MiB it had found [a real bug](bugs/81-digests-fill-a-small-node.md). | **No.** *Undone.* With that bug fixed, one run with 16 MiB held (seed 24052). On a busy machine the backlog has taken longer than the 70 s that it may. |
| The generator's `direct_sends` | Yes. Its arrivals fell up to 20 s behind their schedule. | The schedule, the retries and the targets are the same. A retry that queues for too long counts as refused, and the queue counts as the generator's lag. With this change alone the surge still failed, by its author's run. |
| HAProxy keeps idle connections | Its configuration was [at fault](bugs/76-balancer-stops-reusing-connections.md). | The clients and limits are the same, and the manual has the same two lines. Gateways get fewer connections, so earlier results behind a balancer are not comparable. |
| `a_response_that_can_never_fit_…` | Yes. It required the very close that was bug 70. | **No.** With the rule that it guarded taken out, all 103 tests of HTTP passed. *Mended:* `an_answer_that_is_not_spared_and_cannot_fit_…` fails without that rule. |

## A sync for a new term, in the count of hops and syncs
When `closes.calm` was added, `latency.rs` counted one sync too many for a workflow's read of another shard, at seeds 76 and 84. The packets showed why. That read was the first packet from its leader to that shard,
whose replicas then logged the leader's term, as they have always done once in a term. The count already left out requests that met a node's other housekeeping, and now leaves out those that meet this.
Every request's main line must still be counted, and every count must still equal the plan's.

Someone who had not made the change ran the test with and without it. The old test was wrong: it failed on two paths of `closes.calm` alone, by a sync that a node makes only when it hears of a higher term than any before, and which is no part of a request's path.
The new one is as strict. It leaves out 44 more of 124,690 timed requests, still counts the same 320 of 382 paths, and changes the count of no other path. A node that saved a term for every request would leave a main line uncounted, which fails; that was only read.

## After the fix of a forgotten `resolve`
- `a_paid_workflow_does_not_need_a_key_that_it_only_releases` expected a call to be made again after a forced recovery had forgotten its key's release. That is [what charged twice](bugs/131-forced-recovery-forgets-a-resolve.md).
  It now requires that the call is listed and not made, resolves it, and then requires all that it did before.
- Two more tests in `steps_after_a_call.rs` have a paid workflow wait at its commit for a replica that is away. Its call is no longer retried meanwhile, so they now resolve it as paid to get there. Their times and assertions are the same.
- `a_new_leaders_survey_makes_way_for_clients_that_ask` allowed the first of eight clients a 504, since one gets that from the reminders even with no survey. After an unrelated change it was the second. It now allows any one.

Someone who had not made the changes accepted the first by reading. Another saw the next two fail without the confirmation before a commit, and when a majority was enough for it. For the last, they found that the same client gets 504 with no survey, and that the test still fails if the survey does not make way.

## A key in doubt, with a replica that stays away
Seed 6731 of Quillmart, unoptimised, failed "requests finish" once catching up had changed its schedule. A forced recovery had left a key in doubt, and one of the key's replicas was then isolated for the rest of the run.
The operator's `cancel` reopens such a key only when all of its replicas answer, as the manual says, since a commit that was forgotten may be on any one, and would erase what is added afterwards. So the test was wrong.
A request now waits for that replica only if it needs a key whose fence was unsettled when its sender's shard was founded, and that has an isolated replica. It must still finish once the replica is back.
That seed passed so. In 20,000 seeds of the next schedule, 536 had a key in doubt, and none needed this.
Two people who had not made the change accepted it, since it excuses no request for good. One found it a little too wide: a key that has been reopened counts as in doubt until a later workflow has settled it.

## Full carts in the audit
The audit had exempted every request for a cart of 1,000 facts from its timed rules. It now excuses only a write to a cart that may be full, within 1.2 s of a change in the faults.
`full_carts` judges its first fault as before, and now requires 413 from the first moment of the other two. Someone who had not made these changes found the first stricter, and asked for that first fault to be kept.

## After decisions came to wait for every replica
`resolve` and `cancel` [no longer act while a replica is away](bugs/131-forced-recovery-forgets-a-resolve.md), and several tests had relied on that.

- In `forgotten_resolutions.rs`, the survivor that misses a `resolve` is now a backup. All of those tests still fail without the probe.
- One scripted test, and `late_fault` on real processes, bring the stopped replica back before the `cancel` takes effect. Their assertions are the same.
- In `random_suspensions.rs`, the operator repeats a command that had only halted its workflow. That is slightly looser, since a workflow whose command was refused may be ended too.
- The simulator lets a request wait while its workflow has a decision pending and a replica of its shard is isolated. It must still finish.
- After a forced recovery, the simulator does not ask why a call with other calls is left to the operator. A scripted test shows that new workflows are not.

Someone who had not made the changes accepted them, with those reservations. They ran the first, and read the rest.

## Other checks that changed with their fixes
Each was accepted by someone who had not changed it.

| Check | Change |
| --- | --- |
| A follower that is 10,000 entries behind | It keeps its whole log. It used to expect that a follower which needs a snapshot does not lag, which is [bug 171](bugs/171-ready-while-a-snapshot-is-fetched.md). |
| `vote_and_restart` | The voter is told that its peers are dead, so that it need not wait for them. Both tests still fail if the vote is not kept. |
| A second long answer gets 504 | [There is no such 504 now](bugs/130-one-client-keeps-the-place-for-long-answers.md). The new test allows the memory of two answers, and requires whole bodies. |
| The planted bugs of `reach` | They run on a copy of the old program, so that their seeds play the same story. |
| The audit's `lose_a_version` | It required that `--ready` pass while a replica lacks the served version, which is [bug 211](bugs/211-status-passes-without-a-version.md). It now requires that it fails. |
| `verify/check` | It runs only as many side by side as there are cores for. No run's limits, load or seed changed. The failure that led to this fits a starved recorder, but a starved gateway was not ruled out. |

## After a recovery from backups came to stop every call
An inherited workflow [makes no call](bugs/131-forced-recovery-forgets-a-resolve.md) if no replica was intact, and [is abandoned, not cancelled](bugs/226-cancelled-after-it-had-paid.md), after any forced recovery.

| Check | Change |
| --- | --- |
| `calls_in_flight_at_a_forced_recovery_are_retried_…` | Two anchors are lost and the third replica restarts, where all three were lost. It still requires all 3,000 calls to be retried. |
| `a_lost_hold_does_not_stop_a_call_that_follows_its_release` | The survivor is intact and not a backup, so the service declines the call and not an operator. The assertion is the same. |
| `a_shard_that_goes_on_from_a_backup_leaves_a_call_with_a_fallback_…` | The fallback must now be listed too, and is resolved by hand. |
| `recovery_under_traffic.rs` | A payment that the operator takes by hand counts as a charge, so a call that followed it would be a second. None may be needed unless the workflows' shard lost every anchor. |
| One test in `forgotten_holds.rs`, and two in `uncommitted_intents.rs` | The answer after `cancel` is 500 and not 409. |
| The simulator | It does not ask why the call of a workflow from before a forced recovery is left to the operator, if the node gives one of the two reasons. It used to allow that for later workflows too. Such a workflow may be abandoned, as may one that has begun a seal since, and no other. |

The simulated operator now also looks while the world waits for thresholds. A `cancel` that was lost with its leader had left its workflow halted and listed, as the manual says, but nobody repeated it.
Three of 2,500 fresh seeds of `closes` failed for that (930396, 932068 and 932080), also on the code before these fixes.

### The independent check of those changes
They were checked by a tester who had written none of it, for `591b265a..d8be3832`. "Fails if" means that the fault was planted and the new test was run; the rest was read.

| Check | Was the old one wrong or obsolete? | Is the new one as strict? |
| --- | --- | --- |
| `calls_in_flight_at_a_forced_recovery_are_retried_…` | Obsolete, by a promise that was given up: with every anchor lost, no call is retried. `a_recent_call_is_retried_after_every_anchor_is_lost` keeps the old demand, as expected to fail. | Yes, for what is still promised. It fails if a new incarnation's clock gives no age, which is its bug, and if an intact founder is taken for a backup. |
| `a_lost_hold_does_not_stop_a_call_that_follows_its_release` | Obsolete: after a backup the later call is now halted too. | Yes, and it also asserts that the first call is halted. It fails if a lost hold is remembered past its call. |
| `a_shard_that_goes_on_from_a_backup_leaves_a_call_with_a_fallback_…` | Obsolete: it needed the fallback to be sent. | Stricter. It fails if a backup is taken for intact. |
| `recovery_under_traffic.rs` | Obsolete where the workflows' shard loses every anchor. | Yes. Elsewhere a payment by hand fails it, and a call after one counts twice. |
| One test in `forgotten_holds.rs`, and two in `uncommitted_intents.rs` | Obsolete: the shard cannot tell these from requests that had paid. | Yes: one exact status for another. `cancelled_after_recovery.rs` still demands 409 of other requests. |
| `a_workflow_ends_whose_answer_is_stored_…`, now `a_request_that_was_answered_in_the_snapshot_…` | Only its name. | Stricter: the same assertions, and a blank disk too. |
| `so_it_does_if_half_a_snapshot_has_lost_the_workflow` | It no longer showed its bug. It is kept unchanged, as `so_it_does_if_a_founder_with_a_log_…`. | Stricter. The new one fails if a repeat is not marked as readmitted, and the old one does not. |
| `a_call_with_no_seal_that_was_declined_…`, `a_founder_with_no_log_has_the_holds_of_a_copy_…` | They were expected to fail, and their bugs are fixed. | Stricter: the same schedules must now pass. |
| The simulator's excuse for a call that is left to the operator | Obsolete where every anchor is lost. | Stricter for workflows that came after the recovery. **Looser** for earlier ones: it believes `may_have_been_decided` even if a replica kept its anchor, which `LoseAnchors` can leave, and the old rule then demanded retries of a lone call. Two scripted tests catch that fault (the first two rows), but the simulator should excuse it only if no replica was intact. |
| The simulator's answer after `cancel` | Obsolete: it demanded 409 after a recovery too. | As strict without a recovery. After one it is **looser than the rule**: it takes the node's word, so it accepts 409 from an inherited workflow, and 500 from any that has begun a seal since, whether or not that found a doubt. Only `cancelled_after_recovery.rs` tests those. |
| The text of `abandoned` in the simulator, `format.rs`, `pool_tests.rs`, `orphans.rs`, `problems.rs` | They follow a new text, format, signature or field. | The same. |
| `verify/check`, `overload.py`, `surge.py`, `strangers.py` | Not wrong: these only add. | Stricter. `busy-carts` goes last, so no seed moves; `surges` sends the same bytes; `hubs` plants violations; `/confirm` must be private. |

The other modified files only gain tests, helpers or comments.

Afterwards `calls_in_flight_at_a_forced_recovery_are_retried_…` changed once more: its survivor no longer restarts, since one that has is [not known to be intact](bugs/236-replaced-disk-passes-for-intact.md).

## Reservations under a limit
These are the verdicts of a tester who wrote none of it. "Fails without" was seen by taking that rule out of the runtime and running the new tests.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| `limits.rs`: five tests run with `pay` and also with `tip`, a merge of two facts | No, but `pay` now reserves, and no longer reaches what they test | Yes. The old case and its assertions stay. Without vouching two fail, without the choice of recipients one, and without the check of suppliers one. |
| `an_inherited_merge_is_not_called_full_while_a_replica_that_has_it_is_away` uses `tip` | Obsolete: at that point `pay` has sent only a reservation, so `full` is true | Yes. The schedule and the answers are the same, and it fails if `full` ignores a silent replica. `reservations.rs` has the case of one fact. |
| `a_merge_ends_while_a_replica_is_away_that_nobody_knows_to_be_full` is no longer expected to fail | It showed the bug | Stricter: it needs `Full`, and not only "not 504". Its twin with `tip` is expected to fail. |
| `remounted.rs`: `with_a_refused_fact` uses `tip`, for one test there and four in `stand_ins.rs` | Obsolete: the old volume would have only a reservation, and nothing to vet | Yes. No assertion changed. Without vetting, the four that should pass fail, and the fifth still shows bug 7. |
| `program.rs` has `tip`, and `force_recovery` is public | No | They only add. |
| `planted.rs` skips three new planted bugs | No | Yes. No old one is skipped, and `reservations.rs` plants all three. `InheritedMergeIsForced` now skips the reservation too, and so is the same mistake as before. |
| The simulator excuses a wait at a limit only for several facts, or for several keys of which that one was ever fenced | It excused the bug | Stricter: a condition was added. "Ever fenced" is wider than the known issue's "frozen with no place left". |
| The oracle holds reservations to their key's bound | It knew no table 0 | For facts, yes. But reservations now count as "a key reached its bound" too, so `a_key_that_holds_more_than_its_bound_is_caught` no longer proves that *facts* reach it without the planted bug. That guard of coverage is **a little weaker**. All states share table 0, so only the largest reservation of a run is judged. |
| `format.rs` has a new digest, with `FORMAT` still 16 | No | Yes, provided that no release has format 16 without reservations. |

The guard of coverage has since been put back: only facts count as having reached a bound.

Gaps: none of the tests in `limits`, `remounted`, `stand_ins` and `reservations` fails if reservations are not vetted. Nor does any, old or new, if an inherited merge leaves out the replicas that are absent.

## Flow control, and replicas that have restarted
They were checked at `85565739` by a tester who had written none of it. "Fails if" means that the fault was planted and the test was run.

| Check | Was the old one wrong or obsolete? | Is the new one as strict? |
| --- | --- | --- |
| `a_shard_with_rules_serves_again_soon_after_it_was_dead` | Obsolete: it was expected to fail, and its bug is fixed. | Stricter: the same seed and limit must now pass. It fails if rules have no window of their own. |
| `requests_keep_their_share_of_a_shard_that_workflows_use_too` | Obsolete: both seeds of `limits.calm` now keep 78% or more. | Its seeds go on unchanged in `…_that_rules_and_workflows_use_too`, which must pass, and fails if rules have no window of their own. **The new expected failure was wrong at that commit**: seed 7001 of `shop` keeps 75%, so the test was red. Seed 7025 keeps 59%, and breaks the same promise. |
| `so_do_keys_whose_first_workflows_are_expensive` | Obsolete: it was expected to fail, and its bug is fixed. | Stricter: the same body must now pass. It fails if an event's size is ignored. `…_seal_large_values` keeps the open part, as expected to fail. |
| The planted bug `WaitersPolled` | Obsolete: with the watches' account, the old one breaks "resends are few" in only one seed of five (32). | Yes. The seeds, the limit and the majority are unchanged, and a run with the bug treats watches as it did before that account. Real polling, with the account, would still fail the test at seed 32, since every seed must keep the promise without the bug. That margin is one seed, where it was three or more. |
| `calls_in_flight_at_a_forced_recovery_are_retried_…` | Obsolete, by a promise that was given up: the old schedule leaves all 3,000 calls, and passes again only if a restarted survivor is trusted, which is bug 236. | Yes, for what is still promised. It fails if a new incarnation's clock gives no age, which is its bug, and if no founder is ever intact. **The old demand is kept nowhere**: none of the five tests in `left_to_an_operator.rs` has a survivor that has only restarted, and bug 237 lists that case. |

`requests_that_wait_do_not_keep_busy_keys_in_debt` and `nor_is_it_if_a_replaced_disk_is_put_back_with_its_anchor` are new, and each fails without its fix.

Afterwards the watches' account and the rule for large events were undone, so their tests are expected to fail again, and `WaitersPolled` is as it was. The expected failure on `shop` has seed 7025 too,
and `left_to_an_operator.rs` has the survivor that has only restarted.

## Calls and operators' commands
These are the verdicts of a tester who wrote none of it. They come from reading the tests and the code.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| `flow_control.rs`: in three tests the service answers the hanging call, and not an operator | Obsolete: it resolved a call whose attempt was open, which is bug 229 | Yes. Either answer is a 200 with no body, and leads to the same seal. The assertions and their limits of time are the same. |
| `of_two_resolutions_only_the_one_that_counted_is_confirmed` lets the attempt time out first | Obsolete, likewise | Yes. Both decisions still wait for a replica, and the assertion is the same. |
| `random_suspensions.rs` waits 30 s more after healing, and repeats its decisions again | Obsolete: it restarts every leader, and a new one takes no answer for 31 s | Yes in what it checks, and its seeds and steps are the same. It covers **a little less**: a random `resolve` soon after a restart now only halts its call, so fewer are carried out amid faults. |
| `fronts.rs`, `intruders.rs`, `on_the_path.rs` and `operations.rs` use `Fleet::resolves` | Obsolete: the lead can move, and the refusal is then right | Nearly. Only that one refusal is repeated, for up to 60 s, and any other failure still fails. It would not notice a needless refusal that passes, but `open_attempts.rs` would. |
| The audit's operator repeats a `resolve` for up to 45 s, and asks the provider again each time | Obsolete: it did what the manual now forbids | Yes. Only that refusal is repeated. No rule about charges changed, a call that cannot be settled is still a trouble, and all 24 commands must still succeed before a backup is restored. |
| `format.rs` has a new digest, with `FORMAT` still 16 | No | Yes, provided that no release has format 16 without receipts. |
| `answers.calm` has two more answers, `requests.rs` one more case, and the tests in `calls.rs` and `problems.rs` one more each | No | Stricter. No old case changed. |
| `twins.rs`, `cluster.rs`, `http/tests.rs` and `main.rs` gain helpers, a route and modules | No | They only add. |
| P50 in `verify/promises.md` names another open bug | No | The promise is the same. |

The other modified files only gain tests, and the simulator is unchanged.

Two tests that did not change now prove less. In `a_resolution_is_not_confirmed_if_the_service_has_answered_first` the `resolve` is now refused, so no decision waits when the service answers. And
`a_resolve_succeeds_only_if_its_own_answer_counted` has no two waiting commands in a run in which the lead has moved.

### The two looser rules, mended
Both now go by what the simulated world knows (`world/doubts.rs`).

- **A call that is left to the operator.** `may_have_been_decided` fails the run unless the workflow is from before a recovery with no intact replica. The world counts a replica as intact if it kept its anchor,
  had heard from a majority half a second after their starts, and has neither restarted nor been stopped by an earlier founder. So one that has only just met its peers may be taken either way.
- **The answer after `cancel`.** A workflow that was from before a recovery when it was cancelled must get 500. A later one must get 409, unless some replica had its key frozen under a token from before the recovery
  while its seal was pending. Then either is right, since its probe may not have asked that replica.

| Planted fault | Seeds of `closes` that caught it |
| --- | --- |
| No founder is taken for intact | 2 of 1,000 |
| An inherited workflow is told 409 | 4 of 1,000 |
| Every workflow after a recovery is told 500 | 3 of 1,500 |
| Only a later one whose seal is pending is told 500 | None, in 8,500 seeds of four programs. They seem not to cancel at that moment, so only `cancelled_after_recovery.rs` guards it. |

With no fault planted, 1,000 fresh seeds each of Quillmart, `closes`, `shop` and `seats` passed.

## Floods that overloaded nothing
`overload` failed with seed 42020, twice, because its record had no refusal. The gateways' own counters had none either, and runs that held had had two or three. So the run was wrong: a gateway takes the requests
of an HTTP/1.1 connection in turn, and 400 connections seldom overload it. Each flood is as it was, and now has 100,000 requests at once over HTTP/2 beside it. Each must have some refused, and the record must still show refusals.
No limit or rule was eased. With the same seed the gateways then refused 138,373, 193,321 and 242,769 requests, 105 recorded ones were refused, and the run held. That was one run, on busy cores, with the nodes of d8be3832.

## The last changes
These are the verdicts of a tester who wrote none of it. They come from reading the tests and the code at `f10b619b`.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| `Cluster::input` repeats a `resolve` that is refused as `MayBeInFlight` | Obsolete: one command for a call that is still retried is bug 229 | Nearly. Only that refusal is repeated, once and at the same instant, so an attempt that is really open is still refused, and no assertion changed. But the tests that use it **no longer see the first answer**: they would miss a needless first refusal, or a first command that skipped the check for an open attempt. Only `an_answer_is_not_taken_for_a_call_that_is_still_retried` sees it. The tests in `open_attempts.rs` should use `input_once`. |
| The floods of `overload.py` have a surge over HTTP/2 beside them | Wrong: it demanded refusals of a load that seldom caused any | Stricter. The old flood, its 12 s, the limits and the demand for 503s in the record all stay, and each flood must now have refusals. That new count includes any answer but 200, so the record is still what shows 503s. |
| `world/doubts.rs`, with its hooks in `operator.rs`, `machine.rs` and `volumes.rs` | Too loose: any workflow that had begun a seal after a recovery could be abandoned, and `may_have_been_decided` was believed | Stricter. Each new excuse implies the old one, and two rules are new: an inherited workflow must be abandoned, and only a recovery with no intact replica may halt every call. A repeated report of a cancellation is skipped only if it agrees with the one before. The hooks draw no random numbers. |
| `oracle/mod.rs` counts only facts as having reached a bound | Too loose: reservations could satisfy that guard of coverage | Stricter. Reservations are still held to the same bound, and only their counts are dropped. |
| The generator puts no increment or `once` in an arm of a merge that may have counted | Wrong: it made programs that can count twice, which is bug 260 | Yes in what is checked, and no seed or limit changed. It covers **a little less**: it also avoids some safe programs (a `sealed` arm after any clause, where the checker objects only to several keys or a growing loop; and any merge into a state that has a counter). 34 of the first 20,000 programs changed needlessly. The `counting_…` programs in `accepted.rs` have the checker accept safe neighbours. |

After that check, the simulator changed three more times.
- Its operator repeats a refused `resolve` once too.
- **Quillmart's seed 13099 failed in CI**, with "no call is abandoned". One replica was cut off and another's clock had jumped, so a call was rightly given up, and the operator resolved it. Since bug 229 that only halts the call,
  while its leader is new. The replica then came back, and the oracle judged the halted call again, as young. It now judges a call until the operator has halted it. A further attempt shows that the halt was lost, and the call is then judged again.
- **Seed 36001657 of `shop` failed** the new rule on intact replicas. Its survivor had started 0.6 s before, and the rule allowed 0.5 s to join a majority, but forgot the probation that comes first. The 0.5 s now count from the end of that. The node had erred on the safe side.

An independent checker found our first versions of the last two looser than need be: they never judged the call again, and allowed 1.2 s whatever the probation took. These are what it asked for, and they were then checked independently, as was one more change:
the world had taken a replica that was down for one that had kept running, which failed Quillmart's seed 37006269. One gap remains. A call whose halt is refused or lost, and which is never sent again, is not judged a second time.

## With the last fixes to keys that have a limit
| Change | Why |
| --- | --- |
| `a_forced_recovery_from_an_old_volume_alone_…` is no longer expected to fail | [The bug](bugs/07-workflows-pass-a-limit.md) is fixed. Its schedule and its assertion are as they were. |
| `with_a_refused_fact` plants `NoReservation` while it sets up | Its workflow would now leave only a reservation on the old volume, and the tests of vetting would pass with nothing to find. With the plant they have the same fact as before. |
| The scripted workflow `tip` takes a list of keys | New tests need that. With one key it is as it was. |
| The simulator no longer excuses a wait at a limit for one fact and a key that was fenced | That wait is gone. This is stricter. |
| `a_late_copy_of_a_full_merge_does_not_raise_…` and `a_merge_that_was_told_full_does_not_land_on_…` plant `NobodyIsBehind` | Each needs a merge to reach a replica that has missed facts, which [a check now prevents](bugs/280-returning-replica-admits-facts.md) if its absence was noticed. With the plant their schedules and assertions are as they were. |
| `a_gateway_is_told_full_while_a_replicas_clock_is_stopped` plants it too | It would otherwise pass without its own fix. |

`newer_tables_are_kept_when_a_backup_is_copied_over_them_with_its_anchor` failed once on a busy machine: a file vanished while it copied the folder of a running node, whose compaction had not ended.
It now waits for that, as does the count of files in `assert_keeps`. No assertion changed.

The scripted cluster reports abandoned attempts after a node's other effects, and not in their midst, since 3,000 at once overflowed its stack. It reports them as broken off, as the real host does.

`an_answer_is_not_taken_for_a_call_that_is_still_retried` left the old leader dead, and [an answer is now refused](bugs/295-broken-attempt-counts-as-over.md) until that is back. It starts the old leader again a second before the same two commands, and also asserts that no attempt is listed as open.

The four tests that use `with_a_refused_fact` run only with the feature `sim`, without which they have no fact to vet.

The tests of certificates took any report but `Called(1, None)` for success. A refused certificate is now reported as `Unreached`, so they demand a response.

`odd_bodies_get_the_documented_answers` demanded a 400 for `{"\ud800": 1}`, although the language says that unknown fields are ignored ([291](bugs/291-name-that-is-no-text.md)). It now demands a 200, and also a 400 where such a name is a map's key or a variant, or is not JSON.

Testers who had written none of it checked each change in this section, mostly by reading, and found each as strict as before or stricter. The three tests that plant `NobodyIsBehind` each failed when the code that it guards was broken.
They noted three gaps. The simulator never breaks a call off, ignores `Abandon`, and cannot see a replica that is behind. And without the feature `sim`, `a_merge_that_was_told_full_does_not_land_on_…` may test nothing; `cargo test --workspace` has that feature.

## The hold after a forced recovery
A recovered shard is now [held](the-hold.md), so every test that forces a recovery must resume it.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| The scripted `Cluster`, and the simulator's operator | They resume a held shard with nothing reconciled: the first at once, and the second at its next look. | No verdict changed, and the nodes get no help that they lacked before. |
| The audit's `found_from`, and three places in `cli/tests/examples` | They check that `status` fails, and then resume with nothing reconciled. | Likewise. |
| `a_key_is_paid_for_once_when_every_disk_…`, `a_request_is_paid_for_in_one_way_when_every_disk_…` | They were expected to fail. They now mark the key or bar the request, and resume. | The faults and the count of charges are the same. |
| `verify/models/recovery.rs` | The operator bars what it refunds, and a repeat that is confirmed after a refund is a violation. | Every earlier mistake is still found, with an operator who may reconcile nothing. |

## From 6791b508 to release 0.2.0
These are the verdicts of a checker who wrote none of the changes, from reading the diff of every test, oracle, scenario, model and audit step that existed at 6791b508.
No assertion about a second charge, a sale or lost data has been loosened.

### Not as strict
| | Test | Change | What is lost |
| --- | --- | --- | --- |
| 1 | `a_watermark_that_passes_suspended_folds_…` | It tries up to 60 pauses, and takes the first at which its first assertion holds. | That assertion was about one schedule, and is now about any of 60. The bytes are judged only there. Its author found that 7 of 8 other random streams failed, for a [known bug](bugs/282-watermark-copies-large-outcomes.md). **Since pinned** to one moment, with the old assertions. That moment was chosen because it passes. |
| 2 | `a_repeat_of_a_request_whose_workflow_was_forgotten_is_answered` | A repeat that starts a workflow may get 504, and is then resolved by hand. | It demanded the answer with no further help. The excuse is narrow, and the count of keys is still asserted. But the manual said of such a recovery that "new requests are not affected". **It has since** named this exception. |
| 3 | `a_survivor_is_still_intact_when_its_founder_begins_again`, in the simulator | This expected failure was deleted, and a scripted one took its name. | Seed 38,034,597 was no longer run. **Since restored.** |
| 4 | `a_replica_that_missed_a_release_is_unfrozen_by_the_first_request_…` | The gateway is told that the dead replica's connection has closed. | The limit of 1 ms held with a replica that was merely silent. A check for room waits 4 ms for that one, and no test bounded this case. [Bug 380](bugs/380-check-waits-for-a-silent-replica.md) has put the test back as it was. |
| 5 | The simulator's scenario for limits | `inherit_merges` is drawn in a third of the seeds, where it was a half. | Each pinned seed runs another schedule, and fewer have that fault. The planted bug that needs it must still be caught. **Since made up for:** `limits` runs 450 seeds, and not 300. |
| 6 | `held.rs`, `shuffled_volumes.rs` and some of `basics.rs`, `limits.rs` and `flow_control.rs` | They send adds with `ask_checked`, which plants `NoCheckForRoom`. | The merge is tested exactly as before, but no longer the add that users get. Where no fact has to be put on a minority, they should run both ways. The simulator and the audit do run the real add. **Since** `shuffled_volumes.rs` runs as many seeds again with the whole add, and `held.rs` has a test of it. |
| 7 | `an_add_takes_one_round_again_…`; `the_messages_of_one_turn_share_a_packet`; Quillmart's plan | Deleted; sent unchecked; two more hops. | An add takes two rounds. That is the stated price of the check for room. |
| 8 | The audit's provider | The 400 for an invalid card has a `code` that Quillmart believes in doubt. | No run had a 400 without one. The new run `doubts` has: it must decline a first attempt, and settle no retry. |
| 9 | `new_settings`, and `secrets.rs` | The account is named before its key is rotated. | A bare key can no longer be overwritten with calls in flight. That is a deliberate break, and `a_bare_key_that_has_changed_…` and `accounts` test what happens instead. |

A tenth is looser in a harmless direction. The simulator's oracle now takes 500 `partly_done` in place of 422, from any workflow that began before a forced recovery of its shard or met a key in doubt.
It takes whichever the client was told. So it does not demand the 500, and would accept one from a workflow that had answered before the recovery. Only a scripted test demands it.

Up to cc537f46, the later changes only add tests, or are stricter: the oracle also compares whether an answer denies effects.

The list of promises had also been edited: P74 said "a runtime error" where it had said 422. The row has its old words again, and notes the weakening.

### As strict, or stricter
| Test | Change | Why |
| --- | --- | --- |
| Every test with a forced recovery | It resumes the shard, with nothing reconciled. | The nodes get no help. The audit and the CLI's tests also demand the hold. |
| The two tests of [22](bugs/22-forced-recovery-reopens-a-paid-cart.md) and [131](bugs/131-forced-recovery-forgets-a-resolve.md) | They reconcile, and pass. | The faults and counts are the same. No expected failure is left for an operator who omits a payment, which the guarantees exclude. |
| `cluster.end`, the audit's `end`, and the simulator's operator | They abandon by digest what a plain `cancel` ended. | Each answer is asserted as before. Tests that a workflow cannot be ended now try the stronger command. |
| `random_suspensions` | An ended request may get 500. | A 409 must now have changed nothing, which was not asked before. A 500 is excused no more than a 409 was. |
| The oracle's `abandonment`, `cancellation` and "only a forced recovery brings doubt" | They follow the reference's new rule for lasting effects. | A refusal after an effect is a new violation. Doubt is now judged by the listing, and by an abandonment with no effect. The oracle takes the runtime's word for whether a partly full merge had room. |
| The oracle's `stays_full`; the simulated service's early refusals | New. | Stricter. |
| The simulator's measure of latency | It leaves out a request whose check reads the key. | Such requests are new, and plan.md says that they are not counted. |
| `open_attempts.rs`, and tests that halt a call first | They wait out the quiet time. | Every refusal that was asserted still is, for longer. The one rule replaces the cases by the way that an attempt ended. |
| The quiet time in tests: 1 s, 2 s, 5 s, and the simulator's latest arrival | Shorter than the default. | Each but the scripted one outlasts its provider's slowest attempt. `open_attempts` has the default. |
| The providers of the audit and of `quillmart-load` | They mark replays, give `rate_limit`, and demand `payment_method_types`. | Stricter. The share of failures is the same. |
| `refused_facts.rs`, `reservations.rs` | A workflow's check is answered before its key fills. | They reach the same races, with the same assertions. |
| `deltas.rs`, `rule_backlog.rs`, `rule_passes.rs` | The gateway's schema has no limit. | The replicas' never had one. |
| `only_a_gateway_remembers` | The anchor is overwritten in place. | A copy would be noticed, and the fault would test nothing. `copied_machine` has the copy. |
| `on_the_path.rs`; `strangers_are_refused_with_a_reason` | Commands go without TLS; the forger's own file is used to ask it. | The signatures are still tested alone. The second also demands that the true file refuses the forger. |
| `format.rs`, `folder_tests.rs` | A digest for each file; format 18 opens. | The same definitions count, and more formats are refused. |
| Four expected failures, of limits, secrets and a new leader's status | They pass. | Their schedules are the same, and their assertions the same or stronger. What is left of [37](bugs/37-full-key-gets-504.md) has a new one. |
| `seal.rs`, `recovery.rs` | They gain expiry and the hold. | The old cases keep their scope, and each old mistake must still be found. |
| The simulator and the audit, for shared nodes | An option, drawn from a stream of its own. | Other seeds and runs are unchanged. |

### Seeds that moved
Two expected failures stopped failing when adds took two rounds, though nothing was done about their causes. Each keeps its old seeds, and has new ones that show the same broken promise.

| Test | Search | New seeds |
| --- | --- | --- |
| `requests_keep_their_share_of_a_shard_that_workflows_use_too` | 72 surges of `shop` | 7091 keeps 59% and 7253 keeps 64%. The old seed kept 65%. |
| `a_shard_with_rules_always_serves_nine_in_ten_…` | Dead shards of `reach`, from seed 246669 on; the first 84 had one | 247011 serves 84% promptly and 247809 serves 86%. The old seed served 89%. |

In `half_done.calm`, no `ask` took both of its merges, so the plan's main line was never counted. One more value of `flaw` takes both, and the other four are as they were.

The checker finds these as strict: no seed or limit is gone, and each test still fails until all of its seeds keep the promise. The new seeds miss by a little more than the old ones did, and whether the bugs have grown was not measured.

### The test of the runbook relied on a write that the survivor lacked
`an_operator_who_follows_the_manual_…` failed in a full run of the tests, and then in 2 of 35 runs on a busy machine: a checkout after `resume` was `out_of_stock`.
The item had no price. A first mend sent the price again, which would also have hidden a recovery that loses it. Now the test instead waits until the replicas' digests agree before it stops the survivor.
In 2 of 61 runs they did not yet agree at that point, and all 61 passed. So the survivor had never got the price. No assertion or fault changed, and nothing is sent again.

### Moments that moved with the watermarks
A third checker has [judged these two](#a-third-checkers-verdicts).

`a_watermark_that_passes_suspended_folds_does_not_copy_their_large_outcomes` was pinned to a moment at which few workflows were being looked at. It failed its first assertion, which only sets the scene, once
watermarks were [leader requests](names-by-partition.md): of 60 moments, 7 still had that, and not the pinned one. Its leader now has little memory, so few are looked at whatever the moment. It makes all
of its assertions, unchanged, at each of six moments, among which is the old one.

`latency::the_other_programs` counted two hops too many for one request of `oddments`, seed 77. Its leader had last heard of the counters' shard before a handover at the start, so its first take went to
the former leader. A request for a watermark, to every replica, used to bring the news by chance, 86 ms before that take. The plan's figures are for leaders that are known, so the count now leaves out a request
during which a node learns that it has asked a former leader. That needs a new term, and these runs have none after their start, so it cannot hide a lasting detour. Every main line must still be counted.

### The checker's own changes
A second checker has [judged these](#a-second-checkers-verdicts).

| Change | Why |
| --- | --- |
| `overfull_carts` pauses the replicas and then the gateways before its cut. | An add that reaches one replica now stores nothing. Each must be told of room first, or no cart passes its limit. The rules, and the demand for such a cart, are as they were. Its carts had 2,573 and 2,750 lines, where 6791b508 had 2,637 and 3,072 on the same busy machine. A first version left only 915 to 1,156. |
| The seeded violation `shrinking_cart` drops a line that its session had been told. | It dropped any line that anyone had been told. In a run with `--full-carts` that was another client's, which breaks no rule of sessions, so the checker was blamed for a miss. It must still be found. |
| Every audit run has the rules `stays-full` and `no-store`, and `forged_commands` tries six more targets. | Stricter. The runs from the first release are not held to `no-store`. |

### A second checker's verdicts
This checker wrote none of these changes, and judged them by reading. It ran nothing.

| Change | Was the old one wrong or obsolete? | Is the new one as strict? |
| --- | --- | --- |
| `overfull_carts` | Obsolete. With the check for room, an add that reaches one replica stores nothing, so the old schedule could not overfill a cart. | Yes, in its rules, its 3,072 adds, its cut, and its demand for a sealed cart past the limit. Its carts were 2% and 10% smaller than the old ones. That demand asks only for 1,025 lines, as before, so a schedule that overfilled by little would go unnoticed. |
| `shrinking_cart` | Wrong. It could drop a line that only a client with no session had been told, which breaks no rule of sessions. | Yes. The rule is unchanged, and each plant is now a true violation that must be found. It may also be planted in a cart that several sessions share. |
| `stays-full`, `no-store` | They are new. | Stricter, and each has a seeded violation. |
| The oracle's `is_fault` and `same_answer` ([414](bugs/414-own-error-taken-for-a-fault.md)) | Wrong. It took a program's own 422 `out_of_range` for a runtime error, as the runtime did. | Stricter. Such an error must now match in its whole body, and each answer's kind must match too. The reference takes the kind of a stored answer from the runtime, as it does its status and body. The oracle has no case that the old one rejected and this accepts, but for the right answer to such an error. |
| The test of the runbook | Wrong. It relied on writes that the survivor need not have had, and skipped part of step 11. | For what its name promises, yes: the faults, the charges and the counts are the same. **But it no longer shows that the survivor keeps a price or a cart's line,** since both are sent again. `a_forced_recovery_from_any_of_the_volumes_keeps_all_…` shows that in a scripted cluster. The record does not show that the survivor had never got the price, as against losing it. A test that waited until the survivor had it, before the stop, would tell the two apart. **Since** it does so, and sends neither again. |
| `a_replica_with_a_new_disk_sends_no_bare_key_…` | Obsolete: it was expected to fail, and [433](bugs/433-new-disk-forgets-a-bare-secrets-address.md) is fixed. | Stricter. Its schedule is the same, and `status --ready` must also fail. |
| The seed 38,034,597, in `a_survivor_is_still_intact_…` | Obsolete: it had been restored as an expected failure, and failed a full run by passing, since [296](bugs/296-founder-forgets-an-intact-survivor.md) is fixed. | Stricter. The seed must now show no violation. |
| `lower` is given what was `seen` ([426](bugs/426-recount-races-with-requests.md)), in `reconciling.rs`, `forgotten_effects.rs`, the test of the runbook and the audit | Obsolete: the command needs that column. | Yes. Each finding and count is asserted as before. The runbook's test also demands that a stale line is refused, and `resume` after it. |
| `--abandon` says what becomes of a key ([432](bugs/432-abandon-reopens-a-paid-key.md)), in the scripted cluster, the simulator, the fixtures and the audit | Obsolete: the command needs a verdict. | Yes. All reopen the key as before, except that the audit marks one whose payment it keeps, as the manual says. The simulator never marks a key in this way. |

### A third checker's verdicts
This checker wrote none of these changes, and judged them by reading. It ran none of the four.

| Change | Was the old one wrong or obsolete? | Is the new one as strict? |
| --- | --- | --- |
| The runbook's test waits for the digests | Wrong. It relied on a write that the survivor need not have had. | Yes. The wait comes before the survivor stops, so the later writes are still lost. No assertion changed, and nothing is sent again. |
| `ask` in `half_done.calm` | Wrong. No request took both merges. | Yes. Flaws 0 to 3 do what they did, and 4 adds the path with both merges. Each old case is drawn a little less often, and a seed's requests may differ. |
| `a_watermark_that_passes_suspended_folds_…` | Wrong. It depended on one moment. | Yes in its assertions, which are made at six moments. But the scene differs: the nodes are run again with little memory, so default tuning is no longer tried. |
| The count of hops leaves out a request that went to a former leader | Wrong. The plan's figures are for leaders that are known. | **No, it is a little looser.** The mark is of the whole world, so any node's resend excuses the request that is being timed, and nothing limits how many are excused. That no term begins after the start is argued, and not asserted. To be as strict, the run should wait until every node knows every leader, and then excuse nothing. **Since** it does: each replica pings the others three seconds before the first request, and each request waits until every node knows every leader. Only its author has checked that. |

### The tests of the new client for calls
This checker wrote neither [the client](call-client.md) nor these changes, and ran the tests.

| Change | Is the new one as strict? |
| --- | --- |
| `a_call_that_is_never_answered_…` | **No.** It also checks that nothing ends early, but it calls `sweep` by hand, so a loop that never woke would pass. `the_loop_wakes_by_itself_…` now shows that. |
| The order of a backlog | Yes. The arrivals and the orders are the same. |
| `an_abandoned_call_keeps_no_port` | Stricter. It abandons the call as a node does. |
| `a_connection_keeps_no_memory_…` | Yes. The responses and the bound are the same. It subtracts the one read buffer, which does not grow with the connections. |
| `a_name_whose_lookups_hang_…` | Stricter. It makes whole calls, and counts the lookups. |

## The first payment that is withheld
`stuck_payments` withholds 3% of new payments, and required `status` to list one 66 s later. On `2c9b21cc` none was drawn for 7.6 s, and `status` listed the first one a minute after that, as it should.
The scenario now counts from the first that is withheld, and fails if none is within 20 s. Its limits are the same.
A checker who did not write this read it, and found it as strict: `status` must still pass for the first 50 s, and fail from 66 s on.

## A key that expiry had fenced again
Seed 9177 of Quillmart, unoptimised, broke "no hold is left". A workflow had reopened its cart, and was over 200 ms later, when its counters had heard. By then its leader had fenced the idle cart to expire it.
The judge first excused a key only while a leader was still deciding. That was too narrow: in seed 12978 the leader is deposed after its fence, and the workflow is over 24 s later.
It now excuses a key if such a fence went out after the workflow began to seal it.
An independent reading found that justified, but **wider than it need be**: a failure to reopen that only a race with expiry causes could hide. The judge should compare the fence's token.
It now does: a replica is excused only while it is frozen under the very token of an expiry's fence. So are the keys that are still frozen at a run's end, all of which short lifetimes used to excuse. Both seeds are pinned in `sim-tests/tests/expiry.rs`.

Bug 92 is not fixed, but its four seeds of `shop` no longer show it. Seed 7199 keeps 65%, and was added to the expected failure.

## A held view across a recut
The audit no longer requires a view to be answered at once if its cart's payment spans a recut. **That is looser.** An heir is a restarted replica, after which the manual already lets a view wait.
The view's contents and its deadline are judged as before, and P17 is marked as weakened.

## Two tests of images that only the full CI ran as it does
- The timing of images still expected an heir to have its source's 17 batches, although since `c52e3c01` it gives the heir one.
- With all tests in one process, a draft's lock outlived its draft, presumably in a process that another test was spawning. An agent spawns nodes too, so a draft now unlocks its file. No test was changed for that.

At a load of over 500, two tests of calls got no answer in time, `a_failure_of_any_call_that_pins_…` found that too few of its faults struck, and the crash harness hung after a thread had failed to start in time.
All four passed at a load of 25 to 60, and none was changed.

## The expiry soak's clients keep trying
After 16 violations, the generator's clients were made to try 200 times in place of four when it has `--lifetime`. A checker who did not write this read it.

The old test was wrong: it asked for the outcome of an abandoned checkout only when both the answer and the order had expired. The checker of histories is unchanged, and each answer is judged as before.
But the new test is **less strict in one way**: no client abandons a checkout, so it cannot see one that ends only because it is asked again. Nor does anything prove that those three charges had orders.
The audit's `short_lifetimes` now covers that. Its shoppers never retry at once, and it judges by the provider's ledger, which does not expire: a charged cart must last a sealed cart's lifetime, and the stock must fall by just what was paid for.

## A review from 736e767d to 437b62f3
A checker who wrote none of these changes read them.

| Change | Is it as strict? |
| --- | --- |
| `world/limits.rs` follows the present layout | Yes. Each exemption has its old conditions, about the shard that now has the key or the workflow. |
| It exempts an erasure that waits behind an exempt holder | Yes. The language has an erasure wait for a seal, and this excuses it only where a merge or a read of that key already was. |
| `world/orphans.rs` | Yes. A replica is excused only while it is frozen under the very token of an expiry's fence, and such a key must still be thawed or go. |
| `oracle/wire.rs` | Yes. A record with no `?` field has its old bytes. It takes `height` from the reference interpreter, and nothing from the runtime. |
| `oracle/mod.rs` | Stricter. It only adds the rules of expiry. |
| `oracle/replay.rs` | Yes, for a program with no expiry. A 410 in place of an answer must follow an erasure or a whole lifetime, and be final. A workflow that still waits is excused only if its key was first found gone after the last quiet moment. |
| `protocols/cluster.rs`, `faults/disks.rs`, the audit's `cluster.py` and `history.py` | Yes. They follow new signatures, the metrics' token and shards that change. No limit or assertion differs. |
| `protocols/fold_records.rs` | Yes in its assertions, and the smaller memory has a cause. The checker tried the default again: at all six moments 35 to 40 of the 40 records stayed, so the watermark passed too few to show anything. The log then took 108 to 168 KB, in steps of two values. That fits folds that are sent again, which is the open part of [282](bugs/282-watermark-copies-large-outcomes.md), but it was not traced. |
| The audit's `strangers.py`, and `intruders.rs` | Stricter. A stranger's socket now belongs to another user, and must get 401 for the metrics. `Origin` and `Host` are tried with a valid token, so a 401 cannot pass for their refusal. |
| The audit's *held-view* excuses a payment that spans a recut | **No,** as its author said. Heirs now answer such a view at once, so the excuse is gone, and `recuts-stuck` holds without it. |
| `short_lifetimes` asks for no card that needs authentication | Yes. That was asked of a record which this run leaves empty, so it could never pass. Such cards are now among its own. |
| `short_lifetimes` marks its recuts | **It was not.** `status` need not pass during a recut, but it was also excused for 16 s after each. That time is calm again. |
| `erasing.calm` is left out of the count of hops | **No, it is looser.** Only the erasure's path is now counted, and not those of the program's other six requests. Their kinds of step are counted in other programs. |
| `becalm sim` fails for a missed target only with `--strict` | The tests are as strict, since they call the library. **`bench/simulate` was not,** and had also lost its counts. It now asks for both. |

At that commit, without `--strict`, every rule of the overload oracle counted as a target. Two of them are promises: "no answer is late" (P41) and "memory is bounded" (P51).

The same checker read two later changes.

| Change | Is it as strict? |
| --- | --- |
| `hubs_carry_the_traffic_…` gives each gateway a machine of its own | Yes. No assertion differs, and nodes of one cell now talk directly. |
| `an_edit_gives_old_keys_a_lifetime_…` counts from the writes, and not from the first restart | Yes, as to the promise, since the manual lets a key age from its last change. The writes now follow the build, so the bound stays tight. As before, it sees nothing early if the rollout takes over 20 s. |

## A review from 437b62f3 to 3f2d2971
A checker who wrote none of these changes read them, and planted no bug to try them. Not read: `under_test.rs`, the new `oracle/versions.rs`, part of `scenario/traffic`, and the unit tests of `orders.rs`, `sizing.rs`, `cores.rs` and `place.rs`, which changed with their code.

| Change | Is it as strict? |
| --- | --- |
| The oracle judges each event under its own version | Yes. With one version every rule is as it was. It gains three: a fold drops no field, no request is served in part, and a repeat under another version takes effect once. |
| `oracle/expiry.rs` takes the shortest lifetime of any version, and `lattices.rs` the first limit | Yes, for every run that there was. **The new runs have gaps:** after an edit has lengthened a lifetime or raised a limit, a node that kept the old one would pass. Nothing in a state that is later retired is judged. |
| `oracle/overload.rs` | Stricter. A late answer and excess memory fail even without `--strict`, and a missed target no longer hides them. |
| `world/recuts.rs`, `lineage.rs`, `inject.rs` and `service.rs` | Yes. Faults follow a machine through a merge in another order, and a response must suit each version that has sent the call. |
| `protocols/cells.rs`: peers wait 40% of the time, and not 30% | **It follows a changed rule,** and is again exactly at the threshold. A peer at 30 to 39% now takes groups. |
| `heir_tests.rs` loses the refusal of another replica's index | Yes. That is now allowed, and `no_heir_is_begun_from_the_replica_of_another_machine` has the new rule. |
| `dedup/tests.rs`, `faults/machines.rs`, the pinned seeds of `expiry.rs` and `overload.rs` | Yes. The same sets are compared, the same steps have become functions, and the seeds run on pinned programs. Today's `seats` and `chat` have left that list of overloads. |
| Allocations, bytes, the room that a plan needs, `backups.rs` | Stricter. |
| `restoring.rs` exports after `resume`, and lets the operator repeat steps | Yes as to the data, and it now also forbids a call after `resume`. It no longer shows an export while the cluster is held, or that one pass of the steps is enough. |
| `live_edits.rs` fills the shop without judging headers | Yes. Only the filling is unjudged, and its orders are checked at the end. |
| The audit's `unnoticed.py` and `lifetimes.py` | Stricter. An excuse for held views is gone, and `status` must pass after a recut. |
| A refused connection is no longer `is_unsent` | Yes. The word's meaning changed, both values have a test, and the change is to the cautious side. |
| `fronts.rs` waits for a lead that is moving | Yes as to outcomes. A decision is repeated only if a term has changed. **It is looser in one way:** the terms are read once, so one move excuses every later failure, though each command must still take effect. They are now read for each attempt, as the checker asked. |
| `latency.rs` counts every path of `erasing.calm` | Stricter. That restores what the last review found looser. |
| The oracle's early answers, deadlines and tokens | Yes. Each exemption needs an early answer in that workflow. One with a deadline may not be left waiting. |
| The tests of `chat` sign their requests | Stricter. Every old assertion stays. |
| `restoring.rs` keeps one call unanswered, and repeats `reconcile` if a lead has moved | Yes. That very call must now be listed, and a pass that succeeds must resolve every row. The command's word is taken that a lead has moved. |

## The gauge of a starved replica
The checker changed `starved_machine`, and another reader found it as strict. It asks that a replica's gauge reach 45% within 20 s, and failed in 7 of 16 runs.
The first guess was that the fault was too weak. But in those runs the kernel had the replicas waiting for 75 to 97% of the time. They answered at most one scrape, from before the gauge had risen.
A replica now has another core for just the scrape, a second or more after the last. The 45%, the 20 s, the rivals and every later rule are unchanged. It no longer asks that a node with no CPU answer a scrape, which nothing promises.

`bad_disks` was mended too. It crashed after a merge, and now picks a replica of each new shard. Without a recut it draws nothing more, so no seed moves.

That reader also found `time_that_a_thread_spent_blocked_is_not_lost` as strict as its changed rule allows: time in the scheduler's queue is now lost, and no other time is.
Two small changes have had no second reader. `fronts.rs` reads its terms for each attempt, and `latency.rs` excuses `forget` only in `erasing.calm`.

## The first fixes of 0.5.0
Four readers who wrote none of these changes gave the verdicts. Those that are **looser** have not been mended, except that two of the three lost cases of `lifetimes.rs` are back.
Nobody has read the changes after 06d7732c. In those, `erased_answers.rs` expects 504 and then 410 of a repeat that joins a running workflow, and `overtaken_merges.rs` has one more case.

These verdicts come from reading.

| Change | Verdict |
| --- | --- |
| `cli/tests/edits.rs`: two edits move from accepted to refused | Stricter on repeats. It records that fewer edits go out. A rename is still accepted with a new path. |
| `sim/src/oracle/{wire,translate}.rs` | As strict. It demands exact bytes, and has its own tags. It never reads format 21's tags, so it cannot find the four bugs of 1001. |
| `sim-tests`: `backups`, `examples`, `recuts`, `tiers` | As strict. They keep their seeds on `pinned/open_ledger.calm`, which differs from the old example only in a comment, and add the new one. On the new one, `transfer 403` no longer proves a freeze or a cap. |
| `sim-tests/tests/planted.rs` | As strict: the same program. |
| `interpret/tests/full_examples.rs`, `verify/examples`, `bench` | As strict. They only add tokens. |
| `cli/tests/balancer.rs` | As strict. The stand-in differs only for `?unanswered`. |
| The tests in `reconcile/sheet.rs` | The two old tests remain, and four are new. |
| `emitted__a_small_program_reads_well.snap` | As strict: one call is renamed. |
| `examples__ledger.snap` | As strict. It shows a cost that the journal of 1202 lacks: `transfer` is now routed `anywhere`, and no longer `beside Account[from]`. |
| `.ci/python` | It leaves only the new `verify/bugs` out of its per-folder check. |

| Test | Verdict |
| --- | --- |
| `backup/src/lock.rs` | As strict. The dead lock now has a real lock's name and contents, and a lock from the future is a new case. The check of `is_held` went with that method. |
| `server/src/lifetimes.rs` | Both tests were deleted with the module. See below. |
| `cli/tests/examples/chat.rs`, `faults/machines.rs` | Stricter: they only gain assertions, and helpers become public. |
| `cli/tests/emitted.rs`, its snapshot, `server/tests/format.txt` | As strict. They follow a new argument and the new format. |
| `operate/src/machine.rs` | As strict. `take_emptied` takes the lock that `is_locked` took. |

`cluster/src/guards/tests.rs` replaces the tests of `lifetimes.rs`. It covers more, but is **less strict** in three cases that the old tests had:

- A consent with the right value and another setting's name (`hours=30`) is refused.
- A shorter `within` that was carried but never served binds nothing.
- A rollback to a version with a longer `within`, or none, keeps the shorter one.

I also found no test that a node with a raised `within` still purges by the shorter time. The old node refused to start, so it needed none.

Only hunks that remove or change lines were read.

| Commit | Change | Verdict |
| --- | --- | --- |
| defe415f | Simulated services give unsaved refusals, and the oracle knows them. | Stricter. Random draws shift, so pinned seeds may take other paths. That was not checked. |
| 437486f9 | Warnings become errors. Test programs gain `counts` and a range. | As strict or stricter. `live_edits.rs` adds a 404 answer: see whether it notices the second find. |
| 2e06fa10, e5f3f02f, 2e2a14b7, af8be56b, a5e50738, 663e58f0 | Helpers, fields, layout and a narrower `sed`. | As strict. |
| f36e5882 | An edit leaves the list that needs no consent, and a similar one joins the other list. | Stricter in kind. The removed case, with `retired request`, is not the one that was added. |
| 7b87faee | A damaged `pairings` is rewritten. | Weaker by design: it no longer tries damage together with a changed address. It leans on the group's test. |
| 7915d771 | The oracle of erasure. | Stricter for running workflows. Looser in that a repeat of any eraser is excused, and not only of the first. |
| eb1df447 | `../x` is now refused. Checksums are required. | As strict. |
| a6d43d77 | `Expired` on one key must have stored nothing. New format digests. | Stricter. |
| b5f8a3ab | Five seeds join an overload test. | None is removed. If the test needs only some seed to show its open bug, it is easier to pass. |
| bbbb657c and later | Scripts of fixed bugs are deleted. | Not reviewed. |

These verdicts come from reading.

| Test | Verdict |
| --- | --- |
| `oracle/replay`: `MaybeMerged` | **Looser.** The change accepts it for any merge whose key is gone, with no check that the key was sealed or the merge was old. A runtime that always said "unknown" would pass the oracle. |
| `oracle/tally`: `Expired` | Stricter. |
| `oracle/replay`: erased answers | Stricter for running workflows. It now excuses every eraser, as the new rule does. |
| `oracle/wire`: `decode` | **A little looser.** It takes a `Max`'s tag in any value. The facts that it expects are still exact. |
| `round_trips.rs`: values of format 21 | **Looser.** If tags collide, any one element passes. It should expect the value without its hidden field. |
| `optional_after_enum.rs` | The last verdict is reversed, with the behaviour, and is still exact. Two assertions went with their code. |
| `overload.rs`: five more seeds | As strict. It keeps the old seeds, and is expected to fail. It is a change of seeds, but hides nothing. |
| `pairings.rs`: bug 382's test is replaced | Alone it no longer shows that a changed address is withheld after damage. The group's test that is cited existed already. I saw none that has both faults. It flips a bit in only every ninth byte. |
| `leftovers/tests.rs` | As strict, for the new rule. I saw no new test of the exception for `hosts_all`. |
| `meaning.rs`, `edits/repeats.rs`, `guards/tests.rs`, `format.rs`, and the tests of `sheet.rs`, `backup` and `machine_list.rs` | Stricter. |
| `heir_tests.rs`, `nested_types.rs`, `examples/expiry.rs`, `tidy.rs`, `format.txt` | As strict. |

## Old disks, audits and receipts in 0.5.0
A reader who wrote none of these changes read them, from 06d7732c to 0a09caf0, and built and ran nothing. The looser ones come first, worst first. New tests are not listed.

| Change | Verdict | Why, and what would mend it |
| --- | --- | --- |
| The audit's `cuts.py` excuses a missing line, after a restore, if a repeat of it got `cart_sealed` or `lost` | **Looser** | The old rule was wrong, since a marked cart no longer takes a forgotten line back (1465). But the new one takes the system's own refusal as proof that a restore forgot the line. It also excuses a line that the earlier backup had, or that the restored cluster acknowledged, and that a seal then dropped. Mend: excuse a line only if its cart was marked, and each 200 for it came between the start of the earlier backup and that restore. |
| The simulator's `interrupt_a_snapshot` caps its latency ([1311](bugs/1311-sim-fails-a-correct-program.md)) | **Looser** | The old test was wrong to demand that a long request finish. But the timing was changed after a failure, and for the whole program: one request of over four steps before its `once` gives all others a faster network, and the snapshot less time in which to be interrupted. Mend: keep the latency, and excuse only the request that cannot fit, for as long as it cannot. |
| The simulator's `cancel_some` skips a workflow that awaits its version, and has called or is at a fold | **Looser** | It drops the plain `Cancel` too, which must still be refused. And the new abandonment (1426, 253) is never simulated. Mend: send those workflows the plain `Cancel`, and teach the reference the abandonment. |
| Half of the simulator's crashes are reboots, after which its operator gives `trust-disk` | Stricter on answers, **looser on progress** | Beside a lost peer that follows the weaker promise of [1340](bugs/1340-reverted-disk-votes.md). But the operator also vouches in any shard that is recovering, though every peer may be up with its data. And `has_rebooted` is never cleared, so it excuses a later restart of the process alone. A replica that wrongly waits would pass in both. Mend: vouch only beside a peer that is off or lacks its data, and clear the flag once the disk is confirmed. |
| The oracle drops every read that a gateway's merge makes (1220) | **Looser** | Any merge may now read any key, or at a leader, unjudged. Mend: drop only a quorum read of that merge's own keys, and only if its type has former tags. |
| The oracle's `is_answer_erased` takes either 410 | **Looser** | One of them denies any effect, and the other does not. At an erased key, the oracle would pass both [1211](bugs/1211-expired-answer-says-that-a-paid-request-stopped-short.md) and its first, wrong fix. Only a scripted test tells them apart. Mend: demand `Reply::gone` if the identity has had a workflow, and the other if not, except after a forced recovery. |
| `live_edits.rs` resolves the call of 0.1.0 by hand, before the edits | **Looser**, under `verify/upgrade/edit` alone | No workflow of 0.1.0 is then in flight through the edit, and `payment_declined` only repeats the operator's word. Its author did not run it. Mend: assert that the call is still stuck after the first edit, and resolve it then. |
| `reconcile/sheet.rs` no longer demands that a file with only headings is refused | **Looser**, by design (1460) | An export of the wrong period or account, which matches nothing, now earns the receipt that `resume` needs. Mend: refuse it again. `--waive` already says that there is nothing to reconcile. |
| `erased_answers.rs`: a repeat that joins a running workflow gets 504 and then 410, and not 410 at once | **A little looser** | It is exact, and still forbids the erased contents. But only a new leader needs that doubt ([1129](bugs/1129-repeats-and-erasures.md)), and in this test the leader stays. Mend: have the leader that admitted the workflow say 410 to a request that it knows to be another, and expect that. |
| `forgotten_seals.rs`: four tests expect a paid key to refuse adds | Stricter on the seal, **a little looser on the facts** | The old ones demanded bug 1381. `a_fence_that_is_delayed_…` demanded `a` and `b`, and now asks only for `b`. Mend: have `is_sealed_with_b` repeat `add k a` too. |
| `sim-tests/expiry.rs`: seeds 9177 and 12978 need not take their rare path | As strict | Both must still pass. The same count is demanded of 300 seeds of `lingering.calm`, which must pass too. Nothing now shows Quillmart on that path. |
| `suspension.rs`: a workflow that has called, and lacks its version | As strict | The old case demanded bug 1426. All five cases now try a plain `Cancel`, and must still end paid. |
| `resolving.rs` waits 3 s longer for the quiet time; the unit test of `calls/quiet.rs` takes twice the steps | As strict | The quiet time is that much longer (1421). The bounds on both sides, in `assert_quiet_time_runs`, are untouched. |
| `two_ways_to_pay.rs` halts all calls before it declines any | As strict | A refused `resolve` halted them anyway. The faults, the payments and the answers that it demands are the same. |
| `open_attempts.rs` kills the leader before the quiet time is over | As strict | A quiet time that is over now stays over (1469). The assertions are the same, and two new tests have that rule and its limit. |
| `starting.rs`, and the audit's `only_a_gateway_remembers`, give a false `--moved` | As strict | Without it the replica no longer serves, and the witness would go untested. The case without it has new tests, which demand more. |
| `protocols/cluster.rs` starts a node as `Proven` | As strict | That is the old behaviour, so tests of reverted disks still rest on witnesses alone. |
| The simulator writes a key with each of its addresses (`with_bound_secrets`) | As strict | Real nodes withhold a bare key from a second address, so the old operator was wrong. No draw moves, and a key with one address stays bare. Withholding is left to scripted and real tests. |
| The oracle takes each version's lifetime from when that is served | Stricter | Whatever it allows, the shortest lifetime allowed. The simulator hands the guards to all nodes at once, so their exchange is not tested. Only a rollout that lengthens a lifetime is slower. |
| The simulator's `roll_back` cuts the witnesses off too, in half of the cases of a disk alone | Stricter | It only adds faults. |
| `oracle/wire.rs`, `round_trips.rs`, `rotation.rs`, `pairings.rs` | Stricter | They mend three changes that the last review found looser. Its `MaybeMerged` is not mended. |
| `fronts.rs`, `late_fault.rs`, `restoring.rs` and the audit's `restores.py` lose their retries | Stricter | Each command must succeed at once, but for a call's quiet time. `late_fault.rs` first waits for `status --ready`. |
| `Fleet::resume`, `runbook.rs`, `fixtures/make.py` and the audit's `faults.py` give waivers | As strict | They reconciled nothing before either. The first three waive whatever is named, so they cannot see a needless demand. `restoring.rs` and `needed.rs` have the exact lists. |
| `backups.rs`, `restoring.rs` and `restores.py` stop the old cluster, or waive it and delete `old_nodes` | Stricter | The first and the last demand the refusal before they waive it; the audit only where the backup is of the cluster that it has just lost. |
| `restored_folders.rs`: a drill starts, and calls nobody | Stricter | A listener must get no connection, even after a `resume` and a restart. |
| `faults/inheriting.rs` deletes `data/*/map` when it goes back | As strict | It had failed. The manual gained that step, and the test follows the manual. So the procedure was mended, and not the code. |
| `faults/inheriting.rs` spoils each ledger's stamp | Stricter | That is what a boot does. |
| `examples/chat.rs` gives `--accept-repeats` | As strict | That edit now needs it (1210), which `refused_repeats.rs` demands. |
| `examples/expiry.rs` waits for its agent to listen | As strict | The race was in the test's setting up. |
| `exports.rs`, `overtaken_merges.rs`, `protocols/expiry.rs`, `emitted/requests.rs`, `edited_services.rs`, `calls/client/tests.rs` | As strict | Each follows a changed rule, is still exact, and keeps or gains a case on the other side of it. |
| Four expected failures must now pass, in `edits.rs`, `secrets.rs` and `fold_records.rs` | Stricter | The one with a call also demands the quiet time. |
| `secrets.rs` allows no workflow; `troubled_disks.rs`, `budget.rs`, `numbers.rs`, `in_flight.rs`, `runbook.rs` and the headers of `calls.rs` | Stricter | They gain cases or assertions. |
| `same_bytes.rs` has five more kinds of step, and draws none more often | Stricter in kind | Its assertion and its floor are the same. Its seeds draw other programs, and each old kind is drawn 1 time in 11, where it was 1 in 4. |
| The tests, the snapshot and the benchmark of `auction` sign their bids | As strict | The two pinned overloads keep the old text. The surveys run only the new one, so their seeds have other traffic. |
| The load generator's checker takes `Refused` as declined | As strict | That decision is new, and off by default. A second call turns it into a charge, which the checker would see. |
| `format.txt` | As strict | Its digests first changed under format 22. b0e4fe07 raises both formats. |
| `.ci/run`, `verify/check`, `models/limit.rs` | Stricter | They run two more models, and one more fault. |
| The scripts of fixed bugs leave `verify/bugs` | As its README asks | CI never ran them. The audit and `cargo test` now stand for them. |
| `recutting.rs`, the simulator's heirs, the reference interpreter, and the fixtures of the agent's, the backup's, the disk's and the balancer's tests | As strict | They follow new signatures or rules. No assertion is lost. |

None of the looser ones has been mended yet. After that reading, the tests of latency were made to count no time for a fetch (0918f71e, ab24ce1a). That was a wrong guess, and is undone: they had rightly found a needless checkpoint at a shard's first founding, from the fix of bug 1216.

**Looser, and read by nobody else:** the test of recuts on the oldest fixtures leaves out `recovered`, which fails by [bug 1503](bugs/1503-recovered-data-hangs-after-recuts.md).

## Mending the looser tests
The author of these changes wrote this section. It has no verdict of an independent reader, unless one follows.

| Was looser | Now |
| --- | --- |
| `interrupt_a_snapshot` | Its latency is back. Only an attempt with too many round trips is excused, and its client must still finish ([1311](bugs/1311-sim-fails-a-correct-program.md)). |
| `cancel_some` | It skips nothing. Its one scenario has no edit, so it never met a missing version. A new test has the operator halt and end such workflows in 400 rollouts. Only for those, the oracle allows an end after a call, one effect of a call that was given up, a void fold, and an end before an answer that no leader could work out. No seed is required to reach the void fold. |
| `trust-disk`, `has_rebooted` | The operator vouches only beside a peer that is off or lacks its data. The flag is cleared once a confirmation is synced. **One new excuse:** seed 1159 of `shop` then failed, since the world took an unconfirmed replica for one that had been in a majority. It no longer counts as an intact survivor. |
| Dropped reads of a merge | Only a quorum read of the merge's own table and keys is dropped, if its type has a `?` field and an enum. No mistake was planted to try that. |
| `is_answer_erased` | It demands the 410 that fits. After any forced recovery it allows the one that denies nothing. It caught both bug 1211 and its wrong fix, when those were put back. |
| `MaybeMerged` | It needs a reason: the merge lasted a lifetime; a clock was wrong, or a shard was founded, meanwhile; or its key was erased, and had a limit, or a seal whose value has been dropped. **Still loose:** with lifetimes of seconds, any merge of a workflow is excused, since its age counts from the last reading of a silent peer. A narrower rule failed seed 54 of `answers_kept`, which was not traced. The reasons about clocks and foundings were each added after a seed failed. They follow [the rule](overtaken-merges.md) that the greatest age counts. A runtime that doubted every overtaken merge was caught. |
| `erased_answers.rs` | Unchanged, since the proposed mend is unsafe. The very attempt that made the call can reach the same leader again through a follower, under another name, and would be told that it stored nothing. `the_attempt_that_made_a_call_may_come_again_…` shows that it does. |
| `forgotten_seals.rs` | Mended with the rest of [1381](bugs/1381-paid-cart-takes-adds.md). The sealed key must have exactly `a` and `b`. |
| `live_edits.rs` | An old release's call stays in flight through the first edit. That of 0.1.0 must still be stuck then. |
| `reconcile/sheet.rs` | A file with only headings is refused again. |

These are the tests in Rust that were known to be loosened, blind or subject to chance.

| Row | Test | Outcome |
| --- | --- | --- |
| K174 to K176 | Commands that were repeated after a lead had moved | Mended before, by [1469](bugs/1469-decisions-fail-when-a-lead-moves.md). |
| K177 | `restoring.rs` exports only after `resume` | **Not reached.** |
| K178 | The audit's `starved_machine` | **Not reached.** Its last change has a reader's verdict, above. |
| K180 | Keys that expiry has fenced | No change. The excuse is bound to the fence's token, which a reader found as strict. |
| K181 | 422 or 500 after a recovery | No change. An answer that was told is already bound by "one answer for each identity". To forbid the 500 once a leader has said that the workflow is over was wrong, since it says so before the commit: seed 193 of `half_done`. |
| K182 | Pinned overloads ran only frozen copies | Mended. Their seeds run the shipped `seats`, `chat` and `ledger` too, and `ledger` and `reach` get six overloads each. `seats` still misses a target in 8 of 66 seeds. |
| K183 | Peers that wait 40% of the time | The rule had changed. A new test demands a move at 30% and at 39%, so both sides are pinned. |
| K184 | A watermark that passes suspended folds | **Not reached.** Its leader still has little memory. It is deterministic, and must hold at six moments. |
| K185 | A forgotten workflow's repeat is resolved by hand | No change. The old demand is unsafe, since a recovery with no intact replica may have forgotten an operator's answer. The test helps only a workflow that was admitted again, and is listed as perhaps decided. |
| K186 | Adds that skip the check for room | Mended in part. `whole_adds.rs` runs 54 of those tests again with the add that clients get. Twenty more need a fault between the check and the merge, or count messages: with whole adds they miss their case, and we saw no wrong answer. One loops in its setup, one takes half a minute, one is an expected failure, and those that plant the bug themselves were not tried. |
| K187 | Bounds on allocations | **Not put back.** They were loosened, although this file called that stricter. To lower them is work on speed. |
| K188 | The nodes of a returned machine | Stricter. Once its agent has the new map, it may start no node for 5 s. Before that any number of starts is allowed, as the agent cannot know. |
| K190 | The audit's run `reconciled` | **Not reached.** |
| K194 | An add in one round; a bare key that is overwritten | No change. Both follow changed behaviour. |
| K195, K207 | Expected failures could get worse unseen | Mended for six tests of overloads. They run every seed, judge every answer, and have a floor. `shop` reaches 77% (floor 60), `rules` 53% (40), `oddments` 58% (30), `reach` 90% (75), `chat` 65% (45) and `seats` 66% (55). Other expected failures have none. |
| K196 | Faster nodes beside a greedy client | Put back in part. Each of five shipped examples runs three seeds at the old speed. All 30 that we tried passed. Searches keep the faster nodes, and the rarer thresholds. |
| K206 | Open bugs with no expected failure | `seats` has one. The others were **not reached** here. |
| K208 | `--strict` | No change. The tests call the library, which reports every miss. |
| K209 | The fuzzer's bound on packets | **Not reached.** |
| K210 | Old fixes with no test | 820, 790, 251, 229, 732 and one relative of 02 have a test that fails without the fix. **Open:** a leader that would begin twice in one term. |
| K211 | Surviving mutants | Those of the vetting, of a counter and of `commit_term` are caught. **Open:** a chunk from a leader that has applied less than its follower. No new sample was drawn. |
| K212 | The oracle judges keys apart, and shares the reference | **Not reached,** but for the kinds of 410 and of doubt, above. |
| K213 | Leads that move under load | Commands outlast a move since 1469. Why leads move was **not traced.** |
| K218 | Tests that failed at a load of 500 | The crash harness no longer gives up on a late thread, which was its hang. The test of pinning lost no fault on a quarter of one core, so that failure is **unexplained.** The tests of calls are unchanged. |
| K219 | Tests of draining | Unchanged. Both passed once beside other builds. A machine that starves them can still fail them. |
| K220 | Two shards in one term | Mended. The setup makes up to ten clusters to get one with such shards. No assertion is repeated. |

The simulator's services do give refusals that they do not save, and Quillmart's seeds must now include one.
The tests of fifteen recent fixes were run with the fix, or a part of it, taken out. That of [1345](bugs/1345-rot-in-a-quiet-log.md) passed, and was made to fail. All others that were tried failed, and each bug's file says which.

### The audit and the benchmarks
| Row | Test | Outcome |
| --- | --- | --- |
| Looser | `cuts.py` | Mended. A line is excused only if its cart was marked, and each 200 for it came between an earlier backup and its restore. |
| Looser | The fixture `recovered`, with recuts | Put back. Its operator lacked `--partition` ([1503](bugs/1503-recovered-data-hangs-after-recuts.md)). |
| Broken | `old_volume_after_recovery` | It demanded that paid carts take adds, which is bug 1381. They must now refuse adds, checkouts and views, before and after the old volume. What that volume must not bring back is now a removal. The first rewrite reused a checkout's id, and failed twice. |
| K179, K246 | The soak's 200 tries | Put back to 4. An abandoned write's cart is read after a quarter of a lifetime, and the write is sent again after half. With the old settings, and the checkouts' majority paused twice for 25 s, 24,238 checkouts got no answer. All 333,268 confirmed ones had their charge, no charge lacked an order, and no item was short. The three old charges cannot be examined. |
| K189 | The wait after a recut | No change. A stuck call rightly fails plain `status`, and the scenes without one still wait for that. A `young-` key is written by the last request, so it cannot have expired. |
| K191 | `stuck_payments` | No change. A reader found it as strict. |
| K192, K193, K198 | The 20 s of an edit; the race for a cart's limit; the limit of `narrow.py` | **Not reached.** |
| K197 | The attacks' defaults | The length, the rate and the carts are put back, and **were not run.** Buyers still try 20 times, and the deleted test stays out. |
| K199 | No run could see a missing sync | Mended. The run `power-cuts` shuts down ext4 under load, eight times. It held with 54,747 attempts. It failed with `fdatasync` made to do nothing, and with all syncs so. |
| K201, K202, K203, K205 | The slack of memory, of 503s and of deadlines; CI's short audit | **Not reached.** |
| K204 | Seeded violations | Mended. Every run with shoppers has them. |
| K214 to K217 | Runs that break on a busy machine | **Not traced.** |

The audit's provider now also gives a retry a 402 that it does not save.

## A reading from 6d93ae45 to 2c441d4e

A reader who wrote none of these changes read them, from 6d93ae45 to 2c441d4e, and built and ran nothing. So each claim that a run passed, or caught a planted bug, is its author's. New tests are not listed.

### The changes
| Change | Verdict | Why, and what would mend it |
| --- | --- | --- |
| In a run with edits, the oracle's replay takes `Expired` from any step with a key ([1311](bugs/1311-sim-fails-a-correct-program.md)) | **Looser** | The old rule was wrong for a key that another version had erased. Retired states are judged since d137c1ac. But the ledger still does not judge that outcome for a take, an increment or a rule's retired target. A false `Expired` there now passes. Mend: excuse it only if some version gives that state a lifetime or an `erase`. |
| The simulator takes no unconfirmed replica for an intact survivor | **Looser** | It came after seed 1159 failed. The old rule was wrong, since a rebooted replica is in no majority until it is confirmed. But the new one takes the node's own word for that. Mend: have the world work out whether its peers could have confirmed it. |
| The oracle's excuses for a workflow that lacks its version | As strict for the old tests | They apply only under `--end-stranded`. There, any last fold with a runtime error passes for void. |
| `_orders.py` and `_recounts.py`, which are run by hand | **A little looser** | A marked cart may read as `lost`, which follows 1381. The recount now bars all that it has tried, and repeats `lower` up to three times without demanding success. The final counts must still be true. It also relies on a list with no lines, which is refused again. Mend: demand the last `lower`, and waive an empty list. |
| `a_snapshot_that_falls_behind_…` has syncs of 19 s, where it had 3 s | As strict | The timing changed because 3 s no longer begins again (1720). That case keeps its bound on memory in the next test, and must now end ready. |
| Adds to a seal with no note get `lost`, in `audits_of_keys.rs`, `forgotten_seals.rs`, `reconciling.rs` and `runbook.rs` | As strict | They follow [1381](bugs/1381-paid-cart-takes-adds.md). The scripted ones see only the 500, and two of those files now check the facts by an export. The answer itself is weaker: a new add was told `sealed`. |
| `format.txt` | As strict | Its digests first changed under format 23, with no raise. 0259394b raises both formats. |
| `harm_to_an_older_log_file_…`; `old_volume_after_recovery`; the slashes in `budget.rs` and `meaning.rs`; `needed.rs`; the lists of `restoring.rs` | As strict | Each follows a changed rule, and is still exact. Quillmart's own list of reconciliations stays in `restoring.rs`. |
| `workflow_numbers.rs`, the crash harness, `fixtures/check.py`, `examples/cluster.rs`, `scripts.rs`, `verify/upgrade/edit`, the snapshot of emitted code, and the tests that became `pub` | As strict | Only their setup changed. |
| The scripts of fixed bugs leave `verify/bugs` | As its README asks | Each has a test in `cargo test`. |
| The oracle's limits and retired lattices; the agents' simulation; the overloads; the paths that Quillmart's seeds must reach; `machines.rs`; `restored_counts.rs`; the test of a quiet log; four expected failures that must now pass | Stricter | They gain cases or assertions. |
| The audit's provider and seeded violations; the soak's four tries; the attacks' defaults | Stricter | Nobody has run the attacks with those defaults. |

### The ten that were looser in 0.5.0
| Change | Now | Remark |
| --- | --- | --- |
| `cuts.py`, `cancel_some`, the dropped reads, `is_answer_erased`, `live_edits.rs`, `reconcile/sheet.rs`, `forgotten_seals.rs` | Mended | As was proposed, or as strictly. |
| `interrupt_a_snapshot` | Mended | The latency is back. Only an attempt that is too long waits for a fast network, and it must finish there. |
| `trust-disk` and `has_rebooted` | Mended | It brought the excuse for unconfirmed replicas, above. |
| `erased_answers.rs` | Not mended, and rightly | The first attempt can come again through a follower, so the proposed 410 would be wrong. |

The fixture `recovered` is back in the test of recuts. The older `MaybeMerged` is **mended only in part.** With short lifetimes it excuses every merge of a workflow, after a failure that nobody traced. A wrong clock or a founding in any shard is an excuse too.

### Rows K174 to K220
| Rows | Verdict |
| --- | --- |
| K174 to K176, K179, K182, K183, K188, K199, K220 | Mended. The three old charges of K179 stay unexplained. |
| K180, K185, K189, K191, K194 | Rightly unchanged. |
| K208 | Rightly unchanged for the project's tests, which see every miss. A user's `becalm sim` still needs `--strict`. |
| K186, K195, K196, K197, K200, K206, K207, K210, K211, K218 | Mended in part, as their rows say. The floors of K207 are for the sum of the seeds, and are 11 to 28 points below today's figures. One seed can still get much worse unseen. |
| K204 | Mended. `verify/upgrade/run` was left out until 21f66a47. |
| K181 | **Still loose.** The argument holds for a workflow that had told 422. But one that wrongly tells 500 passes if its shard is recovered at any later time. Mend: allow the 500 only if it was first told after that founding. |
| K187 | **Still loose,** as its row says. No answer is at stake. |
| K177, K178, K184, K190, K192, K193, K198, K201 to K203, K205, K209, K212 to K217, K219 | **Open** at that reading. See [below](#the-rows-that-were-left). |

After that reading, `_recounts.py` was made to demand its recount, and to waive an empty list. It was not run.

## After 175a6a4e
These are their author's accounts.

### The simulator's excuses
Each planted bug was taken out again.

| Excuse | Now | Evidence |
| --- | --- | --- |
| `Expired` in a run with edits | Only for the steps whose ends the ledger judges. That now includes a rule's retired target. | A false `Expired` for a take was caught before too, since the emitted code panics at it. No program has a retired target, so that part was **not seen to fail.** |
| K181: 500 where the reference has 422 | Only if it was first told after the founding, or after its seal met a key in doubt. | With a wrong 500 planted for one key in 16, three more of 300 seeds of `half_done` fail. A wrong 500 that is stored before a recovery, and first told after it, still passes. |
| `MaybeMerged` | Short lifetimes excuse nothing. The world notes which clocks time each merge, and how old its leader's readings are. Only those clocks, and only that shard's founding, count. A recovery elsewhere counts only for an expired seal, in a program that erases. | With every overtaken merge of a workflow doubted, two more of 150 seeds of `expiring` fail. With every merge doubted that the runtime takes for old, all 1,204 had a reason. |
| A replica's word that its disk is unconfirmed | It is not believed once the replica has been in unbroken contact with all its peers for 10 s. | The longest that we saw in 900 seeds was 6 s. **Not seen to fail:** a replica that is never confirmed already broke "replicas converge". Within the 10 s its word is still taken. |

The narrower rule for merges failed seed 71 of `answers_kept`, whose merge was 0.3 s old. A packet from a peer's earlier process had arrived 5 s late, and that peer's clock had been set ahead at its restart.
A node cannot tell which of two processes is the later, so it took the old reading, and its merge looked 830 s old. That errs on the safe side, as [the rule](overtaken-merges.md) says, and the world now notes such packets.

### The rows that were left
| Row | Test | Outcome |
| --- | --- | --- |
| K177 | `restoring.rs` exports only after `resume` | No change. A workflow in mid-step keeps its key frozen while its shard is held, so the old demand cannot hold under load. Each restore in `backups.rs` is exported while it is held. |
| K178 | `starved_machine` | Put back: every starved replica must say so. In one run both did, with 91% and 100%. That run had one timed finding, an unhealthy `status` at a load of 190. Each replica still gets a core for its scrape. |
| K184 | A watermark that passes suspended folds | Traced, and unchanged. With the default memory, 20 to 40 of its 40 workflows are being looked at, at each of 70 moments, and no watermark passes those. Their folds are sent again and logged, which would hide the copies that the test looks for. |
| K187 | Bounds on allocations | **Not put back.** A view allocates 17.1 times and a checkout 275.6, where the old bounds were 16.5 and 274. Each bound is within 0.5 of its count, so one more allocation fails. |
| K190 | The run `reconciled` | The old wait was wrong, since shoppers always have calls. Each workflow that is in flight before `resume` must now end. One run held, but had no such workflow. |
| K192 | The 20 s of an edit | Stricter. The keys are watched during the rollout too. They count from the writes, as the language says. |
| K193 | The race for a cart's limit | Stricter. A cart must pass twice its limit. Three runs held: their carts had 2,456 to 2,640 lines with three replicas, and 4,258 and 5,120 with five. |
| K198 | The limit of `narrow.py` | No change. It is a benchmark, which judges at both 100 ms and 400 ms, and names the limit beside each result. |
| K201 | Twice the budget, and 32 MiB | **Still loose.** The manual promises no hard limit, so there is no other figure to hold it to. |
| K202 | The audit's excuses for 503 and for holds | **Still loose,** as [its README](../verify/audit/README.md#not-checked) says. No client can see a refusal's cause, or a cart's shard. |
| K203 | Deadlines get 10 s in `parcels` | Unchanged. The scripted tests in `protocols/deadlines.rs` allow 7 s with no fault, and 40 s after restarts and leaps of a clock. **Early answers are still not timed** there. |
| K205 | CI's short audit | Unchanged. The whole check wants a quiet machine, and does not fit in CI's time. It is run by hand, and the fuzz targets are too. |
| K209 | The fuzzer's bound on packets | No change. Its damage can forge a lie, after which only the lack of a panic is promised. The simulator demands rest after every seed. |
| K212 | The oracle judges keys apart, and shares the reference | **Open.** The language has no step on several keys at once, so the first is right. Only the audit judges without the reference. |
| K213 | Leads that move under load | Commands outlast a move. Why leads move is still **not traced.** |
| K214, K215 | The runs `rush` and `sick-disks` | **Open,** and [known issues](../docs/known-issues.md#overload). |
| K216, K217 | Runs that miss their case, or are late, on a busy machine | **Not traced.** We had no quiet machine. |
| K219 | Tests of draining | Unchanged. A starved node rightly refuses requests, so a machine that starves them can still fail them. |
| K225 | What the simulator lacks | **Open.** It still has no moves and no exports, and never loses the map. Those are tested on real processes, and in a simulation of the agents. |

### Stored data
Formats 22 to 25 now have fixtures and backups. Those of 22 to 24 were made by the commit that the manual names. The backups were made by the steps of `RECORD_BACKUP`, from a script. All opened whole at the first try. A format adds 14 to 24 s to the test.
### The other tests that changed
| Test | Old, and new | Why |
| --- | --- | --- |
| The oracle's counters | **One new excuse.** A take may stay taken if some leader began its commit before a founding, no log has that commit's end, and an operator then abandoned the workflow. The oracle does not work out whether that commit arrived. | Seed 4 of `deadlines`, with backups, failed. The commit had reached its counter, so the operator's release rightly returned nothing. |
| `allocations` | **Looser.** A checkout may allocate 277 times, where it had 276, and send 5,890 bytes, where it had 5,830. Expiry may add 18%, where it had 16.6%. | These are the costs of the fixes of 2020 and 1600: 276.8, 5,881 and 17.2%. |
| `held.rs` | An add across a second fence gets `sealed`, where it got 504. The old assertion stays, with eras planted out. | A new era makes it ask again (2020). |
| `quorums.rs`; the planted `EndedIncarnationKeepsItsVote` | A live replica stores the merge in two rounds, and the verdict is still 504. The planted bug also switches eras off. | Eras would mask it (2020). |
| `budget.rs` | `%2e%2e` and `%2F` in a path's parameter get 422, where they were sent. | 1524. |
| `round_trips.rs`, for format 21 | Each value must be what that release read. An entry of a map must survive unless that reader merged its key. | 0.4.0 lost the entry too. An expected failure keeps that loss. |
| `refused_repeats.rs`, `same_bytes.rs` | To move a flag's entry needs consent. The random programs have more parts, so their seeds give other programs, and flags need only nest. | 1940. |
| `fixtures/check.py` | It resumes a held shard, and demands that only format 18's `recovered` has one. | 1902. |
| `restored_counts.rs`, `_recounts.py` | The first also runs `reconcile set`, and compares every booking. The second waives that. | 1901. |
| `data_is_served_again_although_the_file_of_secrets_is_lost` | Deleted. A new test demands that no data folder has the seed. | Its fix was undone (1643). |
| `data/tests/requests.rs` | The lists of bodies that are ignored and refused have changed. | They follow the reading of a route's first field (1305). |
| Five expected failures | They must now pass. That of format 18's recovery now stops all its replicas before any restarts, as an upgrade does. | Their bugs are fixed. |

Eras (2020) moved every seed's schedule, and three more tests of the simulator then failed. None had a wrong answer.

| Test | Change | Verdict of its author |
| --- | --- | --- |
| The overloads of `seats` | Seed 0 kept 338 of 483 requests a second, just under the 70% that is asked. It is now one of the seeds of that open bug's expected failure, which still judges its answers. | **Looser, after a failure.** The system was not mended. Three of that example's first 19 seeds miss a target. |
| The expected failure of 152 | Its three seeds no longer showed the bug. They stay, beside new ones that do. | As strict. The bug is not fixed. |
| The mistakes that are planted in edits | A rule that is not swept was no longer caught in 200 seeds. The search may now go on to 2,000. | As strict for the system. That mistake is caught only rarely. |

## The independent check after 175a6a4e
An independent reader who wrote none of it read each change to an existing test, oracle or check from 175a6a4e to 5b476912. Nothing was run.

### Looser
| Change | Was the old test wrong? | Why it is looser, and the mend |
| --- | --- | --- |
| Seed 0 of `overload::seats` | No | **This breaks the rule at the top of this page.** A fault test failed after the fix of 2020, and its seed was taken out. The system was not mended. To keep that fix is right, and the miss is a known issue, but neither makes the test as strict. `seats` now has no surge that must pass. Seed 0 may miss other targets, or need an allowance. Nobody traced whether eras cost capacity, or only moved the schedule. Only a fix of the system cures this. |
| The expected failure that took that seed | No | Its floor of 55% is on the sum of its seeds. So seed 0 can fall far unseen, and it lifts the other four. It also comes first, so it alone can give the expected panic. Mend: give it a test of its own, with a floor of 69%. |
| The search for planted edits, from 200 seeds to 2,000 | No | A limit was raised after a failure, for all five mistakes. The test of the real system has only 150 seeds, so it would probably miss a rule that is not swept. `edited_states.rs` has a scripted case of that. Mend: keep 200 for the other four, and make that case common again. |
| The limits in `allocations` | No | They rose by 1 allocation, 60 bytes and 1.4 points. They bound costs and judge no fault, and the costs of 2020 and 1600 are recorded. So this is allowed. The first two are within 0.2% of their counts. Expiry has 0.8 points of slack. |
| The oracle's `withdrawn_commit` | Yes. [The manual](../docs/operations/workflows.md) says that to release a committed take returns nothing. | The excuse is narrow: one take, in full or not at all, of an abandoned workflow whose commit began before it was in doubt. But it holds even if that commit never arrived, so a release that loses those units passes. Mend: ask whether the counter's group applied the commit. |
| `round_trips.rs`, for format 21 (1001) | No. The entry is lost, though 0.4.0 lost it too. | If any map in a value has merged keys, the whole value escapes the old comparison. The loss is a known issue with an expected failure. Everywhere else the test is stricter, since each value must equal the old reading. But that reader is no copy of 0.4.0: it was twice changed after a failure, once to follow today's runtime. |
| `reboots.rs`, among five | Yes. It demanded the shortcut that lost an entry (2020). | Three live peers no longer have to confirm a disk. The test now demands that they do not, that reads go on, and that four do. That is stricter for safety, and its cost is recorded. Its author's list left it out. |
| `data_is_served_again_although_…`, deleted | It demanded a fix that broke P68. | Its successor is strict about the seed. Nothing now shows the data that cannot be opened. See [c18](known-faults.md#a-third-independent-check). |

### Stricter, or as strict
| Change | Verdict | Why |
| --- | --- | --- |
| `held.rs` | As strict | `Sealed` is true, since the seal lacks the add. The old assertion still runs with eras off, so the replica's own refusal is still tested. |
| `quorums.rs` | As strict in its answer | The count is still exact, and the add must still get 504. But the late reply is now of an old round, which alone drops it. So the test no longer shows that its ended incarnation would. |
| The planted `EndedIncarnationKeepsItsVote` | As strict for the system | It now takes out two guards at once. So it does not show that the loss of one is caught. |
| The expected failure of 152 | As strict | It gained one seed, and lost none. Its floor is on the sum, which now has three seeds that pass. |
| The oracle's `Expired`, its 500 after a recovery, retired states and unconfirmed disks | Stricter | Each excuse gained a condition, and more keys are judged. |
| The oracle's `MaybeMerged` | Stricter on the whole | Two wide excuses are gone. The narrow ones that replace them also cover a gateway's clock that leapt, and an expired seal after an earlier recovery, which had none. |
| `budget.rs`, `data/tests/requests.rs` | Stricter | The old demands to send `%2F` and `%2e%2e` were wrong, and both must now be refused. The lists of bodies only grew. |
| `refused_repeats.rs` | As strict | One edit now needs consent, and a new test demands that. The old one still denies that it counts twice. |
| `same_bytes.rs` | Stricter | Only flags may nest, and it had no flags. All that it compared must still be equal, and its floor is the same. Its seeds give other programs. |
| The five expected failures that must now pass | Stricter | Each keeps its case. That of format 18 stops all replicas first, as the manual demands. |
| `erasure.rs`, `restored_counts.rs`, `history_tests.rs`, `leftover_tests.rs`, `fixtures/check.py` | Stricter | Each has one more demand or fault. `check.py` resumes only the one shard that must be held. |
| The audit's `cells.py`, `large_carts.py` and `reconciling.py` | Stricter | Every starved replica must say so, a cart must pass twice its limit, and held workflows must end. |
| `_recounts.py` | As strict | It waives a new step, and compares the same counters. |
| `tidy.rs`, the snapshot, `grow.py`, `make.py`, `in_flight.rs`, `expiry.rs`, `cluster.rs`, and the tests of folders, plans and ledgers | As strict | They follow new names and arguments, or share a helper. |
| Eight scripts of `verify/bugs`, deleted | Not compared | Their bugs' cargo tests stand for them. |

### Earlier changes that nobody had read
| Change | Verdict | Why |
| --- | --- | --- |
| `rollback.rs`, `limits.rs` and `remounted.rs`, from 6d93ae45 to 175a6a4e | As strict | Tests became `pub`. No other line changed. |
| The repeated signal in `balancer.rs` (c24a9cc4) | As strict | A reload must still take effect, and the idle connection must still be answered, now at least 3 s later. The test no longer needs HAProxy to obey its first signal, which was never its subject. |

After that reading, `overload::seats` got its seed 0 back, which [now passes by a small margin](bugs/2020-vote-outlives-a-reverted-disk.md). Only `new_rule_not_swept` is searched for in 2,000 seeds, and c18 has an expected failure.

Another independent reader read the changes after 5b476912, and ran nothing.

| Change | Verdict |
| --- | --- |
| `overload::seats`; the size that `reconcile set` allows; `two_ways_to_pay.rs`; P76, P127 and P145 | Stricter |
| The revived shard of bug 152 | Stricter, but no test shows that bug now |
| `rollouts.rs` | Four mistakes are back at 200 seeds. The fifth is still **looser,** at 2,000 |
| `retiring_a_state_lowers_no_budget` | **Looser.** It is expected to fail, since the fix of 2001 was undone, and the manual no longer promises it |
| `_pairs.py` | **Looser.** Waivers replace three empty corrections |
| A message in memory may have 136 bytes, not 128 | **Looser.** It bounds cost, and not faults |
| A rebooted replica of five needs all four peers | **A weaker promise** of availability: the cost of bug 2020's fix |
| The manual says that a larger budget can let an errored workflow go on | **A weaker promise.** That warning is no fix, and bug 2003 is open |
| A note on P52 | Weaker. It has been taken out |

## The independent check after beb76120
An independent reading, by someone who wrote none of it, of the diff of each existing test, model, oracle, seed, limit and audit script. Nothing was run. No seed was dropped, and no limit was raised.

### Looser
| Change | Was the old test wrong? | Why it is looser, and the mend |
| --- | --- | --- |
| The simulator makes no recovery after which a call is retried | Its rule was | The new rule, that no inherited workflow calls, forbids more. But the code that retries still serves data of earlier releases, and only scripted tests now reach it. And `planted.rs` skips `TrustSurvivor`, so nothing shows that the new rule can fire. Any retry would break it, with no replaced replica. Mend: plant it. |
| Expected failures of 1461 on machines, 321, 433, 1211 and 1301, overflow and the budget, and a literal `within` | They asked for [what is now a limit](known-faults.md#the-limits-of-060) | Each gives way to a test of the refusal or the report. That of 433 asserts only a line of a log. |
| `the_keys_of_a_retired_state_…`, now `retired_states.rs` | Yes: no disk has that lifetime | The old one searched the store for the key's bytes. The new one counts live keys, through a restart. Mend: search the store too. |
| `a_restore_whose_resume_had_to_be_repeated_…` | No | Its first `resume` now fails before the takeover. None fails on real processes between that and the shards' resumption. |

### The promise changed
| Change | Verdict | Why |
| --- | --- | --- |
| 14 tests gain the operator's step `answer_halted_calls` | As strict | Their assertions stand, and the step does nothing under `TrustSurvivor`, where 12 of them also run. One expected failure's premise is now that its call is resolved. |
| 8 tests run only in `trusted_survivors.rs` | As strict, for data of earlier releases | Their bodies are unchanged, and each needs a call after a recovery. New tests demand that there is none. |
| The two in `interrupted_recovery.rs`; `fixtures/check.py` for format 26 | As strict | They assert the opposite, as the rule does. Formats 18 to 25 are checked as before. |
| `a_recovery_reopens_no_key_whose_leader_…` | As strict on safety | It accepts 500 in place of `Expired` where the survivor lacks the fence, and also tries an add, a seal and a lost leader. |
| `a_sealed_key_expires_only_once_…` | As strict | The key now waits for its group. The last assertion is the same. |
| `a_key_keeps_its_age_…`, split in two | As strict for a sealed key | An open key may now be late. It must not be early, must go, and must be reported. |
| `costlier_replay.rs` | Stricter | Four cases keep their assertions. The fifth expected bug 2003, and now forbids it. |
| `forgotten_requests.rs`, `recounts.rs`, `a_partial_copy_…`, `data_is_served_again_…` | As strict | They follow the procedure that the commands now demand, and end with the same checks. |
| `forgotten_takes.rs` | As strict | The order that it tested is now refused, which is tested. The other order is an expected failure. |
| Expected failures of 1305, 2000, 2001, negative amounts and identities | As strict | Each program or edit is now refused, and a test demands that. |
| `erased_bytes_leave_a_place_…` | As strict | `backup` reports in place of `status`, and the place is searched afterwards. |
| Two tests of `timed_out_cut` and `check_clocks`; that of `client_user.rs` | Deleted with their code | `no_answer_leaves_a_cut_…` has its old body, and is a plain test. The helpers leave out points that were given up, as the server does. |
| `edits/credentials.rs`, `versions/tests.rs` | As strict | The same sequences, with numbered texts. One start is dropped, whose stale build must now stay closed. Four tests of a version that a build listed twice went with that mechanism. |

### As strict, or stricter
| Change | Verdict | Why |
| --- | --- | --- |
| Expected failures that became plain: 436, 1240, 1383, 1942, K55, 1902's replica with no log, and three in `former_tags.rs` | Stricter | The same schedules. Those of 436 and 1240 now demand one status. |
| `round_trips.rs`, `twins.rs` | As strict | Each old assertion is made through an old workflow. One cost is not compared twice. |
| `any_order/programs.rs` | Stricter | One amount in four has no guard. That changes which programs its seeds make. |
| `restored_counts.rs`, `runbook.rs`, `restoring.rs`, `intruders.rs`, `served_text.rs`, `restored_folders.rs`, `erasure.rs` | As strict | They give new options, and some demand more. `restored_counts.rs` now expects the exact count. |
| `verify/models/recovery.rs`, `audit.rs` | Stricter | Every old case stays, and four are new. |
| The audit, `verify/upgrade/run`, `_site.py`, `_pairs.py`, `_restore.py` | As strict | They follow the new procedures, or waive a step that did not exist. |
| Seven scripts of `verify/bugs`, deleted | Not compared | Their bugs' cargo tests stand for them. Those of 2003 and 2004 are scripted, and start no process. |
| Tests of old names start from recorded disks; two of `costlier_replay.rs` plant `BudgetNotLogged` | As strict | The same assertions, after a restart of every node. |
| `journals.rs` | As strict | One assertion went with `first_with`. |
| The simulator's layouts for an added role; `check_known_miss` | Stricter | More layouts are drawn, and each seed must judge its target. |
| `.ci/run` with nextest | As strict | Ignored tests, doctests, the five models and the audit's scenarios all still run. The two libraries whose tests are off have none. Locks are now files. Each format's fixtures have a test and addresses of their own, and a further test demands that. A test is now ended after an hour. |

### The five easings that 0.5.0 left
| Easing | Verdict |
| --- | --- |
| `new_rule_not_swept`, 2,000 seeds | **Back** at 200. `evolving.calm` gained a rule, since a second mechanism hid the mistake. That changes the workload, and makes the test sharper. No edit in it now adds the first rule between those two roles. |
| Two pinned seeds of `expiry.rs` | **As strict.** Both still run, and at least two fresh seeds must take their path under each set of options. |
| A checkout's 277 allocations and 5,890 bytes | Still **looser** than 276 and 5,830. |
| What expiry adds, 18% | Still **looser** than 16.6%. Only its logged bytes need more, for the marker of bug 1600. |
| A `Message` of 136 bytes | Still **looser** than 128. |

The last three bound costs, and not faults.

## The independent check at 5cba2044
An independent reading of each change to an existing test, oracle or audit since the check above. Nothing was run. No seed was dropped, and no workload was changed.

### Looser
| Change | Was the old test wrong? | Why it is looser, and the mend |
| --- | --- | --- |
| The simulator's oracle accepts 500 `lost` after a founding. **Changed after three seeds failed** | Yes, once [K54's exemption](lost-answers.md) had gone | It accepts more than the rule needs: a founding of any shard of the tier, and a cluster's first founding too. Mend: require the workflow's own shard, which the history also records for its heirs, and a founding from `first_recovery` on. **Done.** Even then it does not check that the answer was among the last, that a paid order keeps its answer, or that `lost` stays `lost`. Only `lost_answers.rs` checks that a committed answer is kept. |
| `a_shard_that_has_lost_only_its_anchors_…`, and P59 | It asked for what let one request have two answers | **A weaker promise**, which is the cost of P312. The test still demands exact answers: the earlier one is kept, and the last is 500. P59 had been reworded, against its list's rule. It has its words back, and notes the weakening. |
| `retired_states.rs` waits for its last count of keys. **Changed after it failed** | Yes: it lists one replica's store, and no time is promised for that | It allows 60 s, where it allowed none. The count is the same, `found: 0.` is still demanded at once, and the files of every replica are then searched. That the replica was a lagging follower is inferred, and was not shown. |
| The same test's program gains an `erase` | No | No test now deletes a retired state at a role that has none. Mend: run the body with both programs, and search the files only with this one. **Done.** |
| `verify/upgrade/run` acknowledges `old_recovery` | It lacked a new step of the upgrade | It does so for any node at any time, so a false report would pass. Mend: fail if a node reports it again. **Done.** `fixtures/check.py` does catch one in a later format. |

### As strict, or stricter
| Change | Verdict | Why |
| --- | --- | --- |
| `retired_states.rs` waits for `status --ready` after each `up`. **Changed after it failed** | As strict | `up` promises only a gateway, and only a ready replica lists its keys. No assertion changed, and readiness is now demanded. |
| The same test searches the files; `erasure.rs` shares its helper | Stricter | The bytes must be there before, and gone within 30 s. This is the mend that the last check asked for. |
| `planted.rs` plants `TrustSurvivor` | Stricter | It names the promise that breaks, as the last check asked. |
| `fixtures/check.py` acknowledges `old_recovery` | As strict | Only format 18 and the recovered fixtures of 19 to 25 may report it. It does not demand that they do, but `unrecorded_holds.rs` does. |
| `a_replica_says_that_an_earlier_releases_recovery_…` | As strict | It writes the record that 0.4.0 wrote, in place of a `resume`. The assertion is the same. |
| `a_group_that_has_known_no_pair_…`, `checked_files.rs`'s first `--only-listed`, `verify/audit/reconciling.py` | Stricter | They demand a warning, a refusal, and 200 for each restock. |
| `a_count_that_lacks_an_unanswered_increment_…` | As strict | Its repeated line is now refused, and another test demands that. |
| `restored_counts::stored_increments`; the unit tests of `old_data.rs` | As strict | A reworded message, and a second workflow that the same edit must change too. |
| `cut_power`, the pause of a machine, and `expiry::Agent` | As strict | They signal the agent and its children, in place of its process group. They read the children of its main thread, which starts every node. |
| `reaper.rs` | As strict | It only cleans up. |
| `a_body_that_is_too_large_is_dropped_…`, `balancer.rs`, `a_name_keeps_its_last_address_…` | As strict, for new rules | Each demands the new outcome exactly: a closed connection, one address, and the least address. |
| `tidy.rs` admits `migrate.rs` | As strict | It gets a layer, and `format.txt` fingerprints its types. |
| `format.txt`, recorded again | As strict | It had the markers of a conflict, and one variant was appended. |
| `.ci/run` and nextest | As strict | Every model, linter and test still runs, with the ignored ones and those of the docs. No test is retried, and one that takes 40 minutes now fails. The audit's scenarios and rate are the same. |
| Locks on files in `faults` and `fixtures`; a test for each format; a cache for the simulator | As strict | The same tests exclude each other, now across processes. A folder of fixtures with no test fails. The two tests that allow no failed attempt now have the machine to themselves, as they had when test binaries ran in turn. |

### The disk's test of splits
`heirs_start_with_their_anchors_…` got a 504 at a load of 300. Its harness dropped `Effect::Fetch`, which a node gives only once its store's reads have been slow by the real clock.
It now hands the packet back, as the other harnesses do. With the store made to seem always slow, it failed on the same line before, and passed after. No assertion, limit or workload changed.

### An independent reading of those last changes
These were read, and not run.

| Change | Verdict | Why |
| --- | --- | --- |
| The disk's test of splits hands fetched packets back | As strict | The old harness lost a packet that the real driver and both other harnesses return, and no assertion, limit or workload changed. |
| The oracle's `was_recovered_within` | Stricter | It accepts 500 `lost` in a subset of the old cases: a founding of the workflow's own shard or of an heir, from the first recovery on. |
| `retired_states.rs` runs with and without an `erase` | Stricter | The program with an `erase` keeps every assertion and the same deadline, and the one without gets all but the search for bytes that must have left. |
| `verify/upgrade/run` fails if a node reports `old_recovery` again | Stricter | A report that comes back now fails the run, though a false first report still passes, and only `fixtures/check.py` catches that. |

### Answers just before a forced recovery
`a_held_shard_serves_nothing_erasable_…` failed once with 500 `lost`. It killed two replicas straight after an answer, and repeated that request later. Since [K54's fix](lost-answers.md), the survivor must know that the answer is committed, and followers learn that late.
So the test asked for more than P59 now promises. It waits until every replica has applied the whole log. `a_shard_that_lost_two_machines_…` and `every_group_is_recovered_from_the_last_front` had the same race, and now make one more entry first.
No assertion changed. An independent reading agreed, and asked for the comparison of the logs' ends.

## The independent check after 0b99bd8d
This covers batches, compiled ends, two tiers, lag, cold keys, the limit in a surge, the language's additions and the last wrong answers. The authors' accounts are merged here with the verdicts of a reader who wrote none of it.
The verdicts rest on the diff, with the unit tests inside source files. A † marks a change that no account had. No seed was dropped.

### Looser
| Change | Was the old test wrong? | Why it is looser, and the mend |
| --- | --- | --- |
| The audit's rule `form` accepts 500 `lost` from a checkout whose role was forced to recover between its first attempt and its first answer. **Changed after it failed** | Yes: P312 demands that answer for [a log that no survivor can judge](lost-answers.md#the-audits-two-checkouts) | It excuses any such checkout that made no call, since the record cannot show what the survivor knew. It is still a finding with no recovery, after a call, or if an answer had been told. The seeded violations `lost_with_no_recovery` and `lost_after_a_call` must be found. Only `lost_answers.rs` checks that no more is lost than need be. No mend is asked for. |
| Its rule `reason` accepts `payment_declined` with no call, if an operator found that the provider never had one. **Changed after it failed** | Yes: P310 forbids that call | It is no wider than that. The look-up, which the ledger notes as `never_came`, must follow a recovery during the checkout and precede the answer. No call may ever arrive, and any other answer is now a finding. `unsent_with_no_recovery` and `declined_by_nobody` must be found. |
| `Fleet::await_health`, and the start of each test in `machines.rs`, pass after their minute if the cluster is ready and its only problem is `disk_slow`. **Changed after it failed** | Yes: `status` must fail on a disk that is slow | **One** sync of over 40 ms, among the hundreds that the test makes in 15 s, is taken as proof. A busy machine nearly always has one, so a `disk_slow` that is false, or never clears, would pass. A node needs half a second of them. Mend: demand as much. **Done.** |
| `swapping_two_keys_…` waits until `status` lists both calls. **Changed after it failed** | Yes: only a leader lists calls, and a stalled disk leaves none | Only in time. A resolved call never returns to the list, and each look must now say that the cluster is not healthy. |
| `a_long_entry_crosses_a_slow_link_once_…` steps by exactly 1 ms. **Changed after it failed** | In part: its harness held packets for up to 100 ms more than the test says | Its links are now quicker, and on the old ones the leader gives way. That is the new rule, which `lag.rs` tests. The rate, the spans and the assertions are the same, and the file's other tests keep the old steps. |
| `cells`: a replica with a small grant is no longer spared reads, and one of three leaders no longer binds its shard's merges | No: the rules were replaced | Those two behaviours are gone, and no promise had them. The new tests demand that a replica which lags gets no read, and that a majority or a lone leader binds the same burst. |
| The simulator's gateways judge their clocks only in seeds whose clocks are all true. **Changed after five random programs failed** | Yes: clocks that stay an hour apart must give 503 for good | Only programs with `from now` are affected, so no earlier test is. But P451 is never simulated, and only two scripts test it. Mend: judge in every seed, and excuse that 503 while the clocks differ. **Open**, after [one attempt](time-and-ids.md#judging-clocks-in-every-seed). |
| A checkout's allocations rose from 277 to 278, for the echoes. **Changed after it failed** | No | A limit was raised to fit. The limit is now 253, after the work on checkouts. **Done.** |

### The promises that were reworded
A row may not be reworded to promise less. Each has its words back, and notes the change.

| Promise | Against beb76120 | Why |
| --- | --- | --- |
| P59 | **Weaker** | It had no exception. After a crash during an election, the last answers can be `lost` although only anchors were. That is narrower than at 0b99bd8d, and the row already noted it. |
| P255 | **Weaker** | 4,096 streams bounded a connection. Now the limit rises with its parked requests, with no fixed bound. `streams_beyond_the_limit_are_refused` keeps its count and its one refusal, but with unfinished uploads. `parked_requests_raise_the_limit` has the rest. |
| P140 † | **Weaker** | Groups came back after 30 s. After relapses that now takes up to 400 s. And it assumed only that a peer had enough, though the old tests relieved only a minority too. It is stronger in covering disks and links. |
| P307 | No weaker | A request that only reads may get a true answer where it got 504. P440 forbids resending any other. |
| P37, P124 | Stronger; the same | P37 now holds in the default layout. P124 has its open bug again. |

Nor may the table of wrong answers be empty. What is left of [bug 1001](bugs/1001-optional-field-after-an-enum.md#still-open-after-that) and of [bug 2030](bugs/2030-new-release-forgets-a-rollback.md#a-build-that-omits-the-edit) could be fixed, and neither is said loudly. Both rows are back.

### As strict, or stricter
| Change | Verdict | Why |
| --- | --- | --- |
| The scripted tests of `protocols` run with batches, rows and compiled ends | As strict | No schedule or assertion changed, and CI runs them again with `WITHOUT_BATCHES=1`. |
| Each seed of the simulator has a length of batches: none in two seeds of nine, or one row, a few, or all | As strict | It follows from what the seed had drawn, so a seed keeps its requests and faults, though schedules move. An overload charges a batch as the messages that it stands for. |
| The simulator reports each node's rests †, and gives its oracle the times and ids that a gateway supplied † | As strict | The server reports rests too, and the replay is compared as before. |
| The stores of the scripted tests and of the simulator answer probes, in place of `is_slow` | Stricter | They are slow at the same times. A slow scripted store has every key cold, and the simulator's three in four. Both return the value from when the fetch began, which may be outdated. The simulator's scan of recent entries gives nothing, so no seed tests that shortcut. |
| A simulated machine that resumes from an image gets the fetches that were under way. **Changed after seed 10812 of `quillmart` failed** | As strict | It already got its calls and checkpoints, and a real image has the reading threads. No check changed. |
| The limits on allocations: 12 for an add, 8 for a view and 253 for a checkout | Stricter | They were 15, 17.5 and 277. |
| The simulator's `quillmart` must reach more paths; `every_bug_planted_in_the_runtime_…` skips the new bugs | Stricter | `every_bug_planted_in_rows_is_caught` and `protocols/batches.rs` catch those. |
| `merge_not_awaited` is built without compiled ends | As strict | Ends would bypass the planted mistake. The same seeds must find it. |
| The twins of `emit-tests` also give each request to its ends. Their reference may answer that it does not know yet † | Stricter | Every comparison remains. The emitted side may wait only where a new test allows it, so any other wait still fails. |
| Three tests of `overload`, `a_cached_key_is_served_while_…` and `machines_whose_cores_are_given_…` are no longer expected to fail | Stricter | The same seeds and targets must now be kept. Bugs 91 and 92 stay open, since any change of timing moves those seeds. |
| Two tiers are the default: `tiers`, `shape`, `layout` †, `launcher`, `emitted`, `added_roles` †, and the rigs of `verify/bugs` | As strict | Each old case remains, with `--separate` where it needs that. **Every other test that gives no layout now runs two tiers** †. `faults` and most audits still size each role, and so keep them apart. |
| `lag.rs` replaces six tests of starved replicas in `cells`, and the unit tests of `core_wait.rs` † | As strict | It has each case, with real stalls and slow links in place of a reported figure. A replica leaves within 3 s and not 6, and returns after 24 to 30 s. |
| `long_iterations_shrink_the_grant_…` replaces the test of excused time; `exports` reports 12 long iterations and not 3; `busy_leaders` reports its iterations as work; the grant's unit test † | As strict, for a new rule | A queue must now stand for 200 ms. The grants end at the same figures, and no assertion changed. |
| The audit's `starved_machine` reads `becalm_lags` | As strict | The same starvation, and leaders must still leave within 30 s. |
| `Haproxy::start` puts back probes of 500 ms with 2 s to answer; `balancer.calm` has another route, and the stand-ins answer agent checks | As strict | The tests keep their timing. So none runs the default of 100 ms, which [was tried by hand](surges-at-the-edge.md#a-silent-gateway). |
| `a_shard_that_has_lost_only_its_anchors_…` demands the last answer | Stricter | It demanded 500. |
| `a_workflow_of_an_earlier_release_reads_…` demands that the greater value wins | Stricter | It demanded that no read is made, which was the bug. `a_journal_whose_merge_made_no_read_…` keeps the replay. |
| `only_a_rule_or_a_request_that_stores_…` no longer counts a rule's target as misread | As strict, for a new rule | Three tests show that the rule reads it. But `status` is now silent about what is left of bug 1001. |
| The script of bug 2030 is deleted † | As strict | Its case is fixed, and is `a_carried_version_that_the_data_does_not_place_…`, which needs no build of 0.4.0. |
| In `disk`: the tests of the detector of slow reads are replaced, a fetch gives values, and blocks have a constructor | As strict | The detector is gone. The fetch's test now checks three values and a range. |
| The random tests of `storage` also evict; journals are compared as copies | As strict | Their seeds draw other steps, against the same plain maps. |
| `tidy`, `documents`, `soundness`, the typing in `hostile`, and `becalm fuzz` from program 16 on | Stricter | They know the new files, shapes and built-ins. The suite's programs 0 to 15 are as they were. |
| The snapshots of `plan`, `emitted` and `rejected__syntax`; `Response::fields` in `http2` | As strict | They show the new pass, items and signature, and are compared whole. |
| `format.txt`, recorded again † | As strict | The wire format rose to 27. `lattice.rs` has a new fingerprint, but only reuses a buffer. |
| nextest runs the tests in three phases, with more clusters at once † | As strict | Every test runs, with its own limits, and none is retried. Clusters no longer meet the disk's crash tests by chance. |
| The load generator follows gateways' weights, and has two more ways to dial † | As strict | Weights come only from a routing map, and the two options are off by default. Its checker did not change. |

### Changes after that reading
| Change | Verdict | Why |
| --- | --- | --- |
| The oracle's rule "no call is abandoned" counts a clock that is set ahead as one that has jumped. **Changed after seed 17258 of `quillmart` failed** | **Looser, and the old rule was wrong** | In that seed one replica was cut off for good, and another's clock went 400 days ahead. [The guarantees](../docs/guarantees.md#when-a-call-is-reported-and-not-retried) say that the call is then reported. The rule already allowed that after `ClockJump`, which moves a clock by the same code. It still needs fewer than two healthy clocks within reach, and a call from the time of the faults. It is a little wider than need be, since a jump counts even after its clock was set right. A clock that runs fast is still not counted, so another seed may fail in that way. No seed, fault or limit changed. The seed was not run again for this verdict. |
| `the_passes_only_add_schedules_and_ends`. **Changed after it failed** | As strict | The earlier passes are held to the same text as before. `compiled-ends` may only add lines, and fill in a route's `ends`. |
| `workflows_are_listed_…` demands the identity `0`, where it demanded its bytes, `08`. **Changed after it failed** | As strict | The list now shows a value. The whole line is still compared, and so are the bytes in the JSON. |
| `await_health` demands 500 ms of late syncs | Stricter | It is the mend that is asked for above. |
| `format.txt`, for `stored/frozen.rs`, `group.rs` and `key.rs` † | As strict | Their code allocates and copies less, and writes the same bytes in the same order. |
| `docs/guarantees.md` has its promises as a list; P141 and P451 † | No weaker | Each of the 23 rows is there. P141 gained a clause, and P451 now assumes true clocks of most of a shard, and not of most that a gateway hears. |

### With the last fix of bug 2030
These were read, and not run.

| Change | Verdict | Why |
| --- | --- | --- |
| `a_build_that_lacks_what_release_0_5_had_rolled_back_…` no longer expects that a text which came back is served without the versions between | Stricter | That was the bug. The next test has the case, and demands a refusal, and service after `--replaced`. |
| The fixtures of formats 18 to 23 get `--no-old-data`, and so does `verify/upgrade/run` | As strict, for a new rule | It is the changelog's new step, and no check was removed. The plain checks first demand that `status` fails, and later formats must not ask. That option also answers a build's other doubts, so only the later formats still show that the edit of `--edited` needs none. |
| `a_folder_of_format_18_keeps_…` expects the note of untraced rollbacks in `identity` | As strict | The file is still compared byte for byte. |
| `a_backup_of_every_earlier_format_…` also reads `status` | Stricter | The shard must be held, and `up` must not ask about rollbacks. |
| P390 † | Stronger | It covers versions that may have been rolled back, and data that shows none. |
| The rest of bug 2030 is a limit again | **The argument now holds** | No node can tell such data from that of a cluster which never had the edit, and `status` fails until the operator answers. One case is not loud, as the row says: data that 0.5.0 has opened in between. There the repeat could already count twice under 0.5.0. Bug 1001 stays among the wrong answers. |

## The independent check after 49f1eb608
This covers the cheaper commit, the order of old values, slow hubs, resends, epochs, shorter switches, webhooks, pages and live reads. The authors' accounts are merged here with the verdicts of a reader who wrote none of it.
The verdicts rest on the diff, with the unit tests inside source files. A † marks a change that no account had. No seed was dropped.

### Looser
| Change | Was the old test wrong? | Verdict |
| --- | --- | --- |
| `a_surge_of_chat_leaves_most_of_each_kind_of_request` is expected to fail again. **Changed after it failed** | No | **Looser.** Its seed kept 71.0% before the new rules for resends and admission, and keeps 69.3%, where 70% is asked. Nobody found out whether a rule or only the timing moved it. Its seed and limit stand, and it still fails outright below 45%. Only a fix of [bug 92](bugs/92-surge-starves-some-requests.md) can restore it, and the known issues name it |
| `the_followers_of_a_slow_leader_do_not_multiply_its_load` demands more resends with the planted bug, where it demanded half as many again. **Changed after it failed** | In part: it measured the planted bug's harm, which fell when all resends began to back off. Seed 98 has 913 and 1,227 | **Looser.** If the bug came back the two runs would be the same, so that is still caught. A return of most of it would not be. The old ratio cannot be met, and planting a worse bug to meet it would let the real one pass |
| `a_checkout_sends_and_logs_no_more_bytes_than_it_did` allows 5,900 bytes sent, and not 5,890. **Changed after it failed** | No | Looser by ten bytes, for [a checksum](epochs.md#checksums-in-place-of-decoding) that was meant. It is no fault test, and its limit is still the measured 5,892, rounded up |
| The script `scale_upgrade_and_resume_wait_for_each_other.py` is deleted, since bug 1903 is fixed | No | Its successor, `a_change_whose_steps_are_done_ends_although_shards_are_held`, tests the planner's rule. Nothing tests that sequence on real processes any more |
| `a_busy_replica_is_not_left_with_the_groups_of_two_that_lag` and `with_a_zone_cut_off_a_gateway_is_the_witness_…` have a third machine that is `Busy`, and was `Well` | No: [the rule](admitting-workflows.md#the-rules) was replaced | Their times and assertions are the same. The old case now has the opposite outcome, which `a_replica_leads_the_groups_of_two_that_lag_…` demands, with the way back. No promise had the old rule |

### As strict, or stricter
| Change | Verdict | Why |
| --- | --- | --- |
| The simulated operator also vouches for a replica whose older anchor has been mounted. **Changed after random program 20 failed at seed 402** | As strict, and the old test was wrong | The manual has an operator act there: see [bug 2246](bugs/2246-simulated-operator-misses-a-mount.md). It applies only where the data is intact, and no check changed |
| The simulator's targeted faults keep epochs in a shard of several groups, where they spaced its proposals | As strict | No draw or limit changed, though those seeds' schedules did. Such a shard is no longer simulated with spaced proposals there, but still is in overloads |
| A simulated machine's recorded inputs include its pace † | As strict | A replay without it was another run |
| `Bug::FixedTimeout` is left out of `every_bug_planted_…`, and `trials` and `bundles` out of the tests of all programs † | As strict | All three are new, and each has a test of its own |
| `a_maximum_keeps_its_value_when_a_lesser_…`, `a_seal_ends_on_a_path_…`, `a_roll_call_finds_a_link_…` † and `so_does_one_behind_a_default` were expected to fail, and must pass | Stricter | The last is renamed `an_absent_option_behind_a_default_…`, and adds four edits that must be refused. The first now merges in its state's order, as a replica does |
| The tests of `Throttle` give the rate to `spend`; the log's model and its fuzz target delete the surplus after `release` | As strict | The rates, bytes and limits are the same, and the same files go at the same point |
| The disk's crash tests also run with `Mount::Joint`, and `faults/disk.c` and `bench/troubled_disk.c` also catch `io_submit` | Stricter | Only cases were added. A joint write would otherwise escape the faults |
| The snapshot of an emitted program, `format.txt` †, the layers in `tidy` †, the typing in `hostile` †, and `becalm fuzz` from program 32 on † | As strict | They know the new routes, messages, modules and built-ins, and are compared whole |
| `every_command_of_the_recipes_…` fills a key with records; `round_trips` also pages; `storefront` also waits for a stream | As strict | The recipe still expects 413 for the 1,001st element, and nothing was taken out |
| The agent's fixture `recut` commits every open recut; the drivers' rig takes a `memory`; `cluster`'s test of hubs adds a case † | As strict | No assertion or default changed |
| `verify/overloads` and `verify/upgrade/standard` take `live` off Quillmart's view † | As strict | Both compilers get the text that they had before |
| `a_probation_asks_every_witness_several_times_…` demands 13 to 15 questions, where it demanded 4 to 7, and is renamed | Stricter for old disks, looser for traffic | It was new, and asserted [bug 2380](bugs/2380-probation-ends-before-a-witness-is-dialed.md). This reader made the change, and [another](#a-second-readers-verdicts) has checked it |

### The oracle and fast clocks
The rule "no call is abandoned" lets a call be reported early by as much as a reachable clock has jumped, if fewer than two healthy clocks are reachable. It allows nothing for a clock that runs fast.
**That is a fault of the oracle, and not of the product.** With one replica away and one of the other two clocks fast, a leader sees two ages that differ. It would see the same if the other clock were slow, and a retry could then charge twice.
So it must report the call, as [the guarantees](../docs/guarantees.md#when-a-call-is-reported-and-not-retried) say. The oracle errs towards a false alarm, and can hide no bug.
No seed is known to raise one, so it is unchanged. If one does, add what that clock has gained since the call began, and no more.

## A gateway's clock that leaps
`becalm sim` failed one seed in a thousand of any program with `from now`. Gateways judge their clocks only in worlds whose clocks are true, since nobody sets a simulated one right, and that test overlooked `ClockJump`.
A world whose jumps add up to half of the tolerance no longer counts as true. No seed, fault or assertion has changed.

**A reader's verdict: the old test was wrong, and the new one is a little looser.** P451 demands the refusal that it flagged. But gateways now also go unjudged where the jumps were harmless, such as one at a single replica, so a false refusal there would pass. Only programs with `from now` are affected.

## With the fixes of 1720 and K85

[A second reader's verdicts](#a-second-readers-verdicts) are below.

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| `certificates_are_checked_at_the_right_time_whichever_one_clock_is_wrong` | With a replica away, it asserted that a slow clock gives the right time and a fast one the wrong time. It now asserts the right time for both | Its second case asserted K85 itself, the opposite of the next row's first test. That the later of two clocks counts is now asserted by `the_later_of_two_clocks_counts_…` and `a_clock_that_goes_back_while_…` |
| `a_leaders_fast_clock_fails_no_…` and `a_member_whose_syncs_take_seconds_…` | They are no longer expected to fail | Their bodies are the same |

## After epochs were forced on
[A second reader's verdicts](#a-second-readers-verdicts) are below.

| Change | Why it is as strict |
| --- | --- |
| `verify/upgrade/standard` gives the new compiler today's Quillmart, with `live` | The old one's text, the traffic and the faults are the same. The run now has that edit too, as a user's upgrade would |
| The body of `a_stall_of_a_disk_that_all_replicas_share_…` is a function that takes the stall's start | That test passes zero. The other starts are [bug 2390](bugs/2390-shared-stall-moves-the-leader.md) |

## After surges were shed evenly
These are in `sim-tests/tests/overload.rs`. No seed or workload has changed. The first two were looser for a while, as a table above says. [A second reader's verdicts](#a-second-readers-verdicts) are below.

| Test | Change since `49f1eb608` | Why it is as strict |
| --- | --- | --- |
| `the_followers_of_a_slow_leader_do_not_multiply_its_load` | The planted bug must more than double the resends of the slow shard's own replicas while it is slow, and must raise those of the whole run. It had to raise the latter by half | Sends to a silent receiver now back off, so the bug moves the total by under half: 827 and 1,134 at seed 98, and 788 and 1,075 at 122. The new count is of the nodes that have the bug: 7 and 67, and 12 and 75. Followers that resent half as much as the planted ones would fail it |
| `a_surge_of_chat_leaves_most_of_each_kind_of_request` | None | It fell to 68% and was expected to fail, until [its cause](bugs/92-surge-starves-some-requests.md#a-further-case) was fixed |
| `a_surge_of_seats_leaves_most_of_its_capacity` | It is no longer expected to fail, and its seeds together must keep 80%, not 55% | It asks more |

## A second reader's verdicts
This reader wrote none of these changes, read the diff of every test from `0c70b476a` to `79b6cce0e`, and ran none. Each verdict is against `49f1eb608`. A † marks a change that no account had. No seed was dropped.

| Test | Verdict | Why |
| --- | --- | --- |
| `the_followers_of_a_slow_leader_…`. **Changed after it failed** | **A little looser** | The new count is the better one, since it is of the nodes that have the bug. But by its author's figures it passes until 40% of the bug's resends are back. The old test failed at about a third, when the bug [doubled the total](bugs/46-slow-shard-stays-down.md). `4 * sound < planted` holds at both seeds, and would fail at a sixth |
| `verify/upgrade/standard` | As strict, of another case | Its traffic, faults and checks are the same. But the upgrade now comes with an edit, where the changelog says to run the unchanged program first. This script no longer tests that |
| `a_replica_asks_every_witness_…`, once `a_probation_asks_every_witness_…` | As strict, and the old test was wrong | It is newer than the release, which also asked in every round. Its range is narrower, and its bound on traffic after the probation is the same |
| `certificates_are_checked_at_the_right_time_…` | Stricter, and the old test was wrong | It demanded the wrong time. Two new tests have what it stood for, that the later of two clocks counts |
| `a_leaders_fast_clock_…` and `a_member_whose_syncs_…` | Stricter | Their bodies are the same, and they must now pass |
| `a_surge_of_seats_leaves_most_of_its_capacity` | Stricter | Each seed must meet the target, and all must keep 80%. It judges only the total: the same fix halves the rate of confirmations, which a new expected failure records |
| `a_surge_of_chat_…` | The same | It is the release's test again |
| `a_stall_of_a_disk_that_all_replicas_share_…` | As strict | Its start, length and assertion are the same. It passes only by its phase, as bug 2390 says |
| `pages.calm` of `emit-tests` also replies with `keys` † | As strict | It is newer than the release, and the checker rejects the old text. The test still asserts the same `items` |
| `Bug::WindowsShedApart` is left out of `every_bug_planted_…` † | As strict | It is new. But no test plants it: only a comment says that `a_surge_is_shed_evenly_…` would fail |

The test of a slow leader's followers now asks for four times the resends, as that reading proposed.

## Fitting the whole check into half an hour
These were made by the checker, who wrote none of the product. No run's limits, timing, workload or seed has changed, and nothing new is excused.

| Change | Why it is as strict |
| --- | --- |
| `verify/check` builds every program first, begins the longest runs first and a second apart, and lets `large-carts` share the machine with others, as four cores' worth | It changes only when a run begins. `rush` and `surges` still have the machine to themselves |
| Each run has a mount namespace | Another namespace could copy a volume's mount, which then stayed shut down after a power cut. That has now spoilt two runs |
| The seeded violations share one reading of the record, and each search ends at the first finding beyond the honest record's | The condition is the same. One record gave the same 37 found and 13 without a place, in 31 s of CPU and not about 100. A violation that alters nothing is still reported as missed |
| A finding that `status` called a disk slow also says how long the audit's own syncs had stalled | It is still a finding |
| `verify/upgrade/run` gives the first release's lenient provider only to that release | Later ones now also meet `rate_limit`, which is stricter |
| Six new runs: `last-release-up`, `last-release-file`, `last-release-backup`, `two-tiers-reconciled`, `two-tiers-restores` and `two-tiers-power-cuts` | They come last, so no seed moves. No run had restored an earlier release's backup with calls in flight, or recovered, restored or cut the power of the default layout |

**A second reader: all six are as strict.** Each violation is planted in a new process, and one finding beyond the honest count is the old condition. `last-release-backup` seeds no violation, but it is new.

## With the reconciliation of waits
| Test | Change | Why |
| --- | --- | --- |
| `a_cluster_keeps_them_through_an_edit_an_erasure_and_a_restore`, `seats_that_are_restored_by_the_manual_…` (**changed after it failed**), and `_pairs.py` and `_recounts.py` of `verify/bugs` | `resume` also gets `--waive waits:STATE` | It now needs that. The waiver gives each the procedure that it had, and no assertion changed |
| `check.py` of the fixtures | It also requires the warning of old rollbacks for formats 24 and 25, and none for the others | Stricter. It still forbids `status` to fail for those two |

**A second reader: both are as strict.** A waiver of `waits:` only lets `resume` go on as it did, and excuses no other reconciliation. The restore of `trials` needs one too, and lacks it.

## Joint reads
| Test | Change | Why |
| --- | --- | --- |
| `sim-tests/tests/latency.rs`, through `run_one_by_one` | It does not time a joint read that waited for a round, as it does not time a merge that had to read its key | The plan counts three hops, which need a key that has not just changed. A declined read is still timed |
| The simulator's oracle | The two steps of a joint read are judged as meeting at its testimony | [Neither takes place while the gateway traces it](joint-reads.md#the-simulator) |
| `quillmart` in `sim-tests/tests/examples.rs` | Its seeds must take three more paths | |
| `Bug::JointReadTrustsNewFacts` is left out of `every_bug_planted_…` | It is new | `protocols/joint_reads.rs` plants it |

**A second reader:** the timing is as strict, since every main line must still be counted. The three paths are stricter, and the planted bug is new.
The oracle is as strict for a read with one testimony. **It is weaker for one that needed a round,** whose two steps [may now overlap](testers-last-reading.md#findings).

## Row 10 of the scorecard
Its agents now run in sessions of their own, as its nodes always did. In the generator's, Linux gave them a small part of a node's share of their machine's cores.
Its rate, traffic and limits are the same. [That alone](unnoticed-splits.md#what-each-gained) shortened the first pause, and did not lessen the refusals.

**A second reader: it is as strict.** Agents on real machines share no session with a generator, and they still run on their machines' cores.
**A third agrees.** `setsid` does not fork there, so the rig still stops the agent itself.

## With quicker verdicts on lag
See [the decision](avoiding-sooner.md).

| Test | Change |
| --- | --- |
| `a_slow_replica_gives_up_its_group_…` | It asserted that nothing had moved after a second of trouble, which was the old rule. It now asserts that the group has. `one_stall_of_a_second_spares_no_replica` has what the old line stood for |
| `a_shared_stall_moves_no_leader_wherever_…` | It must now pass |
| The unit tests of `lag/` | They name the kind of echo. Their figures are the same |
| The load generator | It draws a gateway by its share of its cell's weight, as HAProxy does. It drew against the heaviest, which gave a weight of 1 beside two of 100 twice its share. **That makes the scorecard's rows 1, 2 and 4 easier** |

**A second reader:** the shared stall is stricter, and the unit tests assert the same. The first test is stricter about speed, and **weaker about patience:** nothing now asserts that a brief spell of 70% stalls, or of a slow link, moves no group. It should assert that after 0.3 s.
**The generator's change is not as strict,** as it says. It is nearer to a balancer's weights, and changes no limit, but figures from before and after it do not compare.
**A third agrees with all four,** and [adds this](#a-reading-of-splits-and-silence).

## The last reading
This reader wrote none of the changes from `65d851eb` to `38417aaf`, and ran none of them. The verdicts on those that were listed are under the five headings from *Fitting the whole check* on. These were not listed.

| Change | Verdict | Why |
| --- | --- | --- |
| `Bug::ReadShowsUnsynced` is also planted in joint reads | Slightly weaker | A catch no longer shows that an ordinary read's sync is watched. Each should be a bug of its own |
| `Bug::ForwarderResends` also lifts a follower's bound, and keeps its copies | Slightly weaker | It is a larger bug, and so easier to catch. `slow_shards.rs` asserts the bound itself |
| `the_oldest_of_a_short_queue_…` makes its long queue by the handler's backlog | As strict | It is new. Its first queue had become short by the last call. No case now has a long queue at the server itself |
| Quillmart's plan has 3 hops for `item` | As strict | The timing checks the same count |
| `HeirStore::uncount` has left the two test stores | As strict | The builder makes the same calls. The real host's way through `copy_tails` is in neither |
| `verify/check`, `audit/run`, `examples/run` and `upgrade/run` have `--build-only` | As strict | A failed build is met again by its run |

## A reading of splits and silence
This reader wrote none of `d056f4f8..38417aaf`, and ran none of it. [Its findings](testers-splits-and-silence.md) are apart. The scorecard's limits, rates and faults are unchanged in that range.

| Change | Verdict | Why |
| --- | --- | --- |
| `a_slow_replica_gives_up_its_group_…` | **Weaker about patience** | A total stall sends few echoes, so `one_stall_of_a_second_…` does not stand for the old line. What that forbade [has since happened with no fault](avoiding-sooner.md#results) |
| The generator's weights | **Easier, and fair, but not HAProxy's rule** | They now follow step 4 of `balancer.md`. HAProxy has `leastconn`: it gives a request to any idle server, whatever its weight, and otherwise divides those *in flight* by weight. Near the peak a slow gateway of weight 1 should thus get under the generator's 0.5%, and at a low rate more. The change takes that gateway's requests from the p99 to beyond it, so a pass of row 1, 2 or 4 is partly the generator's, and should say so |
| `HeirStore::uncount` has left `sim/src/world/disk.rs` and `protocols/recutting.rs` | As strict | The builder makes the same calls |
| `image/fixture.rs` copies through a visitor that changes nothing | As strict | It now has the lanes too |
| `a_routing_map_that_is_kept_current_…` | Stricter | It only adds a step. That step would also pass if every weight fell to 0 |
| `format.txt` | As strict | The echoes changed within wire format 29, which no release has |
| Later, `a_request_that_reaches_a_new_leader_…` has slower syncs, and allows 90 ms and not 60 | As strict | It is new, and its limit is still under the 100 ms that it is to rule out |

## With the fixes after the last reading
See [those](testers-last-reading.md#what-was-fixed). No limit, seed or timing has changed.

| Test | Change |
| --- | --- |
| `a_cluster_keeps_a_webhook_…` | It has one more trial, which is paid for after the backup. It reconciles `paid` before `resume`, and requires that this wait then ends |
| `fixtures/check.py` | Its last `status` has `--json`, and must give the same warning there. For formats 24 and 25, so must `upgrade` |

## With the fixes after the reading of splits and silence
See [those](testers-splits-and-silence.md#what-was-fixed).

| Test | Change |
| --- | --- |
| `a_slow_replica_gives_up_its_group_…` | It first asserts, in a cell of its own, that 0.3 s of trouble changes no term. The rest is as it was. In one cell the later move took over its second with 70% stalls, with the new rule or without, so that second has little slack. The old line, that a whole second moves nothing, is back in `a_second_of_trouble_…`, where no peer has time |
| `a_late_word_to_wait_…` | It passed without its rule, and is rewritten. The leader now pauses with its reply unsent, in three cases. Two fail under the earlier rule. It allows 600 ms and not 500, against a lease of 1 s |
| `heirs_that_have_little_time_…` | It also asserts that the line counts as a backlog |
| `the_lattices_of_the_newest_checkpoints_…` | It shares its setup with a new test |

**A second reader:** the changes of this section and the one before are as strict, with one exception. A second of trouble may now move a group if a peer has time for it, which is the new rule's purpose. The late word's 600 ms still rules out the lease.

## With the fixes of joint reads
| Test | Change | Why |
| --- | --- | --- |
| The simulator's oracle | The two steps of a joint read that needed a round meet at its leader's look | Stricter. They overlapped, and now do only if the network has copied the read |
| `Bug::ReadShowsUnsynced` | It had grown to cover joint reads, which made it easier to catch. It is again planted in ordinary reads alone | The other half is `JointReadShowsUnsynced`, which `a_joint_read_shows_no_fact_before_…` plants. That test asserts all that it did |
| `every_bug_planted_in_the_runtime_…` | It searches the pinned poll for `ReadShowsUnsynced`, and not Quillmart. | It had not failed. But Quillmart's first catch was at seed 18,405 of 20,000, after half an hour of CPU, so any change of timing could lose it. The number of seeds and the condition are the same |
| The same | It leaves out `JointReadShowsUnsynced` and `JointReadIgnoresRollback` | Both are new, and `protocols/joint_reads.rs` plants them |
| `Bug::ForwarderResends` | It has grown: it also lifts a follower's bound, and keeps its copies | It is still one bug, and so easier to catch than it was. `slow_shards.rs` asserts the bound itself |

**A second reader:** the search of the poll is as strict about the oracle, which must catch the same bug in as many seeds. It no longer shows that Quillmart's own seeds would.

## With ranks by key
`a_surge_of_seats_starves_no_kind_of_request` is no longer expected to fail, since [92](bugs/92-surge-starves-some-requests.md#a-request-that-had-to-win-twice) is fixed. Its seeds and its limit are the same.

## With encrypted cursors
| Test | Change | Why |
| --- | --- | --- |
| `a_set_of_any_type_has_the_same_cursors_…` | It expects the set's elements in the order of their values without `?` fields, and no longer in the set's own | That is the fix of [2662](bugs/2662-pages-skip-across-an-edit.md). It still demands one exact order, which it works out by itself |
| `a_cursor_is_short_however_long_…`, `a_text_that_is_no_cursor_…` | Replaced by tests of alike neighbours, and of every changed character | Stricter. They named hexadecimal cursors |
| The recipes | `…` stands for the rest of a cursor | A cursor now depends on the cluster's secret. The second command still uses the first one's |

## With the other fixes of 0.7.0
The reasons are their authors'.

| Test | Change | Why |
| --- | --- | --- |
| The agent's `leftovers` tests | Two assertions that demanded a deletion on a majority's word now demand that the data is kept, and deleted once all three replicas are sound. One test is renamed | They demanded [2506](bugs/2506-agent-deletes-the-last-readable-copy.md) |
| The disk's `format.rs` | Its helper drops its log before it starts the disk | A start now waits for that file's lock ([2504](bugs/2504-write-outlasts-its-process.md)) |
| The simulator's store | It shows the last checkpoint's deletions, so a seed's schedule can differ | It could not show [2503](bugs/2503-show-stops-the-replicas.md) |
| `edits/same_bytes.rs` | Its two tests are replaced by [a fuzzer of chains of edits](proving-edits.md#the-fuzzer) | They had missed ten kinds of harm |
| `edits/repeats.rs` | `bid + 1` in a `Max` now needs consent, and `bid / 2 + 1` takes its place among the safe edits. Three changes of an identity are now refused with any option | [2540](bugs/2540-repeat-refused-by-a-merge-or-its-absence.md) and [2541](bugs/2541-parts-of-an-identity-move.md) |
| `after_a_goaway_…` | A later stream has not left, where it was in doubt | It demanded [2560](bugs/2560-routine-goaway-freezes-carts.md) |
| `a_draining_leader_hands_over_…` | It expects three equal attempts, and not two | A handover now waits for a first attempt ([2561](bugs/2561-planned-handover-strands-checkouts.md)) |
| `every_answer_but_a_success_…`, `a_later_answer_needs_a_word_…` | A 402 needs a mark, so the second test uses a 202 | The first demanded [2570](bugs/2570-unmarked-402-hides-a-charge.md) |
| The fixtures' harness, and programs with a 402 | Old texts are built with `--served`, and `status` has `--despite-errors`. The edit, and the other programs, gain the mark | Those are the changelog's steps for 2570 |
| The simulator's check of deadlines | A wait counts from its first read, even if that was never answered | [2595](bugs/2595-wait-begins-when-its-flag-is-read.md) |
| `audits_of_keys.rs` | Its helper also cuts the time from an erasure's marker, to make an old one | [2593](bugs/2593-restart-hides-erased-bytes-in-a-journal.md) |
| The checker's `queries.rs` | It also collects the errors that stop only new texts | The rule of pages is now one ([2663](bugs/2663-loop-hides-a-paged-field.md)) |
| `a_file_as_people_save_it_…`, `a_bad_row_is_named_…` | A quoted cell keeps its CR, and a first row called `total` is rejected | They demanded [2675](bugs/2675-send-misread-cells.md) |
| `over_http1_the_last_event_…`, and the reader in `verify/examples/trials.py` | They expect chunks | [2707](bugs/2707-live-read-stalls-in-requests.md) |
| `a_client_that_leaves_is_reported_…`, `a_reload_that_closely_follows_…` | Streams no longer count in a balancer's limit, and there are twice the backends | [2709](bugs/2709-live-reads-upset-haproxy.md) |
| The live reads of `live.rs` and `trials.rs` | A 503 may be a first event, and not a status | [2708](bugs/2708-passing-failure-ends-a-live-read.md) |
| `faults/haproxy.rs` | It follows the new `timeout check` | [2710](bugs/2710-haproxy-misjudges-gateways.md) |
| `a_service_that_takes_no_connections_…` | **It failed, and was changed.** Its calls have 200 s, and not 100, and each must be heard within 43 s of the service's return | Its outage was counted in ticks, and a slightly longer one fails without the change too ([2740](bugs/2740-a-backlog-keeps-its-entries-long.md#test)) |
| `the_replicas_of_a_large_value_…` | It is no longer expected to fail, and runs five times as long | 2740 |
| `a_surge_of_impatient_clients_…`, which is expected to fail | It goes on to further seeds | Since 2740 its three no longer show [153](bugs/153-latency-after-a-surge.md), at which nothing was aimed |

Testers who wrote none of these changes, or of those in the section before, gave these verdicts. **A change that they do not name has had none.**

| Test | Verdict |
| --- | --- |
| `edits/repeats.rs` | As strict or stricter. That `bid + 1` needs consent is a declared cost |
| `edits/same_bytes.rs` | Much broader, but **not as strict** in one respect. The old tests demanded equal statuses for the same bytes. The new one looks at a status only if the first try left something that the repeat does not |
| `queries.rs` | As strict for new texts |
| `emitted/pages.rs`, `round_trips.rs`, the recipes | Stricter; as strict, with the new order; and as strict as a secret allows |
| `a_draining_leader_hands_over_…` | As strict for retries. The quick handover beside a first attempt was given up by design |
| The simulator's check of deadlines | Looser, as the new promise needs, and sound: the overdue read must still have ended before the wait was late |
| The simulator's service | Stricter, but the draws of every seed have moved. It demands no doubt only under one leader, so never across a handover |
| `after_a_goaway_…`; the checker's `services.rs` | Inverted by the fix, and as exact; stricter |
| `audits_of_keys.rs`, `certificates.rs`, and the scripted tests' helpers | As strict |
| `planted.rs` | The two bugs that it skips are new, and have a stricter test of their own |
| `a_service_that_takes_no_connections_…` | **Looser.** The old one did depend on the outage's length, but it gave the first calls about 42 s from the service's return, and not 60. The tester asked for 43, which it now has |
| `the_replicas_of_a_large_value_…`; `a_surge_of_impatient_clients_…` | Stricter; acceptable, since its assertion is the same and it keeps its old seeds |
| `events.rs`, `capacity.rs`, `live.rs`, `problems.rs` | Stricter |
| `trials.rs`, `trials.py`, `balancer.rs`, `haproxy.rs` | As strict |
| The fixtures' harness | **Slightly weaker.** `--served` and `--despite-errors` are always given, so any other new error in a fixture's program passed too. The harness now also checks the text with its 402 marked |

Two tests of this release changed with the second fixes, and no independent test has judged them. `a_failure_that_may_pass_…` now expects comments where it expected silence ([2708](bugs/2708-passing-failure-ends-a-live-read.md)). `a_leader_that_drains_logs_the_answers_…` looks at 2.8 s and not 3 ([2784](bugs/2784-handover-holds-back-all-calls.md)).
`a_checkout_sends_and_logs_no_more_bytes_…` failed by 3 bytes, for a new flag in each header. The test stayed, and three flags now share a byte.

## With the pipelined log and the admission limit
New timing moved every seed, and three tests of `planted.rs` failed. No independent test has judged these changes.

| Test | Why it failed | Change |
| --- | --- | --- |
| `a_full_key_that_takes_a_new_fact_is_caught` | It demanded that a read finds room in 200 seeds of `limits`. Under a limit of 1 that takes a fact which the check counts and the read misses: 4 of the next 600 seeds have one. So it had passed by luck | **The test changed.** `limits` keeps its seeds and its catch, and must take the path before, where counts leave no room. `several_keys`, with a limit of 2, must now pass 200 seeds too, find room by a read (39 of 40 seeds do), and catch the bug |
| `every_bug_planted_in_recuts_is_caught` | No seed of 20,000 caught `MergeSpreadsDoubt`. We guessed that [2778](bugs/2778-add-after-a-recovery-misses-its-order.md) had made it harmless, but it was only rare: one shard must be recovered, and then merged while its neighbour's calls wait | A new theme arranges that, in half of the seeds with recuts that had the theme `change_leaders`. 19 of 6,400 seeds catch the bug by it, and it fails in none of 9,600 without the bug. In another program it found [3022](bugs/3022-call-given-up-early-after-a-recovery-and-a-merge.md) |
| `a_failure_shrinks_to_a_few_requests_and_faults` | Three requests showed the failure, two of them only by their effect on timing. The shrinker stopped at 15, none of which could go alone | It ends by trying every one, two and three of what is left, in at most 1,000 runs. Of 14 failures, three shrank further: from 15, 12 and 5 to 3, 2 and 3. One stayed at 18, and took 25 s and not 3. A hundred random parts, which we tried first, left the 15 as they were |
