# 2676. `send` dropped an optional field of JSON, and took the last of two

## How it showed
An independent test gave `--map note=coment`, and no row kept its note. A field that is given twice was a known suspicion: a gateway refuses that body.

## Cause
Lines were parsed into a tree, which keeps one of two fields and rounds long numbers. Only CSV was checked for a missing column.

## Fix
`objects.rs` finds fields in the line's own text, with the interpreter's reader. An optional field that `--map` names must be in the first 32 MiB. A field whose name differs only in case or hyphens rejects its row.

## Test
`a_field_of_json_is_read_as_a_gateway_reads_it`, and `an_input_that_fits_no_row_is_refused_with_its_cause`.

## Cost
A file whose first 32 MiB lack a mapped field needs it on its first line, as `null`.
