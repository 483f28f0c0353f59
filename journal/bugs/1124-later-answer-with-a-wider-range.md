# 1124. A `later` answer with a wider range stranded a paid call

## How it showed
Independent testing found it twice (`clients/later_answer_with_a_wider_range_strands_a_paid_call`, `language/later_answer_never_settles_its_call`).
A response fitted only `later answer 200 paid: { id: Text(1..64) }`, where the first `paid` had `Text(1..8)`. The workflow panicked, and kept its holds.

## Cause
Such a response is logged as a name and JSON. That was read back with the ranges of the first answer of that name.

## Fix
It is read back with no ranges, which also mends the journals that exist. Nothing is logged that cannot be read back.

## Test
`a_response_that_fits_only_the_wider_range_of_a_later_answer_can_be_read_from_the_journal`.

## Cost
None is known.

**With the fix taken out,** so that the ranges are read back, the test fails.
