# Naming the effects

## The problem
Bugs [340](bugs/340-cancel-makes-money.md), [341](bugs/341-runtime-error-makes-money.md) and [342](bugs/342-cancel-ends-what-was-not-listed.md) have one cause: the runtime took a call for the only thing that cannot be undone.

## The rule
A merge, a fold, a commit and a call are *lasting effects*, and so is whatever a forced recovery may have forgotten. An event that has one is never refused by the runtime, and keeps its holds until an operator names those very effects.

## Options
These were weighed on paper. None was measured.

| Option | Verdict |
| --- | --- |
| Reject programs that can fail after an effect | No. Any step can go over its budget, and programs with live data would be stranded. The checker only warns. |
| Commit the holds at a fault | No. That is right for half a transfer, and wrong for a booking that was about to be released. Only a person knows which. |
| Leave every such workflow to an operator | No. With no hold and no call there is nothing to decide, and any stranger could make `status` fail. That case is answered at once, with 500 `partly_done`. |
| A new journal entry for the operator's verdicts | Not needed. `Abandoned` is followed, in the same Raft entry, by the settlement itself, and replay already takes a settlement from the journal. So no stored byte changed. |
| Charge the budget before the first effect, as `call` does, so that more overruns stay 422 | No. Costs may only fall: a workflow in flight that could not pay the new charge would never replay. A program that reads a large value, merges, and replies with its count would stop working. And it would help only values that are read between the `once` and the first effect, since `once` has charged for the rest, and a later read cannot be foreseen. |
| Count every merge into several keys | Nearly. A workflow knows when no key had room, so it says so, and the interpreter has the outcome `AllFull` to match. A gateway does not know, and nobody knows it of sealed keys, so those count. |
| Tell a workflow what its request merged before the `once` | No. Retries can differ there, and the stored answer is one for all of them. The gateway turns that answer into `partly_done` instead. |

## The digest
It covers the request's key and identity ([412](bugs/412-one-digest-for-two-transfers.md)), the workflow's number, the step and operation number of each effect and hold, and whether a recovery may have forgotten more. All of that is in the journal, so it needs no version, and it stays the same while a workflow only reads, waits or is halted.

## Old journals
A journal that had begun to release its holds at a fault has `Began(CLEANUP_STEP, …)`. Replay takes that as the end of the flow, with its 422, whatever the flow would do now. The same rule lets a replay get past a fault of the first run when costs have fallen. A journal with `Cancelled` keeps its 409.

## What it leaves
A workflow from before a forced recovery that has no effect in its journal, and then has a runtime error, releases its holds, and is told 500 `partly_done` ([422](bugs/422-fault-after-a-recovery-is-a-refusal.md)). It is told any `error` of its program, unless it is barred.

## A wrong guess
The simulated operator first tried a plain `cancel` and then abandoned the workflow. The planted `CancelIgnoresChanges` then went uncaught in 20,000 seeds, because a second command replaces one that is still waiting. It now gives them in the other order.

## On real processes
The release of format 18 was stopped with one transfer releasing its debit after a fault, and one after a cancellation. The next build answered them with 422 and 409, and released both.
Then 9,110 transfers ran among ten accounts while ten nodes were killed in turn. 30 divided by zero after their credit, and were abandoned with `--commit 1`. Those were told 500, all others 200, and the accounts' sum was unchanged.
