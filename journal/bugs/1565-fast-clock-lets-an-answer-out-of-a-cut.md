# 1565. A fast clock lets an answer out of a backup's cut

It was found by attacking [the cut](../backup.md) on paper, and reproduced with a scripted schedule.

## How it showed
A gateway withholds its answers while a cut is open, for at most a second by its own clock. That clock jumps, so it answers a write that came after one shard's point, while another shard has yet to hear of the cut.
The opener closes the cut in time by its own clock, and enough images count. A second write of that client's could be in the backup without its first.

## Cause
The opener's half second was taken to end before any other node's second.

## Fix
A node remembers the last cut that it closed by its own clock. `backup` asks every node after the close, and takes another cut if any names this one. That costs one request to each node.

## What is left
The node with the fast clock must still answer when it is asked. If it also dies or is cut off in that moment, nothing shows what it told its clients.
Refusing every cut while any gateway is silent would stop all backups beside a dead machine. A cut that needs no clock would have a gateway go on only once a majority of some shard has given up its points, and that has not been built.

## Test
`a_gateway_whose_fast_clock_lets_an_answer_out_of_a_cut_says_so` shows the early answer, that the images still count, and that the gateway reports it. The command's own check has no test with a fast clock.
