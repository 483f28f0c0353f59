# 1005. One branch of an old fold erased a new field

## How it showed
Independent testing of edits found it, with `edits/old_fold_erases_a_new_field`. One edit made a fold keep a `?` field in all its branches, and gave that field values. A workflow in flight then erased a confirmed one.

## Cause
`dropped` objected only if every record that the old fold builds lacks the field.

## Fix
It objects if some record lacks it, and the new fold keeps it more often, or builds fewer records without it. A record that both versions build afresh is meant to be new.

## Test
`a_field_gets_no_values_while_one_branch_…`, in `cli/tests/edits/in_flight.rs`. It failed before.

## Cost
Such an edit takes two, as the manual already said.
