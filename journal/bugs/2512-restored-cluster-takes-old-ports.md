# 2512. A restored cluster splits onto the old cluster's ports

## Who found it
An independent test: `scaling/restored_cluster_splits_onto_the_old_clusters_ports`.

## How it showed
New replicas got ports below the file's first. Behind a firewall, the split never ended.

## Cause
New nodes count from the lowest port of any node in the map, and a restore left retired nodes their old ports.

## The fix
A restore raises the ports of retired nodes to its first ones. A cluster that 0.6.0 has restored keeps its map, and so goes on counting from the old port.

## The test
`the_retired_nodes_of_a_restored_cluster_have_no_port_below_its_first`.

## Wrong guesses
Counting from the lowest port of a living node would creep upwards with every split, and out of the range that the operator has opened.
