# 425. The manual had an operator add units that a workflow held

## How it showed
Only Checkout was recovered, while one of three units was held for an open payment. `lower` said `not_held`, and the manual said to add the rest if the counter had fewer. The only way to see was a read, which said two. One was added, and four were sold.

## Cause
`unsold` includes the units that workflows hold, and a read does not. `not_held` was the one result that showed no number.

## Fix
It shows the counter's units, held ones included, and the manual says to go by that.

## Test
`a_counter_that_is_not_held_is_shown_with_the_units_that_takes_hold`, in `protocols/reconciling.rs`.

## Cost
None.
