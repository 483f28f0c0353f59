# 429. A workflow found its own forgotten seal, and refused a request that had paid

## How it showed
The workflows' shard was recovered from a replica whose journal ended at a pending seal. The request had since paid, and committed. The workflow sent its fence again, found the key sealed, and stored 409 `cart_sealed` for its own order, before an operator could bar it.

## Cause
The hold stopped a workflow's next step, but not its answer.

## Fix
In a held shard, a workflow that has made no call stores no new answer until its request is barred, or the shard is resumed.
To look at whose token sealed the key would have mended this case alone. A pending take that gives up denies a forgotten payment in the same way.

## Test
`a_workflow_that_finds_its_own_forgotten_seal_can_be_barred_before_it_answers`, in `protocols/forgotten_effects.rs`.

## Cost
Requests that were in flight at the recovery get 504 until the resume, even if their programs make no calls. A payment that the operator does not bar still gets the refusal.
