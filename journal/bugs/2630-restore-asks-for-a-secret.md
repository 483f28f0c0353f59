# 2630. A restore asks for a secret that `up` refuses

## Who found it
An independent test: `operators/restore_asks_for_a_secret_that_up_refuses`.

## How it showed
After an edit that dropped a service's secret, `up` refused a restored folder both with that secret and without it.

## Cause
`up` needed the settings of every carried version, and its options took only those of the newest.

## The fix
`--set`, `--set-file` and `--set-env` take any setting of a version that the folder has. One that no version needs any more need not be readable.

## The test
`what_only_an_earlier_version_has_is_shown_restored_and_reconciled`, in `earlier_versions.rs`.
