# 1309: two edits that needed no consent could together count a repeat twice

**Found** by reading, while the property test of edits was being extended to chains.

**Seen.** One edit removes a request's increment, and the next puts it back with another identity. Or one moves a route, and the next moves it back with a narrower range. Neither needed consent.

**Cause.** A request was judged only against the last version that had its name.

**Fix.** It is judged against every version that has served. A hazard is left out if a version since had one for the same request, so no consent is asked for twice.

**Test.** `a_merge_or_a_path_that_is_put_back_changed_needs_consent`, and `through_a_chain_of_edits_and_rollbacks_…`. Both fail if older versions are not judged. The second then passed 6,000 seeds.

**Cost.** One comparison for each version that a folder has served.
