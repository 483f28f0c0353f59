# 338. After a forced recovery a refused fact appeared, at any later time

## How it showed
On real processes. A workflow reserved a place in a key that a slow payment had frozen, and its own shard then forgot it. Its client asked again, and was refused. Much later others filled the key, and the refused name appeared in the last place.

## Cause
A reservation becomes a fact when its workflow claims it, or when it is in another request's way. A forgotten workflow never claims, so only the second was left.

## Fix
A replica that learns that a majority of some shard has new incarnations goes through its keys, and promotes every reservation that is not yet a fact. It waits for keys that are frozen. It reports `unpromoted_reservations` until each has become a fact, or its key is full or sealed.
So the fact appears as part of the recovery, like any other effect of a forgotten request. The rules' sweep has the same trigger, and shares its code.

| Other option | Why not |
| --- | --- |
| Void the reservations | Some replica may have promoted one already, and a workflow that survived relies on its grant. |
| Promote any reservation after some seconds | It needs a durable list of them, at a cost to every workflow, and the existing ones would not be on it. |
| Let the operator's command start the sweep | A replica that restarts, or was down, would have to be told again. |

## Test
`protocols/forgotten_reservations.rs`.

## Cost
Only replicas that have ever had a reservation sweep. They read their lattices once, at 13 MB a second, and plain `status` fails meanwhile. They also do so when a shard has had most of its disks replaced over time, and at a start that finds no checkpoint of the sweep, as the first after an upgrade does.
