# 1224. `up` cut the last line break from a setting that `--set-env` gave

## Who found it
Independent testing of the fixes of erasure and restores: `merges/env_setting_loses_its_last_line_break`.

## How it showed
One command line gave the program another value under `up` than under `run`, or than in 0.4.0.

## Cause
Since the fix of 1171, `up` keeps such a value in a file, and the end of a file is trimmed.

## Fix
A value that would lose a line break or a byte order mark is kept in a file named `*.verbatim`, which is read as it is.

## Test
`a_drill_keeps_offered_settings_asks_for_private_ones_and_never_calls_a_service` gives a value that ends in a line break.

## Cost
None.
