# Ids that outlast edits

**The problem.** The runtime knew a state by its index, and a step by its position in the program. Both numbers are in stored keys,
journals and messages, and a step's is in its idempotency key. So a new state or request in front of an old one would have given stored
data another meaning: a retry would miss its answer, and charge again. Nothing went wrong, because the [fingerprint](versions.md) refuses such
edits. But they could never have been allowed.

**The choice.** An id is a hash of a name (`resolve/src/ids.rs`). A state has its own name. A step's name has four parts: its request, its
operator, the state, service or role that it acts on, and how many steps before it agree in those three. Quillmart's payment is
`checkout call charge 0`. The author writes nothing new.

| A step's name | | Why |
| --- | --- | --- |
| Its request and its position there | no | A new `if` in front of a `once` would lose every stored answer. |
| The variable that it binds | no | `once`, `merge` and `commit` bind none, and variables may be renamed today. |
| A digest of its text | no | Expressions after a `once` may be edited today. |
| The arms that lead to it | no | An `if` has no name either, so a new one would rename the steps in the arms of later ones. |
| A label that the author writes | not yet | Every program would pay for what few need. It can be added later, with today's name as its default. |
| Numbers kept in a file beside the source | no | The source alone would no longer say what the data means. |
| Request, operator, what it acts on, and a count | yes | Only a step that does the same to the same thing, in the same request, can move it. |

**Sizes.** The types are as they were: 16 bits for a state and 32 for a step. Stored keys are no longer, but for the step in an answer's key.
As a varint, an id now usually takes 3 or 5 bytes where it took 1. Two names with one hash are a compile error that says what to rename, and
the newer one has no data yet. By the birthday bound, that happens to 0.07% of programs with 10 states, 2% of those with 50, and 0.01% of
those with 1,000 steps. Fourteen bits would save a byte in each message, and make a collision of states four times as likely.

**Lookups.** `Schema::table` looks at each state in turn, as a leader already does for workflows. Quillmart has three. This has not been timed.

**The fingerprint covers the ids**, but for those of `let`s, which the runtime never sees. So a build that spells or hashes names in
another way refuses the data. A test also pins four ids.

## What is left for whoever allows more edits
No new edit is allowed yet. These would change what an id means, and must be refused or given a way to keep the old name:
- A step is added, removed or moved in front of one that agrees with it in all three parts, such as a second `call charge` in one request.
  The id then passes to another step. That matters for `once` and `call`, whose ids outlive a workflow.
- A request, state, service or role is renamed.
- A new name has the hash of one that was removed, and whose data is still there. The compiler sees only one version.

Roles are still known by their positions. So are the types of a counter's identities (`resolve/src/identities.rs`): a new request that merges into
an old counter by a new type of identity changes the old merges, which the fingerprint shows.
