# 1467. A sold-out section could not be recounted

## Who found it
Independent testing of the operator's tools: `operators/sold_out_section_cannot_be_recounted`.

## How it showed
After a restore of `seats`, `lower` to 0 said `too_many_held`. The holders were barred, and could not be abandoned. The manual's last resort then put their sold seats on sale.

## Cause
Each was in the middle of a fold, which a held shard does not give, and no workflow can be ended in the middle of a step.

## Fix
A held shard gives the fold of a barred request. It would have been made at `resume` anyway, and nothing follows from it. The workflow then stops, and can be abandoned before the count.
The last resort now has such takes committed, and not released. To undo the earlier takes at the bar was rejected, since the listing would then show holds that are gone.

## Test
`a_barred_workflow_finishes_its_fold_while_held_so_that_its_take_can_be_ended_before_the_count`. Before the fix the workflow still waited for its shard.

## Cost
One more flag in the messages of takes and folds.
