# Timing requests and steps

**The problem.** Tried as a new user would, nothing said why a request was slow: there were 94 metrics, with no histogram, label or HELP.

**Where the time is taken.** In the node, from the time that its host gives each input, so no clock is read for it. A metrics library would add atomics and a registry to a state machine that has one thread.
Recording is one look in a small table, and at most thirteen comparisons. The price is that durations come in whole iterations, so the first bucket is 1 ms.
What happens in the kernel before a request is read, and after its answer is made, is not counted.

**Labels** come from the program alone: a request's name, and a step's words and line. A path would let a client make any number of series.
A request whose client hangs up is counted too, or the slowest requests would vanish from the figures.

**Not built.** A trace of one request, and a log of slow ones. Either would show keys, which `/metrics` must not.
