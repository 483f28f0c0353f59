# 342. `cancel` abandoned a workflow that had paid since it was listed

## How it showed
An operator listed a workflow that waited at a threshold and had made no call. Before the command, it went on, paid, and had a runtime error. `cancel` succeeded, the unit was sold again, and nothing listed the payment any more.

## Cause
One command meant both "end this, which has done nothing" and "end this, whose calls I have looked up", and it named only the workflow.

## Fix
The second needs `--abandon` with a digest of the listed effects and holds. The leader compares that before it halts the workflow, and again when it acts.

## What it cost
Scripts that cancel errored workflows must pass the digest.

## Test
`an_order_for_effects_that_have_changed_since_neither_ends_nor_halts_the_workflow`, in `protocols/half_done.rs`.
