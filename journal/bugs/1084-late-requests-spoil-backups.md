# 1084. `--keep` left backups listed that did not restore, and dropped the ones that did

**Found by** independent testing against S3, and of what the documents only warned of: `outside/retried_manifest_outlives_the_lock`, `outside/two_clusters_share_a_place`, `outside/verify_calls_a_sound_backup_damaged`
and `defaults/one_rotten_file_spoils_every_kept_backup`.

| How it showed | Cause |
| --- | --- |
| The link to S3 was lost for 25 s at a backup's end. The backup succeeded and was listed, and lacked 9 files. | It looked at its lock once, and the library repeated the manifest after `--keep` had taken over. |
| Two clusters' first backups overlapped, and one's `--keep` dropped the other's only backup. | The owner was checked before the lock, past any manifest that could not be read, and never by `--keep`. |
| While S3 gave 503, `--verify` called a sound backup damaged, and advised deleting its files. | Every error of reading counted as damage. |
| One byte rotted. Later backups shared that file, and `--keep` dropped the only sound one. | Both commands trusted a name and a size. |

**Fix.** [Deleting only on proof](../deleting-on-proof.md#a-place-for-backups). The owner is checked under the lock and again before the manifest, and includes the seed. `--keep` refuses a place with two owners. An error of reading ends a command with no verdict.

**Tests.** `backup/src/tests.rs` runs a whole drop before each request of a backup, a whole backup before each request of a drop, and two drops likewise. It repeats deletions late, and has a test for each other row.

**Cost.** A drop reads the whole latest backup. A backup to a folder reads the files that it shares. Each command makes a few more requests, and one for each drop of the last week. An old manifest that is damaged no longer ages out, and must be dropped by its id.

**The tests, with the fix taken out.** Five of them fail if a drop neither announces itself nor reads the latest backup.
