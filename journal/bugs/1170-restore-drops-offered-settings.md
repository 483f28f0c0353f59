# 1170. A restore dropped the settings of `becalm.toml`

## Who found it
Independent testing of backups: `backups/restore_drops_the_settings_of_becalm_toml`.

## How it showed
The cluster ran with `region=north`. The restore did not ask for it, and the copy ran with the default.

## Cause
`up` chooses such values afresh at each start, and the restored program had no `becalm.toml`.

## Fix
`restore folder` writes one, with the values that were offered, but for the addresses of stubs.

## Test
`a_drill_keeps_offered_settings_and_asks_for_private_ones_and_for_services_without_a_secret`.

## Cost
None.
