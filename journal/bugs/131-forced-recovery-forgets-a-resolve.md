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

**What is left.** A `resolve` that led to no release leaves no evidence. If the workflow went on to pay another way, or had sealed nothing, the declined call is sent again. Quillmart releases its cart after every decline, and so is not affected.
Stopping at the workflow's own seal was tried. It misses a second payment that is not yet committed, and leaves every forgotten commit to an operator. What has not been tried is to have the operator vouch that nothing was resolved,
or to store each `resolve` outside its shard.

## Test
`protocols/forgotten_resolutions.rs`. Its first two tests charged twice before the fix: one after another request had sealed the key, and one after another had left it frozen. No run on real processes has this fault.
Its last test shows what is left, and is expected to fail.

## Cost
The format changes, by a byte for each suspended workflow. After a forced recovery, the retry of an inherited call takes two more hops, and waits while any replica of its key is away. If that outlasts `retry for`, the call needs an operator.
A workflow whose key was released in what was forgotten now needs an operator even if its service had answered, as after a declined payment, since nobody can tell that from a `resolve`. These are reasoned, and not measured.

## Review
Two people who had not written the fix attacked it with scripts, and found three flaws. Each has a test that failed before its repair.

- **The first rule stopped a call only if another request had had the key.** If the key was merely open, the call charged although it could never commit, and once it had been cancelled the cart could be bought again.
- **The second rule asked only a majority,** and so missed a release that had reached one replica. The reviewer's script charged twice in four cases of six.
- **A lost hold also stopped later calls,** which followed the release and did not rely on the key.

A third found what is left. None tried several groups.
