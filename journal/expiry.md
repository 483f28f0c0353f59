# Letting keys expire

Nothing was ever forgotten, so the disks gained about 93 bytes a request. This entry has the design that ended that,
and what [the model of the seal](../verify/models/seal.rs) says of it. [The last section](#what-is-left) says what is left.

## The options
A server that has wholly forgotten an id cannot tell its late duplicate from a new request.

| Option | Verdict |
| --- | --- |
| Delete the key | A late add revives it, and a late workflow pays again. |
| Tombstones with a grace period | The same, and a replica that is away for longer revives keys. |
| Generations | A duplicate joins the next generation, unless the client names its own. |
| A time of birth in the id | Sound, but it ends busy keys, and frees none of today's. |
| **A coordinated seal that keeps only a tombstone** | Chosen. It works for any id, and leaves about 20 bytes. |

## The rules
A key's last phase is *gone*, above sealed. Each name is a case of the model that fails without the rule.

1. A replica that has held one value for the whole duration *nominates* the key, with a digest of that value. The deciding group fences the key as a seal does
   (`expiry-without-fence`), and commits *gone* only if the sealed value has that digest (`expiry-ignores-digest`). A sealed key needs no fence.
2. Nobody is told 410 until a majority has the tombstone (`expiry-one-replica-tells`). A tombstone never lapses (`expiry-tombstone-lapses`), and catching up carries it (`expiry-disk-no-catch-up`).
3. A replica with a tombstone answers the write-back of a seal with *gone*, and never acknowledges it (`expiry-gone-acknowledges-seal`).
4. In a state that can expire, a repeated add to a sealed key gets 200 only on a majority's word (`expiry-one-replica-acknowledges`).

Rules 3 and 4 were not in the design on paper. Today one sealed replica is enough for that 200, since a sealed value never changes. With expiry, a replica that missed the
tombstone would answer 200 to a client that had already been told 410. So adding an expiry to a state must turn that shortcut off before any key can go.

## What the model checks, and leaves out
With the rules, no open key expires with an acknowledged fact that the nominating replica lacked, no request that begins after a 410 gets anything else, and no workflow seals a key that is gone.
The earlier promises hold too. That takes 3,459,059 states, and 57,205,963 with a bad disk. The cases without expiry have as many states as before.

There is one attempt at a seal or an expiry, and the late ones after it. Time is not modelled: a nomination stands for a value that has been idle for long enough. So the model
says nothing of clocks and stamps, nor of answers' expiry, reservations or erasure.

## The language
[The reference](../docs/language.md#expiry) has the rules. These were the choices.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A duration from a setting | `idle_days days`, where the setting is an `Int` whose range keeps the duration from a second to 100 years | A type `Duration`, or any expression: a new type in every stage, and a bad value found only when it is used. Ranges are already checked at the start. |
| A year | 366 days | 365, as `retry for` has: seven of those end up to two days before the calendar's, and nothing may go early. |
| Which clauses need a mark | Only `expires`, which acts because nothing came | A sealed key and an answer never change, so their expiry is a threshold. |
| A step that meets what is gone | A runtime error with the answer 410, so that no step needs an edit | An arm on every step: adding expiry would rewrite every request. |
| Where that error would leave a workflow to an operator | The checker demands an `expired` arm | The design asked for it only after a call. Since then, a hold after any lasting effect also stops a workflow, so it is needed there too. |
| What that arm may do | `let`, `if`, `commit`, `release` and an answer | Anything. Arms are in the fingerprint, and a step's id counts the like steps before it, so a `call` in a new arm would have changed the idempotency key of a later one. |

The last row was not in the design, which demanded the arm and also promised that adding expiry changes no id. Now the fingerprint leaves such arms out, and their steps are counted
apart. That is safe only because they use no state or service. An arm gives its workflow a new version, and a duration does not. A refund in such an arm has to wait for edits that may add steps.

A merge into several keys of which one is gone gets 500 `partly_done`, and not 410, since the others have its facts.

## Sure time
Each replica's count is now a record of its log and a part of its checkpoint. It is logged with a batch that is being written anyway once a second is unsaved, and by itself once a minute is.
A field of `Identity` would have broken the older formats, and that record also makes every reply wait for its sync.

We believed that the count could never be fast. With one fast clock and late packets [it could](bugs/480-sure-time-counts-late-packets.md), without bound, and two rules now stop that.
It can still count 3.5 s from before a wait began. We first added all of that to every wait, and 20 scripted tests failed, whose operator comes back a second after the quiet time.
So the quiet time allows for 0.5 s as before, and can be 3 s short of its five minutes in that one case. **An expiry must add the whole 3.5 s.**

## The runtime
| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What *gone* is on the wire | A seal with no payload and no facts. So the write-back to a majority, catching up and handing needed almost no change | A phase above sealed: every comparison of phases would have had a new case. |
| Where a tombstone is | Under the key's hash and 8 bytes of a keyed SHA-256, among the lattices. The cache shows it under the key's name, so only a key that the store lacks pays a second lookup | In the key's place: 45 bytes for a UUID in place of 17, and the name would stay. A space of its own: repair, catching up and recuts would each need a second pass. |
| Where a stamp is | Six bytes before the value, in the cache's item and in the store, outside every digest and message | An entry of its own, which doubles the entries. Stamps in every state, as the design had: a state with no lifetime now keeps its bytes, and the sweep stamps old keys when it gains one. |
| Stamps in the log | None. A record of the sure time precedes each second's first change | A stamp in each record needs a new variant of the commonest one. The saved count alone can be a minute old, so a replay would stamp too early. |
| The built-in workflow | No workflow: a lock, a fence, and one stored marker, which shares the group's next entry | A journalled workflow takes 4 KB of memory, and could be suspended, listed and cancelled. With no journal at all, a leader that dies after telling one replica leaves a key that the next one reopens, and the lone tombstone then erases acknowledged facts. |
| Sealed keys | Any one replica lets them go, and tells its peers | A nomination. There is no race to decide. |
| Finding what is due | A paced scan, from a random place. A round takes half of the shortest lifetime, and at most a day | An index by time: another write for each change. The scan's cost is that it steps over tombstones. |
| A group's clock | `elapsed`, which each leader continues less 3.5 s, and logs from once a second to once a minute | Each replica's own stamps: a snapshot would lose the ages. |
| Ages across a merge of shards | The least of the sources' counts. The sweep stamps again whatever is then in the future | An offset for each run of partitions, as the design had: it needs a table that grows, and only makes expiry less late. |

Reading the lock's code showed one more rule. Workflows that wait behind a fence share what it finds, because *sealed* was permanent. But that fence may be older than the waiter's request, and the key may have gone in between.
So in a group that has had a lifetime, a waiter takes that news only from a second fence.

`caller/overlaps.rs` needed no change: a key that is gone never gives a count again.

Quillmart's lifetimes added about 2 allocations to a checkout's 310, by its markers. Encoding each stored name in place then took the total to 297.6.

## Tests
`becalm sim --expire` makes each lifetime 3 s, and plays the requests four times, about a lifetime apart. It adds wrong clocks, and replicas that are away for longer than that. At the end nothing that expires may be left in any store.
It catches six of eight planted bugs within 160 seeds. The other two need a leader that dies when exactly one replica has the tombstone, so `protocols/expiry.rs` scripts them. Every other program of `becalm fuzz` has lifetimes.

The only failures so far were the simulator's own. Its copy of an heir missed the head of a long value behind a stamp. The oracle took a waiting workflow for stuck when its key expired during the last reads, and its check of rules expected a last value of every key.

`bench/expiry.py` ran for 600 s at 20,000 requests a second, with lifetimes of 30 s, one replica of each role away for 200 s, and 128 MiB for each node. The machine was so overloaded by other work that requests stalled for seconds.

| Measure | Result |
| --- | --- |
| Disk growth in the second half | 8.1 bytes a request. That is a line through a sawtooth: compaction moves each node's disk by 80 MiB, and the tombstones alone should come to about 10 |
| Memory growth in the second half | -9% |
| Replay of the first 10 s, after a restart of every node | 228,435 writes, with no difference from the expected answers, and the same digests |
| Violations | 16: three charges that no order accounted for, and 13 items that were short |

Each of those three checkouts got 504 in a stall, and its client gave up after four tries. The generator asked again only at the end, 260 s later, when both the answer and the order had expired. So the run had no evidence of their outcome.
With `--lifetime`, clients now go on until they have an answer. The checker is unchanged.

A second run with those clients had no violation, 0.8% less memory at its end, and no difference in a replay of 227,249 writes. Its disks grew by 17.2 bytes a request.
So runs this short put the growth between 8 and 18 bytes, and do not show that it is under the target of 9.

## The soak at its full length
Two runs of 40 minutes went side by side, with lifetimes of 3 minutes, one replica of each role away for 13, 128 MiB for each node, and data in `/dev/shm`. Other work kept the machine's load between 60 and 380 on 32 cores, so neither kept the latency limits.
Stored carts would expire before their visits, so the soak makes a new cart for every visit, where the standard traffic does for three in five. `--returning` restores that share. We added it after counting had shown that the first could not meet the target.

| | Every cart new, 10,000/s | `--returning`, 20,000/s |
| --- | --- | --- |
| Attempts checked; violations | 28.2 million; 0 | 75.8 million; 0 |
| Writes of the first 10 s replayed; differences | 112,626; 0 | 470,035; 0 |
| Disk growth in the second half, in bytes a request (target 9) | **29.3** | 8.6 |
| The same for tombstones and markers alone, from their counts | **10.3** | 7.6 |
| Memory growth in the second half | **11%** | **13%** |
| Views' p99 | 1.9 s | No answer: it was overloaded, and so confirmed a fifth fewer checkouts |

So the target is missed on the first traffic. The second's pass is no better than the fit's noise, since the sum of the disks swings by 200 MiB with compaction. The stock nodes, where nothing expires, gave 4.3 of the 29.3.
We do not know why memory grew. Each role's nodes averaged under 100 MiB.

Apart from what their last checkpoints had yet to delete, the stores of carts and answers then had only three things. A cart leaves 22.3 bytes on each replica, and an answer and a seal 24.3 each.
No deduplication record was left. About 30 markers of condemned keys were, probably from leaders that were lost just after telling the replicas.

| Way to make those smaller | Verdict |
| --- | --- |
| LZ4 for the store's blocks | Measured on such stores: 19.2 and 20.7 bytes, so about 8.9 a request. Every read of the store would pay for it, and years of data would compress worse. |
| No sequence number for a tombstone | About 0.6 bytes a request, but a recut finds what has changed by those numbers. |
| One marker for a seal and its answer | About 1.6, for a second way to find an answer. |
| Dropping a seal's marker when its key goes | About 2, but a forced recovery could then let a cart be paid for twice. |
| Many tombstones in one entry | Half, but each new key would read the disk, since no filter would know them. |

None is built. Looking did find that [deletions could wait for ever](bugs/790-expired-data-keeps-its-space.md) to free their space.

## What the soak's bytes are
A third run of 40 minutes had the first one's traffic, and two shards for each role. It had no violation in 27.7 million attempts, and no difference in a replay of 113,440 writes. Memory grew by 3.9%.
On a busy machine, it missed three limits of latency by about a tenth. The line through its second half gave **23.5** bytes a request: 19.2 for the stores, and 4.3 for the rest, which is the logs.

We copied all 18 stores three times, and merged each copy's tables.

| MB | Minute 20 | Minute 30 | Minute 40 |
| --- | --- | --- | --- |
| The stores | 784 | 714 | 1,052 |
| The same, merged | 438 | 506 | 558 |
| So, old values and deletions | 346 | 208 | 494 |

| Part | Bytes a request | Does it end? |
| --- | --- | --- |
| 3.10 million tombstones of carts | 5.6 | No |
| 2.22 million markers of answers and seals | 4.2 | No |
| The identities of restocks, which have no lifetime | 0.2 | No |
| Old values and deletions | 9.3 | They swing with compaction, by more than twice what 20 minutes add for good. So this is mostly where the swings fell. |
| Log files, which are kept to be used again | 4.3 | Yes. A log keeps at most 16 spare files, and at this rate is slow to reach its full size. |

**So 9.9 bytes a request stay, and the target of 9 is missed.** This traffic leaves 0.443 entries a request over three replicas, at 22 bytes each, and the target allows 19.9.
An entry's 96 bits of hash and digest would come to 5.3 bytes a request. The rest is its tags, its value, the store's lengths and sequence number, and its filter.
Only [the ways above](#the-soak-at-its-full-length) would trim that, and each costs every read or a guarantee, or changes a released format. We changed nothing.

## What expiry costs
`sim-tests/tests/allocations/expiry.rs` counts what lifetimes add to Quillmart on ten nodes. It leaves out HTTP, and the store with its sweeps and compaction.

| Added, in percent | Messages | Bytes sent | Bytes logged | Allocations |
| --- | --- | --- | --- | --- |
| Nothing is due | 0.0 | -0.2 | -0.6 | 0.0 |
| Every key goes, with the standard traffic's 17 requests for each new cart | 5.1 | 6.7 | 7.3 | 5.5 |
| Every key goes, and every visit makes one | 11.4 | 14.3 | 14.2 | 10.4 |

We also ran the three programs side by side on real processes. All were starved of CPU, so those figures say nothing.

## What is left
1. The passing rates with and without expiry, for which `bench/compare.py` has `--program`; their CPU on a quiet machine, which `bench/expiry_cost.py` compares; and the soak on a quiet machine with real disks.
2. The names in an operator's bars outlive their answers, unless their key is [erased](erasure.md).
3. Tombstones stay for good. Keys with a date of birth could free them.
