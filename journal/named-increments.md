# A count names its increments

## The problem
A recount gave the cluster one number for each counter, and a number does not say which increments it includes. Three bugs followed.

| Bug | The count | What happened |
| --- | --- | --- |
| [426](bugs/426-recount-races-with-requests.md) | lacked an increment that was stored and never acknowledged | `lower` took its units away, and its repeat added nothing. |
| [1162](bugs/1162-workflow-undoes-a-recount.md) | had an increment that the counter had forgotten | Its repeat added the units a second time. |
| [1904](bugs/1904-barred-transfer-keeps-its-credit.md) | lacked a forgotten transfer, whose credit another shard had kept | The payer was not debited, and no command named it. |

## The rule
**The increments of a count, and those that its counters store, are the same before `seen` is printed.** A counter already stores the key, the identity and the amount of each.

`reconcile counters --increments FILE` does this, in order:

1. It withdraws its receipt from the held shards, and reads each listed counter's units.
2. It lists the increments that only unfinished workflows remember, and pages through the stored ones. If the file lacks any, it prints them and fails.
3. It prints those of the file that held counters have forgotten, and fails unless the operator has confirmed their sum. Then it stores them.
4. It prints the units of step 1, plus those that it has added, and leaves its receipt.

Step 2 covers every held counter. If a held shard runs workflows and a `once` adds to the state, it covers every counter.
`resume` needs the receipt from a shard whose counters have been recounted, and from one whose `once` adds to a counter. It also needs the bars of every `once` that takes, so the search for open takes is gone.

## Attacks
| Attack | Answer |
| --- | --- |
| An increment comes while the pages are read | It is not in `seen`, so `lower` says `changed`. That is why the units are read first. |
| An identity is misspelt, and its increment is stored | The file lacks the true one, so step 2 fails before anything is added. |
| An identity is misspelt, and its increment is forgotten | No node can tell. The operator sees it, and confirms it. |
| The command is cut short, or a leader dies in step 3 | Each increment is stored with its units in one entry, and a second copy adds nothing. The receipt comes last. |
| A counter was lowered by a count that had a forgotten increment, which is named only later | Only the identity is stored. Otherwise an equal line would be taken for a repeat, and the counter be left `grown`. If the count lacked it, `lower` shows too few units. |
| Units are added after `lower`, to a counter that had sold them | Step 3 withdraws the receipt of `lower` too. |
| A counter that is not held lacks a counted increment | It has forgotten nothing, so the increment was never made. It gets a note, and no units. |
| A second forced recovery | Receipts belong to a founding, and step 3 names it. |
| Requests keep adding to counters that are not held | A forgotten request's increment was stored before the first run, which has printed it. `--only-listed` then leaves the others out. It is refused until a whole comparison has left its receipt. |

## Increments that only a workflow knows
A held counter may have forgotten an increment whose workflow is still running, in any shard: bug [2040](bugs/2040-running-transfer-loses-its-credit.md). Its sender has had no answer, so the operator's records lack it too.
**Each request that has added to a held counter is shown by `bar` with its answer, or has its forgotten increments named.** So the counter's shard needs the bars and the increments of every `once` that adds to it.

| Attack | Answer |
| --- | --- |
| The workflow ends between `bar`, which says `unchanged`, and `counters` | This broke the first plan, in which only `counters` listed workflows. So `bar` lists them too, before its first line. One that has gone by then has an answer. |
| It ends between two runs of `counters` | `bar` has named it. |
| A step adds to several counters, and only the lost disks have acknowledged | That part is not sent again, so a pending step is listed too. |
| A pending step stores the increment after it was listed | It counts once, whether the workflow or `--add-forgotten` comes first. If the workflow does, after the units were read, `lower` says `changed`. |
| The step's intent is never committed | It is not listed while it is being logged. Every part is sent afterwards. |
| The workflow is suspended, or of an earlier version | A listing replays the journal, which has the table and the bytes. An identity of a type that is gone is printed in hex. The list is read twice, since one may miss a workflow that leaves memory. |
| Requests keep adding to other counters | Only increments that held counters lack are demanded. `--only-listed` leaves none of those out. |
| A leader is down, or is still replaying | The command fails, and leaves no receipt. |

Sending the increments again from the workflow was not built. Its shard would have to learn of the other's recovery, and wake every suspended workflow, and an increment that came after a count would count twice.
The cost is that a workflow keeps its increments in memory until it ends, and that both commands list all workflows twice. Neither was measured.

## An oversell in the audit
One run of `reconciled_sales`, with seed 4, sold 52 units of 46. Its binary was from before this design, the machine's disk filled meanwhile, and its record was lost.

The fault forgets the restock `late`, of 6 units. Its operator sends that again, counts 46 less the sales, lowers the counter, and sends every request once more after `resume`.
A replica that is nearly full has new writes refused with 503. The audit tried for 30 seconds, and **never looked at the last status.** So the counter lacked `late`, was lowered to a count that included it, and gained 6 units at its repeat.
`lower` could not tell, since the forgotten sales left the counter above that count all the same.

So the audit's operator skipped a step of the manual, and the product of that time let it, which was bug 1162.
A copy of the audit that left out that one resend, and waived `--increments`, sold just 52 of 46 with the same seed, and had no other finding. Given `--increments`, the command refused, and named `late`.
The audit now demands 200 for each of this fault's restocks, and that `reconcile counters` succeeds. Without the record, it is not proven that the first run went this way.

## Options
Only the chosen one was built.

| Option | Why not |
| --- | --- |
| The count gives the sum of its increments | Two mistakes can cancel out, and a sum names no payer. A barred deposit cannot be sent again to make two sums agree. |
| The list of increments replaces the list of keys | Every file of 0.5.0 would be refused, and a count of a shelf has no such list. |
| `counters` prints the stored sum, and the operator subtracts the sales | A forgotten increment that was sold makes that negative, and 1904's payer is still not named. |
| `counters` refuses without the file, in place of `resume` | That needs no receipt. But a shard that has only the `once` needs no count, and so would be resumed unchecked. |
| The repeat of any increment at a lowered counter gets an error | Nearly all of those were counted, and their senders would be told that they had failed. |

## Wrong guesses
- The units were first to be read last. An unanswered increment between the last page and that read would have been bug 426 again.
- Step 3 at first always added the units.

## Cost
- One more file, of all history, since an increment has no date. A procedure of 0.5.0 needs it, or `--waive increments:STATE`.
- The command reads the groups' part of the store of each shard that it compares, in pages of 64 KB, 16 at a time. It keeps the file in memory. This was not measured on a large store.
- One more kind of receipt is stored.
