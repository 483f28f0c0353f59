# 1560. `--keep` drops the newer of two backups

It was found by independent testing of the operator's tools, with `operators/keep_drops_the_newer_of_two_backups`.

## The promise
A backup "has all that was acknowledged before it began" (P127). `--keep N` drops "all but the latest N", and a restore takes the latest (docs/operations/backups.md).

## How it shows
A backup to S3 has copied its files when its link fails for 25 s, which is within the minute for which it repeats a request. Its lock lapses after 20 s.
Clients write 40 notes, and a second backup succeeds. The first then succeeds too, and is listed as the later one:

```text
id                    began
2027-01-09T12-16-00Z  2027-01-09T12:16:00Z
2027-01-09T12-16-01Z  2027-01-09T12:15:39Z
```

`backups --keep 1` deletes the only backup that has the notes. After a restore all 40 pads are empty. With a larger `--keep`, the restore still takes the older cut unless it is given `--backup`.
By the code, a command that is paused at that point does the same however long the pause, so a cut that is days old can become the latest.

## Cause
`Backup::next_id` in crates/tools/backup/src/manifest.rs gives an id above all that are listed when the manifest is written, so that a clock which was set back does no harm. `Upload::finish` calls it at the very end.
The lock does not order the two, since it lapses, and the replicas do not, since the first has released its images by then.

## How often
2 runs of 2, with a mock of S3. The control, in which the link does not fail, passes.

## Fix
A backup claims its id in the note of the files that it needs. It reads the claims and the listed ids before its cut, and takes an id above all of those.
It reads them again after its own claim, and takes another cut if any is new. Of two backups at least one sees the other's claim, and it is listed only if it saw that before its cut. So it has both the later cut and the later id, by no clock.

It costs a backup a few more listings, and another cut when it has been overtaken.

## Wrong guess
That an id chosen before the cut would do. The slower command may have the faster clock, and two commands could also choose the same id.

## Tests
`a_backup_that_is_overtaken_by_a_later_cut_is_not_listed_after_that` failed before, with the older cut listed last. The simulation of backups checks the order after every request.
