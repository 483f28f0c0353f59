# 2537: two parameters of the type `Option<{}>` were taken for one

**Found** by an independent test: `edits/one_empty_option_for_another_counts_twice`.

**Seen.** An edit tested `express` in place of `gift`. An order of 100 or 150 and its repeat made 250.

**Cause.** The digest of an option, a set or a map had its place in the request only through its item, and `{}` has none.

**Fix.** Each has its own place.

**Test.** `parameters_with_no_fields_are_told_apart`, which failed before.
