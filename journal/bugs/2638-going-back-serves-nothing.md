# 2638. The manual's way back to the old release serves nothing

## Who found it
An independent test: `tools/going_back_to_the_old_release_serves_nothing`.

## How it showed
With every copy put back and the old binaries started, all replicas waited.

## Cause
The page was older than the rule that a copied anchor is blank.

## The fix
The steps now have `prepare --moved`, and are only for a cluster that has served no client since the copies. Those then have all that was acknowledged, which is what that option states.

## The test
None of its own. The script passes with that step added, going back to 0.5.0.
