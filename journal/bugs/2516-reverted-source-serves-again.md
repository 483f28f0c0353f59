# 2516. The reverted source of a move serves again

## Who found it
An independent test: `tools/reverted_source_of_a_move_serves_again`.

## How it showed
A machine's disk was reverted in place to just after its replica had stopped for a move. With a peer that had missed the verdict, it formed a majority, and gave a read that lacked an acknowledged write.

## Cause
The agent withdrew the anchor on the disk, which a revert undoes. The memory anchor stayed, and vouched for exactly that position.

## The fix
Before the agent saves the verdict, it puts the memory anchor one position ahead, so that all that the disk ever had counts as old. It does so for the data of a retired or replaced replica too, once that has stopped.

## The test
`an_anchor_that_was_outdated_no_longer_vouches_for_the_data_with_which_its_node_stopped`, in `folder_tests.rs`, tests the disk's part.

## Cost
If the agent dies between that and the save, the move is called off, and the source must catch up as one with old data does.

## Wrong guesses
Deleting the memory anchor would do for this case, but would no longer expose a revert to an earlier moment.
