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

## The steps did not work under `up`
A second independent test (`upgrade_from_0_6`) put back the data and the anchors, and 0.6.0's `up` said that `up.toml` was damaged: that file has a new field. With the whole folder put back, `up --moved` listed all 28 workflows. The manual now gives those steps, which hold whatever else a release writes in the folder.
