# 2507. A split deletes what a replica had set aside

## Who found it
An independent test: `scaling/split_deletes_the_only_copy_that_was_set_aside`.

## How it showed
`DATA/damaged/1` had the only copies of five notes from before a forced recovery. After a split, no file had them.

## Cause
The agent's proof was about the folder's log and store, and it deleted the whole folder.

## The fix
The agent deletes all but `damaged`, and `leftovers` if any are of another history. It then sets the folder aside as `NODE.kept-ID`, which `scale` lists. A mount point cannot be renamed, so there the rest gets that name within it. That holds for a folder from before a forced recovery too.

## The test
`what_a_replica_had_set_aside_outlives_the_rest_of_its_folder`. No test has a mount point.

## Cost
The agent does not know which damaged data the node would have deleted for room, so it keeps all of it.
