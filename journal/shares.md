# One kind of waiting never delays another

**Problem.** Deadlines, retries and other waits shared one calendar, served in order at 2,000 looks a second. Calls that hung took every place for retries. A scan of the cache passed a whole table. A recut rebuilt the directory while requests waited.

**Invariant.** Each kind of due work has its own share, and no single step costs more because more workflows wait or have ended.

| Part | Mechanism | Rejected, and why |
| --- | --- | --- |
| Reminders | Three calendars (retries, waits, deadlines), under the same names in tables 0 to 2. They and woken workflows take turns | Strict priority for deadlines starves payments. Spacing all reminders out makes calls wait over a minute |
| Deadlines | Their calendar's seconds are the group's elapsed time, which is logged with each tick. Their looks are not paced, since a wait has at most four: at the deadline, and about 1, 5 and 21 s later | Seconds by the leader's clock, which may be slow |
| Retries | Calls whose last attempt hung leave 32 places. With those of which the node knows nothing, they leave 16. In a small window that is a quarter and an eighth | Abandoning overdue retries: the service would see over 64 at once. Halving the places: a backlog would drain at half the rate |
| Scans | A table of over 512 items has an ordered index of its groups' keys. The store's deletions count towards a page | An index of every table costs each request |
| Recuts | The directory and the stored holds follow each copy, change by change. Journals are reordered as they are copied. A run of partitions has a *lead* for its deadlines, so no journal is rewritten for the heir's time | Moving the directory to each workflow's partition needs a conversion, and makes a listing read every answer |

**Cases tried.**
- Old data has every kind in calendar 0. Each entry moves to its own calendar when it is next due, which is no later than before.
- A new leader's elapsed time is never behind the cursor of deadlines, because one entry logs both.
- A forced recovery empties all three calendars, into seconds that no earlier term has used.
- A wait that ends early leaves its deadline's reminder for at most an hour.
- The key's shard is down at the deadline: after four looks the wait is left to its ordinary reminder, so it cannot crowd other deadlines.
- Two sources have one workflow number, or parts of one hold: each change replaces only its own partitions, and the value is sorted, so all replicas have the same bytes.

**A wrong guess.** We first had calls that had hung queue behind all other retries. A test of a slow service showed the oldest of them starved until they had expired. The kind with the fewest places now goes next.

**What is left.** A recut still reads the whole directory if some workflow is suspended at a fold. Calls that first fail promptly and hang only later cannot be told from good ones until each has hung once.
