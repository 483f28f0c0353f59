# A checkout with fewer waits, which was not built

## The problem
A confirmed checkout waits for 18 hops and 6 syncs in sequence, and takes 36 messages. [A leaner checkout](lean-checkout.md) concluded that
only fewer replicated steps could make it much cheaper. Three designs were prototyped for the happy path, and two of them were modelled.
**None was built.** The two that drop a wait save no CPU, and one of those can lose a charge.

## The designs
**Armed calls** drop the commit between a take and the call that follows it. A take that succeeds gives no data, so that call is already fixed
when the take's intent is committed. The leader logs `Armed` with that intent, and calls as soon as every counter has answered. The counters'
records stand in for the commit, as a transaction's intents do in CockroachDB's Parallel Commits. That needs four rules:

1. A counter's first verdict on a key is final, so a refusal leaves a record too.
2. Only the leader that armed the take may give it up, and only by a commit in its own term.
3. A successor takes the call to have been made, and sends the take again. One refusal proves that it was not. Otherwise it calls, in doubt.
4. A counter that has been forced to recover since gives no verdict, and the call is left to an operator.

**Closed keys** drop the wait for the seal. That wait only keeps a later read from finding the cart open, and a replica that answers no read does as much.
So the leader asks the frozen replicas to fall silent on the key while it commits its decision. It answers once both are done, and seals afterwards.
It keeps its lock and its journal until then.

**Convoys** put all of a turn's fences, reads, seals, takes and settlements for one shard in one message. Any item that does not plainly succeed
goes on by its ordinary exchange.

## What the prototypes gained
These are for one checkout of three lines, over all nodes, under callgrind, with a simulated cache of 4 MiB. A packet or a sync takes one turn.

| Each by itself | Instructions, thousands | Cache misses | Turns |
| --- | --- | --- | --- |
| `beb76120` | 467 | 1,247 | 26 |
| Armed calls | 467 | 1,256 | 22 |
| Closed keys | 474 | 1,263 | 23 |
| Convoys | 374 | 1,171 | 26 |
| Writing a journal only when something waits for it | 459 | 1,243 | 26 |

The first two together give 14 hops and 4 syncs. In three pairs of short runs at 6,000/s, on a shared host, they took the median from 26, 32 and 25 ms
to 22, 24 and 18. **So we had guessed wrong: fewer replicated steps save time, and no CPU.**

## The model
[`fewer_waits.rs`](../verify/models/fewer_waits.rs) holds in all 129,466 states of armed calls and 49,368 of closed keys, and an end can be reached
from each. It finds all of 18 planted mistakes, within 14 steps. It also found one of ours: an operator's resolution must be one Raft entry.
But it has no clocks, budgets or held shards.

## Why not
**Armed calls** fail where they meet those. Today "has this workflow called?" is answered by its journal, and much code relies on that.

| What happens | What goes wrong | The least mend |
| --- | --- | --- |
| A leader calls and dies. Its successor's take meets a held shard, and gives up with no timer | The answer is `unavailable`, and the card is charged | Forbid it where every step gives up |
| A leader and its clock stall with the counters' replies in hand. It wakes a day after its successor has charged | The provider has forgotten the key, and charges again | Ask the clocks first, which often takes back the two hops |
| A successor halts an armed take. No quiet time begins, since it is at no call | An operator says "declined", and then the first attempt lands | Count an inherited armed take as a call, there and after a restore |
| A leader calls and dies, and the next release has a smaller budget | The steps before the call fail, as if it had never been made | Count `Armed` as a logged step |
| A counter's shard is down, and the leader changes | Nothing was charged, yet the cart stays frozen for longer than the contract's 10 s | Disarm before a handover. **After a crash there is none** |

That is four ways to lose or double a charge, and one broken promise, for 4 to 8 ms of a limit of 100.

**Closed keys** need the sealed state and the workflow on the same nodes, or a key could stay silent while its own replicas are healthy. Carts now have a tier of their own.

**Convoys** would save under 1% of a request in the standard traffic, and among many shards most would have one item. A third of the messages were reads of
prices, which [batches](batches.md) carry instead.

## Also rejected
| Idea | Why |
| --- | --- |
| Sending a take with its intent | Others would see holds that no journal has |
| Reading prices with the fence or the take | A client could show that they were [read out of order](rewrites.md) |
| Sealing before the decision is committed | A service may not give its response again |
| No message for a take's commit | A forced recovery could not tell what was sold from what was forgotten |
| Making calls on the node's own thread | Two thirds of their time is the kernel's, and would move with them |
