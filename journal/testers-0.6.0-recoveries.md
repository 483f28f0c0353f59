# Testing the recoveries of 0.6.0

A tester who wrote none of it attacked [named increments](named-increments.md), [forced recoveries](assuming-the-worst.md), [copies](copies.md) and [clocks](no-single-clock.md), on real processes, as an operator would.
The quiet time was 1 or 2 s, and the machine's load was 100 to 230 on 32 cores.

## What was found
| Finding | Outcome |
| --- | --- |
| [2040](bugs/2040-running-transfer-loses-its-credit.md): a transfer is confirmed, although its credit was forgotten | Fixed |
| `--increments` compared its keys with the cluster's, and not its identities. For a spreadsheet's `41`, it had the operator add `0041` to the count as well, and would then offer `41` as forgotten. | Fixed: identities get the checks of keys. That reads the increments once more. |
| `--increments` took a repeated line once, in silence, though the manual has the operator add up the file's amounts. So the count had those units twice. | Fixed: the file is refused. |
| A line of `lower` for a key that never existed, such as an unrecognised row of totals, says `changed`. `resume` then refuses even after the file is corrected, and names no counter. | Not changed. It ends once that line is given again, with `0` as `seen`. |
| A spreadsheet's serial number for a date (`46389` for `1-2`), and `Gesamt` for `Total`, get only the warning of an unknown key. | Not changed |
| During splits and merges, a backup's deadline was as little as 0 s after its cut, where the manual says a quarter of `within` (10 s here). | Not changed. It errs early. |
| After `reconcile delete`, the bytes of 50 keys were still in an idle shard's logs 30 s later. A new disk got none. | Not changed. No time is promised. |

## What held
| Attack | Runs | Checked |
| --- | --- | --- |
| Quillmart, `ledger` and `seats` by the manual, with 12 clients and two shards for each counter. Every request was repeated after `resume`. | 15 forced recoveries, 3 restores, and 3 restores of a backup of 0.5.0, with about 10,000 operations. Two more runs of `ledger` showed 2040. | One charge for each cart, no order without one, and exact units, seats and balances |
| 17 kinds of damage to the files of `counters`, `--increments`, `lower`, `bar` and `sealed` | 76 files, twice | Refused, or read as meant, but for the rows above |
| Lifetimes of 4 and 6 s, with seals and erasures, through the loss of the keys' shard, the deciding shard or both, six replaced zones, and a restore | 6 runs, of 8,000 to 20,000 requests each | No 410 came early or was taken back, and every stored key went |
| Three backups at once; a gateway with a clock 50 times as fast; gateways and replicas paused for up to 2 s; three splits and two merges | 11, 4, 4 and 7 backups restored | Each client's chain of writes across shards had no gap, and had all that was acknowledged before the backup |
| `up` killed during `resume`, before and after the takeover | 6 and 3 | Never did both serve, and each could be finished |
| A partial copy, given up with `--overwrite` and kept | 1 each | Refused unless its replica was named. The kept one had 1,145 of 2,500 answers. |
| `recover-secrets`, with six bad sets of shares and a good one | 1 | The seed and the data came back |
| An overdue backup; `reconcile delete` too early, and with a replica down; `reconcile spare` | 1 each | Each refusal named its cause, and other states were whole |
| Earlier bugs of backups, expiry, defaults, recoveries and recounts | 76 scripts | None shows. Those that needed it got the waivers of 0.6.0, or `becalm metrics`, and no verdict was changed. |

## The tester's own mistakes
- The first forced recoveries stopped a replica for at most 1.5 s, and forgot almost nothing. 2040 showed at once with 6 s.
- The driver at first did not add what `lower` said a counter may lack. One run of `seats` ended short by exactly that, and was repeated with that step.
- The check of expiry at first wanted 410 of keys that had never been stored, or that a recovery had forgotten. Those three runs were repeated, and are not counted.

## Not tried
Damaged files for `answers`, `erase` and `set`; `spare` on erasures of 0.4.0; reservations in `seats`; refunds; clients that go on during the count; S3.
