# Where a role runs that an edit has added

## The problem
An added role always joined the first tier. `check --against` knows no layout, so it approved a role that needs Raft groups if *any* role with as many replicas had some, since those might share the first role's nodes.
Where they did not, `upgrade` refused the edit, but `up` built it, and every node stopped with "needs Raft groups". Quillmart's first role has only lattices, so in its default layout it could gain no `once` at a new role.

## The rule
An added role runs in the first tier that has as many replicas, and has Raft groups if the role needs them (`Layout::with_added_roles`).

- The checker's condition is now exactly the one under which such a tier exists, in every layout. So no command needs a refusal of its own.
- No edit can change a role's place, its replicas or whether it needs groups, since each is a clause. No change of a cluster alters which roles share a tier. So every later build finds the same tier, and nothing is stored.
- A role that an earlier release added was in the first tier, which had its replicas and its groups. The rule gives the same.
- During a rollout, old builds know nothing of the role. No request uses it until every node carries the new version.

| Other option | Why not |
| --- | --- |
| Refuse it in `up` too | The checker would still approve what most clusters cannot run. |
| Found groups in a tier that has none | A replica with no log could not tell a new group from one that it has lost. Only an operator may found a group, and a rollout would have to pause for that at every shard. The number of groups is also part of each data folder's identity. |
| Give the role nodes of its own | The cluster file, units and manifests would change in the middle of a rollout. |

So an *existing* role with only lattices still cannot gain groups, nor can a program with only lattices gain a `once`. `check --against`, `build`, `up` and `upgrade` refuse both before any node stops.

## A second bug
`resume` looked for an added role's held shards by the names of nodes, which no added role has. So after a forced recovery it asked for none of that role's reconciliations. It now asks at the tier that runs the role.

## Tests
`cli/tests/examples/added_roles.rs` adds roles with a `once`, a `Bounded`, an `Ordered`, an expiry and an `erase` in four layouts under `up`, and under `upgrade`.
The simulator used to put all roles together whenever an added role needed groups, and so could not see this. It now places them as nodes do.
