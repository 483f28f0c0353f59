# 2672. `send` rejected a row that was paid

## How it showed
Two independent tests found it. A payment got 504, its account was frozen, and the repeat got 403 from before the `once`. The row was among the rejects, where a correction would pay twice.

## Cause
Every answer of a request with a `once` was taken for the stored one. A second run, which knows of no doubt, misjudged the same refusal.

## Fix
`refusals.rs` works out from the flow what each status and code proves. Only a stored answer ends a doubt. A refusal that a read or a setting decides, on the way to a `once` or a merge, is always unknown. An error whose body is cut short is a lost answer.

## Test
`only_the_stored_answer_of_a_once_settles_a_row_that_may_have_run`, and `a_refusal_speaks_for_other_attempts_as_far_as_the_flow_shows`.

## Cost
Such a refusal is unknown even in a first run, and so is not in the file of rejects. Gateways are unchanged.
