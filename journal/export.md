# Exporting a state

Nothing could list a state's keys, so orders could not reach finance, and nobody could leave. [`becalm export`](../docs/operations/export.md) does that.

## The rule
**Each key is given as an ordinary read would give it at some moment of the export.** The command asks one replica for a page, by hash, and that replica gathers it from the shard in question.

- A lattice is listed by a majority. Only a replica that serves lists, only once its log is synced, and its listing counts only while no reply has named a later incarnation. Those are the rules of a read's quorum.
- A key whose bytes are the same in all those listings is taken as it is, since a read would end at once with them. Any other is read, and so repaired. A frozen key is always read, since it may be mute, and so is a large one, whose newest facts are not in its bytes.
- Counters and ordered values are listed by their group's leader, after a ReadIndex round.

| Attack | What stops it |
| --- | --- |
| Each of two replicas lacks what the other has. | The union of their keys is taken, and those that differ are read. |
| Their listings end at different hashes. | The step ends at the lesser. |
| A replica on a new disk, or one that has been replaced and wakes, lists nothing. | The first does not serve. Any majority with the second has a replica that names its successor. |
| A listing from before the export arrives late. | Each step has a nonce. |
| A replaced leader lists old counters. | ReadIndex. |
| The command is killed, or the power fails. | The saved position names only lines that are synced, and the rest is cut off. |
| It goes on against another state or cluster. | The saved position names both, and the seed. |
| One key is larger than the admin port's buffers. | A page is fetched in slices. If the replica has forgotten it meanwhile, it is begun again. |
| The command goes away, and reads stay in flight. | A replica forgets a page after 10 s, and gathers at most 8. |

## Options
| Option | Verdict |
| --- | --- |
| Read [images](images.md) | An image lacks what its replica has missed, and its log means something only to a node. |
| The command compares the replicas' pages itself | It would need the layout and the rules of quorums, and could not name a key of over 64 KiB to have it read. Nor could scripted tests reach it. |
| Read every key | It is simpler, but each read puts its key in two caches, and drives out those in use. |
| Emit code that writes each state's JSON | The command has the program, and the reference interpreter already writes that JSON. It also keeps the work off the nodes. |

## What it costs
Quillmart ran on three pretended machines with TLS, 128 MiB for each node, and data in memory. Everything shared six cores at the lowest priority, on a machine with a load of 34 to 147 on 32 cores. The command was a development build.

| Carts | Output | Seconds, in two runs | The command's CPU seconds | Its peak memory | All nodes' CPU seconds for one export | Peak of the replica that gathered, before and after |
| --- | --- | --- | --- | --- | --- | --- |
| 100,001 | 29 MB | 2.0, 2.1 | 1.1, 1.0 | 23 MiB | 0.9 | 48 and 54 MiB |
| 800,002 | 235 MB | 14.9, 14.6 | 6.8, 6.7 | 23 MiB | 5.6 | 66 and 66 MiB |

At 3,000 requests a second for 15 s, in alternate runs, an add's p99 was 10.4, 4.9 and 5.6 ms alone, and 24.6, 5.5 and 9.5 ms beside exports that ran back to back. The limit is 20 ms, so one of those three missed it.
An earlier series, without the rest before each step and partly beside a compiler, gave 20.5 and 28.2 ms alone, and 104.4 and 18.3 ms beside exports. The noise is too great to say what the rest gains. No run broke a promise.

An export that was killed three times gave the same lines as one that was not. One whose replica was killed under load finished through another, with every line of an earlier export.
Two thousand lines of a last export, 500 of them sealed, agreed with what the gateway showed.

## Tests
`protocols/exports.rs` scripts the attacks on listing, and `cli/tests/examples/exporting.rs` runs every type, an outage, and Quillmart under load with a replica down. Seven bugs were planted, one at a time.
Six were caught, and the seventh, which listed frozen keys, got a test of its own.

## What is left
Ten million carts on a real disk and a quiet machine. Shards are read one after another, so the time grows with the whole cluster's data. The simulator does not export.
