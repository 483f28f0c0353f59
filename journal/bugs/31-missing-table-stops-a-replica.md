# 31. A table that compaction found missing counted as a failed write

## How it showed
A table was deleted while the node ran. Compaction missed it first, and the replica acknowledged nothing until the scrubber came to that table.

## Cause
In work that writes, a missing file may be the output's, so it was never taken for damage.

## Fix
After such an error, or an early end of a file, the node looks at each table that the manifest lists. It is damage if one is missing or too short, and a failed write otherwise.

## Test
`a_table_that_compaction_finds_missing_or_cut_short_is_damage` fails without the fix. `a_table_that_compaction_cannot_create_is_not_damage` guards the other side.

## Cost
None.

## Review
An independent review read which errors of a compaction now count as damage, and ran the existing tests. It found nothing.
