# 22. Forced recovery reopened a paid cart

**Part of this is still open.**

## How it showed
A checkout had sealed its cart and been charged when two Checkout disks were lost. The third replica had been down. After `force-recover`, the shard thawed the cart unasked, `status` was healthy, and the next checkout charged it again.

## Cause
A leader takes a frozen key that none of its workflows holds for an orphan. After a forced recovery its workflow may merely be forgotten.

## Fix
A forced recovery of a group records its term in the group's state. A key is *in doubt* if a probe of a majority finds it frozen under a token from before that term (`caller/probe.rs`).

- A thaw does not reopen such a key, and a new seal probes before it fences, since a fence would erase the evidence. The seal waits and does not give up, because it may be the forgotten request, sent again.
- The key is listed as waiting for an operator, and `cancel` lifts exactly that freeze, which is below any later hold.
- An inherited workflow that has made no call may have paid in what was forgotten, so its release waits for the operator too. At first it answered and left the key frozen, and the simulator rightly objected.
- It may also have released the key, and would then commit an old value over later adds. So before it pays or commits, it asks all of the key's replicas whether its freeze is still the last. Review on paper found that.

**What is left.** A take or a read that follows a call can still come out otherwise than the forgotten one.
And if the key's own shard was recovered too, from a replica that had missed the fence, no evidence is left. Neither has a test.

## Test
`protocols/forgotten_holds.rs`. Five tests failed before, and one shows that a workflow which was only interrupted still goes on.
The audit's `force_recover` now reopens the carts that are listed, as the manual asks.

## Cost
The format changes. After a forced recovery, every seal of that shard takes two more hops, for ever. A cart whose checkout was in flight, and is rejected before its payment, needs an operator even if nothing was lost.
An inherited workflow with a seal waits for every replica of its key. These are reasoned, and not measured.

## Review
Someone who had not written the fix read it, and scripted what they suspected.

- **A shard that was lost whole still reopened paid carts,** since its blank replicas could not tell that from `init`. The command knows, and now says so (`Input::Found::is_new`).
- **A deposed leader's log may end in an intent that was never committed,** and a founding from it commits that. The workflow then counted as having made its call, or its decision, and confirmed nothing. Its successor had
  released the key, so it erased an acknowledged add, or paid for a cart that another request had bought. Three tests in `protocols/uncommitted_intents.rs` showed this.

  A founding now names the journals that have entries past its commit index (`Change::ForcedJournal`), and such a workflow confirms its seals before it goes on with its call or commit. If one is lost, the call waits to be
  resolved by hand, and the commit is withdrawn and waits to be cancelled. So a checkout whose call was the survivor's last news, and whose commit was forgotten, now needs an operator.
  A commit that finds its key sealed still takes that for its own work, so it gives its stored answer even if another request sealed the key.
  `a_decision_that_was_never_committed_does_not_claim_the_seal_of_another` shows that, and is expected to fail. No fix has been tried: a seal would have to keep the token that made it.

A third person read the code for forced intents, and found no further flaw. They wrote no test of it.
