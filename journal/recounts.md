# Nothing from before lands on a recounted counter

## The problem
After a restore and a true count, seats were free again ([1162](bugs/1162-workflow-undoes-a-recount.md)). After a forced recovery, a bar put a sold unit on sale ([1163](bugs/1163-bar-returns-a-sold-unit.md)).
[The hold](the-hold.md) kept an old workflow from paying twice, and thought of increments and releases as harmless. Both put units on sale.

An *old* workflow is one that may have done more than its journal says. Any other's journal is whole, so its later increments are new, and no true count has them.

## The rule
An old workflow puts no unit on sale by itself, unless a count is still to come, or the unit is known to be unsold.

1. `lower` leaves a lasting mark on its counter, whatever it finds.
2. Before an old workflow begins an increment, it asks each counter, through that one's log. If any is marked, and has no receipt of this very increment, nothing is added, and the workflow is left to an operator.
3. An increment that had begun goes on while the shard is held. `list`, `lower` and `resume` wait for it, in every shard.
4. A commit that directly follows an increment is made while the shard is held, and is waited for too. So a transfer is whole before the count, or stops before its credit.
5. While its own shard is held, an old workflow neither gives up a take nor releases one, unless a call or an operator led to that. Barred, it is left to the operator with its takes.
6. A barred workflow's pending take is undone at once, but only at held counters. Any other keeps the hold, which is listed as a forgotten take.

## Options
Each of these is reasoned, and only the chosen one was built.

| Option | Why not |
| --- | --- |
| A recounted counter swallows old increments | If the lost cluster never made the increment, the count lacks it, and money is destroyed in silence. |
| Old increments go through before the count | One behind a fold or a threshold cannot. One that goes before the bars may credit a transfer that had been refused. |
| `resume` waits for every workflow that may yet add | That needs an analysis of each carried version, and a workflow may wait for days. Its waiver would bring the bug back. |
| The manual has the operator bar every such request | It does, for those that were forgotten whole. But the cluster knows those in flight, and need not depend on it. |
| A barred workflow keeps its pending take for the operator | A restore under load has hundreds, and each would hold up `lower`. |
| It commits the take at a counter that is not held | A refunded unit would vanish with no word. |
| A journal entry says how the take was undone | The bar is stored and never lifted, so every leader decides alike without one. |

## Wrong guesses
- At first only the barred give-up was to change. But a take that falls short after `resume` releases its other parts too, as does a deadline that passes before the bars are in.
- A bar at first took effect at the step's next timer, up to 3 s later. A script can resume sooner, and the hold at a recounted counter would then have been taken for sold a second time.
- Only increments were thought to land after a count. In `ledger` the commit of a finished credit did too, and destroyed money.

## What it costs
- The mark has no date. A counter that was ever recounted also stops the old workflows of later recoveries.
- Each stopped workflow needs a `cancel --abandon`, and its client gets 500 `abandoned`.
- Units that an old workflow would release stay held until `resume`.

## What is left
- A request that was forgotten whole is new to every node. If the count has its increment, and it is neither sent again nor barred before the count, its client's repeat adds a second time.
- An old workflow that is not barred may commit a take that the count had as sold. That can only leave too few units.
