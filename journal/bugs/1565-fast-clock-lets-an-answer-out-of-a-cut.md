# 1565. A fast clock lets an answer out of a backup's cut

It was found by attacking [the cut](../backup.md) on paper, and reproduced with a scripted schedule.

## How it showed
A gateway withholds its answers while a cut is open, for at most a second by its own clock. That clock jumps, so it answers a write that came after one shard's point, while another shard has yet to hear of the cut.
The opener closes the cut in time by its own clock, and enough images count. A second write of that client's could be in the backup without its first.

## Cause
The opener's half second was taken to end before any other node's second.

## Fix
A node remembers the last cut that it closed by its own clock. `backup` asks every node after the close, and takes another cut if any names this one. That costs one request to each node.
A node that died or restarted just then could not say so. So `backup` also asks every node before the cut, and takes another unless each that answered then answers afterwards, as the same process.

## What is left
A node with a fast clock that serves clients, but answers the command neither before nor after the cut.
Refusing every cut while any gateway is silent would stop all backups beside a dead machine. A cut that needs no clock would have a gateway go on only once a majority of some shard has given up its points, and that has not been built.

## Test
`a_gateway_whose_fast_clock_lets_an_answer_out_of_a_cut_says_so` shows the early answer, that the images still count, and that the gateway reports it. `a_cut_counts_only_if_each_node_that_was_there_before_it_says_that_it_waited` has the command's check.
The test of the gateway's report failed when that was taken out. That of the command failed with either half of its check taken out.

## Closed
A timeout now voids a cut, and closes nothing, so the command needs no word from any gateway. `no_answer_leaves_a_cut_through_a_fast_gateway_…` failed before. [The design](../no-single-clock.md) has the rule and the attacks on it.
