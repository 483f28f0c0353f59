# 1851: an edit of a secret that was undone and made again closed its route

**Found** by independent testing of edits. It came from the fix of [bug 1306](1306-serve-brings-back-an-old-secret.md).

**Seen.** One upgrade changed a `bearer` secret, the next put the first text back, and the third made the edit again. After its first pass every gateway gave 503 on the route, and after a rollback too.

**Cause.** The guard that says "this version has been served in place of that one" outlasted the edit that undid it. The first and third builds are alike, so only the cluster can tell them apart.

**Fix.** The guard counts turns, in `guards/turns.rs`. A gateway that edits have led back to the earlier version lifts it, once, as it starts. A gateway that serves the edit puts it back whenever it finds it lifted.
So two that run side by side do not count for ever, and the route ends up closed.

**Found on the way,** by reading. A version that dropped a secret was rolled back. The next edit was then taken to have changed that secret, so its own rollback closed the route.
A version that was compared directly with the served one is now judged by that comparison alone.

**Tests.** In `cli/tests/edits/credentials.rs`, `an_edit_that_is_made_again_…` and `a_version_that_was_rolled_back_…` failed before the fix.

**Cost.** One short guard for each turn and route. What bug 1306 leaves open stays so, and the old binaries of that case also lift the guard while no gateway serves the edit.

**Not chosen.** To ignore the guard for good once edits have led back. A `serve` that is set back by hand would then take the older secret.
