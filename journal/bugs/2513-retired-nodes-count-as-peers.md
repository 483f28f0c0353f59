# 2513. Retired nodes make a small cluster wait for its hubs

## Who found it
An independent test: `scaling/retired_nodes_make_a_small_cluster_wait_for_hubs`.

## How it showed
With its hubs paused, a cluster with 108 retired nodes stood still for 1.7 s, where one of the same shape took 1.0 s.

## Cause
The router counted retired nodes among its peers, and so rationed its direct links. They also took shares of the hubs, and of each node's files.

## The fix
`Cluster::living` gives the nodes that exist, and those counts leave the others out. Retired nodes still get hubs, since they may be draining, but are dealt apart.

## The test
`retired_nodes_do_not_put_a_small_cluster_on_the_budget_for_direct_fallbacks` and `retired_nodes_take_no_share_of_the_hubs`.
