# Memory for requests that are under way

**The problem.** [The budget](budget.md) bounds one event, and gateways and leaders bounded only the *number* of events. An
independent attack sent 100 bodies of 63 KB, each a list of empty records with twenty optional fields, to a flow that then
waits. Each decoded to 10 MB, and a gateway with a budget of 256 MiB grew to 1,103. A request of 11 bytes that reads a large key
and then waits did the same.

| Option | Why not |
| --- | --- |
| Count the bytes of the body | They say nothing of what it decodes to, or of what the flow reads or builds. |
| Count real allocations | The simulator could not repeat a refusal, and every allocation would pay. |
| Weigh a flow by all that it has spent | By reasoning, an ordinary checkout would weigh three times as much, and a busy shard would shelve its calls. |
| **Its inputs, plus the most that it has spent or read in one step** | Chosen. It is too low by at most the length of the flow's path. |

A gateway has room for so much weight in each role's lane. A request may take a quarter of what is free, so the heavy are
refused first and the light still find room; one that has written already gets 504 and not 503. A leader counts weight beside
journals, so heavy workflows go to [the shelf](suspended-workflows.md) as soon as they wait. The same rule limits the replies that reads hold
while they wait for a second replica: one that does not fit is dropped, and asked for again.

| Peak memory with a budget of 256 MiB, one run each | Before | After |
| --- | ---: | ---: |
| Gateway: 3,000 requests that read 1 MB, then 100 and 400 that decode to 10 MB | 1,257 MiB | 91 MiB |
| Leader: 2,000 workflows that wait on a key of 1 MB | 1,238 MiB | 72 MiB |

**The wrong guess** was that pacing the second of those would be enough. Memory then rose slowly to 1,361 MiB, because the
emitted loop kept each value alive across its pause. With that mended the peak was 569 MiB, all of it in the first reads.

With memory bounded, the leader still stepped down twice in each of two runs. Its followers' answers to the reads overflowed the
queue of their link, and their heartbeats were dropped in the same packets. Long answers now travel in packets of their own, and a
short packet finds room behind them. The next run had no election, but for ten seconds an honest `once` took up to 0.6 s.

The work of testing a threshold is not paced, only the bytes that it reads. A costly test, in many workflows, can keep a leader busy.
