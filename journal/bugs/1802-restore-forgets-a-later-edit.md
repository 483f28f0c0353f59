# 1802. A restore was resumed without the edits since its backup

## How it showed
Independent testing of restores followed the manual, with the binaries that the cluster had run.

- An edit had added a counter. Its restock got 503, `lower` found nothing to do, and that counted as the recount. After the next upgrade the restock's repeat counted, and 20 units of 10 were sold.
- An edit had raised a lifetime from 60 s to a year, and given a route a token. All 40 keys expired, and a stranger could read.

## Cause
A restore serves the backup's version, and nothing asked for the later one.

## Fix
`resume` of a restore needs one more step, or its waiver: to serve the newest version that the nodes carry, if the data lacks its clauses, or it would raise a guard. A version that was rolled back before the backup has left both, so it needs nothing.

## Test
`a_restore_is_not_resumed_without_an_edit_…`, in `examples/restoring.rs`. Before the fix, its first `resume` succeeded.

## Cost
One more step after such a restore. Nothing can tell of an edit that the binaries do not carry, or of a later value of a setting, so the manual asks for those.

## Review
Independent testing of this fix found that it missed a route's new `bearer` secret, which has no such guard. It now also asks whether a rollback would open a route. With that question taken out, the test's first case failed: `resume` succeeded.

## A version whose upgrade had failed
It is asked for too, and needs the waiver. We found no fix that keeps a retry's binaries. Let an upgrade fail in its first pass, roll it back, and take a backup. Then either lose the cluster at once, or retry the upgrade, serve it, and lose the cluster.
The retry uses the binaries that the nodes have already, so both leave the same backup and the same binaries. Not to ask would bring this bug back in the second case. Only the operator knows which it was, so the advice now begins with that question.
[Its test](../../verify/bugs/operators/restore_asks_for_a_version_that_never_served.py) is expected to fail.

The cluster's [list of versions](../served-once.md) does not help: in both cases the backup lacks the version.
