# A workflow finishes as it was admitted

**The problem.** Changing a setting by a rolling restart charged 5 to 8 of 150 payments twice, and leaked units, while
`status` said that all was well. A workflow's journal held its event and the outcome of each step. A step that had begun
and had no outcome yet was not in it, because a replay would come to the same step again. That is true only while the flow
is the same function, and it read the settings of whichever node replayed it. With another setting it took another branch,
made another call under another key, and forgot the take that the first leader had sent.

There were three faults, and each is mended by itself, so that none depends on the others.

## Settings travel with the event
A setting is now captured at the gateway like any variable, so a workflow is a function of its logged event alone.
[That has its own entry](settings.md).

## The journal names each effect first
Every effect is logged before it begins, in full, and every step with a digest of what the flow asked for. The entry was
already being waited for, so this adds bytes and no round trip. What a workflow holds and owes is now worked out from the
journal alone (`ledger.rs`). The flow is only asked what comes next, and is believed only if it would have written the same
journal.

A digest alone would have been smaller, and enough to notice a difference. But then a workflow that the program no longer
understands could not finish a commit that had reached one shard and not another, nor keep its lock, nor be cancelled. A call
is the exception, and has only its digest: only the flow can judge the response, so there is no use in sending it without one.

The old code kept a call's logged body and went on under the new expressions. That looks kind, and is wrong: the order would
have the new total and the charge the old one.

Two relatives were found by reading. A workflow that had answered, but still owed a counter a message, was replayed too, and
edited code could go on from there and call. Now a stored answer is looked for first. And a hold that fell behind its
sender's watermark was dropped without its units; now it moves to the store.

## The old code comes along
With only that, an edit that changes a call's body would park every checkout in flight at the first change of leader, and
going back would park those of the new version. So the admission names the program's version, and a node can carry earlier
versions beside its own. A workflow runs under the version that admitted it if that is there. If not, it is replayed under
the present one, and either is a true run of that or is parked.

| Option | Why not |
| --- | --- |
| Log the workflow's code, and interpret it | The runtime would need the language's values, and would be a second interpreter. |
| Hand leadership to a replica that has the old code | The last one is restarted too. |
| Drain before an upgrade | A stuck call takes a day to drain. |

## What this leaves for later
Steps and tables are still numbered by position, and the fingerprint refuses any edit that would renumber them. The stored
format treats those numbers as opaque, so a compiler that carries numbers over from an earlier version will not change it.
