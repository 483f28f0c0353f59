# 27. Damage in an older log file silently deleted the later ones

## How it showed
One bit was flipped in a log file that was not the newest. The next start cut the log there and deleted the later files, which held acknowledged writes. Nothing was set aside or reported.

## Cause
Recovery took every bad record for a torn write.

## Fix
The rule of [17](17-backup-copied-over-a-folder.md). A segment is begun only once the one before is synced, so a later segment that starts with a good record and cannot be reached proves damage.
The log and the store are then set aside whole. Good records beyond a torn one in the same segment prove nothing, since a power cut can leave those on every replica.

The log is still checked only at a start. The scrubber leaves it alone, because segments are renamed and written over while the node runs.

## Test
`harm_to_an_older_log_file_sets_the_later_ones_aside` fails without the fix. Two tests in `disk/src/tests.rs` expected the deletion. They now expect a refusal, and the one that damages
every offset also checks that no file was changed.

## Cost
A replica with such damage starts empty, where it used to keep its store and the start of its log. So it has more to fetch, and offers nothing to a forced recovery. This is reasoned, not measured.

## Review
An independent review found no crash that leaves a valid record in a segment off the chain, by reading and with the test that it added for [17](17-backup-copied-over-a-folder.md).
It also checked [the tests that changed](../test-changes.md).
