# 93. Responses bring more workflows into memory than the budget allows

## How it showed
`corners.calm`, at overload seeds 29 and 53, took a leader to over twice its budget, just after a slow service had answered. A scripted test with workflows of 50 KB takes it to five times.

## Cause
Workflows that wait for a service are suspended when memory is short, which lets new ones in. A response resumed its workflow whatever memory there was. If the next step needs a slow shard, the workflow then stays until that has had time to answer.
The only bound was the number of calls in flight, which allows about 13 KB for each.

## Fix
A response for a suspended workflow waits, in order, while its group is over its limit (`scheduler/responses.rs`). Meanwhile the group admits nothing, and clients that ask for suspended workflows are told to wait, so room comes.
One response a second is delivered in any case. Looks go on, but pass over the workflows that have a response. Once the responses would fill all of the group's share of the places for calls, looks stop too, and a further response of 16 KB or more is dropped, so that its call is retried.

Dropping every such response was tried first. That delays a payment which has been made, and near the end of `retry for` would leave it to an operator.

## Test
`workflows_whose_calls_are_answered_together_stay_within_the_budget`, in `protocols/after_a_burst.rs`, failed before. Both seeds now pass, at 1.3 times the budget. The tests after it cover clients that keep asking, an election, and large responses.

## Cost
If the next step needs a dead shard, the group is full for about 3 s for each budget's worth of answered workflows, where it was 3 s for any number. A backlog of calls that are being retried can prolong that until all have been answered.
An election or a handover in that time loses the responses, as it does those in flight. Their calls are retried under the same keys, or need an operator if `retry for` is over. These are reasoned, and not measured.

## Review
Review of the rule on paper found that `resolve` could overrule a response that was waiting, so that a shopper who had been charged was told otherwise. Whatever now brings a workflow into memory delivers its response first.
`an_operator_does_not_overrule_a_response_that_waits_for_room` failed before that. The same review asked for the bound on large responses.

A review of the code found that a response which waited was delivered only in an iteration that had time left over. While expensive folds kept the same group's run queue full, none was, even with memory empty, and the group admitted no workflow.
Now the first of each iteration needs no time, so an iteration can be one replay longer. `responses_that_wait_for_room_take_turns_with_folds`, in `protocols/busy_leaders.rs`, failed before. Looks had [the same flaw](140-folds-starve-looks.md).
Two new tests passed at once: a response outlasts `retry for` and is delivered at one a second when no room comes, and `cancel` does not overtake it. The patience of looks, the repeat of a forgotten request and the seal behind a key in doubt were only read, and no flaw was found.
