# 1205: a clock that had been put right stayed ahead

**Found** three times, by independent testing of clients, of outside standards and under stress: `clients/corrected_clock_still_refuses_tokens`,
`outside/corrected_clock_refuses_every_token` and `stress/corrected_clocks_retry_a_call_too_late`.

**Seen.** A machine's clock was ahead for a second or two. Its gateway then refused every fresh token until it was restarted. After two such steps in one shard, and a later outage, a call was sent again after its `retry for`.

**Cause.** A node's time follows the wall clock only forwards, and the node took that time for the wall clock's. Tokens were judged by it. And it was saved with no lead, so the next start
went on from it, and an outage that was shorter than the step counted as no time.

**Fix.** The host tells the node in each iteration how far the wall clock is behind. Tokens are judged by the wall clock. The difference counts as lead, and is saved when it changes by a second. The node's own time still never goes back.

A wall clock that is wrongly set back, and is right again at the next start, now makes that replica's clock leap forwards. That overstates an age on one clock, which a shard bears.

**Tests.** `a_gateway_judges_tokens_by_its_corrected_clock` and `clocks_that_were_corrected_without_a_restart_count_a_later_outage` fail if the node ignores the difference.

**Cost.** A subtraction for each reading of the clock. A gateway whose clock is wrongly set back takes tokens that have expired, as it always did after a restart.
