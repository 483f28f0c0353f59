# 1472. The build that `restore plan` printed was refused

## Who found it
Independent testing of the operator's tools: `operators/printed_build_fails_after_two_edits`.

## How it showed
A stored enum had gained a variant by two edits. The command that `restore plan` printed could not build the backup's three versions. Without the first, a workflow that had answered 202 never went on.

## Cause
It named each version with `--keep`, which is judged as if that were being served.

## Fix
`build --carry` names a version that is judged only as one whose workflows are left, as `upgrade` had judged it. `restore plan` prints that.

## Test
`a_version_from_before_a_change_in_two_edits_can_be_carried_and_not_kept`.
It fails with the fix taken out.

## Cost
One more option.
