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

## Why it is not the default
Adds must go on whatever becomes of checkout. On shared nodes, an overload of workflows takes the core that serves adds, and a panic in a flow
takes the carts down with the leader. Nothing yet serves lattices first, caps the leaders' time, or parks a flow that panics.

## How it is tested
`becalm sim --combine` draws the tiers by seed. It is an option, and not a draw of every seed, so that the seeds which tests have pinned keep their runs.
4,000 seeds of Quillmart and several hundred of each other example were clean. Overload is not simulated with tiers.
The conformance suite passes on `up --combine`, and `verify/check` has runs with it.

## What went wrong
- The first audit of a combined cluster crashed in the audit's own code, which listed a shard once for each of its roles.
- A role named `Std` or `BecalmServer` broke the build of `all-roles`, because each role became a module of that name.

## Not tried
A leader on every node by default, HTTP on the shared nodes, more than one shard on eight cores, and link-time optimisation. `becalm explain` does not show tiers.
