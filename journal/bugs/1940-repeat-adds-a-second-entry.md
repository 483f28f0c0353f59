# 1940: after an edit, a repeat added a second entry to a map, and was charged twice

**Found** by independent testing of clients.

**Seen.** A cart was a `Map<Text, Max<Int>>`. An edit changed the key of its entries, and needed no consent. One line of 500 cents and its repeat were charged 1000.

**Cause.** A `Max`, a `Min` or a `Flag` takes no harm from another value, so its merge had the digest 0. That left out where it merges, too. [Bug 1842](1842-repeat-counts-twice-through-a-flag.md) had mended only what rules derive.

**Fix.** Such a merge is digested by its key and its entries. Another key of the state counts as another entry does, since a read of several keys finds both.

**Test.** `a_maximum_needs_consent_to_move_to_another_entry_or_key`, which failed before.

**Why the property test missed it.** Its programs merged only into a set and a counter. They now have a map of `Max` and two flags, and both tests of `same_bytes.rs` failed before the fix.

**Cost.** Such an edit needs `--accept-repeats`, or a new request.

**A bug in the fix.** It asked for consent when a new map took the place of one that a rule copies, since the rule's key did not pass for the request's. A loop over the one entry that a request has merged now finds that entry's key.
`a_map_that_a_rule_copies_takes_the_place_of_the_old_one` failed before that.
