# 414. A program's own error was taken for a runtime error

## How it showed
On real processes, and in `run`. A flow merged, passed a `once`, and ended with its own `error 422 "out_of_range"`. Its client got 500 `partly_done`.
So did one with `error 409 "cancelled"` in the runtime's words. A workflow from before a forced recovery went through the same test.

## Cause
A workflow's refusal must not reach a request that has stored something, and a refusal was known by its status and code.

## Fix
The interpreter's answers have a field for their kind. A cluster's stored answers have none, so the runtime's five refusals are known by their whole bytes, which are those of format 18.
A program's error that would have the very same bytes gets a line break after its JSON. A client could word it so, through a detail that quotes the request.

New variants of the stored answer and of the outcome were rejected: the refusals of format 18 would still need their bytes compared, which makes two rules.

## What it cost
A program's 422 is compared with four texts, and its 409 with one. The five can never be reworded. A program's error that format 18 stored with those very bytes counts as the runtime's.

## Test
`a_cluster_takes_no_error_of_a_program_for_the_runtimes`, its twin for the reference, and `the_refusals_that_format_18_stored_…`. The simulator's oracle now compares each answer's kind too.
