# Tests that changed with epochs and checksums

| Test | What changed | Why | Why it is as strict |
| --- | --- | --- | --- |
| `a_checkout_sends_and_logs_no_more_bytes_than_it_did` | It allows 5,900 bytes sent, and not 5,890 | Each Raft entry now travels with [a checksum](epochs.md#checksums-in-place-of-decoding) of 9 bytes, and a checkout sends 5,892 | The limit is still the measured figure, rounded up to ten. That on bytes logged is unchanged |
| The simulator's targeted faults at a step | Where one draws a spacing of proposals, a shard of several groups keeps [epochs](epochs.md) of that length instead | Real nodes of such shards do | No draw, limit or promise has changed. Shards of one group still space their proposals. Those seeds' schedules differ from before |
