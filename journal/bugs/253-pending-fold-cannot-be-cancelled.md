# 253. A workflow whose fold awaits a missing version cannot be cancelled

## How it showed
A tester of the operator's tools found it by reading, and a scripted test confirms it. The manual says that a workflow whose version is missing can be cancelled. One that has begun a fold cannot be, if the fold's shard lacks the version too.

## Cause
An effect that has begun is finished before a cancellation, and only that version can finish a fold.

## Why it is open
No fix has been tried. An earlier leader that had the version may have applied the fold, or may yet be sent a late copy of it. A safe cancellation needs the fold's shard to log that it never will, which is a new kind of request.
The cure meanwhile is to bring the version back, with `--keep`.

## Test
`a_workflow_can_be_cancelled_while_its_fold_awaits_a_missing_version`, in `protocols/edits.rs`, is expected to fail.
