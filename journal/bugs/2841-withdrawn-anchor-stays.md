# 2841. A replica that returns leaves its withdrawn anchor for good

## Who found it
An independent test of the fix of bug 2506: `going_back_leaves_a_withdrawn_anchor`. No release had it.

## How it showed
A new machine died just after a move, and the operator went back to the old list. `NODE.withdrawn` stayed with erased bytes in it, and `status` failed for good.

## Cause
A machine that retains data may take a replica, even the same one. That gets a new anchor beside its old data, which is then no leftover. Only a leftover's withdrawn anchor was ever deleted.

## The fix
The withdrawn anchor of a replica that lives on the machine is judged like a leftover, and is retained until every replica of its shard is sound, since it may have the end of the log. It also stays while the replica has set data aside that it may belong to.

## The test
`the_earlier_anchor_of_a_replica_that_has_returned_goes_unless_it_has_set_data_aside` covers the files. Only the script runs the agent's job.

## Cost
Each tending looks for one more file for each replica.

## Wrong guesses
A deletion that merely waits would make the machine untidy, and so unfit for the replacement that the deletion waits for. That is why the anchor counts as retained.
