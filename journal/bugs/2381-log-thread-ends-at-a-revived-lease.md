# 2381. The log's thread could end when a lease came back

It was found by reading, and was never released.

## Cause
The thread asked twice whether the log had a surplus segment: once to decide whether to wait for a job, and once to tell a closed channel from not having waited.
An image that is over 64 segments behind loses its lease, and gets it back if it catches up. If that happened between the two questions, the thread took its channel for closed, and ended with no error. The node would have acknowledged nothing more.

## Fix
It asks once, and ends only if the channel says that it is closed.

## Test
None shows it, since no system call lies between the two questions, and so no fault can be placed there. The disk's tests cover the loop.
