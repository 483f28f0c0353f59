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

## A new role where roles are separate
A new role joins the first tier, which leaves the layout, its digest and the map as they are. A tier of one role runs that role's binary, which lacks the new code. Putting every role in the first role's binary would have cost all programs
their small binaries, and naming the role in the cluster file would have changed units and manifests in the middle of a rollout. So the binary sees that no node has the last roles, and becomes the `all-roles` beside it.

## Simulating every kind of edit
- **Code** is replayed in the version that ran it. Stored bytes are decoded only in the newest version, and narrowed as values. So the oracle shares nothing with the way that emitted code skips a field.
- **State** is judged once, in the newest version, with the lowest limit for `full` and the shortest lifetime for "early". A retired state is left out.
- **Order.** Simulated nodes have no handshake, so the passes keep to the manual's order, and shrinking keeps their restarts. Edits of expressions alone still go out in any order. Activation is therefore tested only by the server's own tests, and on real processes.

The first 150 seeds found [831](bugs/831-waiting-front-denies-a-new-route.md), and so did 3 of the first 16 random programs. After its fix 1,050 seeds of `evolving.calm` passed, 200 of them with short lifetimes and 150 with recuts.
Five mistakes are planted. One, a new rule that is not run on old keys, went unseen for 200 seeds while its rule watched keys that clients kept writing. It is caught now that it watches carts, which go out of use.

## Format 12 is not converted
The bytes could be rewritten, but a workflow of format 12 lacks facts on which today's rules depend, and that no folder has.

- Its admission does not name the account that its calls went to. A converter could only fill in today's. If the key has changed since, the call is sent to an account that has never seen its idempotency key, and charges again.
- Its merges into a limited state reserved no places, and its journal does not say which keys were full. So one that was in flight may be partly stored and then be refused, which is what reservations were added to prevent.
- An operator's decision was not preceded by a logged halt, so a replica cannot tell whether one was made and then forgotten.

None of that touches a cluster with no workflow in flight. A conversion for that case alone may well be safe, but was not built: it would need readers and fixtures for a format that was never released. Such folders are refused, and left as they are.

## Not done
- Nodes of its own for a new role, and a first Raft group at a role. So a program with only lattices cannot gain a `once`.
- The data of a retired state is not deleted.
- In the simulator, only a `later` answer ends the calls of an older version. Its versions are compiled apart, so a plain one cannot.
