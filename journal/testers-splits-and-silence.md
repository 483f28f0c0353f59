# A reading of splits, merges and silent leaders

This reader wrote none of the code, and attacked `d056f4f8..38417aaf` on paper: [the recuts' changes](unnoticed-splits.md) and [those for slow machines](avoiding-sooner.md).
Nothing was built or run, so every figure here is an estimate unless it has a link. The files are below `crates/`, and the lines are those of `38417aaf`.

**No wrong answer, loss, panic, hang or answer after its deadline was found.** The findings cost time or refusals. The verdicts on tests are [with those changes](test-changes.md#a-reading-of-splits-and-silence).

## Findings
| | Where | What happens | The least fix | Sure? |
| --- | --- | --- | --- | --- |
| 1 | `runtime/node/src/lag/verdict.rs:93` | **A brief trouble costs a busy shard a replica for 25 s.** Its echoes take 8 ms for 0.4 s, and it is spared though no peer has time for its groups. The peer that gets them falls behind, and requests are refused. [One run](avoiding-sooner.md#results) had this with no fault | Let the loop's echo convict only if `has_relief`. The log's then decides after 1.25 s, as before. Measure rows 3 and 4 again | Of the fault. The fix is unmeasured |
| 2 | `runtime/node/src/caller/switches.rs:141` | **The line for an heir does not end when it is worked off.** An heir with no line stays listed for 15 s. A surge 10 s after a clean switch thus goes into a new line, which `backlog`, `are_steps_behind` and `is_overloaded` do not see. No limit on streams falls (P442), no leader holds back workflows, and settlements wait behind new takes, until the oldest has waited for 1.5 s | `oldest.unwrap_or(since)` | Yes |
| 3 | `runtime/node/src/caller/rows.rs:201`, `joint_read.rs:70` | While a line stands, every add and view is a full `Quorum`, and no read is joint. That is the cost which [made backlogs last](backlogs.md), now for up to 15 s and not 1.5 | That of 2 shortens it. The cure is to let a `QueuedRow` wait in the line | Of the path, and not of its cost |
| 4 | `runtime/node/src/caller/leader_exchange.rs:140` | **A deposed leader's `Waiting` still parks a request for a second.** News of term 6 offers the request again, its window is full, and it queues with `self.term` still 5. The late `Waiting` of term 5 then passes, and `park` takes it out of the queue. It also passes if the old leader heard of term 6 before its packet left, since the header is written last | Compare with `peers.term(group)`. Unless the request was forwarded, also require that the header names its sender as leader | Yes |
| 5 | `runtime/server/src/driver.rs:103` and `:277` | **The preload has no bound but the budget, and no back pressure.** Four threads post entries, and the loop inserts all that have come before it reads a packet. A store of under an eighth of `memory` is loaded whole. With 8 GiB that is up to 1 GiB of tables, and seconds of stalls at all three replicas, just as requests wait. Entries of 32 bytes take about three times that in the mailbox | Preload 128 MiB at most, as the default budget does | Of the path. Only the default budget is likely to have been run |
| 6 | `tools/cli/src/routes/weights.rs:58`, `follower.rs:67` | The weights' thread has the cluster as it was when the routing map last changed. Turn `tls` off in the file and restart the nodes: the map is the same, so the thread goes on speaking TLS, and writes a weight of 0 for every gateway, with no warning. Each look used to bring a fresh cluster | Give `MapFile` the cluster at every look | Yes, and it is rare |
| 7 | `runtime/node/src/consensus/suspicion.rs:55` | With `hubs_within_cells`, a leader's packets pass through its hub. If that is paused, the spare is used after 0.3 s (P64), and the followers stand after 0.28 to 0.38 s. So healthy leaders may be deposed, once in 30 s | Take no hint of a silence from a peer that is reached through hubs | No: it is a race |
| 8 | `runtime/disk/src/writers.rs:163` | A backup's image counts as a copy. Its pin marks the checkpoint under way as awaited, and that, or a purge's during the backup, is written at full speed. It used to have up to 3 s | Let only the agent's order make a checkpoint urgent | Yes, and its cost is unknown |

## The documents
| Where | What is untrue or missing |
| --- | --- |
| `overload.md`, P205 and P442 | They allow a wait of 1.5 s "for the new shards". Requests may also wait that long, with nothing shed, for 15 s after those serve |
| `known-issues.md` | It lacks finding 1 |
| `CHANGELOG.md` | A busy leader is replaced in 0.4 s only once in 30 s. A follower also spends its hint on a false alarm, and both must have theirs |
| [The rules of splits](unnoticed-splits.md#what-changed) | "Until it is worked off" is true only with the fix of 2 |
| [The generator's weights](avoiding-sooner.md#the-problem) | HAProxy gives no fixed share. [See the verdict](test-changes.md#a-reading-of-splits-and-silence) |

## What held
**The copy**

| Attack | What stops it |
| --- | --- |
| A lane gets another source's digests | Lane *i* has the lattices of source *i*, and a single source has one lane. The tails leave out the same sources as the copy |
| A remembered digest is stale after a deletion, an erasure, or a value that gains parts | Each clears its slot. An old value with parts, or a long key, is read from the store, in which no new table shows until every lane has ended |
| The builder reads a lattice from a tail that has lost it | It reads only `Meta` and the groups' keys from a source |
| A value with parts becomes whole in the tail | Its old digest is taken out before its parts are deleted |
| A lane fails or panics, or the power goes | No table is added, and an unfinished heir is begun again |
| More lanes copy faster than `--copy-rate` | They share the agent's one throttle |
| Urgent checkpoints wait for a compaction that nobody wakes | It is woken 8 runs before that. A store that shrinks below 64 MiB meanwhile has at most 23 runs, and is behind at 24 |
| The tending's rest delays a vote | A new map cuts it short |

**The preload.** A changed key cannot leave the cache before a checkpoint begins, and nothing is taken after that. A deleted, expired or erased key is such a change, or has an empty value in a newer table.
An entry is admitted as a fetched one is. It is never written, so it puts no erased bytes on the disk, and the scan holds its tables only while it runs. A damaged table ends the scan.

**The line.** A gateway's deadline does not depend on it, and what has not been sent still gets 503. Stale entries only end it sooner. A replica's work for others never enters it, since no node awaits its own shard.

**`posix_spawn`.** The flag for a session is 0x80 in glibc from 2.26 and in musl, and an older library refuses it with an error. `Starter` sets nothing but arguments. Other descriptors close on `exec`, and the lock goes with standard input.
Children are reaped as before. A node now inherits an ignored `SIGPIPE`, which every release ignores itself. The parent makes the session, so earlier binaries get one too.

**Silence.** No read rests on a lease, and a pre-candidate keeps its term, so neither a round nor a joint read's testimony is weaker. One follower alone unseats nobody.
A leader that goes idle still sends every 100 ms. A new process ignores silence for 2 s or more, since its first gap is long. The order of rivals is total, so their repeated pre-votes end.
Leaders that stall in turn cost one election in 30 s, and a handover back.

**`Waiting` and `NotLeader`.** The header's leaders are an array of `MAX_GROUPS`, and the index is the caller's own. An ignored `Waiting` keeps its timer, and a parked request has its lease. A new leader is asked again at most three times in 48 ms.

**Echoes.** One stall yields about three accusing spans of the five that are needed. A heartbeat that counts as `Slow` still lets its sender succeed a draining leader.

## What no test reaches
The real copy's test of digests has no deletion, so none checks a slot that is cleared and then missed against a whole recut. No simulation runs `Copier`, `copy_tails` or the preload.

## What was fixed
None of this had been run on real processes when it was written. The tests of 1, 2, 4 and 7 were run with their rules switched off, and failed.

| | The rule now | Its test |
| --- | --- | --- |
| 1 | The loop's echo still makes a replica *behind*, which keeps its peers from being spared. It takes work from the replica only if a peer has time, and if no peer's lag has ended the replica's own time of being spared in the last 25 s. Each lag of a peer renews those 25 s. Otherwise the log's echo decides, as it used to | `a_second_of_trouble_moves_no_group_…`, `two_replicas_that_seem_behind_by_turns_…` |
| 2, 3 | An heir with no line is like any shard from 1.5 s on. A line that lasts beyond that counts in the gateway's backlog, so P442 holds as before | `a_surge_soon_after_a_clean_switch_…`, `heirs_that_have_little_time_…` |
| 4 | `Waiting` counts only if its header has the latest known term, and names its sender as leader or the request has been forwarded | `a_late_word_to_wait_…` |
| 5 | Each thread of a preload waits until the loop has handled its last 1,024 entries. It reads 128 MiB at most | `a_preload_waits_for_the_node_…`. The 128 MiB have none |
| 6 | The weights' thread gets the cluster of every look | `weights_are_asked_for_without_tls_…` |
| 7 | A replica whose shard talks through hubs takes no hint from a silence | `a_busy_leader_stays_through_the_silence_of_a_hub_…` |
| 8 | Only an image that may be extended, which is an agent's, makes a checkpoint urgent | `an_agents_image_makes_…` |

**Why verdicts flapped.** With two of three machines stuttering, row 3 of the scorecard had p99s of 118, 126, 191 and 422 ms, against 90, 91, 107 and 322 before the loop's echo. One replica was spared at 5.5 s, took its share at 6.8 s, and was spared again at 14.6 s.
By reasoning, only the healthy machine's gateways accuse either, so the votes are close, and each seems behind in turn. To spare one then gives half of the traffic to a machine that has half of its time.

| Option | Why not |
| --- | --- |
| The loop's echo counts for nothing while a peer is behind | The first to be spared would stay so, and the other slow machine would keep its share |
| It spares nobody for 25 s after any peer has been behind | Row 4's next machine would wait for the log's echo, whenever it is in the same cell as the last |
| A peer has time only while it is idle for half of each span | Rows 1 and 2 run at half of the peak, so they might lose their quick verdicts |

So each replica can still be spared once by mistake. The limit of 128 MiB changes nothing at the default budget, so only the back pressure can help row 10.
While a line stands, adds and views are still full `Quorum`s, and `are_steps_behind` and `is_overloaded` do not see it.
