# 1462. A drill called a real service if it had the real secret

## Who found it
Independent testing of the fix of [1172](1172-drill-calls-the-real-service.md): `clients/drill_calls_a_second_written_address` and others.

## How it showed
A trial request at a drill reached the real service, if the drill had been given that service's secret, or was started from the program's own folder. So it did if two addresses were written out, and only one was replaced.

## Cause
The nodes did not know that they were a drill. Only a check of addresses at its first start did.

## Fix
`drill = true` in the cluster file keeps every call from leaving a node. The first start of a restored folder's own `program` writes it, as does `restore --drill`, and no command takes it away. The check of addresses is deleted.
A copy that is started from the program's own folder is a real restore. It is held, so it calls nobody, and it is not resumed [unreconciled](1460-resume-asks-for-no-reconciliation.md) or [beside its cluster](1461-old-cluster-charges-beside-its-restore.md).

## Test
`a_drill_keeps_offered_settings_asks_for_private_ones_and_never_calls_a_service`.
It fails with the fix taken out.

## Cost
A drill cannot call a stand-in either. A request that would call gets 504, and its call is listed with the reason.
