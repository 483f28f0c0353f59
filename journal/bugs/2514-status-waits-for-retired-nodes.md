# 2514. `status --wait` waits for nodes that a merge has retired

## Who found it
An independent test: `record/status_waits_for_nodes_that_a_merge_has_retired`.

## How it showed
A command that was begun during a merge waited for all of its time, and then called the retired nodes down.

## Cause
It read the map once.

## The fix
After each try that fails, it asks a node that has answered for the version of its map, and goes on under a later one, with the same deadline. If none has answered, it asks the agents.

## The test
`a_node_that_never_hears_of_its_removal_is_killed_and_a_wait_for_the_cluster_follows_the_map`, in `faults/inheriting.rs`.
