# 2786. A backup can still have a private setting

An independent test of the fixes found it, and **it is open.** It is what [2626](2626-backup-has-a-setting.md) has left.

**Seen.** After an edit had dropped a setting that came from the environment, `backup` asked for nothing, and three of its 13 files had the token. A token's `issuer` from the environment was in the manifest too.

**Cause.** Only the names that the cluster file now has from elsewhere are looked at. `stored_settings` also omits the settings of tokens.

**Direction.** Refuse if a stored setting of any version is absent from the file, and add those of tokens and lifetimes.

**Test.** [`backup_has_a_private…`](../../verify/bugs/tools/backup_has_a_private_setting_that_an_edit_dropped.py) and [`backup_has_a_setting…`](../../verify/bugs/tools/backup_has_a_setting_that_no_storing_request_reads.py) are expected to fail.
