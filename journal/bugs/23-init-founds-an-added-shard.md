# 23. `init` founded a shard that was added to a live cluster's file

## How it showed
Three cart nodes were added at the end of a live cluster's file, prepared and started, and `init` was run. A gateway that was restarted with the new file then showed half of the
carts as empty, and acknowledged adds to them that were gone when the edit was undone.

## Cause
A node refuses a layout that disagrees with its data or its peers. Blank nodes have no data, and their peers were as new as they. `init` saw all the nodes, but not their layouts.

## Fix
A node's status has a digest of its `ClusterIdentity`. `init` and `force-recover` refuse a mixture, and `status` lists the nodes that differ from most and fails, with `--ready` too.

The old replicas may also have been restarted with the edited file, and so have refused their data. `init` therefore founds nothing until every replica in the file answers, where a
majority of each shard used to do.

## Test
`init_does_not_found_a_shard_that_was_added_to_the_cluster_file`, on real processes, and unit tests in `operate`. The reproduction no longer shows the bug.

## Cost
`init` founds no shard of a new cluster while any replica is down. It could not finish without them before either.

## Review
Read by someone who had not written it, and not run. The digest covers just what two nodes would object to, so added gateways and edits that are allowed make no mixture. No flaw was found.
