# 1166. An export went on from a drill's partial file

## Who found it
Independent testing of backups: `backups/export_goes_on_from_a_drills_file`.

## How it showed
An export of a drill was cut short. One of the real cluster to the same name then succeeded, and over 500 of its 1,500 lines were the drill's.

## Cause
A partial file was known by the state, the cluster's name and its seed. A restore keeps all three.

## Fix
It is also known by the id of the restore, and by the program's version, which gives the lines their form.

## Test
`an_export_does_not_go_on_from_that_of_a_restored_copy`.

## Cost
An export that was cut short before an upgrade must begin again.
