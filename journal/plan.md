# One plan, for the emitter and for `explain`

**The problem.** `plan` gave `emit` only the placement. `emit` cut the flow at `once`, found the live variables, the holds and the reads
that may give up, all by itself, and `explain` walked the IR a second time to say what the runtime was hoped to do. The two had drifted:
`explain` did not show the release that follows a failed take, or the reopening after a seal that gave up. And there was nothing for a
[rewrite](rewrites.md) to rewrite, nor any way to count a request's hops but by hand.

## The options
| | | |
| --- | --- | --- |
| Side tables over the IR, by step id | This was built first, in 65 lines, so that the runtime's half could begin. | A pass then sets a flag and nothing more. Counting hops would need a second statement of what each flag means. |
| A graph of sends, commits and waits, which the runtime interprets | It could express any schedule. | The runtime must finish a journal whose code is missing, so it has to know each effect's protocol in any case. Three flags would have become a second scheduler. |
| **A tree of operations, each with its commit and its messages** | Each message says when it is sent and when it is awaited. | Chosen. |

A flow is a tree already, so the plan keeps that shape, and a pass sees all that can follow an operation as the rest of its block. Lowering makes the plan
that waits for everything. A pass changes one field: `Sent`, `Awaited` or `Commit`. The hops and syncs are computed from those fields, by code
that has never heard of the passes. Expressions stay in the IR, and the plan points at them: no pass changes one, and versions must not depend on the plan.

**What the plan does not drive.** Emitted code tells the runtime which operation to perform and how it was rewritten. The messages of each
operation are the runtime's own, and the plan's are a model of them. Only the simulator's count keeps that model true.

## What it showed
- The computed counts are those that had been traced by hand: 24 hops and 8 syncs for a confirmed checkout, and with the passes 18 and 6, or 20 and 6 if it is declined.
  Without `fence-at-once` a confirmed one takes 20 and 7, without `answer-with-decision` 20 and 7, and without `skip-commit-wait` 20 and 6.
- `auction`, `seats` and `ledger` are rewritten too. `chat` has no holds, and `poll` and `reach` no workflows.
- A failed take is expensive. Its release waits for a commit, and the answer waits for the release and then for a commit of its own. So a sold-out
  `book` in `seats` takes 16 hops and 5 syncs, and one that succeeds only 14 and 5. No pass touches that, because there is no `release` step to store the answer with.
  In Quillmart the cart's release is that step.

The emitter's change was checked by emitting every `.calm` file in the repository and 500 random programs before and after. With
the constants' values put back, the code was the same, but for the order of functions and the numbers in generated names.

## A wrong guess
I expected the fingerprint to cover `sealed_at` already, since it covers the key of every `once`. But a seal's key is an expression after the `once`, and so
may be edited. Under a `once` with a constant key, changing `seal votes["all"]` to `seal votes["other"]` passed. Nodes of the first version would then have asked
the group of "other" to thaw a key that the group of "all" held. The fingerprint now has an entry for each state that is sealed by its own key.
