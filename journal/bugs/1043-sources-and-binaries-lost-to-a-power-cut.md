# 1043. A full disk or a power cut lost a needed version, or left empty binaries to roll out

## How it showed
Independent testing on real ext4 volumes found it. A paid checkout waited for ever for its version (`stress/full_disk_loses_a_needed_version`, `stress/power_cut_loses_a_needed_version`).
A repeated `upgrade` installed binaries of 0 bytes (`stress/upgrade_ships_empty_binaries_after_a_power_cut`).

## Cause
Sources were named by their ages, so each build rewrote all of them, in place and with no sync. One that could not be read counted as absent. A rollout's record that it had built could reach the disk before the binaries did.

## Fix
Each source is written once, durably, under its version, and then a list names it. One that cannot be read is an error. Binaries are synced before the record.

## Test
`no_source_is_written_in_place_and_a_build_that_cannot_write_loses_none`. Only the scripts cut the power.

## Cost
A few syncs in each build.
