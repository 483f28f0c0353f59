# 2561. A planned handover stranded checkouts

**Found** by an independent test, on real processes.

**Seen.** SIGTERM to a leader, while ten bad payment methods were at the provider, left all ten checkouts to an operator.

**Cause.** A handover dropped the leader's calls and its unproposed entries, as a crash does. The successor doubted every call that it found.

**Fix.** The leader holds back unsent calls, waits for the first attempts in flight, proposes their answers, and ends its term with a list of the calls that are unsent. See [unsent calls](../unsent-calls.md).

**Test.** `a_leader_that_drains_logs_the_answers_in_flight_…`, `an_unsent_call_is_in_no_doubt_after_suspensions_and_handovers` and their neighbours in `protocols/unsent_calls.rs`.

**Cost.** A handover takes as long as its slowest first attempt, within a limit, and new calls wait meanwhile.
