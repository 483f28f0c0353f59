# What waits for the disk holds nothing

## The problem
A cluster that started at its full rate was overloaded for seconds. Once one read in 32 was slow, every key that the cache lacked went to a reading thread, even a new one.
Its request kept its credit, was hedged after 4 ms and resent after 100, so requests for cached keys queued behind it. Each copy was read again, and then once more by the node.
Until the store was found slow, and past 4 MiB of waiting messages, the node's loop read the disk itself.

## The rule
1. Before a group of 32 messages or rows is handled, all the keys that it will read and the cache lacks are *probed*: the filters first, and then the page cache, with `RWF_NOWAIT`.
   What that finds is cached. The rest is *cold*.
2. A message that needs a cold key is kept with its header, and handled again once that key has been fetched. To the protocols that is a delay on the network.
3. Messages share the fetch of a key, and the thread returns the value. They may take 4 MiB, and then more are dropped. Once a key has waited for 200 ms, the newest goes first.
4. The caller is told `Fetching`. A read or a check then asks the other replicas at once. When only disks keep a majority from answering, the caller gives back its credits, and resends after 400 ms.
5. A peer's message that will scan buckets, for a repair or a pull, waits in the same way if the first or the last page of any scan is cold. A thread makes the scan first.

This replaces the timing of every read, `Store::is_slow`, and the loop's own reads when many messages wait.

## Attacks on it
| Attack | Answer |
| --- | --- |
| The key is changed, written by a checkpoint and evicted while its fetch is under way | A key cannot change without entering the cache, and that marks its fetch as outdated. So does being there already when the fetch begins |
| The store lacks the key, but has its tombstone | The tombstone is probed too, and fetched if it is cold. Reservations and verdicts are probed beside the key |
| A message with two keys loses the first to eviction while it waits for the second, for ever | In its third round it reads for itself. The system has the pages by then |
| Many heavy values are fetched at once | A value over 64 KiB, or in parts, is read only to warm its pages. The node gets it if it has room |
| A replica that is catching up says `Fetching`, and will never answer | Only one that serves says it |
| A compaction waits for the lock on the list of tables, which a thread holds while it waits for the disk, and the loop queues behind that | That could happen before. Threads now copy the list's pointer and let go |
| The host loses a fetch | It must not: the key would stay cold for good. The simulator did, when a machine resumed from an image, and its replicas then failed to converge |

## Wrong guesses
- **That `Waiting` would do,** as at a frozen key. A watch takes it for a promise, a `once` for a sign that it may have begun, and a workflow for a try in vain, after which it may say `unavailable`.
- **That `RWF_NOWAIT` only looks.** A miss makes the system begin the read, in the caller's thread, which waits if the device's queue is full. So no page is tried while 32 misses are outstanding.
  Counting all fetches for that was rejected on paper: on a machine that is short of cores, warm keys would go to the threads, and keep the count high themselves.
- **That reading ahead would hurt.** This machine reads up to 8 MiB ahead once neighbouring pages are cached, so point reads were given descriptors with `POSIX_FADV_RANDOM`.
  The last two rows below show the result: the disk stayed busy for the whole run, where reading ahead had warmed it in two seconds. It was reverted. It was not tried with more data than the page cache holds.

## What it gave
These are cold starts of the standard traffic, with 2 million carts, 256 MiB a node, and the tables dropped from the page cache. Builds shared the host and its disk, and runs of one build differ as much as the builds do.

| Build | Rate | Refused | p99 of each of the first seconds, ms | The loop was waiting for the disk |
| --- | --- | --- | --- | --- |
| Before, just after the nodes started | 50,000 | 3,254 | 1,049, 1,917, 29, 12, 12 | |
| This rule, likewise | 50,000 | 40,053 | 2,933, 1,933, 557, 28, 25 | |
| Before, 4 s after the nodes started | 50,000 | 0 | 153, 18, 14, 12, 12 | 59 samples of 4,464 |
| This rule, likewise | 50,000 | 0 | 40, 20, 14, 13, 13 | 0 of 4,365 |
| With [the new cache](cache.md) | 60,000 | 0 | 118, 664, 15, 13, 11 | 8 of 4,491 |
| And with no reading ahead | 60,000 | 6 | 541, 82, 25, 46, 55 | 6 of 4,302 |

So the loop waits less, and the scripted tests show that cached keys no longer queue. **These runs do not show a shorter overload.** The stall in the second was not traced.

## Not done
- Rules, sweeps, snapshots, and what a workflow reads beyond its answer and its counters, still read the store in the loop.
- A file system that refuses `RWF_NOWAIT` has every stored key read by a thread. That is correct, and costs more.
- A table for whose filter there is no memory makes every key cold that it could have, new ones too.
