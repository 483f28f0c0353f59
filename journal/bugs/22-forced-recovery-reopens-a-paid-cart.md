# 22. Forced recovery reopened a paid cart

**What was left of this is now closed by [the hold](../the-hold.md),** as far as the operator's records go: the shard waits until paid keys have been marked. The test that was expected to fail follows that procedure, and passes. The rest of this file is as it was before that.

## How it showed
A checkout had sealed its cart and been charged when two Checkout disks were lost. The third replica had been down. After `force-recover`, the shard thawed the cart unasked, `status` was healthy, and the next checkout charged it again.

## Cause
A leader takes a frozen key that none of its workflows holds for an orphan. After a forced recovery its workflow may merely be forgotten.

## Fix
A forced recovery of a group records its term in the group's state. A key is *in doubt* if a probe of a majority finds it frozen under a token from before that term (`caller/probe.rs`).

- A thaw does not reopen such a key, and a new seal probes before it fences, since a fence would erase the evidence. The seal waits and does not give up, because it may be the forgotten request, sent again.
- The key is listed as waiting for an operator, and `cancel` lifts exactly that freeze, which is below any later hold.
- An inherited workflow may have paid in what was forgotten, so its release waits for the operator too. At first it answered and left the key frozen, and the simulator rightly objected.
- It may also have released the key, and would then commit an old value over later adds. So before it pays or commits, it asks all of the key's replicas whether its freeze is still the last. Review on paper found that.

**What is left.** The key's own shard may be recovered too, from a replica that had missed the fence. Every disk that knew of the checkout is then gone, and what remains is just what would have remained had there been no checkout.
So no rule can tell the two apart, and the key can be paid for again. `a_key_is_paid_for_once_when_every_disk_that_knew_of_its_checkout_is_lost` shows that, and is expected to fail.

A second look found no way round that, even at the cost of availability after the recovery. To put every open key in doubt would miss a key that was made while the survivors were away, so every seal would need an operator, for ever.
An idempotency key that is derived from the sealed key, and not from the request, would have the service refuse the second charge. But that lasts only for `retry for`, and gives the second request the first one's receipt, for another amount.

## Test
`protocols/forgotten_holds.rs`. Five tests failed before, and one shows that a workflow which was only interrupted still goes on.
`verify/models/recovery.rs` explores these rules exhaustively, for two requests and one recovery, but for intents that were never committed. It found bug [227](227-fence-passes-a-forgotten-commit.md).
The audit's `force_recover` now reopens the carts that are listed, as the manual asks.

## Cost
The format changes. After a forced recovery, every seal of that shard takes two more hops, for ever. A cart whose checkout was in flight, and is then rejected or declined, needs an operator even if nothing was lost.
An inherited workflow with a seal waits for every replica of its key, and cannot be cancelled meanwhile if it has paid. These are reasoned, and not measured.

## Review
Someone who had not written the fix read it, and scripted what they suspected.

- **A shard that was lost whole still reopened paid carts,** since its blank replicas could not tell that from `init`. The command knows, and now says so (`Input::Found::is_new`).
- **A deposed leader's log may end in an intent that was never committed,** and a founding from it commits that. The workflow then counted as having made its call, or its decision, and confirmed nothing. Its successor had
  released the key, so it erased an acknowledged add, or paid for a cart that another request had bought. Three tests in `protocols/uncommitted_intents.rs` showed this.

  A founding now names the journals that have entries past its commit index (`Change::ForcedJournal`), and such a workflow confirms its seals before it goes on with its call or commit. If one is lost, the call waits to be
  resolved by hand, and the commit is withdrawn and waits to be cancelled. So a checkout whose call was the survivor's last news, and whose commit was forgotten, now needs an operator.
  A third person read that code, and found no further flaw. They wrote no test of it.
- **Such a commit took any seal of its key for its own,** and gave its stored answer although another request had sealed the key. A seal now keeps the token of the hold that made it (`SealPayload`), and a confirmation reads that.
  Comparing values would not have done, since two requests can seal the same one. Two tests in `uncommitted_intents.rs` failed before. Each sealed key takes eight more bytes.
- **A take that followed a call could come out otherwise the second time.** The commit then erased an add that had been acknowledged after the forgotten release, or a release reopened a key that a second call had paid for.
  Every commit of a seal from before the recovery is now confirmed first, and any step after a call, other than a call, puts the workflow in doubt again (`is_led_by_calls`).
  Three tests in `protocols/steps_after_a_call.rs` failed before. A paid checkout that was in flight now waits for every replica of its cart.
- **That confirmation had two flaws of its own,** each with a test in `steps_after_a_call.rs` that failed before. A workflow that had made a call and lost its hold could not be cancelled once it was suspended,
  since its journal does not say that the hold is lost. It now stays in memory. And a paid workflow that committed only a take, and had released its key in what was forgotten, waited for an operator in vain. After a call, only the commit of a seal is confirmed.
- **A forgotten commit was taken for the one that the workflow was about to make,** although a take after the call had come out otherwise. The answer then contradicted the seal.
  Only a workflow that is led by calls now repeats a commit that is not in its journal, and any other waits for an operator. `a_forgotten_commit_is_not_taken_for_one_that_a_later_take_has_changed` failed before.
- **A call on another branch also ended the doubt.** A workflow paid in what was forgotten, found its take unavailable the second time, reported that to a service, and released the paid key.
  That was the third hole in the exception for workflows that have made a call, so the exception is gone: every release of a key from before the recovery waits for an operator.
  `a_call_on_another_branch_does_not_reopen_a_key_that_a_forgotten_call_has_paid_for` failed before.
- **Releases that waited for an operator stayed in memory.** Without that exception, every suspended checkout whose payment was declined after the recovery came back into memory, and stayed until its key was cancelled.
  With room for about eight workflows and 40 of these, the shard took no new workflow. [Any workflow that waits long can now be suspended](35-dead-shard-stops-all-checkouts.md), also one that confirms or has lost a hold.
  `releases_that_wait_for_an_operator_leave_room_for_other_workflows` failed before. Only a workflow whose intent the recovery itself committed stays in memory, and those do not accumulate.
- **After two forced recoveries, a seal that waited for a key in doubt fenced over the evidence, and paid.** Its own token was by then from before a recovery, and such a seal did not probe. Now every seal of a recovered group does.
- **`cancel` could reopen a key whose forgotten commit had reached one replica that was down.** That seal later spread, and erased acknowledged adds. The operator's reopening now waits for all of the key's replicas.
  The reviewer who found these two wrote their tests, in `forgotten_holds.rs`, saw both fail, and wrote the fixes.
- **Of two seals that were confirmed together, one that was committed hid one that was lost.** A lost hold now has an outcome of its own, which outranks all others. This was found by reading, and has only a unit test, in `caller/work.rs`.
- **A paid and confirmed checkout was afterwards told `unavailable`.** The survivor's journal ended at the take, which gave up the second time, and the release took the key's seal for an acknowledgement.
  A release is now confirmed too, and a workflow that finds its own commit waits for an operator. `a_workflow_that_finds_its_own_seal_committed_does_not_answer_that_it_has_released_it` failed before.
  Its takes are therefore released only once all of the key's replicas have answered. When the operator cancelled it, its answer was at first 409, although it may have paid.
  The answer is now 500 `abandoned`. `nor_is_it_answered_as_if_it_had_done_nothing_when_an_operator_ends_it` failed before.
  It was still 409 in other such cases, which is bug [226](226-cancelled-after-it-had-paid.md).
- **A seal that waited for a key in doubt did give up,** if the key's shard was away for 3 s, and so told a request that had paid that it had not. The doubt is now journalled, and such a seal, or one from before the recovery,
  waits for that shard without limit. The two tests in `forgotten_holds.rs` whose names end in `while_the_keys_shard_is_away` failed before.
- **A commit that only a deposed leader had logged took another commit of its own workflow for itself.** A confirmation now compares the seal's note too.
  `a_decision_that_was_never_committed_does_not_claim_another_decision_of_its_own_workflow` failed before. The reviewer who found these three wrote their tests and their fixes.
- **Two commits with the same note, and different takes, still passed for each other,** so a request was told that it had a unit which was still on sale. A seal now keeps a digest of its whole commit, in eight more bytes,
  and a confirmation compares that. `nor_does_it_if_both_have_the_same_note` failed before. Another reviewer wrote that test and the fix.
- A recovery of the key's own shard alone is bug [105](105-forced-recovery-forgets-a-seal.md).

The random schedules of [bug 35's review](35-dead-shard-stops-all-checkouts.md#review) were also run with forced recoveries of all three shards, for 1,500 seeds, looking only for panics and for workflows that never end. They led to bug [116](116-half-a-snapshot-strands-suspended-workflows.md), and to no panic.
