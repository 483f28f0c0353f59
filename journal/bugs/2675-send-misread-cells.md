# 2675. `send` stored a database's `NULL`, a report's total, and texts that it had changed

## How it showed
Independent tests found `NULL` and `\N` stored as texts, and the item `Total` with 120 units when a footer followed it. Bytes that `--encoding` lacks became U+FFFD, and CR LF in a quoted cell became LF. Each run succeeded.

## Cause
The guard for totals looked only at the last row, the decoder replaced in silence, and a cell's lines were joined with LF.

## Fix
A bare `NULL` or `\N`, a row with a total's label anywhere, and U+FFFD in decoded input are rejected by line. A quoted cell keeps every byte.

## Test
`a_bad_row_is_named_by_its_line_and_costs_no_other`, `a_quoted_cell_keeps_every_byte`, and `bytes_that_the_encoding_lacks_reject_their_row`. Two older assertions required the misreadings: that a first row called `total` goes in, and that CR LF in a cell becomes LF.

## Cost
A real row whose first cell is `total`, `sum` or `count` goes in only through the rejects.
