# Workflows that wait leave memory

**The problem.** A shard had room for 60,000 workflows or 20 MiB of their journals, and refused new ones beyond that. So 300
checkouts of full carts, each with a card that the provider never settled, stopped every checkout for good. And 340 requests
waiting at a threshold kept out the one request that would have woken them.

| Option | Why not |
| --- | --- |
| A share of the room for each `once` | The stuck checkouts and the honest ones come through the same `once`. |
| Keep a short entry in memory for each waiting workflow, and its journal in the store | The entries are in every checkpoint and snapshot, so there must still be a limit, and an attacker can still reach it. |
| **Keep nothing in memory for each** | Chosen. |

## What a waiting workflow had in memory
It was more than its journal, and each part needed a place.

| | Now |
| --- | --- |
| Its journal, on three replicas | A stored key, written through the log like any other. |
| Its name, for a client that asks again | The key of its answer says "on the shelf". |
| The lock on a key that it has frozen | A stored key, looked at only while the shelf has something on it. |
| Its timer | None. A sweep visits each in turn, by densely numbered slots. |
| Its number in the list of live workflows, sent to every counter each second | Watermarks now count *tickets*, one for each take or fold, and list only those of workflows in memory. |
| Its markers at each counter | A hold that falls behind the watermark moves to the counter's store. |

Numbering tickets, and not workflows, is what lets a workflow come back: its next take gets a new number, which no watermark
has passed.

## Policy
A workflow goes to the shelf after 30 s without progress, or as soon as it waits if memory is three quarters full. A call
that is in flight does not keep it in memory: the response finds it on the shelf. A visit that comes to nothing writes
nothing, so a shard with stuck calls and no traffic logs only its clock.

The sweep takes at most 1,600 workflows or 13 MB a second, with at most 1,024 back in memory at once. So a provider that is
down is not flooded, and 100,000 calls take a minute or two to drain when it is back. A client that asks again does not wait
for the sweep.

A shard can still be full: of workflows that are writing to a shard that is down. They are bounded as before, and `status`
says so.

## Under load
`bench/siege.py stuck` leaves 100,000 checkouts of one item stuck in one shard, beside 90,000 requests a second. The first run showed
that the sweep bounds only the retries of what is *on* the shelf. The tens of thousands still in memory were each tried every 2 s, and each
attempt holds a connection. They also stayed for 60 s and not 30, because they were looked at only once in 30 s, just too early.

So retries now have a budget. Each request of a client earns one, and all others share a window of one place for each 64 workflows
that fit in memory: 937 in 1 GiB. Shelving a call after a few failures would still have let through seven attempts for each, and a
window for every retry would have put an honest shopper's lost reply behind the stuck ones. Neither was built.

| Checkouts' p99, ms | while they arrive | while all are stuck | while they drain | the leader's peak, of 1,024 MiB |
| --- | --- | --- | --- | --- |
| before, with a second cluster on the machine | 2,654 | 123 | 103 | 1,605 |
| after, alone | 58 | 40 | 43 | 1,035 |

The second cluster by itself raised that p99 to 111 ms, so only the first and last columns show the change. The leader has 27 MiB before any
traffic, and about 600 under the standard traffic alone. It is **still 1% over its budget**. In both runs the leader was killed while all were stuck. The
backlog then drained in 133 s, each checkout had one key and one decision in the provider's ledger, every answer agreed with it, and the
stock was exact.

## A provider that hangs
`bench/siege.py silent` makes 10,000 calls that get no answer. While they arrived, over 1% of every kind of request went unanswered. We
blamed a second cluster on the machine, but it happened again without one. Files, the kernel's memory, the provider and the generator's lag
were all well within their limits.

The cause was ports. About 8,600 calls were open, and each that timed out kept its port for another minute. Once half of the range was
taken, `bind` took 4 ms and not 7 µs, and the thread that makes calls spent 95% of its time in the kernel. Checkouts waited for it, and
filled the generator's 16,000 connections, so that other requests were never sent. Connections for calls now end with a reset.

Every run, each alone on its machine. The second and third are of the arrival only, with a preloaded library that timed `bind`.

| commit | unanswered while they arrive | checkouts' p99, ms | the leader's peak, MiB | the two later stages |
| --- | --- | --- | --- | --- |
| `d325f30` | 209,227 | none | 1,047 | pass |
| `d325f30` | 0 | 1,868 | 933 | |
| `d325f30`, with that library also setting a linger of zero | 0 | 40 | 833 | |
| `99142f3`, which has the fix | 1,283,170 | none | 691 | miss: 590,436 and 2,542 unanswered |

**The last run failed in another way, which is not explained.** The generator was itself over a second late at p99, against under 1 ms in
the first, and the gateways were nearly saturated. It may have been a slow machine, or a change between the two commits. 3,165 buyers got
503 and only 6,668 checkouts got stuck, so the check that the ledger has 10,000 keys failed. The generator found no violation in any run.
The standard traffic shows no such change: at 120,000 a second, three alternated runs of 12 s each took 46.0, 43.2 and 42.3 µs a request at
`d325f30`, and 43.2, 42.6 and 44.1 at `ca9cdd6`, and all passed.

Two more things are open. In the first run the killed leader reached 1,359 MiB of its 1,024 after its restart, as a follower; it opened
with 25,000 entries after its checkpoint, and in the last run, with 14,000, it stayed near 525 MiB. And first attempts are bounded only by
the number of open files, so 14,000 calls open at once would still use up half of the ports.

## Wrong guesses
- That a workflow could be put back whenever it was waiting. A read, or a round of the clocks, starts again at each visit,
  so with a round trip longer than a visit it never ended. The simulator found that within 50 seeds.
- That whatever was back from the shelf should count against the sweep's limit. A workflow whose client asks again stays for 30 s,
  so enough such clients stopped the sweep, and with it everyone else's retries. It showed in 3 of 15,000 seeds. The first fix
  changed a workflow behind the back of that count, and 79 of 30,000 seeds failed; an assertion now checks the count.
- That a limit on the *number* of attempts bounds their cost. An independent attack left 2,000 workflows waiting on one key of
  1 MB. They caused 11 elections in three minutes, and the leader grew to 1.2 GiB. There were three causes. Each read the whole
  key again whatever its size; they now share 16 MB a second. Emitted code kept the value that had fallen short through the
  wait. And each read held its first replica's megabyte while it waited for the second; see [weights](weights.md).

Thresholds are still polled, and not woken by the merge that reaches them.
