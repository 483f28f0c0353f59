# The store: `lsm-tree` without its front half

**The problem.** State must not need to fit in memory, and the store must stay off the reply path. The design had
measured fjall stalling for up to 470 ms. But a node already has a log and a cache, and hands over one sorted
checkpoint now and then, so a journal and a memtable would only write everything twice.

**What we use.** `lsm-tree`, the crate under fjall. A checkpoint is written straight out as tables and added by one
change of the manifest. Its position is its entries' sequence number, so the two are atomic for free. Reading the
crate's source changed three things:
- It holds the lock that readers need while it syncs its manifest, four times for each change. So the node reads
  through its own copy of the list of tables. That takes undocumented items, and the version is pinned.
- Its bulk ingestion does not keep filters in memory. The path that flushes a memtable does, and takes any iterator.
- It writes a checksum of its manifest and never reads it. We check it. A test flips a bit, and cuts the file, at every
  offset of a small store, and accepts an error or the right answer.

**Against RocksDB** (`experiments/store` in `a5007f7`). 30 checkpoints of 400,000 entries back to back, a fifth of them
old keys: 9.6 million keys of 24 bytes with 176-byte values. One thread reads, and one syncs a log. Both were limited to
200 MB/s, uncompressed, with 10-bit filters. Single runs on a shared machine, so the tails are rough.

| | `lsm-tree`, leveled | RocksDB, leveled | RocksDB, universal |
| --- | --- | --- | --- |
| CPU for a put, compaction included | 3.2 µs | 3.6 µs | 1.4 µs |
| bytes written for a put | 2,515 | 2,361 | 1,382 |
| a get that hits / misses | 6.4 / 1.1 µs | 7.8 / 1.3 µs | 9.1 / 2.3 µs |
| 20 gets during all this: p99 / worst | 0.3 / 16 ms | 3.8 / 48 ms | 4.3 / 47 ms |
| disk for a key | 228 B | 215 B | 235 B |
| reopening | 14 ms | 75 ms | 16 ms |

RocksDB also took 105 s to build on 14 cores, and needs libclang; a whole service with `lsm-tree` builds in 46 s on 8.
So `lsm-tree` stays. What we give up is tiered compaction, which suits hashed keys and halves the cost of writing. The
crate has none, and a strategy cannot be written outside it.

**The log's syncs suffer more than reads do.** A table reaches the disk all at once when it is synced, and the log waits
behind it: p99 7 ms in the run above. Limiting the rate does not help, since that only paces writes to the page cache.
`disk/throttle.rs` therefore starts writeback after every megabyte.
In two alternating pairs of runs, a sync's p99 went from 7.3 and 7.2 ms to 3.4 and 4.5, and its p99.9 from 28 and 21 ms
to 9.8 and 8.7. The worst stayed near 30 ms. (Of two earlier pairs, on a swamped machine, one went the other way.)

**Damage** ([what counts](disk-trouble.md)) found while the node runs removes the folder's identity and restarts the process in place. It sets the data
aside and catches up. Tried by overwriting the tables of a live replica with 100,000 carts: it served again after 1 s.

## Forty million carts on one disk
Five minutes at 250,000/s, with all nine nodes on one virtual disk ([results](../bench/results/peak-40m-xeon.json)). The first
run missed, with a p99 of 436 ms, and showed two things that no short run had.

**Deleting is slow.** Every two or three seconds the p99 went from 8 ms to 20. The disk's own counters, read every 50 ms, had
the answer: a compaction ends by deleting half a gigabyte, the file system passes that on as discards, and flushes fall to a
third for 200 ms. We had guessed at the sync of each finished table. `disk/reaper.rs` now holds dead tables open, and shortens
them a megabyte at a time. In the second run the p99 was under 11 ms in all but seven of the 210 seconds after the warm-up.

**Cold pages stop the node.** After four minutes the first run fell up to a second behind. This machine evicts pages that lie
idle, however much memory is free, so by then a visit to a stored cart was often a real read, and the node's thread made those
one at a time. Any service whose data outgrows its memory would meet the same.

| Option | |
| --- | --- |
| Make every step that reads the store asynchronous | Every protocol gains a waiting state, for a case that is usually a memory access |
| Read a packet's keys side by side, and wait | A packet has about two cold keys, and the node still stops |
| **Hand the message back** (`disk/fetch.rs`) | Another thread reads the key, only to warm it, and the message arrives again. The protocols already allow for delay, so none changed |

It is on only while one read in 32 is slow, since a thread costs more than a read from memory. The simulator's store is slow
for a quarter of the time. In the second run the worst second was 190 ms, not 958, but the last 90 s still had enough bad
ones for a **miss** (p99 47 ms). It also had 14 cores, not 12. Our reading is that three replicas' cold reads and nine logs are
then too much for the one disk; we did not confirm it.

Both runs also took 9 s of their warm-up to get over the start, straight after a fill at full speed. We did not find out why.
