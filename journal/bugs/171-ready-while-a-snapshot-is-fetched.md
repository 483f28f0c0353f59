# 171. `status --ready` passed while a follower was fetching a snapshot

## How it showed
By reading, and then in a scripted schedule. A follower was cut off for a while, and its leader trimmed the log that it lacked. While it fetched a snapshot, every replica was ready and none lagged.
Had another replica been stopped, the group would have committed nothing until the whole store was copied.

## Cause
A follower counted as lagging only at 10,000 entries behind. But an entry is a whole batch, and a log is trimmed by its bytes, so a busy leader keeps only some hundreds. A follower that had restarted was not affected: it is not ready until it is level.

## Fix
A follower also lags if its leader no longer has the next entry to send it (`consensus/mod.rs`).

## Test
`a_follower_is_called_lagging_until_it_has_fetched_its_snapshot`, in `node/tests/protocols/status.rs`, looks after each chunk, and failed before the fix.
The test of the 10,000 entries now keeps its whole log, since it used to expect that a follower which needed a snapshot did not lag.

## Cost
A rolling restart waits for such a snapshot. No format changes.

## Review
Someone who had not written the fix looked at a scripted shard every millisecond while a follower fetched a snapshot, with a restart of either side, a hung store or a cut link in the middle. It never passed as ready.
Another found the changed test as strict as before.
