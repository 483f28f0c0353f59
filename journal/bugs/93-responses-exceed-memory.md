# 93. Responses bring more workflows into memory than the budget allows

**This is still open.**

## How it showed
`corners.calm`, at overload seeds 29 and 53, took a leader to over twice its budget, just after a slow service had answered. A scripted test with workflows of 50 KB takes it to five times.

## Cause
Workflows that wait for a service are suspended when memory is short, which lets new ones in. A response resumes its workflow whatever memory there is. If the next step needs a slow shard, the workflow then stays until that has had time to answer.
The only bound is the number of calls in flight, which allows about 13 KB for each.

## What was tried
Dropping a suspended workflow's response while memory is over its budget, so that the call is retried under the same key, passes that test and both seeds. But it delays a payment that has been made, and near the end of
`retry for` would leave it to an operator.

## Test
`workflows_whose_calls_are_answered_together_stay_within_the_budget`, in `node/tests/protocols/after_a_burst.rs`, is expected to fail.
