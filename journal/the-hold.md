# The hold after a forced recovery

## The problem
A recovered shard served at once, and `status` was healthy. On real processes a cart was charged twice ([22](bugs/22-forced-recovery-reopens-a-paid-cart.md)), and a unit was sold twice ([320](bugs/320-recovered-stock-is-sold-twice.md)).
Bugs 22 and [131](bugs/131-forced-recovery-forgets-a-resolve.md) had been closed as impossible, since what remains is just what would remain had there been no checkout. That is true of the nodes. But the service and the operator have records of their own, and the nodes can wait for those.

## The rule
Every founding but a shard's first is held. A held shard starts no workflow, gives no workflow a seal, a take, a fold or a read, and lets its own workflows only finish what they have begun. The operator bars requests, marks keys and lowers counters, and then names the founding to resume it.

## Choices
Each of these is reasoned, and only the chosen one was built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where the hold is kept | A record beside the identity, in the same batch, and a flag in heartbeats. It only ever ends, so any peer of the same founding can end it. | In Raft: a shard of lattices has no group. Derived from `forced_in`: a shard that format 18 had recovered long ago would be held by the upgrade. |
| Who enforces it for lattices | The caller, by a flag in the header of every reply. | The replica: it cannot tell a workflow's read from a client's. The caller's earlier news alone: that may be from before the recovery. |
| How a new request is refused | A gateway that knows of the hold sends an inquiry, which can find an answer or a workflow but start none, and then says 503. | The leader refuses an ordinary `once`: a late copy could start it after the resume, against what 503 promises. The gateway refuses alone: stored answers would be lost too. A stored `unavailable` tells a forgotten payer to pay again. |
| What `lower` takes | The units that are unsold, held ones included, with a receipt for each line. | An amount to subtract: the operator knows the totals, and not which sales were forgotten. The units that are free: a hold that is counted as unsold, and then committed, would be sold twice. No receipt: running the file again would undo later restocks. |
| Takes that a counter has forgotten | The tool asks each counter about every open take, and refuses to lower or resume while one is unknown. | Deducting at the commit: the units are on sale until then. Restoring the hold: it races with the settlement, and may need units that were forgotten too. |
| Takes that a workflow has forgotten | All are committed, and the recount gives back what was not sold. | Releasing them: if the counter's shard is not held, a sold unit is on sale at once. |
| How a request is barred | A key of its own, which admission and each step with an effect look at, in groups that were ever recovered. | Storing `abandoned` as its answer: that cannot stop a repeat which already waits for a key in doubt. |
| How corrections reach leaders | As one RPC of any replica, with a sub-request for each line. | The tool routes them: it would need the layout, elections and retries a second time. |
| Which shards `resume` names | All that are held. Those with workflows are resumed last. | One at a time: a forgotten payer's repeat would then be told for ever that the stock was unavailable. |

## Wrong guesses
- At first only a workflow's steps at the held shard were to wait. But an inherited workflow that has its seal and its take needs nothing more from any shard before it calls, and another request may have paid for that key in what was forgotten. So a held shard's own workflows stand still too, and a mark is looked at before each call.
- A call that only a deposed leader had logged counts as begun, and its confirmation passes if the key's shard has forgotten the release too. It is halted.
- `resume` at first waited for gateways, which an operator may well have stopped, and for forgotten takes, whose units stay held anyway.
- Waiting for every forgotten take can be a deadlock: its workflow may wait for a fold at the held shard, and a pending fold cannot be cancelled. `--open-takes-are-sold` is the way out.
- A bar at first stopped only a workflow's next effect, so one whose pending take fell short told a payer that nothing was in stock ([420](bugs/420-barred-request-is-refused.md)).
- Takes that the counter remembers were thought harmless, since `lower` counts held units as unsold. But one can be committed between the count and the command ([421](bugs/421-sale-between-count-and-lower.md)).
- Only seals were confirmed, so a workflow could commit a take that it had released ([424](bugs/424-released-take-is-committed.md)).
- A commit that only a deposed leader had logged counted as begun, like a call, and went on while held ([428](bugs/428-forced-commit-goes-on.md)).
- Only steps waited, and not answers, so a workflow could refuse its own forgotten order ([429](bugs/429-own-seal-is-a-refusal.md)).
- Waiting for reservations can be a deadlock too, and `--keys-stay-frozen` is the way out ([423](bugs/423-frozen-key-keeps-a-shard-held.md)).
- The model first let the operator pass over a request that had an answer. It then found a second charge: an inherited workflow that had paid in what was forgotten released its key, and answered that it had not. So `bar` shows each answer, and the manual says to refund those.
- With an operator who reconciles everything, the model no longer needed a workflow to confirm its seal before a call. That rule stays for what the operator misses, so the cases that keep the key's replicas let the operator resume at any time.

## What was run
- The model holds in 3.1 million states when the key's replicas survive, and in 5.1 million when one shard loses everything. It finds a second charge with no hold, with calls that begin while held, with a mark that spares holders, and with no mark; and an order with no money if a refund comes with no bar.
- On real processes with three groups, eight clients bought from 120 units while Stock lost two disks, with eight payments open whose takes it forgot. `lower` refused until those had ended. The counter was then lowered from 120 to 88, and after `resume` exactly 120 were sold in all. That is one run.
- In `seats`, on real processes with three groups, 40 clients booked 400 of 600 seats while two replicas of both shards lost their disks. Seven seats were added between the count and `lower`, which refused, as did `resume`. After a second count exactly 607 were sold in all. That is one run.
- The simulator made 1,335 forced recoveries in 8,800 seeds of four examples, and never came to a forced commit or to an answer that waits. Only scripted tests are known to reach those.
- Of 44 ways to save one file of payments, 33 gave the same rows and none other rows. Semicolons and tabs were refused, and are now read. The other nine, such as a title above the columns, are refused with their cause.

## What is left
- Whatever the operator leaves out can happen again. No node can know.
- No command corrects an `Ordered` value, or seals a marked key with a note, so such a key reads as open.
- A take that is still pending is not among the open takes. It matters only if a workflow from before one recovery waits at one held shard, while another shard that has granted its part is recovered too.
- A counter to which requests keep adding cannot be lowered until they stop ([426](bugs/426-recount-races-with-requests.md)).
