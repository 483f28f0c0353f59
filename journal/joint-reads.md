# Two reads in one message

## The problem
A stock read's p99 was the first to pass its limit [in nearly every run](rates-of-0.6.0.md). It reads a price from a majority, and only then the units from a leader, by way of a follower.
That is five hops and seven messages, and the gateway, whose iterations are the longest, has to turn it round in the middle. Through a coordinator it is seven hops.

The order matters. Once the first read is over, every later read shows its facts, and the second read comes after that. So there must be a moment at which a majority has the facts that are shown, and the second outcome must be no older.

## Options
| Option | Hops, messages | |
| --- | --- | --- |
| Send both at once | 3, 7 | Unsound. A restock and then a new price can both fall between the two, and the client sees the price without the units |
| The same, and keep the second only if both replicas say that the lattice's key has not changed since a log position that the gateway had heard of before it sent | 3, 7 | Sound, and for any two keys. But it saves no message, a task would have two operations in flight, and a gateway that uses a coordinator does not hear the other replicas' positions |
| One message through a follower, which says what facts it has. The leader answers if it has the same | 3, 3 | Unsound, as below |
| **The same, if the leader had those facts before the follower spoke** | **3, 3** | Built, as the pass `joint-reads` |
| Leaders' reads as rows | 5, 7 | It shortens nothing. A gateway has under two of them in an iteration |

**Why equal facts are not enough.** A new price is at the follower alone, which passes the read on. The leader is then deposed, and does not know. Its successor takes a restock, and a client that has seen that reads the old price from the other two replicas.
Only now does the new price reach the old leader, and then the read. It would give the new price and the old units, though the new price had not been shown before the restock.

## The rule
1. The gateway sends the read to the nearest healthy follower, under a credit of the leader's window. It does so only if neither read would have to queue.
2. The follower gives its *testimony*: its term, a digest of its facts, and the leader's era and durable log position as far as it has heard. That leaves once those facts are durable.
3. The leader must have the same facts, in that era. **If it has logged no change to the key since that position,** both had the facts at the moment of the testimony, when the follower was still in its term. It answers at once.
4. If it has, the first read ends now, and the second waits for a ReadIndex round. That is five hops, as before.
5. Anything else is *declined*, and so is a read that would have to be sent again. The gateway then makes the two reads in turn.
6. The flow is given the second outcome only if its next operation is that very read. So the pass is only a hint.

`Disk` already knew where each hash of a key was last logged, [for reads that wait for no sync](reads.md), and every node already remembered its peers' positions, to expose rollbacks. Nothing new is stored.

| Attack | What stops it |
| --- | --- |
| The leader was deposed before the read began | The follower has a later term, or the round fails |
| The follower shows facts that a power cut takes back | Its testimony waits for the sync |
| The follower testifies, goes back to an old disk, and pulls from the leader before that has the facts | The pull begins a new era at the leader |
| The leader has restarted, so its table of positions is empty | The position counts only under the same boot id, and a restart begins a new era too |
| The leader's machine is rolled back, and only this gateway knows better. Its packet did not go there | The gateway declines an answer whose header is behind what it has seen |
| A replica catches up, is unconfirmed or unvetted, or its shard is held | It declines |
| The key is frozen, sealed or gone, or another version lets it expire | The pass does not apply, and replicas check again |
| The item has no price, and there is no leader | The read is sent once. The ordinary one then needs no leader |
| A split, a merge or an election comes meanwhile | The read ends as declined |
| Two keys share a slot of the table of positions | That only costs a round |

## The simulator
Judged as they are traced, both steps end at the gateway in the same moment, which proves nothing of their order. So a replica traces its testimony, and the oracle ends the first read and begins the second *there*, or at the leader's look if that needed a round.
At first such a read's two steps overlapped, from the testimony to the look, so a leader that skipped its round would have passed. They now overlap only if the network has copied the read.
Its usual rules then demand that every read which begins after the testimony shows those facts, and that the count was true at some instant after it.

No promise was broken in 1,200 seeds of Quillmart with every pass on, or in 1,400 more with splits, cells, backups, one tier, fronts or expiry. The first 1,200 had 6,930 joint reads that answered both steps, 134 that needed a round, and 3,342 that their faults and cold keys declined.
A planted leader that ignores the digest is caught at seed 9. One that trusts new facts has a scripted test.
So have one that shows unsynced facts, and a gateway that believes a leader which has been rolled back.
Quillmart's first catch of `ReadShowsUnsynced` in ordinary reads was now at seed 18,405, of the 20,000 that are searched. [Another program has that search](test-changes.md#with-the-fixes-of-joint-reads).

## What it gained
These are single runs of 15 s on 8 cores, with 600,000 carts, on a virtual machine whose host was short of CPU at times. No history broke a promise.

| | Rate | Verdict | p99 of views, adds, stock reads, checkouts, ms | µs a request: all, and the second tier |
| --- | --- | --- | --- | --- |
| `65d851eb` | 180,000 | pass | 9.7, 14.2, 15.3, 56 | 35.3, 8.8 |
| With joint reads | 170,000 | pass | 8.1, 12.2, **9.5**, 58 | 39.1 in all |
| With joint reads, while the host took 8 s | 180,000 | miss | 55, 62, 57, 107 | 33.2, 8.0 |
| With joint reads | 190,000 | miss, in five slow seconds | 55, 61, 56, 100 | 34.9, 8.1 |

These next runs are of `c6c74955`, with the pass on and off in turn, at 170,000/s on 8 cores of a busy shared host. Each lasted 7 s after 2, with 250,000 carts. A sixth was cut short.

| `joint-reads` | Verdict | A stock read's median, p99, ms | An add's | µs a request: all, and the second tier |
| --- | --- | --- | --- | --- |
| On | pass | 5.2, 13.8 | 7.6, 14.5 | 38.2, 9.7 |
| Off | miss | 8.6, 25.0 | 7.5, 25.2 | 37.5, 9.6 |
| On | miss | 7.1, 22.0 | 11.0, 22.8 | 38.4, 9.4 |
| Off | miss | 9.3, 58.4 | 8.3, 63.5 | 37.9, 9.7 |
| On | pass | 5.1, 11.8 | 7.5, 13.8 | 36.7, 9.5 |

**A stock read's median falls from 1.13 times an add's to 0.67 times.** Its p99 falls by less, and these runs' p99s are mostly the host's. **No CPU is saved that these runs can show,** and no higher rate is claimed. How often real reads are declined was not measured.

At 40,000/s on 5 cores, nodes of the tier were in turn killed, paused, given an old disk and cut off. Of 1,269,428 attempts none broke a promise. Stock reads' p99 over that run was 897 ms.

**Giving a read up then took from the budget for repeats,** though it repeats nothing. In a scripted test, 256 of the 600 reads that a paused follower had were answered within 150 ms, and the rest kept the leader's credits. All 600 now are.
The reads that follow queue as any do, and that follower gets no joint read for a second, so this cannot feed an overload. The real run was not traced, and has not been repeated.

## What it costs
- A flow that turns away after its first read, as for an item with no price, waits for three hops and not two, and for 100 ms if the leader has just fallen silent.
- A read that is declined has lost two or three hops. That happens while a merge is at only one of the two replicas, when an ordinary read might need a repair too, and when either key has to come from the disk.
- It does nothing for workflows, five replicas, or reads of two different keys.

## Wrong guesses
- **That three messages in place of seven would save about 0.5 µs a request.** Four of the seven were rows, which cost little.
- **That a refusal could be an ordinary outcome.** A gateway takes any outcome to show that the shard has a majority, and sends writes that it could have refused. So a refusal is `NotLeader`. This was found by reading, and has a test.
- **That the long copies in a profile were moves of prefetch groups,** which take 2 to 4 KiB. They were plain copies of packets and log batches, which `rep movsb` makes slowly on this CPU.

## The rest of the second tier
This is `perf` on `65d851eb` at 170,000 requests a second, on 8 cores of a shared host, in µs a request. The run missed its limits.

| | Second tier | Of that, the kernel | Carts | Of that, the kernel |
| --- | --- | --- | --- | --- |
| Loops | 7.8 | 1.6 | 5.7 | 1.4 |
| Logs | 1.1 | 0.8 | 1.5 | 1.1 |
| Calls | 1.2 | 0.7 | | |

In the tier's loops copying takes 0.6, the allocator about 0.55, and the cache's prefetches and searches 0.3. No other function takes 0.15. In the carts' loops, those prefetches and searches take 0.8 and copying 0.4.

**A checkout's price reads were not made rows.** They are a third of its messages, but already travel in batches. The caller's functions that show in the profile come to about 0.15 µs, for prices, fences and takes together.
