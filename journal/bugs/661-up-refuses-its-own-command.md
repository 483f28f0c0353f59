# 661. After `becalm scale`, the command that had started the folder was refused

## How it showed
`becalm up --nodes cart=3 …` was killed just after a split had been committed, and run again. It said that the folder had the data of nine nodes, and advised another folder or `becalm scale`, which needs `up` to be running.
Whether a service's command line still worked thus depended on the moment of a crash.

## Cause
`--nodes` was compared with the map's present count alone.

## Fix
The count that the folder was founded with is accepted too, and the map decides.

## Test
`a_change_outlasts_the_death_of_every_process_at_each_of_its_stages` now gives that count, and the check's `recuts` runs repeat their whole command.

## Cost
Someone who gives the first count in order to shrink the cluster gets no error. `up` lists the nodes that it started.
