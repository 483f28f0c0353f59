# Edits by clauses

## The problem
Of 17 ordinary edits to Quillmart, 16 were refused once it had data, even a route that touched no state. The fingerprint was one digest of nearly the whole
program, and folders and peers compared it for equality.

## The choice
Two questions had been one, and they have different lifetimes.

1. **Would stored data be misread?** This must hold against a folder of any age, so the folder keeps the answer: a set of small clauses that only grows.
   Inclusion is transitive, so no history is needed.
2. **Can two versions run side by side?** This covers repeats across an edit, and what one version reads of the other's writes. It matters only among the versions of one
   build, so only the compiler asks it, and an operator can overrule the part about repeats.

Putting the second kind into folders was the first plan. A merge could then never be removed, or folders would need the union of all past clauses, which no check
of two sources could foresee.

Ranges are in no clause, since nothing checks them in stored data. Limits are numbers. The old fingerprint is still emitted, because it is all that a folder of format 18 or 19
has: such a folder takes the clauses of the carried version with its fingerprint.

## Activation has no command
A logged activation would need a way to reach gateways and hubs, which have no disks, and replicas that are away. Instead every node acts by the version that it is told to
serve, and clauses spread over links: both ends bind themselves to the least version that both accept, before any packet. Closing all links upon each change would have been
simpler, but a lost link makes followers suspect their leader, so an open link gets one frame instead. The cost is that the second pass restarts replicas too.

## `?` fields
An absent field takes no bytes, and a present one is marked with the *height* of its record. A height from the type would change when a last field's enum gained a variant
with a record in it, and that edit would have to be refused even in programs with no `?` at all. So the height is that of the value. It is computed only where a mark is met or written.

A `?` is kept beside the type and not in it, by the record's erased fields. So the checker, the planner and the interpreter see an ordinary `Option`. An absent field therefore costs
what a `none` does in the budget.

## What the design had missed
- **Pins were positional.** A journal names accounts by the order of the services in its gateway's program, so a new service would have withheld every call in flight. They are now found by content.
- **The owner seeded the anchor.** A replica that lost its folder after an edit could not have read its own anchor. Anchors are now written under a seed that leaves the program out.
- **A workflow's version has only the names of its enums.** Reordering the variants of an enum that no state has would have kept the version, and misread the journals. Those enums are clauses for as long as that version is in the program.
- **A raised limit** would admit a late copy of a merge that had been told `full`. Each merge carries its limit, and a replica vouches for a peer only at the newest one.
- **A new answer for a call in flight.** Letting the new workflow take the journal over fails, since a new arm renumbers later steps. So the response is translated when it arrives, and logged under the name of an answer that the old version has. Every build replays that.

## Not done
- Nodes of its own for a new role, and a first Raft group at a role. A new role joins the first tier if that has several roles, which leaves the layout, its digest and the map as they are.
- The data of a retired state is not deleted.
- The simulator's oracle has one set of states and steps, so it follows none of the new kinds of edit. They are tested by the compiler's tests and on real processes.
- Format 12 was not looked at.
