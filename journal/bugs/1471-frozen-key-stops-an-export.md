# 1471. One frozen key kept all later keys from being exported

## Who found it
A reading of the manual, which admits it.

## How it showed
While one payment was stuck, and its cart could not be read, an export gave up at that cart.

## Cause
A page ended only when all of its reads had.

## Fix
A page names a key whose read waits for a seal to end. After `--wait` the command goes on past such keys, writes all others, and fails with their names. The next attempt begins before the first.
To export what the replicas have of such a key was rejected, since its seal may yet refuse some of those facts.

## Test
`an_export_passes_a_frozen_key_for_as_long_as_a_read_waits_there`, which replaces a test that the page never ends; and `an_export_that_has_passed_a_key_goes_on_from_before_that`.
The first fails with the fix taken out. The second was not tried so.

## Cost
The file still has its name only once it is whole.
