# Two tiers, and the pace

## The problem
Promise 6 says that adds go on whatever has become of the checkout and stock services. `up` kept it with a tier for each role, which means three logs: 56 µs a request, against 43 to 47 with one tier.
Machines had one tier, and so [broke the promise](bugs/1722-default-layout-shares-faults.md).

## The options
These are ladders of a prototype with batches, on a shared host. No passing rate is claimed.

| Layout | Keeps promise 6 | HTTP/1.1, 6 cores: rate held, and µs | HTTP/2, 8 cores |
| --- | --- | --- | --- |
| A tier for each role | Yes | 7 µs more than one tier | |
| One tier | No: no scheduler within a process survives that process | 160,000/s, 29 | 240,000/s; its three storage threads fill first |
| **Uncoordinated roles, and the rest** | Yes: with the second tier paused for 4 s, no add failed | 160,000/s, 32 | 380,000/s |
| Every core a front with all roles | No | 145,000/s, 35 | |

## The rules
1. **By default, roles share nodes if they have as many replicas and either all need Raft groups or none does.** A role or tier that an option names has its own nodes, and the default applies to the others.
   So `--nodes cart=6` sizes the carts, and no longer separates checkout from stock.
2. **Nothing is converted.** A folder or a cluster file has its tiers for good. An edit that needs groups at a role with none was already refused, in every layout, before any node stops.
3. **The shared coordinated tier has a group for each replica.** With one group, a single thread would lead both checkouts and stock. A tier of lattices alone asks for no groups.
4. **Under `up`, the uncoordinated tier gets a shard for 8 cores, and the other one for 16.** Gateways take half of the CPU, so they keep half of the cores.
   On machines both tiers have as many shards, since `becalm scale` sizes a cluster from its map, which does not say what coordinates.
5. **Workflows give way only in a tier with an uncoordinated role.** That rule allows about 3,500 checkouts a second on a node that is short of time, and in the second tier there are no adds to give way to.
6. **Only a replica with no groups takes turns of 2 ms, and only when it is busy.** In the prototype, every storage node did. That took a request from 23.2 to 20.0 µs, but raised a checkout's p99 from about 45 ms to between 55 and 80,
   since a workflow comes back to its leader at every step. The interval stretches as the loop goes from 35% to 55% busy, so that a node with CPU to spare answers as soon as before.
   Gateways keep 1 ms: 2 ms saved 1.2 µs, and raised the p99 from 12 to 17 ms.
