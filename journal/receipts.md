# Only what is reconciled may resume

## The problem
[The hold](the-hold.md) gave an operator the time to reconcile, and the manual gave the steps. Nothing tied the two together. `resume` succeeded with no step taken ([1460](bugs/1460-resume-asks-for-no-reconciliation.md)),
beside the cluster that it replaced ([1461](bugs/1461-old-cluster-charges-beside-its-restore.md)), and with erased keys back ([1463](bugs/1463-restore-serves-an-erased-key.md)).

## The rule
A held shard is resumed only when each reconciliation that its roles need has a receipt for this founding, or is waived by name; and when the old cluster had been silent for a quiet time before those receipts.

1. The program says what is needed: a bar for each `once` that calls or moves units, and for any that takes while takes are open, marks for each state that is sealed, a count for each counter that is taken from, and erasures for each `erase`.
2. The shard's first group stores the receipts under the founding's nonce. A command takes its receipt back, carries out its lines, and gives it again. The bars of calls get none until the founding's quiet time is over.
3. A restored cluster's file has the old replicas' admin addresses. Each command asks those for a *badge*, which tells the old cluster from this one, or from a stranger on the same ports. The shards remember that one has answered.
   Only `reconcile calls` ends that, after a whole quiet time of silence, and it takes back every receipt.
4. A drill sends no call, for good. So it needs nothing, and looks for nobody.

## Options
Each of these is reasoned, and only the chosen one was built.

| Option | Why not |
| --- | --- |
| Receipts in a file beside the operator | Two operators, or two machines, would not share them, and a file can outlive its founding. |
| `restore finish` refuses while the old cluster answers | It is simpler, since the quiet time then counts from the founding. But a held copy is harmless, and is how a lost key is read from a backup. |
| Only a majority of an old shard counts as running | The operator's machine may reach one replica of three that reach each other. |
| The restore holds the old cluster, by a key in the backup | Whoever can read a backup could then stop the live cluster, as would a copy for tests that lacks `--drill`. An old cluster that comes back could still charge before the order reached it. |
| A drill is a copy with made-up secrets, or with other addresses | That was [1172](bugs/1172-drill-calls-the-real-service.md). It depends on the operator's care, which is what failed. |
| A copy becomes real once it is fully reconciled | A drill that practises the reconciliation, away from its cluster, would then call the real services. |

## Wrong guesses
- At first `resume` alone was to look for the old cluster. An operator would then stop it and resume at once, with bars that lack its last payments.
- Only `reconcile calls` waited for the quiet time, and it left no receipt. An independent tester left it out, resumed 4 s after the loss, and had a slow call charge twice (`recoveries/resume_skips_the_quiet_time`).
- Every `once` that takes needed a bar. That refused a restore of `seats` which had followed the earlier manual in full.
- An operator's erasure was to wait for a key's lock, as the program's does. A workflow in the middle of a seal keeps its lock until `resume`, which waits for the erasure.

## What it costs
- A procedure that left out a step with nothing to say now needs an empty file, or a waiver.
- Each command of a restore waits up to 2 s for each 400 old replicas whose machines are gone.
- A held shard serves nothing erasable, even if nothing was forgotten.

## What is left
- A receipt shows that a file was given, and not that it was whole. Only the services have those records.
- An old cluster that is silent until after `resume` only makes `status` fail. One that the operator's machine cannot reach is not noticed. Nor is one whose nodes all have new addresses, or a second restore of the same backup. Revoking the old keys at the services covers those.
- A `once` that only adds to a counter needs no receipt, and nor does one that only takes while no take is open. Its repeat takes effect again unless it is barred. `reconcile lower` names such requests.
