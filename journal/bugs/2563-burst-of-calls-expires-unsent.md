# 2563. A burst of calls expired unsent

**Found** by an independent test, on real processes.

**Seen.** Of 6,000 calls to a healthy service, with a `retry for` of a minute, 2,461 were never sent.

**Cause.** A call that had been suspended was paced like a retry, of which a node begins with 64 at a time. And `retry for` ran from the intent, although the service had never seen the key.

**Fix.** A call that has never been tried has a first attempt's urgency. An unsent call logs a new start before an attempt, if it has waited. The entry keeps the time that it had waited, so it is still reported as stuck.

**Test.** `each_call_of_a_burst_is_sent_once_and_in_no_doubt` and `an_unsent_call_never_expires_but_backs_off_and_is_reported`.

**Cost.** One more journal entry for a call that has queued for over a second, and for each eighth of `retry for` without a connection. A service that refuses connections for longer than `retry for` now gets its calls when it is back, where an operator had to resolve them.
