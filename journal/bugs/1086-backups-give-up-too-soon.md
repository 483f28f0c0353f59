# 1086. Backups failed on a slow link and in a short outage, and a full place could not be pruned

**Found by** independent testing against S3: `outside/backup_fails_on_a_slow_link`, `outside/s3_is_retried_for_seconds_only` and `outside/full_place_cannot_be_pruned`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At 10 Mbit/s a backup failed with nothing stored. | Eight uploads shared the link, and each had the library's 30 s. | A request that times out gets three times as long, and later ones begin with that. |
| `backup` and `restore` gave up 2 to 13 s into an outage. | The library's ten retries ran out long before the minute that was meant. | Only the time limits them. S3's 400 `RequestTimeout` is repeated too. |
| `--keep` dropped nothing from a full place. | It must write a lock first. | Its error names `--no-lock`, with which it writes nothing. No command can exclude another without writing, so that takes the operator's word. |

**Tests.** `backup/src/place/tests.rs` and `a_place_that_takes_no_writes_can_be_pruned`. No test of ours waits out an outage.

**Cost.** On a slow link the first 30 s are wasted. A wrong endpoint is reported after about 90 s.
