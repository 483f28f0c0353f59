# 1044. An edit was judged against the served version alone, and the wrong versions were carried

## How it showed
Independent testing of edits found it.

- A repeat counted twice, with no `--accept-repeats`, if its request had been rolled back or removed in between (`edits/edit_after_a_rollback_counts_twice`, `edits/repeat_across_two_edits_counts_twice`).
- Once an edit was undone, a version that could not read the data was carried again. Its workflow erased a field, or stopped a shard (`edits/undone_edit_lets_an_old_fold_erase_a_field`, `edits/undone_edit_lets_a_new_variant_crash_a_shard`).
- A second `up` dropped a version whose secret the edit had removed (`edits/second_up_drops_a_needed_version`).

## Cause
`up` and `upgrade` each chose versions in their own way. Both gave every consent for a version that was not served, and compared it with the newest text alone. `up` knew nothing of the workflows in flight, nor of the settings that its folder still had.

## Fix
One function chooses for both. It judges each request against every version back to the last that had it, so no consent is asked for twice. It carries no version that any later one has shut out.
A folder keeps every source that it has served. `up` notes the workflows of earlier versions when it starts and stops, carries their versions however old, and refuses an edit that would strand them.

## Test
Those of `cli/src/versions`.

## Cost
A few kilobytes for each version that a folder has served. While an earlier version has workflows of its own, `up` lists all workflows once as it starts, and once as it stops.

`upgrade` knows only the versions that the nodes carry. So it does not judge the repeats of a request that has been away for more than three edits.
