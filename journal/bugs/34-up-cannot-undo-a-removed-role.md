# 34. `up` could not undo the removal of a role

## How it showed
A program with data was edited to lose a role. The nodes refused their data, as they should, but with the edit undone `up` refused the folder for good. By reading, `up` could also
give a cluster loopback addresses that another running cluster had.

## Cause
`up` writes the cluster file anew before it starts the nodes, and that file is its only record of a role's nodes. It refused a role that had been added, but not one that had been removed.

The block of addresses followed from a hash of the cluster's name. Only ports that were in use at that moment were avoided, so a cluster could take those of another's node that was down.

## Fix
`up` refuses a program that lacks one of the folder's roles, before it writes the file. It claims each block of addresses by listening on a port there for as long as it runs, and
passes over blocks that are claimed.

## Test
`the_removal_of_a_role_is_refused_and_can_be_undone`, on real processes, and a unit test in `launch/src/layout.rs`. The reproduction no longer shows the bug.

## Cost
One more listening socket for every 254 nodes.

## Review
Read by someone who had not written it, and not run. No flaw was found.
