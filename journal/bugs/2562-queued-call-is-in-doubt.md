# 2562. A call that had only queued was in doubt

**Found** by an independent test, on real processes.

**Seen.** In a burst of early answers, a quarter of 300 bad invitations got 400 at the first attempt that was ever sent, and were retried for ever.

**Cause.** A call that found no place was suspended, and a look could not tell it from one that had been sent. A call whose connections failed was remembered only among a node's last 16,384 failures.

**Fix.** The workflow knows that its call is unsent, and its notes keep that while it is suspended. This replaces the entry among the failures. See [unsent calls](../unsent-calls.md).

**Test.** `each_call_of_a_burst_is_sent_once_and_in_no_doubt`, and the simulator, which catches `SuspensionPutsCallInDoubt` and `SentCallStaysUnsent`.

**Cost.** About three bytes in the notes of such a workflow, and a write of those notes when an attempt begins or fails to leave.
