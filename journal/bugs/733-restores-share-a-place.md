# 733. A drill's copy, or what was left of a restored cluster, could write a place's latest backup

## How it showed
On paper: its scheduled `--keep` would then drop the real cluster's backups.

## Cause
A place was tied only to the cluster's name, which a restore keeps.

## Fix
It is tied to the id of the restore too.

## Test
`a_restored_folder_can_be_resumed_split_backed_up_and_restored_again`. Before the fix, that very test wrote to the original's place.

## Cost
A restored cluster's first backup is a full one.
