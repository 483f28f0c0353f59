# 1225: a served program that bug 1204's fix rejects could not be built

**Found** by independent testing of that fix: `calls/served_program_cannot_be_built_or_restored`.

**Seen.** `up` on the folder, `build`, and `up` on a restored backup all rejected a text that 0.4.0 had served.

**Cause.** Only the errors of new rules were spared. The fix of [bug 1204](1204-checker-keeps-a-guard.md) makes old rules find more, and their errors were not.

**Fix.** If a text has errors, the checker goes through it again with the old mistake. If it then passes, its errors are treated as those of new rules are. `upgrade` also spares the version that the nodes serve, so that an upgrade which an earlier release began can be finished.

**Test.** `cli/tests/served_text.rs`. Its first test failed before.

**Cost.** One flag in the checker.

**Wrong guess.** That `build` could spare every error. It cannot tell a deployed text from a new one, so it would build any race.
