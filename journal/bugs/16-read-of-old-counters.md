# 16. A read of two old counters gave 422 for ever

## How it showed
Two counters took 70,000 increments each, by UUID. A step that read both was answered 422 at every attempt, where `becalm run` gave their sum. Each could still be read alone.

## Cause
A read of several keys is refused if its *values* are over 2 MiB. To bound its memory, the cluster also stopped it at 4 MiB of *facts*, and a counter keeps the identity of every increment.

## Fix
Emitted code gives the runtime a function from a key's facts to its encoded value. Once the finished keys of a read hold 4 MiB, they are reduced with it, and so is each later one as it arrives (`caller/reduction.rs`).
The read ends only if the values themselves pass 4 MiB, which the flow would refuse anyway. A digest of the facts is kept, so that a wait on such keys still sleeps until one changes.
Keys that have only some of their replies may hold another 4 MiB. Beyond that, first replies for further keys are dropped and asked for again.

## Test
`protocols/large_reads.rs`. Both tests fail if the facts are not reduced.

## Cost
A workflow's journal can have a new kind of outcome. A read of many very large keys is sent some of them more than once, and takes 100 ms for each resend. Smaller reads are as they were. That is reasoned, and not measured.

## Review
An independent review read the accounting for a hang or a mixture of facts and values, and found neither. On real processes, a request and a workflow each read two states at 60 keys, with 16 MB of facts in each state.
The workflow's shard was killed twice during its call, and the counters changed meanwhile. It answered with the sums that it had first read.
