# 2245: a machine with a wrong clock gave its time to `from now`

**Found** by reading the check with the usual layout in mind, in which a gateway shares its machine, and so its clock, with a replica of each tier.

**Seen.** That machine's clock is an hour fast. Its gateway hears the replica beside it and one other, which is a majority. The workflow was admitted, and kept the wrong time for good. On real processes, with one shard in each tier and the third machine down, five requests of five were. With two shards in each tier, the other replicas outvoted it.

**Cause.** The gateway doubted its clock only if most of the replicas that it had heard disagreed. A tie passed, and the replicas on its own machine answer first.

**Fix.** A time must be confirmed, by most replicas of any one shard. They cannot all be on one machine.

**Cost.** A gateway that has heard no such majority for a minute waits for a ping. One that reaches no shard's majority directly gives 503 to these requests, and so does every gateway while each shard that it hears has both a wrong clock and a silent replica.

**Test.** `a_replica_on_the_gateways_own_machine_does_not_confirm_its_wrong_clock`.
