# 1566. An upgrade misses the machines that `scale` adds meanwhile

It was found by reading the manual, which only said not to scale during an upgrade.

## How it showed
`upgrade` read the map once. A spare or a node that was added afterwards kept the old binaries, although the command said that every node served the new version.

## Fix
`upgrade` and `rollback` look at the map before each restart and after each pass. They stop if a change is in progress, or the nodes or spares are others, and go on when they are run again.
Meanwhile the agents [place a node](../placing.md) only where it would run as some node does.

`scale` does not refuse during an upgrade. A machine that dies holds the upgrade up, so it must be possible to remove it.

## Test
`an_upgrade_stops_if_a_spare_is_named_meanwhile_and_reaches_it_when_it_is_run_again`.
