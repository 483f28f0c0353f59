# Two tests of draining failed by chance

Both are in `cli/tests/faults.rs`. Each drains nodes in turn under load, and allows no attempt to be refused or left unanswered.

## `every_gateway_drains_in_turn_and_no_attempt_fails`
**Cause.** The generator's timed requests pass over a gateway that refuses connections, as a balancer does. Its last reads, which are not timed, did not. One that went to a gateway that
had not yet come back was counted as a 503, though no node had seen it.

**Fix.** `load/src/batch.rs` follows the same rule as the timed requests. A request that no gateway takes is still counted as refused.

**Test.** `a_gateway_that_refuses_connections_is_passed_over_and_no_attempt_is_counted` fails without the fix. `an_attempt_is_refused_if_no_gateway_takes_its_connection` holds the other side.

## `every_replica_drains_in_turn_and_no_attempt_fails`
It had failed once in about 80 runs, with one 503, on a very busy machine.

**Cause.** A node that gets no CPU for most of a second gives no credits, and a request that has waited 0.9 s for one is refused. That is the documented answer to an overload.
The test's own neighbours, a dozen clusters under load, are enough to starve it on a busy machine. We logged the reason for each refusal:

| Runs | Failed |
| --- | --- |
| About 135 that had the CPU they asked for | None |
| 54 with twenty times as many repeated reads of carts, since we first suspected a read that waits for a held cart | None |
| About 24 at `nice 9`, beside 150 busy threads on 28 cores | 13, with 2 to 1,460 refusals. Where there were few, they were checkouts refused as `overloaded`, and the requests around them took over a second. |

Thirty runs without any drain did not happen to be starved, so they showed nothing either way. The one first failure left no log, and so we cannot prove that it had this cause.

**Fix.** The two tests wait until no other cluster of their file is running. Their workload, faults and limits are as they were. They can still fail on a machine that something else starves.

**Cost.** The fault tests take about a minute longer.
