# 1942: after an edit, a repeat counted in a second counter

**Found** by independent testing of clients.

**Seen.** An edit added refunds to `cash` in place of `credit`, and needed no consent. One refund of 500 and its repeat left 500 in each.

**Cause.** Merges were compared only within one lattice. So this passed for one merge that was removed and another that was added, and each of those is safe.

**Fix.** To do both needs consent, if they are of one kind and some version reads or watches both states. The kinds are increments, elements of sets, and values of a `Max`, a `Min` or a `Flag`.

**Test.** `a_merge_moves_to_another_state_only_with_consent_while_both_are_in_use`. The programs of `same_bytes.rs` now have a second counter, and both of its tests failed before.

**Cost.** The checker cannot tell a move from two unrelated changes, so those need consent too, even in two edits.

**Dropped.** To ignore whether the old state is still read would refuse the manual's way to change a type, which is to declare a new state.

**Other kinds.** A move between kinds, as from a counter to a set, was first taken for two changes. It now needs consent too, and so does a move to or from a fold, a take, a call or a new `once`.
So does a move across a `once` that both versions have: only two effects that both follow it are safe. `--accept-repeats=NAME` keeps that consent from waiving the other requests' checks.
The tests are `a_merge_moves_to_another_kind_…` and `an_effect_gives_way_to_another_…`.
