# 03. Data of another format was taken for damage, and going back deleted it

## How it showed
Three Cart replicas were started on folders whose `identity` was as format 9 wrote it. Each set its data aside and started empty.
A second start, on an identity with a field that the binary did not know, deleted `damaged/`, which held the only copies of an acknowledged add.

## Cause
The identity was parsed, encoded again, and compared with the file. Any field that had been added or removed made the two differ, which counted as damage,
on every replica at once. And setting data aside began by deleting whatever had been set aside before, even the first half of the same move after a crash.

## Fix
The checksum is taken over the file's own bytes. An identity that passes it, but is not exactly what this release would write, is **refused and not migrated**.
That happens before the anchor is opened, whose checksum depends on the format. Binaries that are already out keep the bug, so a test pins the identity's text.

Each setting aside gets a numbered folder under `damaged/`, and a start deletes none of them.

## Test
In `disk/src/folder_tests.rs`, `data_of_another_format_is_refused_and_left_untouched` and `setting_data_aside_keeps_what_was_set_aside_before` fail without the fix.
`the_identity_is_written_as_every_release_expects` passes on the old code too, which is its point.

With real binaries of format 12 (08985fa) and of format 13, all nine stateful nodes of Quillmart refused the other's data, in both directions. No file of the data or
the anchors changed in contents or in time, but for the time of the empty `lock`, and the first binaries then served the add again.

## Cost
A change of format needs a new cluster. A disk that is damaged again and again keeps a copy each time. The fix itself changes no format.

## Review
An independent review read the paths that refuse a folder and set data aside, and ran their tests. It found nothing.
