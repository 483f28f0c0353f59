# 131. A forced recovery forgot a `resolve`, and the cart was charged twice

## How it showed
It was found by reading the fix of [bug 22](22-forced-recovery-reopens-a-paid-cart.md), and then scripted. A payment was stuck, and its provider had never received it. An operator resolved it as declined, and another checkout bought the cart.
Then two disks of the checkout's shard were lost, and it was recovered from a replica that had missed the `resolve`. The first payment was retried, and charged.

## Cause
A call that a recovered shard inherited was retried without a look at its workflow's keys. The argument was that a service gives its answer again. An operator's answer is not given again.

## Fix
Before an attempt at a call, a workflow with a seal from before the recovery asks a majority of the key's replicas for a *rival*: a later hold that has the key frozen or sealed (`leader/workflow/forced_recovery.rs`).
If there is one, the call is listed as no longer retried. A majority can tell, since nothing pays before a majority is frozen. No rival can come later, since the workflow has the key's lock.

The probe is part of the attempt, and not a state before it. Otherwise a response or a `resolve` that resumed a suspended workflow would find it probing, and be dropped.

If the key is merely open, the call is retried. Nobody can tell that from a decline by the service itself, and to stop there would leave every such checkout to an operator. So the `resolve` is forgotten, like any other write that the survivor lacks.
Should the service now charge, the workflow is listed for an operator, and nobody else can buy the cart until it is cancelled.

## Test
`protocols/forgotten_resolutions.rs`. Two of its tests charged twice before the fix: one with a rival that had sealed the key, and one with a rival that had left it frozen. No run on real processes has this fault.

## Cost
The format changes, by a byte for each suspended workflow. After a forced recovery, the retry of an inherited call takes two more hops, and waits while its key's shard has no majority.
A checkout that its provider declined in what was forgotten needs an operator, if its cart has been bought since. These are reasoned, and not measured.
