# Timing a call when clocks are wrong

**The problem.** A call must not be retried after its service has forgotten the key. Its start was logged as the leader's
wall-clock time, and whoever led later subtracted that from its own. A reviewer saw that a clock five hours fast at the
start gives five hours too many of retries, and so perhaps a second charge. Scripted with `retry for` 100 s, retries were
still going on when the test ended, after 188 to 218 s. The same mistake the other way gave up a call after 39 s.

| Option (only the last was built) | Why not |
| --- | --- |
| A start in the future counts as expired | It sees the five hours only if the new leader comes within them. |
| Log the earliest of the replicas' clocks, and check against the latest | One follower that is a day ahead would then expire every call at once. |
| Log the age now and then | A stuck call's journal grows for a day, and an outage is still not counted. |
| **Log every replica's clock, compare each with itself, and take the oldest age** | Chosen. |

Replicas already beat four times a second, so the beats carry their clocks. A steady error cancels. A clock that was set
back is outvoted, since a leader hears a majority. A replica that was away at the start is compared with the earliest of
the readings. The leader that began a call uses its own clock alone, which is monotonic, so a follower's jump costs
nothing until there is also a failover; and then it costs an operator's time, not money.

On one machine all clocks are wrong together. So while workflows are under way a replica logs its clock once a second, and
after a restart goes on from there if the host's is behind.

**What it costs:** about 20 bytes in each call's journal, and a small record a second.

**What is still assumed** is in [the guarantees](../docs/guarantees.md#assumptions). Time during which a node is down can
only be told by a wall clock, so if all in reach were set back then, that time is missed. And a process that is paused
between deciding to send and sending cannot take it back. The simulator's service never forgets a key, so these cases are
held by `crates/node/tests/protocols/clocks.rs` alone.
