# 2628. The manual's way to move a counter loses a held take

## Who found it
An independent test: `user/moved_counter_loses_a_held_take`.

## How it showed
A key with 6,000 units had 4,200 after the copy, and 10,200 once the copy was run again.

## Cause
An edit stops no workflow, and an export leaves out the units that are held. Nothing asked the nodes for workflows.

## The fix
`send --export-of` refuses while a workflow of another version may change the state, and with `--values-are-final` while any may.
`export` asks the same before it reads, and marks each line `unsettled`, which `send` refuses.

## The test
`a_counter_is_copied_only_from_an_export_that_began_after_its_last_workflow_had_ended`.

## Wrong guesses
A check in `send` alone is not enough: the last workflow can end between the export and that check. And `export` cannot just refuse, since a wait may last for a year, and most exports are no copies.

## The first fix refused too much
A second independent test found two regressions.

- **`export` failed while the workflows' shard had no majority** (`export_needs_the_coordinated_tier`), although its state was whole. A count that fails now only marks the lines. It waits for `--wait`, or for 2 s if a node is down. The test is `an_export_goes_on_as_unsettled_if_the_workflows_cannot_be_counted`.
- **A workflow that waited for 300 days, with no merge left, barred the copy of a set** (`backfill_waits_for_a_workflow_that_has_nothing_left_to_store`). The count knows a workflow's version, and not its step. `--despite-workflows` lets a copy go on. It excludes `--values-are-final`, so every copy that it allows can be run again. The test is `an_unsettled_line_is_copied_only_despite_workflows_and_then_counts_nothing`.
