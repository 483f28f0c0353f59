# 2627. `up` forgets a workflow that moves while it is listed

## Who found it
An independent test: `edits/up_forgets_a_workflow_that_moves`.

## How it showed
After a few restarts, a build lacked the version of a workflow in flight, which then waited for its program for ever.

## Cause
A listing reads the store and then memory, and misses a workflow that is suspended in between. `up`, `upgrade` and `reconcile delete` took it for proof of absence.

## The fix
They [count](../acting-versions.md#counting). `up` also asks at every start, so it mends a note that was wrongly empty.

## The test
`workflows_that_move_while_they_are_counted_are_counted_once` and `the_count_is_exact_however_workflows_move_between_its_pages`.
