# 2040. A running transfer is confirmed although its credit was forgotten

## Who found it
[Independent testing of recoveries](../testers-0.6.0-recoveries.md): `recoveries/running_transfer_loses_its_credit`.

## How it showed
One of two shards of `ledger` was recovered under load, from a replica that had been down for 6 s. In both such runs, transfers that had had no answer got 201 after `resume`, and their payees had 85 and 108 cents too few.
`bar` had said `unchanged` of them, and `reconcile list`, `counters --increments` and `resume` had passed.

## Cause
This mirrors [1904](1904-barred-transfer-keeps-its-credit.md). The payer's shard has forgotten nothing: its workflow has stored the credit, has committed its take, and waits to fold a value of the held shard. The payee's shard has forgotten the credit.
The increment is in neither the operator's records nor the counter, which are all that [a count](../named-increments.md) compares. Only the workflow knows of it.

The one sign is that `lower` says of the *payer* that it may lack those units. The manual then has them added there. That makes the sum right, and leaves a confirmed transfer that has moved nothing.

## The fix
A workflow keeps its increments in full until it ends, and the listing of workflows has them. They follow from its journal, so nothing new is stored, and a suspended workflow, or one of a version that its leader lacks, has them too.

- `counters --increments` lists the workflows of every shard, and asks the counters which of those increments they lack. It fails unless the file has each that a held counter lacks. Those then go the way of `--add-forgotten`.
- `bar` prints the same list for each state that its `once` adds to, before it looks at any request.
- Both fail while a group has no leader, or one that has not examined its workflows.
- `resume` needs the bars of a `once`, and the increments of its counter, from the counter's shard as well as from that of the `once`.

[The design](../named-increments.md#increments-that-only-a-workflow-knows) has the attacks.

## The test
`a_forgotten_increment_of_a_running_workflow_in_another_shard_is_named_and_stored_again`, in `checked_files.rs`. Of its two workflows, one ends between `bar` and `counters`, and one after `resume`.

## What is left to the operator
A workflow that had ended before `bar` keeps no increments. `bar` shows its answer, and the operator must put its increment in the file, as for any request that has succeeded.
So must those that `bar` has listed, if their workflows end before the count. No node can check either.
