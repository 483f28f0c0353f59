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

## The first fix missed two cases
A second independent test found both.

- **An edit drops the setting** (`backup_has_a_private_setting_that_an_edit_dropped`). The check asked only the present cluster file, and the log still had the token. Now the texts of all past versions count. `up` never deletes the file of a private value, so its folder tells which settings have had one. Elsewhere, a dropped setting is taken for private, which costs such clusters an option that they may not need.
- **A token's issuer is in the guards** (`backup_has_a_setting_that_no_storing_request_reads`). So are lifetimes. Both now count as stored.

The tests are `a_stored_setting_that_an_edit_has_dropped_is_private_unless_it_is_known_not_to_be` and `the_settings_of_issuers_and_lifetimes_are_stored`.
On machines, nothing records that a value in the cluster file once came from elsewhere, so that case remains. To close it, the nodes would have to store each setting's source.
