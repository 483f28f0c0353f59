# Work that cost more than it was charged

Three small inputs made a node do far more than they seemed to ask for. Every figure here is from one run, on a machine that was busy with other work, and from before there were credits.

## The rules' backlog
A rule copies each post to its author's 10,000 followers, whose shard is down. After 1,000 posts each replica wanted 4.9 GiB of its 1, and again at each start. The limits were
1,024 passes in flight and 200,000 listed keys, and neither said how large a pass or a key's delta may be.

Both limits are gone. The rules are one holder in [the account of memory](flow-control.md#memory), and estimate their bytes.
- **Passes** begin only while those in flight take under half of the rules' allowance. Waiting is nearly free, since a key that waits is only its name and its delta.
- **The backlog** has the other half. Beyond that the node says that it is overloaded, and gateways refuse new writes.
- Other rules' writes, repairs and the replay of the log cannot be refused. So beyond the whole allowance a key that changes forgets its delta, and its rules later run on its whole value.
  That comes last because a run on a whole key may go over the rule's budget, where a run on a delta would not.
- **An iteration** runs rules until about one chunk of bytes has been read or derived, where it used to run up to 1,024 passes.

| With a supervisor that kills a node at 2 GiB | peak, MiB | kills | other writes to that shard | in the end |
| --- | --- | --- | --- | --- |
| before | 2,266 | 34 | most failed | not healthy after two minutes |
| after | 493 | 0 | none failed | every post delivered within 45 s |
| after, with all three replicas restarted on the backlog | 485 | 0 | none failed | healthy |

Still not bounded: one pass, which only the rule's own budget of 128 MiB limits; and the *names* of listed keys, if other shards' rules keep writing to new ones. And passes for a shard that is down
take all the room, so keys whose consequences go elsewhere wait behind them, as they did before.

## A short log that was slow to replay
Records of two facts each, under a key of 50,000, once took 17 s to replay from 2.2 MiB. [The index of large values](deltas.md) had already fixed that: 9,200 such records now take 0.3 s to a healthy shard.
A test now counts that none rewrites its key. A record that changes a key's phase does still rewrite the whole value, so it now counts towards the next checkpoint by a sixteenth of the value's size.
That ratio is an estimate, and was not measured.

## A declined checkout of a full cart
At 100 a second, each with 1,024 lines of distinct items, for each checkout:

| At each of three replicas | logged before, KB | after | CPU at the leader, ms | What is logged |
| --- | --- | --- | --- | --- |
| cart | 80 | 0.05 | 0.6 to 0.9 at each | The release logged the whole sealed value. It now logs only what the replica lacks |
| checkout | 99 | 99 | 4 to 5 | The journal: the sealed value (80 KB), the prices and the take |
| stock | 56 to 67 | the same | 3.5 to 4 | Each counter, when it is held and when it is released; the keys, in two deduplication records |

The disks wrote 2.3 MB and now write 1.5, which is three times what is logged. [The anchor](anchor.md) carries a copy of each small write, and a new segment of the log is filled with zeros first. The second ends once segments are reused.

We expected one slow function, and there is none. The largest share of the checkout leader's time in any function of ours or the program's is 3%. It sends 2,100 messages, to read each price from two replicas, and 514 KB:
198 KB of journal to its followers, and 240 KB of the sealed value back to the replicas that it came from. The stock leader's time is mostly cache misses on 1,024 counters. Such a checkout really is 300 times as large as a usual one,
and the remedy is to [charge its key for that](flow-control.md#credits).
