# The language

## The problem
One text has to be three things: a service that a person can read, a meaning on one machine, and enough for a compiler
to find the least coordination. Quillmart was written first, as we wished it read, and the language is what that text
and four other programs needed. It came to 12 operators.

## What was chosen
**An event follows one path through a tree.** A flow starts at a request; each operator adds names to the event and
passes it down the main line, or turns it into an `else` arm; every path ends in an answer. The only other source is a
lattice's own growth (`watch`), which is where joins across keys and recursion live.

That one restriction pays for most of the guarantees:
- A hold is committed or released once *on every path*. With one path to an event, that is a linear type on a tree.
- "A success reply before the data is durable" cannot be written: a reply is the end of its path.
- A durable workflow is the list of its steps' outcomes, since there is nothing concurrent inside an event.

**`once` is the border.** Before it an event may be repeated, and may only do monotone things. After it there is one
copy, in one consensus group, which runs to its end. Seals, takes, folds and calls are only allowed there. So the
checker's duplication axis, the place where coordination starts, and the place where the program is split are one line
of the source.

**A growing value has a type of its own**, and `ordered "reason"` on a read turns it into a snapshot. `GET /items/{sku}`
showed why both are needed: "404 if there is no price" is a negation, yet it deserves no coordination, only consent.

**Outcomes are arms, not exceptions.** `sealed`, `full`, `busy`, `short` and `unavailable` must each be handled where
they can happen (LVars' "a write after a freeze is an outcome").

## What was turned down
| Option | Why not |
| --- | --- |
| A Rust-embedded language, as Hydro is | Closures are opaque, so that a fold commutes is a promise, not a check; and errors come from rustc. |
| Datalog with lattices, as Bloom is | Good at `reach`. Checkout is a sequence with compensation, and as rules it is a hand-written state machine: the thing that the compiler was to write. |
| A general graph, with `tee` and joins of request streams | Which branch answers? Which settles the hold? Every rule above becomes a whole-graph analysis, and none of the five programs needed it: two request streams meet in state. |
| Several events in one window (`batch`, ticks) | The result would depend on batching, which Flo's eager execution forbids. |
| Lattices defined by the user | The laws would need proofs. Built-in ones hold by construction, and compile to one representation ([one-lattice.md](one-lattice.md)). |
| A manifest that is only a count | It is deterministic only if producers are honest. `close … expecting` names identities, and two elements under one identity are the outcome `conflict`. |
| Arithmetic that saturates or wraps | A wrong total would be charged. Overflow is a fault: 422, and the holds are released. |
| A `limit` without a mark | Which facts get the last places does depend on order, though it costs no coordination. It takes a mark. |

## What it costs
An event cannot do two different operations at once; only one operation over many keys (`for`) runs in parallel. A
stream cannot be aggregated except through state. Both have been bearable in five programs.

## Where the ideas come from

- **CALM** (Hellerstein and Alvaro, *Keeping CALM*, 2020): a problem has a consistent, coordination-free implementation
  exactly when it is monotone. Hence marks, and where they go.
- **BloomL** (Conway, Marczak, Alvaro, Hellerstein and Maier, *Logic and Lattices for Distributed Programming*, 2012)
  carried that analysis from sets to lattices and the monotone functions between them. Our growth analysis infers
  monotonicity for ordinary expressions, where BloomL has it declared for each method.
- **LVars** (Kuper, Turon, Krishnaswami and Newton, *Freeze After Writing*, 2014): threshold reads, handlers and
  freezing are our `until`, `watch` and `seal`. There a write after a freeze is an error; here it is an arm.
- **Blazes** (Alvaro, Conway, Hellerstein and Maier, 2014) finds where a dataflow needs coordination and generates it,
  preferring a seal for each key to an order.
- **Flo** (Laddad, Cheung, Hellerstein and Milano, 2025) names two properties, eager execution and streaming progress,
  and tells bounded streams, on which an operator may wait, from unbounded ones. Hydro (Laddad, 2025) makes location,
  order and duplication further axes of a stream's type.
- **Escrow** (O'Neil, 1986) is the ancestor of `take`.
