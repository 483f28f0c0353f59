# 1171. A backup had a setting from the environment

## Who found it
Independent testing of backups: `backups/backup_has_a_setting_from_the_environment`.

## How it showed
A value that `up` was given with `--set-env` was in the manifest, in clear text.

## Cause
`up` wrote every setting but a `Secret` into the cluster file, where nothing showed its origin.

## Fix
`up` keeps each value from a file or a variable in a file of its own, until `--set` gives another.

## Test
`a_drill_keeps_offered_settings_and_asks_for_private_ones_and_for_services_without_a_secret`.

## Cost
A restore asks for these settings. In a folder of an earlier release, a value stays in the cluster file until it is given again.
One regression is open, which an independent tester found (`merges/env_setting_loses_its_last_line_break`): a value from `--set-env` loses its last line breaks, since a node drops those from a file.
