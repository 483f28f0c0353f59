# 1311: `becalm sim` failed a correct program

**Found** when the manual was tried as a new user would: `manual/sim_fails_a_correct_program`.

**Seen.** A request with eight merges and no `once` broke the promise "requests finish".

**Cause.** One scenario makes packets take up to 160 ms. Each attempt begins again at its first step, so none fitted in a gateway's time limit.

**Fix.** That scenario's latency is capped by the most steps that a request takes before its `once`. It is unchanged for up to four, and no random draw moves.

**Test.** `the_steps_at_a_gateway_are_…` checks the count of steps. Only the script runs such a program.
