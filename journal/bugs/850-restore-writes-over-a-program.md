# 850. `restore folder` wrote over a program that was in its folder

## How it showed
A checker restored into a folder that had `program/quillmart.calm`. The command succeeded, and that file was the backup's.

## Cause
It looked only for a cluster file, secrets, data and anchors.

## Fix
It refuses a folder that has anything which it would write.

## Test
`a_restore_refuses_a_folder_with_anything_that_it_would_write_over`, which failed before.

## Cost
None.
