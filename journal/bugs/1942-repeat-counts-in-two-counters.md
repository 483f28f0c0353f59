# 1942: after an edit, a repeat counted in a second counter

**Found** by independent testing of clients.

**Seen.** An edit added refunds to `cash` in place of `credit`, and needed no consent. One refund of 500 and its repeat left 500 in each.

**Cause.** Merges were compared only within one lattice. So this passed for one merge that was removed and another that was added, and each of those is safe.

**Fix.** To do both needs consent, if they are of one kind and some version reads or watches both states. The kinds are increments, elements of sets, and values of a `Max`, a `Min` or a `Flag`.

**Test.** `a_merge_moves_to_another_state_only_with_consent_while_both_are_in_use`. The programs of `same_bytes.rs` now have a second counter, and both of its tests failed before.

**Cost.** The checker cannot tell a move from two unrelated changes, so those need consent too, even in two edits.

**Dropped.** To ignore whether the old state is still read would refuse the manual's way to change a type, which is to declare a new state.

**Left.** A move between kinds, as from a counter to a set that no rule counts, is still taken for two changes. To refuse it would refuse nearly every pair of such edits. `a_merge_moves_to_another_kind_…` is expected to fail.
