# 2786. A backup can still have a private setting

An independent test of the fixes found it. It is what [2626](2626-backup-has-a-setting.md) has left.

**Seen.** After an edit had dropped a setting that came from the environment, `backup` asked for nothing, and three of its 13 files had the token. A token's `issuer` from the environment was in the manifest too.

**Cause.** Only the names that the cluster file now has from elsewhere are looked at. `stored_settings` also omits the settings of tokens.

**Fix and test.** They are with the first fix, in [2626](2626-backup-has-a-setting.md). On machines, a plain value that replaces a private one is still not noticed.
