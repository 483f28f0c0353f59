# 426. A recount is wrong if requests change its counter meanwhile

## How it showed
By reading. `reconcile lower` sets a counter to the operator's number, so it takes away whatever was added since the count. In `seats` and `ledger` it is clients' requests that add, and those of a shard that is not held go on.
At a counter that is not held, a sale since the count looks like a missing unit, which the operator then adds.

## Cause
A count is of one moment, and the command does not say which. A held counter gives no new take, but it accepts increments.

## Fix
`reconcile counters` notes each counter's units before the count, and `lower` refuses a counter that no longer has them. A held counter gives no take, so nothing has been added to one that is unchanged.
The manual's rule for a counter that is not held stands: count again if any unit has been sold.

These were reasoned, and not built:

| Option | Why not |
| --- | --- |
| Subtract `seen` less `unsold` from whatever the counter has | A count that includes an increment from after `seen` counts it twice, and oversells. The operator cannot cut its records at that moment. |
| A held counter takes no increment | Forgotten restocks must be sent again before the count, and no node can tell those from new ones. A transfer in `ledger` would also wait for hours with its debit held. |
| Keep all that was added since the founding | That has the forgotten restocks, which the count has too. |
| The operator gives what was sold | That races with nothing. But a counter stores no total of its increments or its sales, so all its receipts would have to be read at once. And a take that was counted as sold, and added again, would put the two totals at odds for ever. |

## Test
`protocols/recounts.rs`, and the first test of `cli/tests/examples/runbook.rs`, on real processes.

## Cost
One more command and one more column. A counter to which requests keep adding is refused until they are stopped.
An increment that was stored and never acknowledged is in `seen`, and is taken away if the count leaves it out. So is one whose number makes an old file's `seen` true again, if that file is run after a newer one.

## An old file
That last case is now fixed (K46). A counter remembers whether it has been lowered since `reconcile counters` showed it, and then takes no other line that would lower it. The test is `an_older_count_takes_away_no_restock_…`.
It costs one stored key for each lowered counter. An old file that is run after a later `counters` which showed the same units is the very same input as a new count.

## A counter that is not held
`lower` showed its units whatever had happened since the count, and the manual had the operator add the rest. It now shows no number unless that is `seen`, and says to count again. The result stays `not_held`, which later steps go by.
`a_counter_that_is_not_held_is_compared_with_a_count_only_if_it_has_not_changed` tests that.

## An increment that the count lacks
Take a counter with 4 units, of which 1 came by an increment whose answer was lost, and the line `seen` 4, `unsold` 3. In one run the count has that increment, and a sale was forgotten. In the other it lacks it, and none was.
The nodes have the same disks and the same line in both. The increment's repeat must add nothing in the first, or a unit is sold twice, and must add 1 in the second. So no fix can go by today's line.

The count would have to name its increments, or their sum. A counter stores no sum, and its receipts are spread over its partition with no bound on their number, so `counters` would have to page through those. Every file that the manual has described would then be refused, and a count of a shelf has no such sum.
That was not built. Only too few units can follow. `an_increment_that_the_count_lacks_counts_at_its_repeat` is expected to fail.

It has since been fixed: [a count names its increments](../named-increments.md), in a second file. That test gave way to `a_count_that_lacks_an_unanswered_increment_is_refused_…`.
