# 1097. Three removals did not end as they should

**Found by** independent testing of the operator's tools: `operators/paused_gateway_is_never_stopped`, `operators/two_dead_machines_of_five_cannot_be_removed` and `operators/dead_destination_of_a_move_cannot_be_removed`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A gateway that was paused as it was removed served on, unknown to `status` and `upgrade`, and kept its ports. | The agent took one missed answer of a retired node without data for its end. | It also looks at the lock that the node holds while it runs. |
| Two dead machines of a shard of five could not be removed. | Each needed every other replica to be healthy. | An operator's removal needs only a healthy majority. A spare still needs all. |
| A move's destination died, and the replica could not be put back. | The source kept its copy until that one replica was ready, and so counted as unfit for another. | [The proof](../deleting-on-proof.md) asks a majority of the shard. |

**Tests.** `a_gateway_that_is_paused_as_it_is_removed_is_stopped_when_it_wakes`, `two_dead_machines_of_a_shard_of_five_can_be_removed_and_three_cannot`, and for the third `the_data_of_a_replica_that_is_elsewhere_goes_only_if_it_is_blank_or_of_its_shards_history`.

**Cost.** `scale` waits for a removed gateway that hangs, until it wakes or is killed.
