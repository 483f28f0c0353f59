# 2624. A forgotten request stores its time twice

## Who found it
An independent test: `operators/forgotten_request_stores_its_time_twice`.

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
