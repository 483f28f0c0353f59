# 2674. A corrected reject did not mean what its row had

## How it showed
Independent tests found that `--encoding` made `MÃ¼ller` of a corrected `Müller`, and that a row's second flaw went in once its first was corrected. By reading, `--from-line` passed over rejects, and a column that two options spelt differently was lost.

## Cause
Options that describe the first file were applied to the second. And a reject has lost what made it doubtful, while its `_error` named one flaw.

## Fix
Neither option applies to a file whose first line has `_line`, and under `--encoding` the rejects are ASCII. `_error` names every flaw. A reject that still has U+FFFD is refused. A line of JSON is copied as it was written.

## Test
`a_reject_means_what_its_row_did_under_the_same_options`, and `from_line_passes_over_no_reject`.

## Cost
A U+FFFD that is meant must be sent from a file with no `_line`.
