# 131. A forced recovery forgot a `resolve`, and the cart was charged twice

**Part of this is still open.**

## How it showed
It was found by reading the fix of [bug 22](22-forced-recovery-reopens-a-paid-cart.md), and then scripted. A payment was stuck, and its provider had never received it. An operator resolved it as declined, and another checkout bought the cart.
Then two disks of the checkout's shard were lost, and it was recovered from a replica that had missed the `resolve`. The first payment was retried, and charged.

## Cause
A call that a recovered shard inherited was retried without a look at its workflow's keys. The argument was that a service gives its answer again. An operator's answer is not given again.

## Fix
Before an attempt at a call, a workflow with a seal from before the recovery confirms its hold with all of the key's replicas, as it does before a commit (`leader/workflow/forced_recovery.rs`). If the hold is lost, the call is listed as no longer retried.

The probe is part of the attempt, and not a state before it. Otherwise a response or a `resolve` that resumed a suspended workflow would find it probing, and be dropped.

That left a `resolve` that led to no release, and so no evidence: a workflow that went on to pay another way was charged twice. Two more rules end that (`leader/workflow/halting.rs`).

- **A decision waits for every replica.** `resolve` and `cancel` log that the workflow is *halted*, and are carried out only when all replicas have that entry on disk (`scheduler/decisions.rs`). Any survivor then knows the workflow, and that it must ask.
  The decision itself is not logged. A deposed leader's could not be told from one that counted, so after an election or a recovery the operator gives it again.
- **A call that may stand in for a forgotten one is left to an operator.** An operator's answer is not the only thing that is not given again. So is the outcome of a take, a seal, a merge or a read. The compiler marks each call with those that timing could lead to instead,
  and those that may follow it (`plan/src/other_calls.rs`). A workflow from before a recovery is halted at a call of the first kind, unless its intent was committed already. If no replica was caught up at the recovery, as with backups, it is halted at both kinds, begun or not.
  So is the repeat of a request of which half a snapshot has left only a trace.

The probe stays, since a backup can still miss a `resolve`, and Quillmart's one call has no mark.

**What is left.** If no remaining disk knows of the request at all, its repeat runs as a new one, and timing may choose its other call. The shard is then just as it would be had the request never come, so no rule at the recovery can tell.
The only cure is to send no such call until every replica has its intent, and then one replica that is away would stop these payments, which breaks the promise that any one may fail.
The same holds for a fallback after a `resolve`, if every disk is lost or goes back to before the request. If the request had sealed a key, that is [in doubt](22-forced-recovery-reopens-a-paid-cart.md), and an operator is shown it first.

## Test
`protocols/forgotten_resolutions.rs` tests the probe. Its first two tests charged twice before that: one after another request had sealed the key, and one after another had left it frozen. Their survivor is now a backup, since no intact replica can miss a `resolve`.

`protocols/two_ways_to_pay.rs` tests the two rules, also with five replicas and three groups, a deposed leader, a backup and half a snapshot. With the rules switched off, all of them fail but the one which shows that other calls are still retried. Its last test shows what is left, and is expected to fail.
`plan/tests/other_calls.rs` tests the marks.

## Cost
The format changes, by a byte for each suspended workflow. After a forced recovery, the retry of an inherited call takes two more hops, and waits while any replica of its key is away. If that outlasts `retry for`, the call needs an operator.
A workflow whose key was released in what was forgotten now needs an operator even if its service had answered, as after a declined payment, since nobody can tell that from a `resolve`.

`resolve` and `cancel` do not take effect while any replica of the shard is away, and their workflow stays halted meanwhile. After a forced recovery, a workflow with several calls may need an operator although nothing was lost,
even one that was only waiting at a threshold, and there is no command that lets its call be sent after all. The marks take any test after a step on state to depend on timing. These are reasoned, and not measured.

## Review
Two people who had not written the fix attacked it with scripts, and found three flaws. Each has a test that failed before its repair.

- **The first rule stopped a call only if another request had had the key.** If the key was merely open, the call charged although it could never commit, and once it had been cancelled the cart could be bought again.
- **The second rule asked only a majority,** and so missed a release that had reached one replica. The reviewer's script charged twice in four cases of six.
- **A lost hold also stopped later calls,** which followed the release and did not rely on the key.

A third found what is left. None tried several groups.

A fourth showed that **a backup could still forget a `resolve` as paid, and then make the call,** although the key was sealed by that very hold. If the operator had taken the money by hand, that was a second charge, also with only one call.
After a recovery with no intact replica, such a call is now left to the operator. `a_call_that_an_operator_has_resolved_as_paid_is_not_made_after_its_seal_was_committed` failed before.
A workflow with one call and no seal leaves no such evidence, and its call is made again if every remaining disk is from before the `resolve`.

The two rules were attacked on paper. That found that a workflow which has errored must be halted too, since another build may not err; that half a snapshot can lose a halted workflow; and that the operator must be told the other calls' keys.
