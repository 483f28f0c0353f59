# 1941: after an edit, a repeat set another flag, and rules counted both

**Found** by independent testing of clients.

**Seen.** A review set `good[id]` if `stars >= 3`, and otherwise `bad[id]`. An edit made that 4, and needed no consent. One review and its repeat counted as good and as bad.

**Cause.** The clauses and the value of a merge into a `Max`, a `Min` or a `Flag` were left out, since a repeat can only raise it to what the other version would have. That holds for one value, and not for two.

**Fix.** Each such merge has a *level*: its clauses, and its value if that is a `Bool` or a rule watches it. An edit may change one level. It needs consent if that merge has a loop, or if another merge of the request differs too.

**Test.** `a_test_that_chooses_between_merges_changes_only_with_consent`, which failed before. The programs of `same_bytes.rs` now have two flags.

**Cost.** An edit that changes such a test and also adds an unrelated merge needs consent.

**Dropped.** To count every level, as for a set, would refuse a new threshold for a single flag, which is safe. To count every value would refuse an edit of a `Min` and a `Max` together, which the manual allows.
