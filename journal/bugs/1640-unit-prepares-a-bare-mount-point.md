# 1640. A unit prepared a bare mount point

It was found by an independent reading of the manual's warnings (c14).

## How it showed
The written units ran `prepare` before every start. If a volume that systemd did not know of was missing, its replica began again on the root disk, and the volume became an old copy.

## Cause
`prepare` is an operator's word that a disk is new, and the units gave it every time.

## Fix
They run `prepare --once`, with a note in `/var/lib/becalm-prepared`, off the volumes. After that the node refuses a blank mount point, and says what to do.

## Test
`a_unit_prepares_its_volume_at_its_first_start_and_never_a_bare_mount_point_after_that` runs the unit's own command. It has not been run under systemd.

## Cost
A replaced volume needs one `prepare` by hand, as it does without units. Units that were written earlier work as before until they are written again.
