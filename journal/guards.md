# Guards: the cluster remembers what it has promised

## The problem
Independent testing deleted data that was promised for 30 days in eight ways, and opened a protected route in six. A lifetime had three keepers, each with a gap.
The compiler compared an edit with the served version alone. The file `lifetimes` knew only settings, and only on one disk. `rollback` judged no lifetimes at all. No node knew of tokens.

## The rule
No node deletes sooner, purges later, or trusts a client further than any node of the cluster has promised, unless an operator's consent covers that change. A consent counts once.

- A version's *terms* are a lifetime for every state and `once` (none means for ever), each role's `within`, and each request's issuer and claims, under its name and under its route. They include the values of settings.
- A *guard* is a value and the consents that it has taken. Of two, the one with more consents wins, and then the safer one. Guards are in the folder's label, so images, moves and backups carry them, and heirs join their sources'.
- Guards go ahead of the first packet on a link, and ahead of the next after each change, through hubs too. So no node has data without the guards that its writers knew.
- A node states its terms once it is informed: a replica when it is ready, and a gateway when it has any guards. Until then a replica expires nothing. Erasure goes on.
- A safer value raises a guard, unless a consent has withdrawn that very value and the node's own has not risen. So the nodes that a rollout has yet to reach do not undo its consent, and a rollback does.
  A replica remembers its own value, and the guard remembers which gateways have served the lower one.
- A node that falls short runs on. It keeps the guard's duration, or gives 503 on that request.

## Options
| Option | Why not |
| --- | --- |
| Have the commands judge against every version | A restart by hand, a clean build and a spare pass no command. |
| Make lifetimes clauses | Clauses only grow, and a build that lacks one cannot start. That ends both consents and rollbacks. |
| Keep guards in Raft | Gateways and shards of lattices have no group. |
| Stop a node that falls short | All heirs of a split start with the same settings, so the shard would go down. |
| Refuse a rollback to a shorter lifetime | The operator would have to choose between a broken version and the data. |
| Take a consent's epoch from the clock of the build | Builds would differ from run to run, and one clock set ahead would outrank every later consent. |
| Let the earliest issuer win, by the clock | A new gateway with a wrong clock and a wrong issuer would win. Waiting to be informed needs no clock. |
| Guard a token's keys and audience, and `bearer` secrets | Edits may change those, and rename their settings. `rollback` compares them instead, and `upgrade` visits spares. |

## Wrong guesses
- "A replica raises a guard only when its own value has risen." A raise can lose to a consent that knew nothing of it, and was then never made again. Nor would a cluster whose disks are all replaced ever raise one.
- "A consent that lowers nothing need not be recorded." It would lie in an old build until after the next raise.
- "Only replicas state lifetimes." A gateway may serve the longer one first, and its clients have then been promised it.

## What it costs
- Each packet tests one flag, and each request looks through an empty list. Neither was measured.
- A link between nodes whose guards differ begins with one frame of JSON. Each change rewrites the file `identity`.
- While an edit that adds a token goes out, or a new issuer, the gateways that lack it give 503 on that route.
- A name or a route that has had a signed token needs one for good, even after an edit has removed it.
- A folder of format 21 knows only its settings' lifetimes. The other guards begin with the version that it first serves.
