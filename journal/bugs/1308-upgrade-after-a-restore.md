# 1308: after a restore, `upgrade` judged nothing, and `rollback` went forwards

**Found** by independent testing of the operator's tools: `operators/upgrade_after_a_restore_is_not_judged` and `operators/rollback_serves_a_version_that_was_not_served`.

**Seen.** A backup of version 1 was restored with the binaries of version 3. `upgrade` to 3 rolled out an edit that `check --against` refuses, and an old gateway panicked on a new variant. A `rollback` then served 2.

**Cause.** Both commands took a build's second version for the one that had been served. `upgrade` took any build of the edited version for its own, from a run that was interrupted.

**Fix.** `upgrade` keeps a build only if that was made to follow the served version, and even then judges the edit. `rollback` leaves a cluster on an older version that it serves, and prefers the build that was made for the noted one.

**Test.** `a_build_is_kept_only_for_the_edit_that_it_was_judged_for` and `a_rollback_goes_to_no_version_that_was_not_served`. With the fix taken out, both fail.

**Cost.** One more build after such a restore.
