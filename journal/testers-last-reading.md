# The last reading of 0.6.0

This reader wrote none of the code, and attacked `65d851eb..38417aaf` on paper. Nothing was built or run, so every finding is by reading. The files and lines are those of `38417aaf`.
**No request was found to get a wrong answer, and no acknowledged write to be lost.** The verdicts on changed tests are [with those changes](test-changes.md#the-last-reading).

## Findings
| | Where | What happens | The least fix | Sure? |
| --- | --- | --- | --- | --- |
| 1 | `node/admin/reconcile.rs:64`, `cli/src/reconcile/mod.rs:227` | **`reconcile set` raises flags in a cluster that is not held.** An operator practises on a drill, and names the real cluster's file, or runs an old file again after `resume`. For an `Ordered` state each line gets `NotHeld`. For a `Flag` each is merged, and the command passes. Nothing lowers a flag, so those waits end for good | Refuse a batch of flags whose `held` is empty, in the command and in the node | Yes |
| 2 | `cli/tests/examples/trials.rs:184` | The test resumes a restore of `trials` with only `--waive erase:Account`. That program waits for `paid`, so `resume` now refuses, and the test fails | Add `waits:paid` | Yes |
| 3 | `sim/src/oracle/runs.rs:216` | A joint read that needed a round has two testimonies. The oracle ends the first read at the later and begins the second at the earlier, so the two overlap. A leader that traced its look and skipped the round would pass. Only the scripted test judges that order | Let the leader trace each look, and whether it needed a round. If its only look needed one, use that moment for both steps | Yes |
| 4 | `tests/balancer.rs:331`, `operate/src/place.rs:213` | No test of the project's [makes a connection over IPv6](reported-leads.md#a-second-reading) | Put the three scripts in `verify/bugs`, with their two options | Yes |
| 5 | `cli/src/status.rs:141` | The warning of old rollbacks is [quieter than it could be](old-data.md#a-second-reading) | Fail, as for older data | Yes |
| 6 | `incarnation/predecessor.rs:58` | A node that erases deletes its leftovers as soon as it is trusted, before it has caught up. Say that a write was at it and one peer, and is now only in its severed log. If that peer's disk dies before the pull, the leftovers would have had the last copy. That takes two faults, and damaged data has the same rule | If the only reason is an `erase`, wait until the node serves | Yes, and it breaks no promise |
| 7 | `caller/sending.rs:283` | Giving up a joint read takes from the budget for repeats. If its follower stops while the leader answers others, all beyond the first 256 wait until the follower is found absent, or for 900 ms. They keep the leader's credits meanwhile. Any late one also marks its follower as lagging, though the leader may be the slow one | Count `Exchange::Joint` as going round. Measure that in an overload first | Of the path, and not of its cost |
| 8 | `operate/src/reconcile/in_flight.rs`, `awaited_keys` | `reconcile waits` silently leaves out a workflow whose version the binaries lack, and the keys of a read beyond those that a summary keeps. It prints a key of over 1,000 bytes as cut hex, for which `set` would raise another key's flag, with a warning | Fail in those three cases | Yes, and they are rare |

## What was fixed
| | The fix | Its test |
| --- | --- | --- |
| 1 | The command refuses a file of flags if no shard is held. The node answers `NotHeld` for each flag whose own shard is not among those named as held, and a replica of that shard also checks the founding. Another node cannot, so a `resume` during the command may let a batch through | `a_flag_is_raised_only_while_its_own_shard_is_held`, `no_flag_is_raised_in_a_cluster_that_is_not_held_…` |
| 2 | The test lists the waits, and raises the flag of a trial that was paid for after the backup. The numbered steps of a restore and of a recovery now name the waits. A search found no other `resume` that lacks them, and a drill needs none | `a_cluster_keeps_a_webhook_…` |
| 3 | The leader traces each look, and both steps of a read that needed a round meet there | The unit tests of `oracle/joint_reads.rs` |
| 4 | Real clusters on names with IPv6 addresses alone, and with both families, are asked directly and through HAProxy. Three replicas serve with full logs | `examples/ipv6.rs`, `replicas_serve_and_stop_while_nobody_reads_their_logs` |
| 5 | `status` still passes. The warnings are [also in its JSON, and at the first start](old-data.md#the-decision) | `the_first_start_on_data_of_release_0_5_…`, and the fixtures of formats 24 and 25 |
| 6 | Leftovers, and damaged data too, go for an `erase` alone only once the node is ready. For lack of room they go as before, since a full node cannot catch up | `leftovers_go_for_an_erase_only_once_the_node_has_caught_up` |
| 7 | A joint read is given up without the budget. That was not measured in a real overload. A late one still marks its follower, for a second | `all_the_joint_reads_that_a_paused_follower_…` |
| 8 | `reconcile waits` prints the keys that it has whole, and then fails, with the reason and the workflows. `reconcile list` says the same and passes | `each_workflow_whose_keys_are_not_all_known_…`, and the second test of row 1 |

## What held
**Joint reads**

| Attack | What stops it |
| --- | --- |
| A leader that has not committed in its term, or has uncommitted writes | It has no leader state until then, and reads only what is applied |
| An eviction, a checkpoint, anti-entropy, vetting or a large value hides a change from `changed_at` | The table is apart from the cache, and each of those changes logs `Lattice` or `Vetted`. A header has the synced position |
| A restart, a pause or a pull comes between the testimony and the look | The boot id or the era differs |
| Probation, an unconfirmed disk, a hold, an audit, a retired shard or a closed gate | Either replica declines, or is silent and the read ends at its timer |
| The lattice can be erased or expire in a version that only the replicas have | `lifespans.of` covers erasure, and each replica checks it |
| The second state is a fold, or has expired | It is the same `leader_read` as for an ordinary read |
| A cold key, a new layout, a hang-up or a queue | `Fetching` declines. Each other end gives the credit back through `cancel` or `reroute` |
| A table that a replica does not know | Making its key reads no schema, and the read is declined |
| The second outcome reaches another request or step | It is taken at the next operation, matching or not, and cleared after the resume |

**Rows.** A queued row has one entry in its queue, and keeps it when it is handed over. It takes its credit only once it is sent, and `was_sent` is false only until then, so a 503 stays true.
It keeps the time at which it began, by which 410 is judged. `postpone_row` is the first arm of `handle_timer`, and ends by 900 ms after the send.

**Copies.** What is held back is offered again after 900 ms, and a settlement then goes first. Requests that are never answered can keep their credits through the one copy in each round, but only about nine, of a least grant of 32.
Every forwarded request has a timer that frees its credits and its entry. Nothing for others is queued, so `next_timer` never indexes their windows. An add's way round an absent replica is still free, as promise 6 needs.

**`memcpy`.** Its own code moves only scalars, so it cannot call itself even unoptimised, and a piece is never long enough to be cut again. A copy onto itself goes to `memmove`. The pointer to that is relocated before any code runs, and static builds leave the module out.
A caller that breaks C's rule against overlap is no longer forgiven, if it copies over 2 KiB forwards by under 32 bytes.

**`next_in_queue`.** The entry that it finds due is the one that it pops. Its wait counts against the gateway's 1.8 s, so the deadline holds.

**Leftovers.** A forced recovery, a blank start, a single replica, a restore of every node, and a backup over another history each leave the folder with a name that is never dispensable. Its parents are synced.

**Waits.** A suspended workflow is replayed for the listing, and so has its read. No other reconciliation has a role without a group, so `resume` needs nothing new but `waits:`, which the changelog has.

**Recuts and slow machines,** which were read less closely. A preloaded value is never older than the store's, since an entry from before `since` is given as empty, and none is taken once a checkpoint has begun.
The recent digests hear of every change to a key, and the tails' whole values are counted before their parts change. A line for an heir ends after 1.5 s of waiting.
