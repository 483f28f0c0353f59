# 1522. A bare key was sent with no record of its pair, or withheld despite one

## How it showed
Independent testing of the fix for [bug 1125](1125-bare-key-goes-to-another-provider.md) found three cases. In each, an operator changed an address and forgot its key.

| Script | What happened | Cause |
| --- | --- | --- |
| `calls/withheld_key_is_sent_once_its_service_is_carried` | A withheld call went to the second provider, with the first one's key, once an edit had removed its service. | The host judged no service that only an older version had, and a service with no verdict was trusted. |
| `calls/pair_of_a_service_added_by_hand_is_never_remembered` | The second provider got the key, and `status` succeeded. | Replicas that carried a new service, and did not serve it, sent its key and recorded nothing. Their first record was the wrong pair. |
| `calls/new_disk_keeps_a_wrong_pair_after_it_is_undone` | With the right pair back, every call was still withheld. | A new disk wrote the wrong pair to its file. The group could veto a pair, and never vouch for one. |

## Fix
A leader sends a bare key only if its group has recorded it with the address that the workflow is pinned to. Nothing else is asked at a call.
A new leader records the pairs of every version's services, unless the group or its own file disputes them. So the file can keep a new pair from being recorded, and no more. A follower whose file disputes a pair reports that only if one of its groups lacks the record.

To record a new service's pair only at its first admission would have spared a mistake that is corrected before the service is served. But it needs a second place of recording, and an idle group would know nothing.

## Test
In `protocols/secrets.rs`: `a_withheld_call_stays_so_when_its_service_is_only_carried`, `a_group_records_the_pair_of_a_service_that_only_its_gateways_serve` and `a_pair_that_the_group_has_recorded_overrules_a_host_that_began_with_a_wrong_one`.
Without the fix, the call was paid in the first two, and got 504 in the third. `a_replica_whose_pairings_are_damaged_sends_no_bare_key_…` has a damaged file and a changed key together, on real processes.

The simulator had changed addresses under a bare key, which only its lack of a host allowed. Such calls are now withheld there too, so it writes the key with both addresses, as the manual says.

## Cost
A wrong pair of a new service binds from the first pass of an upgrade, and takes a bound secret to correct. A file that has a wrong pair goes on logging so at each start, and vetoes a later bare pair that shares a half with it.
