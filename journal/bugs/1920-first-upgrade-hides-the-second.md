# 1920. The first of two repeated upgrades hid the second from `resume`

It was found by independent testing of restores.

## How it showed
Two edits came after a backup, and the second gave a route a secret. Once the first had been repeated, `resume` asked for nothing, and a stranger read that route.

## Cause
Only the restored binaries told of the last version ([1802](1802-restore-forgets-a-later-edit.md)). An upgrade to an earlier one builds others, in which it is not the newest, or is missing.

## Fix
While a restore is held, `upgrade` first notes that version in a comment of the cluster file, as it does the way back. `resume` asks for it until it is served. The next upgrade after that, or after `resume`, removes the note.
Another copy of the cluster file, or a build by hand, has no such note.

## Test
`nor_is_it_after_only_the_first_of_two_edits_if_the_second_removes_a_route`, in `examples/restoring.rs`.
