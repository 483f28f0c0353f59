# 1921. A restore was resumed with a route that an edit had removed

It was found by independent testing of restores.

## How it showed
After a backup, an edit replaced an open request by one with a secret, another name and another path. `resume` asked for nothing, and a stranger read 40 of 40 pads at the old path.

## Cause
The check of [1802](1802-restore-forgets-a-later-edit.md) compared the credentials of requests that both versions have.

## Fix
`resume` also asks for a version that lacks both the name and the route of a served request. If that was rolled back before the backup, it needs the waiver.

## Test
`nor_is_it_after_only_the_first_of_two_edits_if_the_second_removes_a_route`, in `examples/restoring.rs`.
