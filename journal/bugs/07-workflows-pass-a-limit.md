# 07. Workflows passed a limit without bound

## How it showed
Adds went through a `once` into a set with `limit 50`, and waited while a slow payment held it. When they went on, the set grew to 6,574 facts, with no fault.
The purchase that followed was charged, went over its budget, and was never answered. A leader's first merges into a full key passed its limit too.

## Cause
`full` promises that the facts can never land, and a workflow cannot answer "unknown". So whenever it could not be sure, it ignored the limit: if it had been
suspended or inherited, if an incarnation had ended, or if its leader had merely never heard of the shard's incarnations.

## Fix
A key now holds at most its `limit` times its replicas. Bugs [36](36-workflow-hangs-at-a-full-key.md) and [37](37-full-key-gets-504.md) share the design.

1. A new fact enters only at a replica that has room for it. Nothing is forced for want of knowledge.
2. A *forced* write copies only what some replicas have durably said that they hold, and names the incarnations of these *suppliers*. That covers a merge's second round,
   read repair, a fence's write-back and a rule's saving of its cause. A replica that knows a later incarnation of a supplier refuses the write, and the caller starts again in a new round.
3. An inherited merge is sent like any other, and is `full` when every replica says so.

Every peer records a new incarnation before it answers its pull. So a copy of what only the old one had has either landed, and is pulled and counted, or is refused for ever.
Each replica, over all of its incarnations, therefore admits no more than `limit` facts that survive.

An attempt to break the fix found an older way for a refused merge to land. A better value for a path that the key has needs no room. So once another merge had brought that path, a late copy of one
that was told `full` raised it. Now a merge that is not forced changes nothing in a key which it would leave past its limit, and only a caller that is still waiting forces a better value in.
That costs such keys a second round. `protocols/limits_and_values.rs` failed before.

**What this does not cover.** A volume that comes back after its replica has caught up on another brings back whatever it alone had. Those facts are outside the bound, and one may have been told
`full` meanwhile. A gateway leaves a merge unknown if it sees an incarnation end during it, as before, but a workflow cannot. Review on paper found this, and no repair. Forced recovery is outside the bound too.

## Test
`protocols/limits.rs`. Each of its tests failed on the old code, some of them in setting up, which relies on the check. Three also fail when only the refusal in rule 2 is taken out.
The rule's cause has no test of its own. The model of the seal has the fence that starts again, and its case `disk-safe` holds.

## Cost
The format changes: a byte in each packet's header and each correlation id, and the suppliers in a forced write. A rule that watches a state with a limit waits for one more sync,
and stands still at a replica that is catching up. These are reasoned, and not measured.

## Review
The simulator now holds every replica, read and sealed value to the bound. Its `--push-limits` reaches a key's replicas one at a time, loses disks, and kills leaders whose merges have found room. The program `limits.calm` has
limits of 1, five replicas, workflows that merge into several keys, seals, and rules that watch a state with a limit. Over 9,000 seeds of it and of three other programs broke no promise, and hundreds took a key exactly to its bound.
With inherited merges forced again (`InheritedMergeIsForced`), seed 3 passes it. With the refusal in rule 2 taken out, 1,000 seeds noticed nothing, so only the scripted tests guard that.

Scripted schedules found two wrong answers that no seed did. One is the late copy that raised a value, which is fixed. The other is the volume that comes back: a workflow is told `full`, and its fact then appears.
**That is still open**, and new, since the old code forced such a merge. `protocols/remounted.rs` shows it, and is expected to fail.
