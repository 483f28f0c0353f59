# Backup and restore

There was no backup. Copying the folders of a running cluster a second apart, and forcing their recovery, sold the last unit twice.
[The manual](../docs/operations/backups.md) has the commands. The cut is in [node/cuts.rs](../crates/runtime/node/src/node/admin/cuts.rs), and the rest in [the crate `backup`](../crates/tools/backup/src/lib.rs).

## The rules
1. **Every packet carries its sender's latest cut.** A replica's *point* is the last batch that it has handed to its disk when it first hears of the cut, before it handles that packet.
   It pins an [image](images.md) there. A gateway only passes the cut on, and a hub never opens a packet.
2. **A batch that may depend on a cut has it too,** as do checkpoints and heirs. The cut causes no write by itself.
3. **One replica opens the cut, after a roll call, and closes it** once all that answered have heard of it, or a majority of every shard has and 50 ms have passed. It counts only if that took under 0.5 s.
4. **While a cut is open at a node, the node tells clients and services nothing.** It closes the cut by itself after 1 s.
5. **An image counts** if its process was heard in time, and its replica was caught up, not held, and not voting on a recut. A backup needs a majority of each shard, by the rules of a read's quorum,
   under one layout and one build.
6. **An image is kept only while somebody asks for it,** at least every 20 s.
7. **In a place, files are named by their checksums, and the manifest is written last and deleted first.** One command at a time changes a place, and it is of one cluster and one restore.
8. **A restore is a forced recovery of every shard.** Its folders have blank anchors. The name and the seed stay, and all else that admits a node is new: the keys, and an id that folders, links and maps must share.

Rule 8 gives [the hold](the-hold.md), and halts every call from before, with no new code in the nodes.

## The attack on paper
| Attack | What stops it |
| --- | --- |
| One shard's image has an order, and another's lacks its take. | The take's reply carried the cut, if the take came after that point. |
| The dependency passes through a gateway, a coordinator, or a replica that is not backed up. | Every node passes the cut on. |
| A client is answered from after the cut, and then writes through another gateway to a shard that has not heard. So does a service, with a webhook. | Rules 3 and 4: no answer leaves until every image that counts has its point. |
| A replica logs something from after the cut, crashes, and passes it on as if from before. | Rule 2. |
| A replica hears in time, crashes before it has logged anything, and takes a second, later point. | The opener names its boot id. |
| A packet that names the cut as open arrives after the close. | Its receiver was not heard, so its image does not count, and lapses. |
| A replica still has an image of an earlier cut with the same number. | The roll call has a nonce, and the number is above all that it showed. Two openers differ in the low bits. |
| The opener dies while the cut is open. | Clients wait for 1 s, and the command takes another cut. |
| A shard has no majority, and each attempt makes clients wait. | The roll call fails first. |
| A replica is down, or dies or runs out of space during the copy. | The other two hold all that was acknowledged. Without two, the command takes a new cut, and keeps what it has copied. |
| A replica that has been replaced wakes, and gives an image. | Any majority with it has an image that names its successor. |
| A recut commits during the cut. | A replica that has voted has no point, and points under other layouts do not count. |
| A recut or a move commits during the copy. | Its sources stop, as if they had died. |
| An edit goes out, and one image has data that the saved program cannot read. | All nodes must have one build and serve one version, before the cut and after it. |
| A backup is taken before a recovery has been reconciled, and its restore is reconciled only from the backup on. | A held replica has no point. |
| The command is killed. | Rules 6 and 7. |
| A table has rotted at its replica. | Its last piece is not written, and that replica is left out. |
| Old backups are dropped while a new one relies on their files. | The lock. A command that has not renewed it for 12 s neither deletes nor writes a manifest. |
| An old node, disk or agent meets the restored cluster. | Rule 8. |
| The machines restore different backups. | The id in the cluster file names the backup. |
| Some machines were prepared blank by mistake. | `restore finish` needs data on a majority of each shard. |
| The new machines' clocks are behind, so old calls look young. | No restored call is sent at all. |
| Something expires early. | Ages are counts of time that the data has surely seen, so they stand still. An image has the settings of the lifetimes, so a lower one still needs consent. |
| A drill finds the real provider's key in the environment. | A folder for `up` takes every secret anew. |

**What is open.**
- The order of two requests that only a client links rests on two clocks running within a factor of two of each other for half a second. Nothing else rests on a clock.
- What expired or was erased after the cut is back, like all else that a restore forgets.
- A deletion that is paused for 20 s, between its look at the lock and its request, can take a file from the next backup. `--verify` finds that.
- A file that rots in the place is shared by later backups, until it is verified and deleted.

## Options
| Question | Rejected | Why |
| --- | --- | --- |
| Clients carry no cut. | No wait at all, as first designed | That is no state that a power cut could have left: it can have a client's second write and not its first. No order of stamping avoids a wait, since the first gateway to stamp makes answers that the last has not heard of. |
| | The command tells every node, and then releases them | Clients would wait for thousands of TLS handshakes. The opener has links already. |
| Where is the cut decided? | In the map | A cluster needs no agents, and under Kubernetes has none. |
| Who carries the files? | Each machine's agent | The same, and every machine would need the place's credentials. The price is that all data passes through one machine, and each slice of 512 KiB through a node's thread. |
| How many replicas are copied? | Just a majority | It takes two thirds of the space. But one death would restart the backup, one rotten file would spoil it, and every restore would wait for a blank replica. |
| One change at a time? | A lock across backups, edits and recuts | A change that is stuck would stop all backups. Rule 5 excludes only the moments that matter. |
| A restore onto another number of machines | Building other shards from the images | It would be a second way to recut. The map places the same shards anywhere, and `scale` does the rest. |
| Is the seed in the backup? | No | A backup would be useless without a file from the machines that were lost. Its reader has all the data anyway. |
| Large files in S3 | Multipart uploads | A killed command leaves parts that no listing shows. |

## Wrong guesses
- **"A held cluster can be exported at once."** A key that a seal was holding cannot be read until its workflow has ended, so the first drill hung. It now answers the calls first.
- **"`resolve` and `cancel` will do."** Each lists every leader's workflows, and a restore halts every call that was in flight. Hence `reconcile calls`, `answers` and `abandon`.
- **"A folder for `up` can keep the cluster file's settings."** The first drill read the real key from the environment.
- Four more were found once the commands worked: [730](bugs/730-restore-in-the-middle-of-a-step.md), [731](bugs/731-no-quiet-time-without-calls.md), [732](bugs/732-abandoned-payer-looks-answered.md) and [733](bugs/733-restores-share-a-place.md).

## In the simulator
`becalm sim --back-up` opens cuts as requests begin, holds back the opener's packets, crashes replicas at their points, and loses images. When a cut is to be restored, all that a node does
after hearing of it is left out of the history. As it closes, every disk is replaced by its image or a blank one, and the run goes on. So the usual oracle judges the past and the restored future as one run of the single program.

| Planted bug | The first seed of Quillmart that finds it |
| --- | --- |
| `CutTellsClients`, `CutAtLastCheckpoint`, `GatewayDropsCut`, `BackupOfOneReplica` | 0, 4, 8, 83 |
| `CutIsNotLogged` | None of 400, since a probation outlasts a cut. `protocols/cuts.rs` scripts it. |

The only failures so far were the simulator's own. It first added a failed cut's traces to the history late, when they no longer fitted the nodes' state, and now begins such a run again.
And it cut a replica off for good while a restore had left a key in doubt, which by design waits for every replica, so it now deals that fault only to runs with no restore.
It restores nothing in the middle of a recut, and no service acts after the cut, so only the tests on real processes reconcile.

## What was measured
These are single runs of the steps of `bench/backup.py`, with the development build of the command, at 5,000 requests a second. Other work kept the machine at a load of 120 to 300 on 32 cores, and the backups were in memory files.
Each cell has seconds, and the command's peak memory in MiB.

| | 1 million carts, one shard | 10 million, one shard | 10 million, two shards |
| --- | --- | --- | --- |
| The disk's MiB/s, writing and reading | 818, 1,537 | | 287, 847 |
| A full backup | 9.8; 113, for 713 MiB | 109; 118, for 6,414 MiB | |
| An incremental one | 2.8; 98, for 121 MiB | 32; 87, for 1,051 MiB | |
| A full one with no throttle | 7.2; 118, with no load | | 54; 174, for 5,189 MiB |
| Writing a restore's folders | 1.5; 91 | | 6.2; 205 |
| From its start until all replicas are ready | 3.5 | | 117 |
| An export | 48; 56 | | 531; 72 |
| The largest node's MiB: before, and during the full backup | 155, 151 | 236, 250 | |
| An add's p99 in ms: with no command, and during the backups | 18 and 68; 34 and 24 | 31; 91, 41 and 75 | |

The second run ended before its export, since its program's file was changed under it. The third made up for that, with its backup and its restore beside its export.
No run broke a promise. The noise is too great to say whether a backup keeps the limits on latency, and the second column suggests that it costs some.

- **A healthy replica was left out in the third run,** most likely because it was starved for longer than the 50 ms of rule 3. It was restored blank, hence the 117 s.
- **An increment is far larger than what changed,** since each replica's log since its checkpoint is copied again, and so is all that compaction has rewritten.
- **With no throttle a backup ran at about 100 MiB/s,** an eighth of what the disk reads or less. Each slice takes two connections and waits for two turns of its node.

Once, by hand, a backup under checkout-heavy traffic was restored from three shards of `up` onto three machines with agents and TLS. Its 879 calls, 188 workflows and 1,077 keys were ended in 14 s, and 526 more calls after the resume.
A second such cluster was then merged into one shard, with all of its keys.

## What is left
- The limits on latency during a backup and an export, on a quiet machine.
- No restore has been tried under Kubernetes, and no S3 server but SeaweedFS, without TLS.
