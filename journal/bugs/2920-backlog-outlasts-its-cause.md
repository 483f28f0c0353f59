# 2920. Near the peak, a backlog outlasts its cause

[The test of ends](../ends.md) found it in the simulator, and **it is open.** No answer was wrong.

**Seen.** At 80% of the peak, a second or two of a fault that leaves a large backlog is followed by refusals that go on past the time which that backlog needs, often for as long as the load lasts. Every replica leads one group, and none is spared.
It showed in 15 of the 30 seeds of `bundles`. With the pipelined log and the admission limit it showed in 9, among them every cold start.
After the last changes of flow control and pacing it shows in 10: seeds 0, 2, 7, 9, 17, 20, 21, 23, 27 and 29. Seed 20, a zone that is cut off at a round trip of 100 ms, is new, and no seed has stopped lasting. Which change brought it about was not traced.

**Cause.** It was not traced, and what follows is from before that limit. An overloaded shard serves no more than the steady load, so clients' retries never drain. At a round trip of 0 the replicas are 99% busy, probably because small windows make small batches.
At 100 ms they are only 60 to 80% busy, while about half of the requests that are no workflows are never served, so there the gates refuse what the shard has time for.

**Test.** `workflows_are_served_as_before_soon_after_any_brief_fault` is expected to fail. Take a seed off its list when that passes.
