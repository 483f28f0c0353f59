# Slowness adds no traffic

## The problem
621 nodes on 20 cores took 55 s to start, with 285,000 dials and 36 million messages. Three things fed each other:

1. A gateway pinged every shard ten times a second until one answered, which none does before `becalm init`.
2. A replica on probation asked every silent node twenty times a second.
3. The hubs fell behind. After 0.54 s of silence each node dialed each of its peers, with TLS, which slowed the hubs further.

## The rules
1. **A gateway pings every shard once, and then four at a time,** at gaps that grow from 0.1 to 0.4 s. One that may be cut off pings four at a time from the start.
2. **A round of a probation after its 14th repeats at most 32 questions,** and those to the replica's peers. Every fourth round and the last ask all who are silent.
3. **A leaf with over 64 peers beyond its cell has a budget for going around the hubs:** 8 links, and then ten a second.
   - It dials none for 0.1 s after any late answer, since that shows the hubs to be slow and not broken.
   - A dial that nobody takes up costs nothing.
   - The limit is lifted for a second once a link has been open that long, and a probe through the hubs is still unanswered.
   - There is none while neither of the leaf's own hubs takes connections. A slow process still takes them, and a dead one does not.
   - There is none from 0.1 s before a probation would end, until it has.
4. **A link that opens carries the last packet that wanted it,** so that nobody must repeat a question to use it.
5. **A peer that refuses is dialed ever more rarely,** up to once in 0.8 s. A leaf's own hubs and a shard's own replicas are exempt.
6. **`becalm start` starts a machine's hub first,** and `routes --follow` keeps its connections. It made a handshake with every gateway twice a second.

## The probation keeps its strength
It guards against an old disk: any node that remembers more of the replica, and can be reached within 0.7 s, must be heard. These attacks were made on paper, and all but the last changed the design.

| Attack | What stops it |
| --- | --- |
| Ask only one node of each machine, or its hub | Rejected. A gateway's memory is in its own process, and a hub reads no packets. The questions for one machine already share a packet, so there was little to save |
| Repeats that double in length | Rejected. Only use moves the transport's search for a way, which takes four uses 180 ms apart. It would have ended after the probation. Hence "every fourth round" |
| The link opens after the last question | Rule 4 |
| The witness is reached only in the last 0.2 s | The last round asks all. A test tries every 40 ms |
| A dead zone uses up the budget, and hides a witness that only a direct link reaches | Failed dials are free, and go as fast as before |
| The hubs are broken for hundreds of witnesses, and the budget spaces their answers | A probation lasts 150 ms past each answer, and links open every 100 ms |
| The hubs are slow, so nothing is dialed, and their answers stop for a while | The hold lasts 100 ms, which is less than those 150 |

At first it was weaker in two cases, each of which needed over 32 silent nodes. A witness was asked 6 times and not 15, and a paused zone could use up the budget.
That was [bug 2380](bugs/2380-probation-ends-before-a-witness-is-dialed.md), whose fix gave rule 2 its first 14 rounds, and rule 3 its last exception. **The measurements below are from before that.**

## What it costs
Among over 64 such peers, hubs that hang or are cut from each other are now bypassed after about 1.6 s, and not 0.6 s, for all but 8 of them. A stalled hub cannot be told from a slow one any sooner.

## Options
| | Why not |
| --- | --- |
| Dial only when the links to both of one's own hubs are lost, and delete the probes from end to end | Hubs that reach their leaves but not each other would cut the cluster apart. The manual promises otherwise, and the audit tests it |
| Hubs say "unreachable", as routers do | Each hop takes 0.3 s to find a loss and 0.6 s with its spare, so two faults on one way outlast a gateway's 0.9 s. And a starved hub looks lost too |
| Time limits that follow the echoes' round trip | The first echo comes too late: at 1 s, a node has made 270 dials by then |

So the detector of paths stays, against the first plan.

## Measured
`bench/many_nodes.py`: 69 machines of nine nodes as loopback addresses on 20 cores, with TLS and data in memory files. The host was shared, and stole up to a fifth of the time. Single runs; every history was clean.

| Build | Ready after | Dials | Links opened, both ends | Messages | The nodes' CPU |
| --- | --- | --- | --- | --- | --- |
| `49f1eb60` | 54.7 s | 284,666 | 116,175 | 35.6 million | 1,030 s |
| Rules 1, 2 and 4, and a budget of 64 links | 10.1 s; 9.9 s | 34,740; 37,368 | 22,476; 20,982 | 1.05 million | 118 s |
| With rule 5, and the hold after a late answer | 9.4 s; 9.6 s | 30,465; 31,687 | 20,388; 20,096 | 1.05 million | 104 s; 109 s |
| With rules 3 and 6 as they are | 10.8 s | 34,849 | 18,764 | 1.10 million | 130 s |
| Hubs too back off from those that refuse | 9.4 s; 9.9 s; 9.4 s | 25,132; 24,206; 24,462 | About 18,300 | 1.07 million | About 110 s |

No packet went around the hubs in any start but the first, so rules 1 and 2 made most of that gain. The budget shows when a zone of 207 nodes is stopped, and started again 2 s later, at 2,000 requests a second:

| Build | The worst second's p99, ms | Packets that went around the hubs | p99 over 60 s: view, add, stock read, checkout |
| --- | --- | --- | --- |
| `49f1eb60`, with all zones on all cores | 362 | Not counted apart from the start's 113,695 | Not run for so long |
| A budget of 64, likewise | 283 | 8,606 | |
| That, with six cores for each zone | 65 | 20,818 | |
| With the hold after a late answer | 114 | 19,413 | |
| With rules 3 and 6 as they are | 52 | 2,723 | Spoilt: the rig ran `status` on the generator's core |
| The last build | 37; 57 | 1,687; 484 | **4, 7, 5, 75; 3, 7, 5, 92** |
| The same, with the zone killed and not drained | 91 | 896 | **3, 8, 5, 67** |

**So the row passes over its 60 s, but not in each second.** The zone's six cores are full for about 3 s, since each of its 207 processes needs about 0.1 s to start. No attempt failed, but for 13 at the kill.

A replica that was killed among the 621 was ready again in 0.11 to 0.15 s, ten times. An earlier run had found 1.2 s among 648. That may have been the old script, which spent half a second on each node of the machine in turn.

The audit's run `hubs` had no wrong answer in 174,908 attempts. It had 55 findings of time, on a host so busy that the recorder itself stalled for up to 7 s, and for 0.9 s or more at each finding. The run `cells` held, with no finding in 96,879 attempts. Both clusters are too small to have a budget.

## Paths that lose only long packets
`status --ready` passed beside such a path, since its roll call had only short messages. An operator's roll call now pads each question, and each answer, to 1,600 bytes or more: 10,000 among up to 52 nodes, which is over a jumbo frame.
[Bug 270](bugs/270-unavailable-for-want-of-room.md#a-path-that-loses-only-long-packets) has what a workflow does there.

Plain `status` still passes beside an idle link that is cut. To notice that, idle nodes would have to talk to everybody, and that is what `--ready` does on demand.

## Wrong guesses
- **"A burst of 64 links is harmless."** Each of 92 replicas that restarted together used it, or had lost both of its hubs, which were starting beside it. That was 8,000 handshakes on the very cores that were short.
- **"When both of its own hubs are silent, a leaf may dial everybody."** That is the usual state of a starved machine.
- **"The generator can share two cores with the follower of the routing map."** The follower took one whole, and the p99 was 26 ms with no fault.
