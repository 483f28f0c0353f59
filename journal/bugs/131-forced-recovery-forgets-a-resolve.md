# 131. A forced recovery forgot a `resolve`, and the cart was charged twice

**What was left of this is now closed by [the hold](../the-hold.md),** as far as the operator's records go: the shard waits until paid requests have been barred. The test that was expected to fail follows that procedure, and passes. The rest of this file is as it was before that.

## How it showed
It was found by reading the fix of [bug 22](22-forced-recovery-reopens-a-paid-cart.md), and then scripted. A payment was stuck, and its provider had never received it. An operator resolved it as declined, and another checkout bought the cart.
Then two disks of the checkout's shard were lost, and it was recovered from a replica that had missed the `resolve`. The first payment was retried, and charged.

## Cause
A call that a recovered shard inherited was retried without a look at its workflow's keys. The argument was that a service gives its answer again. An operator's answer is not given again.

## Fix
Before an attempt at a call, a workflow with a seal from before the recovery confirms its hold with all of the key's replicas, as it does before a commit (`leader/workflow/forced_recovery.rs`). If the hold is lost, the call is listed as no longer retried.

The probe is part of the attempt, and not a state before it. Otherwise a response or a `resolve` that resumed a suspended workflow would find it probing, and be dropped.

That left a `resolve` that led to no release, and so no evidence: a workflow that went on to pay another way was charged twice. Three more rules end that (`leader/workflow/halting.rs`).

- **A decision waits for every replica.** `resolve` and `cancel` log that the workflow is *halted*, and are carried out only when all replicas have that entry on disk (`scheduler/decisions.rs`). Any survivor then knows the workflow, and that it must ask.
  The decision itself is not logged. A deposed leader's could not be told from one that counted, so after an election or a recovery the operator gives it again.
- **A call that may stand in for a forgotten one is left to an operator.** An operator's answer is not the only thing that is not given again. So is the outcome of a take, a seal, a merge or a read. The compiler marks each call with those that timing could lead to instead,
  and those that may follow it (`plan/src/other_calls.rs`). A workflow from before a recovery is halted at a call of the first kind, unless its intent was committed already.
- **After a recovery with no intact replica, an inherited workflow makes no call.** A backup may have missed the halt, and a `resolve` or a `cancel` need leave no other trace. So each call is halted, begun or not, and `status` says why.
  So are those of the repeat of a request of which half a snapshot has left only a trace.

The probe stays, since even an intact replica can miss a release that followed a service's refusal.

**What is left.** If no remaining disk knows of the request at all, its repeat runs as a new one, and timing may choose its other call. The shard is then just as it would be had the request never come, so no rule at the recovery can tell.
The only cure is to send no such call until every replica has its intent, and then one replica that is away would stop these payments, which breaks the promise that any one may fail.
A rule after the recovery would have to suspect every request, since an identity does not say when it was first sent: it would halt every call that has a rival, for ever, as a client may repeat at any time.
To note each such call in another shard as well would only need two recoveries in place of one, as in [bug 22](22-forced-recovery-reopens-a-paid-cart.md). One key for both calls is no help if they go to two services.
The same holds for a fallback after a `resolve`, if every disk is lost or goes back to before the request. If the request had sealed a key, that is [in doubt](22-forced-recovery-reopens-a-paid-cart.md), and an operator is shown it first.

## Test
`protocols/forgotten_resolutions.rs` tests the probe. Its first two tests charged twice before that: one after another request had sealed the key, and one after another had left it frozen. Their survivor is now a backup, since no intact replica can miss a `resolve`.

`protocols/two_ways_to_pay.rs` tests the rules, also with five replicas and three groups, a deposed leader, a backup and half a snapshot. With the first two rules switched off, all of their tests fail but the one which shows that other calls are still retried. Its last test shows what is left, and is expected to fail.
`plan/tests/other_calls.rs` tests the marks.

## Cost
The format changes, by a byte for each suspended workflow. After a forced recovery, the retry of an inherited call takes two more hops, and waits while any replica of its key is away. If that outlasts `retry for`, the call needs an operator.
A workflow whose key was released in what was forgotten now needs an operator even if its service had answered, as after a declined payment, since nobody can tell that from a `resolve`.

`resolve` and `cancel` do not take effect while any replica of the shard is away, and their workflow stays halted meanwhile. After a forced recovery, a workflow with several calls may need an operator although nothing was lost,
even one that was only waiting at a threshold, and there is no command that lets its call be sent after all. The marks take any test after a step on state to depend on timing. These are reasoned, and not measured.

A recovery in which every anchor was lost looks like one from backups. So **every call of every workflow in flight then needs an operator,** although nothing was lost: all 3,000 in the script of `calls_in_flight_at_a_forced_recovery_…`, where none did before.

## Review
Two people who had not written the fix attacked it with scripts, and found three flaws. Each has a test that failed before its repair.

- **The first rule stopped a call only if another request had had the key.** If the key was merely open, the call charged although it could never commit, and once it had been cancelled the cart could be bought again.
- **The second rule asked only a majority,** and so missed a release that had reached one replica. The reviewer's script charged twice in four cases of six.
- **A lost hold also stopped later calls,** which followed the release and did not rely on the key.

A third found what is left. None tried several groups.

A fourth showed that **a backup could still forget a `resolve` as paid, and then make the call,** although the key was sealed by that very hold. If the operator had taken the money by hand, that was a second charge, also with only one call.
After a recovery with no intact replica, such a call is now left to the operator. `a_call_that_an_operator_has_resolved_as_paid_is_not_made_after_its_seal_was_committed` failed before.
A workflow with one call and no seal leaves no such evidence, and its call was still made if every remaining disk was from before the `resolve`. So was that of a cancelled workflow.
The third rule ends both, and replaces the look at the seal. `a_call_with_no_seal_that_was_declined_is_not_made_…` and `nor_is_the_call_of_a_cancelled_workflow_…` failed before. Four tests that expected a call after such a recovery [were changed](../test-changes.md).

The first two rules were attacked on paper. That found that a workflow which has errored must be halted too, since another build may not err; that half a snapshot can lose a halted workflow; and that the operator must be told the other calls' keys.

That reviewer also ran about 720 random schedules with two ways to pay, an operator who decided at random, and 3,900 forced recoveries from an intact replica. No request that every replica knew of was paid for in two ways.
The compiler's marks were only read. On real processes, the check's `second-payments` and `backup-payments` charged 9 to 14 carts twice before the two rules, and [none since](../runs.md#0306771).
