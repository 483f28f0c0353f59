# 890. `up` starts nodes before those of a killed `up` have died

## How it showed
A fault test kills `up` and starts it again at once. At a load average of 180, three new nodes found their data folders locked, and exited.

## Cause
A shell kills the nodes when `up` ends. But the folder's own lock is free as soon as `up` has gone.

## Fix
`up` waits for up to 10 s until no data folder is locked.

## Test
`up_waits_for_the_nodes_of_an_earlier_one_to_die`.

## Cost
With a node that was started by hand still running, `up` says so 10 s later.
