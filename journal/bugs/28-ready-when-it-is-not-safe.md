# 28. `status --ready` passed when it was not safe to stop a node

## How it showed
With one cart replica's disk nearly full, `--ready` passed, and stopping another replica made the shard refuse every add. Halfway through a change of one machine's address by
a rolling restart it passed too, and after the next stop no add or checkout succeeded.

## Cause
A write needs a majority with room, and `--ready` did not look at disks. And a replica that had moved heard its peers over links that it had dialed itself, although nodes with the old
file could not dial it.

## Fix
A shard is ready only if a majority would have room without any one replica: so with three no disk may be low, and with five one. A node's status has a digest of the replicas' addresses in its
cluster file, and the cluster is not ready while these differ. Gateways and hubs are left out of that, since they may be added in a rolling restart and no request needs one to be dialed.

## Test
The two tests named `a_cluster_is_not_ready_…` in `operate/src/status/tests.rs`. Both reproductions on real processes no longer show the bug.

## Cost
A rolling restart waits until a nearly full disk has been given room.

## Review
Read by someone who had not written it, and not run. No flaw was found. Later readers found other ways in which it was not safe to stop a node: [86](86-ready-with-a-cut-link-or-a-stuck-checkpoint.md),
[171](171-ready-while-a-snapshot-is-fetched.md) and [172](172-ready-with-an-idle-disk-that-hangs.md).
