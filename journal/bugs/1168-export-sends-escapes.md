# 1168. `export` sent a client's control characters to a terminal

## Who found it
The manual was tried as a new user would: `manual/export_sends_escapes_to_a_terminal`.

## How it showed
U+009B, U+009C and U+009D in a stored text reached the terminal as they were.

## Cause
JSON escapes only the controls below U+0020, and `export` did not use `printable`. Nor did `reconcile counters`.

## Fix
Both do now. `counters` prints such a key as a JSON string, and also one that a spreadsheet would take for a formula.

## Test
`an_export_outlasts_a_split_and_sends_no_control_character`, and `a_key_that_is_printed_is_no_command_and_is_read_back_as_it_was`.

## Cost
One more copy of each line.
