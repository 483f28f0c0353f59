# 2626. A backup has the value of a private setting

## Who found it
An independent test: `operators/backup_has_a_private_setting_that_a_workflow_used`.

## How it showed
An address with a token was given by `--set-env`. After one workflow had used it, three of a backup's seven files had it in the clear.

## Cause
An event carries its gateway's settings into its journal, and an image has the journals and the log. Only the cluster file was cleaned.

## The fix
`backup` refuses, before it copies anything, if a request that stores anything or a rule reads a setting that comes from a file or the environment. `--with-settings NAME` allows it.

The value cannot be kept out:

- **A replay needs it.** An event sees the values that its gateway had, to its end. A call's request is not logged, and every attempt must be the same, so it is rebuilt from them. Once the setting has changed, only the journal has the old value. With a digest in its place, each change of a setting would strand the workflows in flight.
- **It can be data.** A flow may merge it, or give it in an answer that is stored.
- **Encryption needs a key that the backup lacks,** and that every restore has. That is the missing feature of encrypted backups.

## The test
`a_setting_is_stored_if_a_request_that_stores_anything_reads_it`, and `what_only_an_earlier_version_has_is_shown_restored_and_reconciled`, in `earlier_versions.rs`.

## Cost
A scheduled backup of such a cluster fails until it is given the option.
