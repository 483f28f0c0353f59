# 1311: `becalm sim` failed correct programs

**Found** when the manual was tried as a new user would: `manual/sim_fails_a_correct_program`. Independent testing of clients found two more cases.

**Seen.** A request with eight merges and no `once` broke the promise "requests finish". After a first fix, so did one with nine merges under a `limit`.
And an edit that gave a state its first lifetime and an `erase` broke "an outcome is one that its step can have".

**Cause.** One scenario makes packets take up to 160 ms. Each attempt begins again at its first step, so none fitted in a gateway's time limit.
In the third case, the older version rightly found an erased key gone, which the reference takes for impossible in that version.

**Fix.** An attempt that runs out of time is excused only if it has itself begun too many round trips for the latency. A merge that checks first counts twice. Its client must then finish on a fast network, once all others have finished on the slow one.
In a run with edits, any version may find a key gone, and the oracle's ledger judges whether it could be.

**A wrong fix.** We first capped the scenario's latency by the program's longest request. That gave every other request an easier network too, and counted one round trip for each merge.

**Test.** `many_steps`, `many_checks` and `a_key_that_an_edit_has_erased_…`, in `sim-tests`. Each demands that its excuse was needed.
