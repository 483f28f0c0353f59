# Images: a node's data at one position, taken while it runs

Moving a replica, [recutting shards](resharding.md) and a backup all begin with a copy of a running node's data. Copying its folder
does not work: compaction deletes tables meanwhile, and the log writes over its old segments. And a copy that has an anchor
[can vote as the node itself](bugs/337-machine-from-a-snapshot.md). The code is in [disk/image](../crates/runtime/disk/src/image/mod.rs). No command uses it yet.

## The rules
1. **An image is the tables of one checkpoint and the log after it, up to a stated position.** That position is durable at the node before anything is copied.
2. **Its files never change, and no two have one name.** The manifest gives each one's length and checksum, the format, the node's identity, its partitions
   and its replica index. So "send what the receiver lacks" covers both new tables and the log's tail.
3. **An image has no anchor, and nothing that reads one writes an anchor.** A folder is installed only beside a blank one. Its node then waits, and catches up in a new incarnation.
4. **A folder with the file `image` is no node's.** That file is the first thing written to an empty folder, and deleting it is the last step of an installation.
5. **An image never outranks the node.** A failure to write it fails only the request. It is deleted when space is low, and at the next start.
6. **An heir shares no table with its sources,** and has nothing of theirs that is not keyed by partition.

| Call | Does |
| --- | --- |
| `Disk::pin(position)` | Links the tables, and copies the log. The image lasts until the `Pinned` is dropped. |
| `Disk::extend(&base, position)` | Pins another with the same files and a tail. It waits for no checkpoint. |
| `Receiver::receive(manifest, fetch)` | Fetches what its folder lacks, from any reader. The folder keeps its last whole image until the next is whole. |
| `Receiver::install(anchor)` | Makes that folder the node's, and copies no data. |
| `Image::verify`, `Image::replay` | Check every file; give the batches. |
| `Heir::begin`, `advance`, `finish` | Copy some partitions of one or more images; apply later images; add the caller's own entries and its translation of each source's log. |

## The attack on paper
| Attack | What stops it |
| --- | --- |
| A checkpoint beyond the position lands before the tables are taken. | The request goes through the checkpoints' thread, in order. |
| Compaction deletes a table before it is linked, or changes the manifest as it is read. | The tables are held from that turn on, and the manifest is read inside the store's gate. |
| The thread that frees dead tables shortens one that an image has. | It shortens only files that have no name. |
| The log reuses a segment during the copy. | A *lease* keeps it. If that has lapsed, a record's checksum fails, and so does the request. |
| Whoever holds an image hangs, and the disk fills. | A lease lapses after 64 segments, which is 1 GiB, and low space deletes every image. |
| The image has a batch that a power cut then takes from the node. | The log's thread syncs before it passes the request on. |
| A cached page of the log is stale, or makes a direct write wait. | The copy reads around the page cache. |
| A table rotted before it was pinned, and the image's sum covers the rot. | The sum is the one from when the table was written. If that was lost, every block is checked first. |
| A transfer is cut, repeated or endless, or a file rots at the receiver. | Each file is checked before it gets its name. A new process reads every file before it relies on it. |
| A manifest names a file outside its folder. | Names are numbers. |
| A receiver is pointed at a data folder, or at another node's image. | It refuses both, and changes nothing. |
| Someone runs `prepare` on half an image, and starts a node there. | Rule 4. |
| The replica once lived on this machine, and its old anchor is still there. | An anchor that is *earlier* than the data vouches for it, and its origin is right. So an installation refuses any that is not blank. |
| The source's anchor is copied in afterwards. | It is a copy, and counts as blank. If `prepare --moved` adopts it, it still names no segment of the image's log, which has new salts. |
| A key is deleted between two images, and compaction drops the tombstone. | The heir compares the tables that left with those that came. A value that has left with nothing in its place was deleted. |
| The source is rolled back or restarted between two images. | Each names its process, and an heir follows only one. |
| An heir is given the wrong sources, or too few. | Their partitions must tile its own, with its cluster, seed, program and replica index, and other node ids. |
| A moved replica forgets which address a bare secret is for. | The image has the file `pairings`, and an heir has their union. |

**What is open.** An operator who adopts, with `prepare --moved`, an anchor from at or before the image's checkpoint makes the node believe the image.
Only witnesses expose that, as with any copy that is wrongly adopted. A receiver replaces a later image with an earlier one if it is told to.

## Options
| Question | Rejected | Why |
| --- | --- | --- |
| Does an image outlive its process? | Yes, synced | It needs syncs beside the log's, and an owner who deletes it. A source that restarts has called its move off, and a backup needs only a majority. |
| How is the log copied? | Link its segments | The log writes over them. |
| | Copy them as they are | A tail would then change a file that has been sent, and the source's anchor would fit the copy. |
| How is a folder installed? | Copy or link from the image | A copy takes as long as the data, while the replica is stopped. A linked log would be written over. |
| How does an heir get later checkpoints? | Entries with a later sequence number | That was my first idea. It brings back every key whose tombstone was compacted away. |
| | Keep each checkpoint's tables until the heir has them | That is a second kind of lease, with no bound on its size. |
| How does an heir find its keys? | A list of spaces from the node | A space that was added later would be dropped in silence. It tries all 254 first bytes. |

## What it costs
`STORE_MIB=N TMPDIR=/dev/shm cargo test -p becalm-server --lib image::measure -- --ignored --nocapture`. These are single runs of the development build, in memory, at the lowest priority
on a machine with a load of 70 on 32 cores. So they show growth and CPU time, and not a disk's speed. Values have 500 bytes. Each cell has milliseconds, and the rise of the process's peak memory in MiB.

| Store | 64 MiB | 512 MiB | 4 GiB |
| --- | --- | --- | --- |
| Files; bytes of manifest | 7; 2,452 | 36; 7,992 | 261; 50,954 |
| Pin, with 32 MiB of log | 54; 0.1 | 45; 0.4 | 51; 0.1 |
| Pin, with one batch of log | 2.1; 0.0 | 2.3; 0.5 | 4.9; 0.1 |
| Send it all | 149; 0.3 | 800; 0.4 | 4,495; 0.1 |
| Verify it | 50; 0.3 | 150; 0.3 | 1,665; 0.4 |
| Begin an heir of half | 162; 0.9 | 1,498; 2.5 | 10,548; 13.0 |
| Bytes to send after 4 MiB more | 4 MB | 416 MB | 1,066 MB |
| Advance the heir by that | 11; 0.2 | 929; 1.8 | 2,205; 0.0 |
| Extend by 1 MiB, send that, and install | 4.4; 0.1 | 6.3; 0.1 | 10.9; 0.0 |
| Finish the heir with that tail | 12; 2.9 | 8; 1.5 | 12; 0.0 |
| Start on the installed folder | 6; 0.0 | 23; 1.0 | 139; 24.9 |

- **An increment is as large as what compaction rewrote, and not as what changed.** I had expected about 4 MB in every column. In the two larger runs that checkpoint began a compaction,
  and keys are hashed, so that rewrites a whole level. So a move must not "copy images until little is left". It should pin once, and then only extend, for as long as the lease lasts.
  The price is a longer replay at the destination's start, which is not measured here.
- An heir's memory is that of its new store's filters and indexes, which stop at a quarter of its budget.

## Tests
`disk/image/tests.rs` and `heir_tests.rs` compare with a model, amid writes, checkpoints, compaction and reuse of segments. `disk/crashes/images.rs` cuts the power and kills
the process before every call of pinning, receiving, installing and writing an heir, and fails every call in turn. For that the harness now also follows `linkat`.
Ten bugs were planted, one at a time, and each was caught: six missing syncs, no commit before a pin, no lease, no trace of a dropped tombstone, and no clean-up.
The test of the lease's limit failed once, with a peak of 63 segments for 64. It counted them only after each checkpoint, in a race with their deletion. It now also counts after each batch, within the same bounds.

Once, by hand, the folders of three killed Quillmart replicas were pinned, sent and installed. An add was then acknowledged without the third machine. With only the installed copy and that machine running,
a read was refused. With all three the copy caught up, and the add was there. Two heirs of the cart replica had its 119,931 stored keys between them, each once.

## What is left
- **Nothing asks for an image.** There is no command and no transport. A caller in the driver must first hand over the batches that `SyncInterval` holds.
- **A move needs the anchor handed over:** staged at the destination under another name, and renamed on the source's logged decision. That decision must name this very staging, or a second installation of the same image could use it again.
- **A recut needs its pure function,** for `Heir::finish`: the `Meta` entries, the lists in each group's first partition, and the translation of records. An heir's anchor is not written either.
- **A backup needs the cut,** and must record whether each replica was caught up, which an image does not say. A receiver keeps one image, and after a restart reads all of it again.
- Sending has no limit on its rate but its reader's. What it does to the log's syncs on a real disk is not measured.
