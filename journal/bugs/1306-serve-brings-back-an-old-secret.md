# 1306: going back brought back an older `bearer` secret, key set or audience

**Found** by reading: it is what the fix of [bug 1041](1041-route-loses-its-token.md) left open.

**Seen.** An edit gives a route a secret, or another audience. `serve` is set back by hand, and the route admits those whom the edit had shut out. `rollback` did the same to a secret, with a note.

**Cause.** No guard had these, since any edit may change them, and any restart their values.

**Fix.** A gateway that serves such an edit leaves a guard which says only that: this version has been served in place of that one, on this route. A gateway that serves the older one then gives 503 there.
Nodes compare values, so renaming a setting changes nothing. `rollback` refuses by the same comparison.

**Test.** `cli/tests/edits/credentials.rs`.

**Cost.** An edit that adds or changes a `bearer` secret can no longer be rolled back. During its second pass the old gateways give 503 on that route.

**Old binaries** know nothing of the later version, and at first took the old secret. So a gateway also leaves a guard for each version that its own follows, and one that names the request whose credential has changed.
Any gateway closes a request whose credential has changed in a descendant of its version, unless the descendants lead back to that version. That costs a few short guards for each edit. The test is `binaries_that_know_nothing_of_an_edit_…`.

**Wrong guess.** That one guard could hold the credential, and each version replace it once. Then `up` could not undo such an edit, and a renamed setting would close its routes.

**With the fix taken out,** so that no gateway leaves such a guard, `no_gateway_goes_back_…` and `binaries_that_know_nothing_…` fail.

## Cycles
If an edit has gone back to the very same text, and another forwards again, each version descends from the other, and old binaries took the old secret.
Independent testing found that an edit which failed in its first pass, and was retried after another, makes the same cycle: the build between them carries the failed version as if that had come first.

Two changes use the turns that an edit's guard already counts, and store nothing new.

- A build tells which of its versions were rolled back. It is no way back from those, so its gateways keep to the guard of such an edit if that is ever served, and never lift it.
- A cycle excuses other binaries only while the edit's guard is lifted, or if they carry the later version as an earlier one.

The tests are `nor_do_they_if_the_edit_was_undone_…` and `nor_do_they_if_the_edit_had_failed_…`. Both failed before.
The cost is that stale binaries of the later version put the guard back, and so close the route at gateways that have gone back and no longer carry that version.

**Still open.** The very binaries that undid the edit take the old secret after it has been made again. A gateway that restarts on them states just what a new undoing would, with the same bytes.
Other binaries that follow some version lift the guard at their start, until a gateway of the later version answers. Nor is a cycle seen through if the later version's build did not carry theirs.
Only a mark of each build's age could tell these apart, and a build by hand has no cluster to ask. `nor_do_the_binaries_that_undid_the_edit` is expected to fail.

## Closed in 0.6.0
By [one rule](../served-once.md), which replaces the mechanisms above. A text that comes back is a new version, so there is no cycle. The tests are `no_old_binaries_bring_back_a_secret_…` and, on real processes, `the_binaries_that_undid_the_edit_of_a_secret_…`.
