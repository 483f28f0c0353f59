# 1219: bugs of 0.4.0 that outlasted the first fixes

Independent testing found each of these at 901701b5, on real processes. They have since been fixed, and have files of their own. The last was [1680](1680-large-key-cannot-be-returned.md).
The causes and the proposed fixes are as the testers gave them.

## `backups/up_trusts_a_copy_put_back_after_a_crash`
- **Loss.** It takes a crash of `up`, and a copy from the same run that is put back into the folder with `cp -a`.
- Promise: `up` "refuses a folder that may be old" (docs/up.md). The page tells the user to give `--restored` here, but its only stated blind spots are a reverted machine and nodes started by hand.
- Seen: `up` started with no word. A confirmed booking was gone, its seat was sold again, and `status` was healthy. It showed in 3 of 3 runs, and the control passes.
- Cause: `Witness::judge` (crates/tools/launch/src/latest.rs) believes any folder whose `anchors` has its old inode, before it looks at `is_stopped`. A crash counts no stop, so the counts agree. `cp` writes the anchors in place, so the nodes see nothing either.
- Fix: keep the replicas' positions outside `DIR`, or have an anchor record what a copy cannot keep, such as its change time. Trap: a plain crash must still start with no option.

## `clients/ed25519_by_its_own_name_is_refused`
- **Wrong refusal,** and small. Promise: docs/language.md, "Its keys may be … Ed25519".
- Seen: a sound token with `"alg": "Ed25519"` (RFC 9864) gets 401, as malformed. Control, with `EdDSA`: 200. In one try, a key with that `alg` was also left out of the set.
- Cause and fix: `Verifier::verify` and `Key::of` (`runtime/token/src`) know only the library's names. Take both, or name the algorithms in the manual.

## `clients/renewed_token_makes_a_repeat_another_request`
- **Wrong answer, and effects twice.** Plain use: a claim such as `email` or `plan` changes between a try and its repeat.
- Promise: docs/language.md, "Repeats do no harm. A retry merges nothing that its first try could not have, unless a setting has changed", and "a retry may have a newer token".
- Seen: `becalm check` accepts three requests. One is charged twice, one counts 30 points for 20, and one is charged and then gets 403. The last has the shape of the manual's own example. Control: ok.
- Cause: `Resolver::claims` (`compiler/resolve/src/tokens.rs`) bans only `exp`, `nbf`, `iat` and `jti`. The checker takes every other claim for a field that a retry keeps. That includes `sid` and `auth_time`.
- Fix: treat each claim but `sub` as `compiler/check/src/retry.rs` treats a setting, with a mark for one that never changes. Trap: a test of rights must stay before the `once`, so it needs the mark and not a ban.

## `core/deadlines_fire_late_behind_retries`
- **Other broken promise; an ordinary fault.** A service answers 503. No node fails. Whatever the waits hold is held for that much longer.
- **Promise.** P156: "A wait ends about 5 s after its deadline." Only a change of leader, a split or a merge may add to that.
- **Seen.** Beside 60,000 calls that wait for the service, each of 20 waits of 10 s ended 32 or 33 s late, in 2 of 2 runs. In the control they ended 4 s late.
- **Cause.** Deadlines and retries share one calendar, which is served in order (`Calendar::pop`), at 2,000 looks a second (`LOOKING_RATE`).
  `SuspendedSet::remind` (`leader/suspended.rs`) spaces out the looks of waits, but gives a young call a pause of 2 s however many there are. So the calendar falls a whole round behind, and each deadline with it.
- **Fix.** Give deadlines a calendar of their own, or keep the sum of all reminders within what looks can do. A workflow that is suspended during its read gets a reminder with no deadline at all (`Workflow::suspend`), so mend that too.
  Recuts and forced recoveries refill the calendar, and older data has both kinds in one.

## `core/hanging_calls_starve_other_retries`
- **Hang; an ordinary fault.** A service takes some calls and never answers them. No node fails.
- **Promise.** P50: "A stuck call keeps nothing else waiting." `docs/operations/workflows.md`: "A call waits at most a minute." Bug 41 needs over 100,000 calls; this needs 1,000.
- **Seen.** Beside 1,000 calls that hang, 50 good calls to the same service fail once. 90 s later, 46 and 22 of them had not been retried, in 2 of 2 runs. In the control, all were within a second.
- **Cause.** Retries after an early answer have 64 places (`SlowStart::places`), and one that hangs keeps its place for 30 s. `Services::poll_abandoned` (`calls/services.rs`) never abandons a retry.
  A place that comes free goes to whichever retry queued last. So about two retries a second are made, and a call that has hung many times has the same chance as a good one.
- **Fix.** Give retries their turns by how few attempts they have had, or let calls whose last attempt hung take only a part of the places. Other background retries, with an eighth of the window, have the same flaw.
  Do not abandon every overdue retry, or a slow service never answers. Keep the limit of bug 904. A suspended workflow forgets its attempts, and `Failures` keeps only 16,384.

## `core/split_refuses_while_many_waits_are_open`
- **Other broken promise; plain use.** `becalm scale --shards 2` under `up`, with the shipped `seats`, at 20 requests a second. The known issue has only busy machines. K104 has the longer pause, but not the refusals.
- **Promise.** P117: "Clients see a split or a merge only as a wait." `docs/operations/scaling.md`: "that does not take longer with more" data.
- **Seen.** With 300,000 open reservations the shard paused for 3.6 s and 3.2 s, and 44 and 37 bookings got 503, in 2 of 2 runs. With 300,000 bookings, the pause was 0.2 s, and none failed.
- **Cause, by reading.** `homes::clear` and `Home::inherit` (`recut/homes.rs`) delete and rebuild the directory entry by entry, in `HeirBuilder::finish`. By then the source has stopped serving. A gateway refuses a write after 0.9 s without a majority.
- **Fix.** Keep a suspended workflow's entry and reminder in its own partition, so that they are copied beforehand like other keys. That would also spread the keys of the first find. It changes the disk format.

## `defaults/erased_bytes_stay_in_data_set_aside`
- **Leak. An ordinary fault:** one damaged table, which the node mends by itself. Promise: P150, and `status` "exits with 1 unless all is well".
- At three times `within`, the note was still in `damaged/1`. `status` named that folder, but passed.
- Cause: `runtime/disk/src/purge.rs` covers the store, the log and the anchor alone.
- Fix: in a program that erases, a purge deletes what is set aside once a majority has all of it. The node already makes that test when it lacks room. Anything else that is older than `within` fails `status`.

## `defaults/erasure_misses_a_state_that_became_erasable`
- **Leak and wrong answer. Plain use:** one accepted edit. Promise: `docs/language.md`, the key is gone "in each state that says `expires … at` that role" (P150).
- After the edit, the erasure's repeat gets 200 `"erased"`, a new identity gets 410, and the address is still served. No request or command can erase it.
- Cause: `runtime/node/src/leader/workflow/erasure.rs`, `erase`, sends tombstones once, to the tables of that moment. `leader/expiry/erased.rs`, `is_erased_at`, then stops every later erasure of the key.
- Fix: make the `Erased` marker a standing duty. Its group sends the tombstones again when the set of erasable tables grows, or a lattice's shard has a new founding. This fixes the next find too.
- Trap: a marker has only a digest of the key, so a replica must be able to delete by hash and digest.

## `defaults/forced_recovery_undoes_an_erasure_for_good`
- **Leak. Several faults:** one replica is down, and the other two lose their disks. Promise: `docs/operations/expiry.md`, "send them again before you let clients in".
- **The manual's remedy does not work, which no document admits.** `Desk` lost nothing, so the repeat gets its stored 200, and a new identity gets 410. The erased note is served all the same, and `status` passes.
- Cause and fix: as above. `resume` should wait until each deciding group has sent its tombstones to the new founding. No operator's list is needed here.

## `defaults/key_without_a_limit_can_never_be_read`
- **Loss to clients. Plain use.** Promise: `docs/guarantees.md`, "A read shows all that was acknowledged" (P34).
- 41 comments got 200. A read then got 422, so one client had hidden another's comment for good. `check` gave no warning, and `status` passed. `docs/edits.md` refuses an edit that adds a `limit`.
- Fix: `check` rejects a reply that has a whole key with no bound on its size, unless it is marked. Trap: a `limit` counts facts and not bytes, so the bound must use the elements' sizes.

## `defaults/marked_cart_takes_adds`
- **Wrong answer. A forced recovery of `Cart` alone, or a restore,** with the payment barred and the cart marked. Promise: `docs/guarantees.md`, a key "is never open once anyone was told `sealed`" (P223).
- A paid cart read as open, and a new add got 200, while each new checkout got 409 `cart_sealed`. `status` passed. In the first script `Checkout` still had the whole order.
- Cause: the record of a seal or a mark is only in the workflows' group (`runtime/node/src/leader/workflow/recovery/forced_recovery.rs`, `leader/scheduler/reconcile.rs`). Nothing tells the key's replicas.
- Fix: before `resume`, that group seals each such key again: with its note if it has one, and otherwise in a state that refuses new facts and gives reads an error.
- Traps: adds that were acknowledged during the hold must not be erased, so a held shard should ask the group before a key's first new fact. If sealed keys have a lifetime, as Quillmart's do, the record has only a digest of the key. So the replicas must ask, since the group cannot list those keys.

## `defaults/old_cluster_charges_beside_its_restore`
- **A second charge. A restore while the old cluster runs,** as when it comes back after an outage. Promise: P20.
- Both clusters confirmed one cart, and both passed `status`. The old one answered throughout, at the addresses that the backup has.
- Cause: `tools/backup/src/restore.rs`, `recover_shards`, and `resume` never try those addresses.
- Fix: `resume` refuses while an old node answers. Put a key in each backup that can only hold its cluster, and have the new nodes keep sending that to the old addresses. Trap: a drill must fence nothing.

## `defaults/paid_cart_takes_adds_after_a_recovery`
- **Wrong answer. A forced recovery of `Cart` alone, or a restore,** with the payment barred and the cart marked. Promise: `docs/guarantees.md`, a key "is never open once anyone was told `sealed`" (P223).
- A paid cart read as open, and a new add got 200, while each new checkout got 409 `cart_sealed`. `status` passed. In the first script `Checkout` still had the whole order.
- Cause: the record of a seal or a mark is only in the workflows' group (`runtime/node/src/leader/workflow/recovery/forced_recovery.rs`, `leader/scheduler/reconcile.rs`). Nothing tells the key's replicas.
- Fix: before `resume`, that group seals each such key again: with its note if it has one, and otherwise in a state that refuses new facts and gives reads an error.
- Traps: adds that were acknowledged during the hold must not be erased, so a held shard should ask the group before a key's first new fact. If sealed keys have a lifetime, as Quillmart's do, the record has only a digest of the key. So the replicas must ask, since the group cannot list those keys.

## `defaults/restore_serves_an_erased_key`
- **Leak. A restore by the manual's steps.** Promise: `docs/language.md`, "gone for good" (P150).
- While it was held, the cluster served the erased note, and gave its erasure 503. So erasures can be sent again only after `resume`. No command's output names erasures.
- Cause: the hold (`runtime/node/src/incarnation/hold.rs`) lets reads and stored answers through. `reconcile` has no command for erasures.
- Fix: a held shard gives 503 for erasable states and their roles' answers. Add `reconcile erase FILE`, and have `resume` need it. A command that keeps copying markers to the backups' place would supply most of that file.

## `defaults/resume_asks_for_no_reconciliation`
- **A second charge. A restore, and steps left out.** Promise: P20.
- `reconcile list` printed "Nothing is left to finish. When you have reconciled, run: …". That command succeeded with nothing barred, marked or counted. The cart was charged twice, and `status` passed.
- Cause: `tools/operate/src/reconcile/obstacles.rs`, `obstacles`, knows only of work in flight.
- Fix: the program shows which requests call, which states are sealed, and which are counters. `resume` refuses until each has had its command for this founding, or a waiver by name. Trap: keep that record in the shard, and not on the operator's machine.

## `defaults/reverted_disk_is_never_reported`
- **Silent loss.** As above, and the reverted replica restarts once more. Promise: `docs/guarantees.md`, "any reachable node that remembers the machine's later state exposes it" (P105).
- The order lacked the add, and with every node back `status` passed. Without the second restart it failed.
- Cause: `probation.rs`, `become_trusted`, drops `probation_from` although a peer is unheard. `exposure.rs` logs `Unchecked` with no position.
- Fix: keep that position, durably, for each peer until that peer has answered. The witness must keep its evidence until then too.

## `defaults/reverted_disk_loses_an_add`
- **Loss. Several faults,** but only one bad disk: one machine is down, one is reverted in place, and the third pauses for 5 s.
- Promise: "A node that comes back with an old or empty disk catches up before it votes or answers" (P213), and P11. The order lacked an acknowledged add. `status` failed afterwards.
- Cause: `runtime/node/src/incarnation/probation.rs`, `are_awaited`, gives a peer up after 14 rounds of 50 ms.
- Fix: a replica that has started counts for nothing until **both** its peers have spoken, unless it has proof that it did not go back. Proof is an anchor on another device, or a position kept in `/run` during the same boot. A command can waive the wait.
- Trap: this is a real trade. Without such an anchor, a power cut that also kills one machine then stops the shard until that command, against P39 and P36. The robustness rule chooses the right answer. Waiting longer only narrows the gap, although it would pass this script.

## `defaults/rule_drops_a_fact_in_silence`
- **Wrong answer. Plain use.** Promise: `status` "exits with 1 unless all is well" (P56). P84 promises the drop, but not the silence.
- Three lines got 200, and the derived report had two. There was no warning from `check`, no line about a rule in any log, and nothing in `status`.
- Fix: `check` rejects a division in a rule that has no guard. Nodes count and log each fact that they drop, and `status` shows that. Trap: a stranger's input must not be able to fail `status --ready`.

## `defaults/runtime_error_hides_a_race_from_the_checker`
- **Wrong answer. Plain use.** Promise: `docs/language.md`, "The marks are a program's complete list of races" (P70).
- With no mark and no warning, two requests left `[ada]` in one order, and `[bob]` in the other. Ada got 200, and 422 for her repeat.
- Cause: the test for arithmetic that can fail on a moving value is applied only to rules (`compiler/check/src/rules.rs`).
- Fix: apply it to requests, at least for `/` and `%`. Trap: any growing sum can overflow, so rejecting that too would reject ordinary lower bounds.

## `defaults/withdrawn_signing_key_is_still_accepted`
- **Leak. Plain use:** a key is taken out of the keys' file. Promise: `docs/language.md`, 401 "unless the token is signed by one of the keys" (P158).
- After 90 s a token under that key still got Ada's answer, and `status` passed.
- Cause: settings are read once. `runtime/data/src/token.rs`, `admit`, would already take new keys.
- Fix: read that file again when it changes. Trap: a file that does not parse keeps the old keys, and fails `status`.

## `edits/raised_limit_stores_refused_merges`
- Wrong answer. One replica is paused for half a second while workflows race for the last places; the edit may come any time later.
- "A refused attempt leaves nothing, ever" (docs/guarantees.md).
- `limit 4` becomes `limit 8`. In each of three runs, 162 of 486 bookings that had got 413 then appeared in their sets. Their repeats still get 413.
- A refused reservation can stay at a minority. runtime/node/src/caller/quorum/reserving.rs calls that safe since "a replica neither loses a reservation nor stops being full". A raised limit ends that, and `note_in_the_way` in crdt/reservations.rs promotes it.
- Store with each reservation the limit under which it was made, and promote it only under that limit.
- Trap: a granted one must survive the edit. During the second pass, and after a rollback, replicas have different limits.

## `expiry/erased_bytes_stay_at_a_role_that_read_them`
- **Leak.** Plain use, with roles on separate nodes.
- Promise: "Within the program's `within`, its contents leave the store, the log and the anchor of every replica" (expiry.md). The exception is for a workflow that "has not ended".
- Seen: a workflow at another role read the key, answered with a count, and ended. After four times `within`, the contents were in the log and the anchor of all three of its replicas. It showed in 2 of 2 runs, and the control passed.
- Cause: the read's outcome is journalled. `roles_erased_by` in `crates/runtime/node/src/api/lifetimes.rs` names only the erasing role and the states' roles, so that role never purges.
- Fix: purge at every role whose workflows use an erasable state in any way. Trap: that duty must be a clause, so that it outlasts the request.

## `expiry/expired_key_hides_a_kept_answer`
- **Wrong answer.** Plain use: a step on an expiring state comes before the `once`.
- Promise: "Until then it gets that answer, even if its key has gone" (P111). Also "A retry must come to the same `once`" (docs/language.md).
- Seen: a request paid and got its receipt. Once the key had expired, its repeat got 410, though the answer had 90 days left. A client that lost the first reply takes that as final. It showed in 2 of 2 runs, and the control passed.
- Cause: the gateway's step ends the event before the `once`. `may_be_ended` in `crates/compiler/check/src/expiry.rs` has no rule for that, though the checker rejects a setting that can refuse a retry in the same way.
- Fix: reject such a step, or ask for a mark. Or look the answer up before giving 410, where the key and the identity are already known.

## `expiry/large_expired_values_keep_their_space`
- **Other broken promise.** Plain use: values of over about 4 KB expire.
- Promise: "Once a sixth of a store's entries are deletions, it merges all of its tables, if the disk has room for a copy" (expiry.md).
- Seen: 2,000 values of 16 KB expired. Two checkpoints later each store had all 2,000. Of 16,000 values of 2 KB, they had none. It showed in 2 of 2 runs, and the control passed.
- Cause: `has_many_deletions` in `crates/runtime/disk/src/store.rs` also wants a deletion for each 4 KiB of the store. So it fails just where most would be freed.
- Fix: count the bytes that deletions have freed, and merge when those are a share of the store. Trap: that count must survive a restart.

## `expiry/slow_sweep_leaves_erased_answers`
- **Leak, for a limited time.** Plain use: a store that is mostly answers, and a `within` near the least that the manual allows.
- Promise: the contents leave "within the program's `within`", if that is "at least four times as long as rewriting a store will ever take. Count on 30 MB a second" (expiry.md).
- Seen: with 24 s and at most 170 MB, 26 and 18 of 100 erased answers were on disk after 26 s. `becalm_disk_purge_late` stayed 0. It showed in 2 of 2 runs, and the control passed.
- Cause: only the group's sweep deletes erased answers, and it reads at most 6.6 MB a second (`crates/runtime/node/src/storage/sweep.rs`). `disk/purge.rs` takes it that a round needs half of `within`. By the manual's rule it can need more than all of it.
- Fix: pace the sweep by `within`, or delete a key's answers when it is erased. Let the warning cover the sweep's round too.

## `expiry/waiting_erasure_misses_a_new_state`
- **Leak, wrong answer.** Plain use: an erasure waits, as for a confirmation or a grace period, while a state is added by the manual's two edits.
- Promise: "gone for good: the key, in each state that says `expires … at` that role" (docs/language.md, `erase`). This is not the known case of a key that was erased before the edit.
- Seen: the erasure ran after both upgrades, and got 200. The old state got 410. The new state still served the user's data. It showed in 2 of 2 runs, and the control passed.
- Cause: `Op::Erase` has the tables of the workflow's own version. `conflicts` in `crates/compiler/edits/src/mixing.rs` skips `unerased` if `is_at_once`, as it is for a version of which only workflows are left. So bug 834 is half fixed. `unerased` also ignores an old state that has just gained `expires`.
- Fix: let the leader choose the tables when the erasure begins, from the clauses. Trap: the intent must record them, and a replay must accept that.

## `manual/listed_calls_cannot_be_told_apart`
- **A step of the manual that does not work. An ordinary fault:** a restore with calls in flight.
- Promise (docs/operations/backups.md, Reconciling, step 2): "Look each call up by the fields in `sent`, however old it is." And docs/operations/workflows.md says "Do not rely on the idempotency key".
- For `POST /payments/{payment}/capture`, `sent` is empty. For a body with a long message before its id, it ends before the id. No command named the payment or the card of any of 4 calls.
  The manual has the operator give a refusal for a call that is not found, although all 4 had been carried out.
- Cause: `StuckCall` has no address, and `listed_body` in crates/runtime/node/src/leader/workflow/call.rs keeps 2,000 bytes. `resolve --halt` prints the same field.
  Likewise `bar` shows only 200 bytes of an answer, with no sign of the cut, although step 7 of a recovery goes by that answer.
- Fix: list the address, and let a command fetch one call or answer whole. Trap: a setting in the address may be confidential, and a page of the list has a limit.

## `manual/sim_fails_a_correct_program`
- **Other broken promise. Plain use:** step 5 of the tutorial.
- Promise (the command's own words): "A program that passes `becalm check` should break no promise".
- A request with eight merges in a row, and no `once`, fails seed 5 with "requests finish". A gift-card service with seven failed seed 194. The user is told not to rely on those requests.
- Cause: `interrupt_a_snapshot` in crates/tools/sim/src/scenario/targeted/mod.rs makes packets take 20 to 160 ms. They still do while `finish_requests` waits. Each attempt then needs over its 2 s, and begins again at the first step.
- Fix: make the network quick again before requests must finish, or allow for the plan's hops.

## `outside/balancer_never_looks_a_name_up_again`
- **Outage until an operator acts. An ordinary fault:** machines are listed by name, and those do not resolve just when HAProxy starts or reloads.
- P138: "a reload drops no request". P307 gives 503 only if "No gateway can be reached".
- After 4 s without names, HAProxy still gave 503 a minute later, while the gateway served and `becalm balancer --reload` ran.
- Cause: `haproxy.cfg` has `init-addr libc,none` and no `resolvers`. A server whose name fails is disabled for good, and the reload counts as a success. By reading, a name's new address is never followed either.
- Fix: have `becalm balancer` look names up and write addresses, keeping the last that it knew. HAProxy's own `resolvers` do not read `/etc/hosts`.

## `outside/tokens_that_the_rfcs_refuse`
- **Minor.** Each needs a signature by a key of the set. P158.
- These get 200: a key whose `key_ops` is only for encryption, an `iss` that is a list with another issuer too, and HS512 with 32 bytes. By hand, so did RSA of 2,047 bits, and `"typ": "logout+jwt"` (RFC 8725, 3.11).
- These keys are left out with no word in the log, so their tokens get 401: `n` with padding, an `x` without its leading zero, and `"alg": "Ed25519"`.
- Cause: `Key::of` and `Verifier::new` in `crates/runtime/token/src` leave these to `jsonwebtoken`. Fix: check them there, and log the `kid` of each key that is left out.

## `scaling/machine_with_a_full_disk_cannot_be_removed`
- **Hang.** One disk is full. The script needs a mount namespace.
- Promise: `scale` "says what it waits for", and "`--cancel` ends it" (scaling.md; P118).
- `scale` waited with "pad-1 has a peer that lags", and `--cancel` with "has yet to finish an earlier step". Only the agent's log names the disk. 2 of 2.
- Cause: `Agent::learn` (agent/lib.rs) cannot save the map. The agent still answers, so `replace_the_dead` does not apply. `await_the_last_step` (agent/scale.rs) has no end.
- Fix: reserve room for the map and the ledger, report the failure, and treat a leaving machine that cannot take part like a dead one.

## `scaling/stalled_split_keeps_erased_data`
- **Leak.** One agent is killed during a split. Every replica stays up.
- Promise: "Within the program's `within`, its contents leave the store, the log and the anchor of every replica" (expiry.md; P150). The table of exceptions does not have this.
- 50 s after an erasure `within 10 seconds`, both healthy machines had the contents, in `data/NODE/images/` and in `data/HEIR.staged-1/`. `status` exited with 0. 2 of 2.
- Cause: `Writer::write` (agent/heirs.rs) keeps its draft and the pinned image until the map changes. disk/purge.rs knows of neither.
- Fix: let a purge end every older image, and whatever was staged from it. Count them in `purge_late`. Traps: the machine whose agent is dead has them too, and a copy that takes longer than a purge must still end.

## `stress/clock_step_skips_the_quiet_time`
- **Wrong answer (charged twice).** It takes a restore, and one new machine whose slow clock is put right just afterwards.
- Promise: `reconcile calls` "first waits for the quiet time ..., since any call of the old cluster's may still be on its way" (docs/operations/backups.md). "One clock in a shard may be wrong in any way" (docs/guarantees.md). P134.
- Seen: with a quiet time of 60 s, it succeeded about 4 s after the old cluster stopped. So the records lacked a charge that was on its way, and the cart was charged again. It showed in 3 of 3 runs, and the control passes.
- Cause: `quiet_seconds_left` (crates/tools/operate/src/reconcile/in_flight.rs) takes `founded_at_seconds`, from the founder's clock alone, and compares it with each node's clock now. Only a call that is in the backup brings in the two clocks of `SureTime`.
- Fix: time it by sure time since the founding, or by the command's own monotonic clock. Trap: the drill and step 9 run the command again.
