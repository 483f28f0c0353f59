# 1466. Answered bookings took their seats again after a recount

## Who found it
Independent testing of the operator's tools: `operators/recount_takes_sold_seats_twice`.

## How it showed
`seats` was restored from a backup under load. `bar` called twelve bookings `answered`, so their seats were counted as sold. After `resume` they committed, and twelve counted seats vanished.

## Cause
Each had stored its answer in the entry of its commit, and that commit [waits for `resume`](428-forced-commit-goes-on.md). `bar` took a stored answer for a workflow that is over, and stored no bar.

## Fix
`bar` looks at the workflow first. If its commit can still be stopped, the request is barred, and the workflow is left to an operator with its take.
To send the commit while the shard is held was rejected: a deposed leader may have logged it in vain, which only the operator's records show.

## Test
`a_bar_stops_a_commit_whose_answer_was_stored_with_it`, which got `Answered` before the fix. `cli/tests/examples/restored_counts.rs` restores `seats` and `ledger` under load.

## Cost
Each such workflow needs a `cancel --abandon`, and its repeat gets 500 `abandoned`.
