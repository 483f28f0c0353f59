# 2624. A forgotten request stores its time twice

## Who found it
An independent test: `operators/forgotten_request_stores_its_time_twice`, and `tools/forgotten_request_folds_twice`.

## How it showed
After a forced recovery of the coordinated tier, `resume` asked for no bar. A repeat stored a note again, with a later time.

## Cause
A repeat's merges were taken to be harmless. That holds only if they follow from the client's parameters.

## The fix
`resume` needs a bar for a `once` whose merges depend on the time, a read, a setting or a marked claim, or which of several merges run does, or that folds at another key than its own.
A restore needs none of these, since a backup is one cut, and forgets an answer together with its effects.

## The test
`a_forced_recovery_needs_a_bar_wherever_a_repeat_could_store_something_else`.

## Cost
One more file or waiver after a forced recovery, for such programs.

## The first fix missed the arms
A second independent test (`forgotten_request_takes_another_arm`) chose between two merges by a read's `sealed` arm. No bar was asked for, and the log had one claim both "in time" and "late".
The fix had listed the steps that branch: `if`, `let … else` and deadlines. Now every step with an arm counts. Of a merge's arms only `expired` does, since a sealed or full key treats a repeat as it did the first run. The same test has both cases.
