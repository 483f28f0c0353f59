# 161. Strangers who kept connecting to the peer port stopped a node

## How it showed
By reading, in [a second examination of the server](edge-review.md). On real processes, eight programs then connected to a gateway's peer port and reset, as fast as they could, for 6 s.
The gateway answered nobody until they stopped, in both of two runs. Every kind of node has the same code. The threat model says that whoever can reach a node's ports cannot use up its time.

## Cause
The node accepted callers until the backlog was empty, and strangers can fill it faster than that.

## Fix
An iteration accepts at most 64.

## Test
`an_iteration_accepts_only_some_of_a_crowd_of_strangers_and_later_ones_the_rest`, in `peers/tests.rs`, failed before. Under the same flood, the gateway answered every read, the slowest in 40 ms (two runs).

## Cost
Reasoned: a node that 600 others dial at once takes ten iterations to accept them. Such a flood can still crowd out a peer's attempt to connect, as any flood of connections can. Links that are open, and those that the node dials, are not affected.

## Review
Someone who had not written the fix sent twelve crowds of up to 192 strangers, many at the edges of a batch. All were accepted, and the listener was quiet afterwards.
