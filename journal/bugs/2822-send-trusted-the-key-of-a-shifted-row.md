# 2822. `send` trusted the key of a row whose cells had shifted

## How it showed
An independent test put a comma without quotes before the key's column. The key's next row went in, nothing warned, and the corrected row was stored over it. The same test saw a nested `_line` turn off `--encoding`, and `--map note=a.b` refuse a file whose every `a` was null.

## Cause
The cells of a record that did not fit were used as if it did. `_line` was searched for as text. A null was taken to prove that a field is misspelt.

## Fix
The `_error` warns if cells may have shifted, or if any one of the row's keys cannot be read. Only a `_line` at the top marks rejects. A null or an empty array proves nothing.

## Test
`a_reject_says_so_if_one_of_its_keys_is_in_doubt`, `a_nested_field_called_line_makes_no_file_of_rejects` and `a_mapped_field_need_not_be_in_a_null_or_an_empty_array`.

## Cost
The later row still goes in, since nothing says which key to hold back.
