# 833. The advice for a `?` field could lose its values

## How it showed
By trying edits of the chat example. The first of two edits declared `topic?` in an `Ordered` state, and left it out of every record, as the error had advised. The second made the fold keep it, and gave it values. Both were accepted, but each fold of the first version then erased the topic, during the rollout and after a rollback.

## Fix
The advice is now to have each fold keep the field. An edit that gives a field its first values is refused if a fold keeps it in the new version, and sets it to `none` in the old.

## Test
`a_field_gets_no_values_while_a_live_fold_builds_its_record_without_it`.

## Cost
A third edit, for an author who has not followed the advice.
