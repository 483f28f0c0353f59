
A founder that has a log now [undoes its half of a snapshot](210-half-a-snapshot-counts-twice.md), so these rules are still needed only for one that had none.
