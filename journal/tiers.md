# Roles that share their nodes

## The problem
Each role had nodes of its own, so Quillmart on eight cores was nine storage processes, each with a log, a sync and a link to every
peer. Those are paid for by the turn and not by the request, and a role with little traffic has few requests in a turn. Checkout and Stock
serve a small share of the requests, and took 21 of the 57 µs that a request cost.

## The design
A *tier* is a set of roles that share nodes, and a shard is three or five nodes of one tier. A role alone is a tier of one, with the number
that it always had, so no stored byte and no existing cluster file changes. A tier of several is named `a+b`.

- **The compiler emits one more binary, `all-roles`,** with every role's parts. The cluster file chooses the tiers, so placement needs no rebuild.
- **The program's roles are not rewritten.** A `once` has its role's name in its step's id, and so in its idempotency key. Rewriting the
  source would have changed those keys, and made the placement a part of the program's version.
- **No protocol differs.** A fence, a take or a read goes through the same quorum code, and one of its votes happens to be local.
- **Roles of a tier must keep the same number of replicas.** Their keys may have different types, since partitions hash bytes.
- **Tiers are fixed at founding,** since they are in each node's identity.

## What it gains by itself
One build (`b9e4c9f8`), on eight cores of an AMD EPYC, with and without `--combine`, alternately, three times each:
`bench/compare.py --system becalm --rate 100000 140000 --carts 300000 --warm-up 4 --seconds 12 [--up=--combine]`.
These runs are shorter and smaller than the workload's, so they compare the placements and give no passing rate. Every history was clean.

| | Separate | Combined |
| --- | --- | --- |
| CPU a request at 100,000/s, µs | 56.5, 54.8, 58.8 | 43.5, 44.2, 44.3 |
| Of that, storage nodes | 34.5, 33.7, 34.6 | 22.5, 22.7, 22.4 |
| CPU a request at 140,000/s, µs | 51.0, 44.9, 48.4 | 39.1, 37.3, 40.0 |
| p99 at 140,000/s, ms | 43.3 (a miss), 10.2, 16.1 | 11.3, 9.7, 12.7 |

Storage costs a third less, and the whole a fifth less. Gateways are now half of the cost, and tiers do nothing for them.

## Why it was not the default at first
Adds must go on whatever becomes of checkout. On shared nodes, an overload of workflows takes the core that serves adds, and a panic in a flow
takes the carts down with the leader. Nothing yet serves lattices first, caps the leaders' time, or parks a flow that panics.

## How it is tested
`becalm sim --combine` draws the tiers by seed. It is an option, and not a draw of every seed, so that the seeds which tests have pinned keep their runs.
4,000 seeds of Quillmart and several hundred of each other example were clean. Overload is not simulated with tiers.
The conformance suite passes on `up --combine`, and `verify/check` has runs with it.

## What went wrong
- The first audit of a combined cluster crashed in the audit's own code, which listed a shard once for each of its roles.
- A role named `Std` or `BecalmServer` broke the build of `all-roles`, because each role became a module of that name.

## Making it the default
**Panics.** A flow that panics is parked like one whose version is missing, and a leader that panics is deposed. Both are rebuilt from the group's state, and
change it only by whole entries. A panic in Raft, in a lattice, in a rule or in a front's request still ends the process.
So does stored data that does not decode, or a panic in what a leader shares with its node ([680](bugs/680-undecodable-data-only-deposes.md)).

**Overload.** New workflows have a share of a shared node, which binds only while that node is short of time (`flow_control/precedence.rs`).
- Credits by class were rejected on paper. A workflow gives its credit back at admission, so even the least grant admits tens of thousands a second.
- Serving lattices first within an iteration was rejected too: nothing leaves before the iteration ends, so only its length matters. The run queue already caps the program's work.
- Telling only the gateways, by the header, failed. They released their backlog whenever the flag cleared, and 4,100 of a scripted flood of 5,000 were admitted. The leader now holds workflows back itself.

**Groups and pace.** These are single runs of 5 s at 40,000/s with 100,000 carts, on 8 cores that builds were also using, so they show only a direction. All had link-time optimisation.

| | Storage, µs a request | Gateways | Add's median, ms | Checkout's |
| --- | --- | --- | --- | --- |
| Separate, 4 gateways | 58.7 | 27.2 | 6.1 | 18.7 |
| Combined, 5 gateways, one group | 41.7 | 30.1 | 4.8 | 15.7 |
| The same with three groups (two runs) | 37.7, 40.9 | 29.1, 29.3 | 5.2, 5.2 | 24.8, 24.7 |
| The same with a batch interval of 2 ms at storage nodes | 30.0 | 29.7 | 7.1 | 38.1 |

The longer interval saves a fifth of the storage nodes' CPU and makes every route slower, so it was not kept. At this rate the log's thread is a quarter of a storage node's CPU.
Three groups were kept so that no one thread limits workflows. To win back their latency, a shared node proposes in every interval, and not in every third.

**Link-time optimisation** took 97 s and 7 minutes of CPU for each edit of Quillmart, since each of five binaries optimises the whole runtime again. A prototype had gained 6% by it and
one codegen unit together. So it is left to a variable, and only the runtime's crates, which are compiled once, have one codegen unit. What that gains alone was not measured.

## Beside Redis, on a machine of their own
Eight cores, 300,000 carts, 4 s of warm-up and 8 s measured, three runs of each, alternating. The first run of `e0cf7427`, and the Redis run beside it, were disturbed by the host.

| | 130,000/s | CPU µs a request | 160,000/s | CPU µs a request |
| --- | --- | --- | --- | --- |
| `e0cf7427`, separate | 2 of 3 pass | 49.2, 52.2 | 0 of 3 | 44.8, 44.3 |
| `2c9b21cc`, combined, three groups | 3 of 3 | 39.6, 42.0, 40.8 | 3 of 3 | 35.3, 40.5, 37.2 |
| The same with one group | | | 3 of 3 | 33.2, 38.4, 35.9 |
| [Redis](redis.md) | | | 2 of 3 | 38.6, 38.2 |

So Becalm is about level with Redis, and far from twice as fast. Both commits predate Quillmart's lifetimes.

**On another host 160,000/s missed four runs of four**, both at `2c9b21cc` (40.9, 39.7, 37.5 and 41.7 µs) and at `170ae800`, which has the lifetimes (41.1, 40.4, 41.3 and 40.7 µs).
Their p99s were 17 to 53 ms. Redis was not run there. So that rate is at the edge, and what lifetimes cost while nothing is due is within the noise.

At 190,000/s, in runs of 7 s, three shapes of `e0cf7427` and `4fcafeec` each missed three runs of three, with every core busy at about 41 µs: combined with three groups and five gateways,
the same with turns of 2 ms at storage nodes, and six fronts with two gateways. We had guessed that the longer turns would pass.

## Only `up` combines unasked
`becalm cluster` did too at first. That renamed the nodes in every script that follows the manual, and a cluster of many machines gains least by sharing. So it keeps roles apart unless told otherwise.

## Not tried
Any number of cores but eight. `becalm explain` does not show tiers.
