# A saturated gateway

## The problem
Gateways take half of the CPU over HTTP/1.1. And just past the passing rate, the median add rises from 6 ms to between 14 and 24.

## Where the time goes
These are shares of one gateway's samples in `perf record`, over 3 s of the standard traffic. There were two gateways and six combined nodes, and other work kept the machine busy.

| | HTTP/1.1, 80,000/s, 8,000 connections each | HTTP/2, 120,000/s |
| --- | --- | --- |
| The kernel | 70%: `send` 51, `recv` 11, `epoll_wait` 3 | 24% |
| Our code and libc | 30% | 76%, of which HTTP and ordered maps 20 |
| The dearest function outside the kernel | 2.1%, the allocator | 4.3%, `memmove` |

Over half of `send` is the client's receiving, which loopback runs inside it. A request already takes one read and one write, and no `epoll_ctl`.
So over HTTP/1.1, halving our own code would make a gateway only 15% cheaper.

## What was made cheaper
| Change | By itself |
| --- | --- |
| Huffman codes of up to 8 bits come from a table | A path with a UUID takes 1,850 instructions, and not 3,300 |
| Streams that wait for the server are in a hash map, and not an ordered one | The ordered map had about 5% of the samples. `put` and `take` grew from 2.1% to 2.7% |
| The table of requests uses foldhash, and not SipHash | Not measured |
| A response's headers are encoded in place, and a literal's buffer begins with room | Not measured |

Together they took HTTP from 26% of the time outside the kernel to 23%, in one profile each, under different loads on the machine. No gain in the passing rate is claimed.

## The cliff
One gateway with three combined nodes shows it, at about 54,000/s. Two causes were reasoned from the code.
1. An iteration serves up to 256 requests, which over HTTP/1.1 take 4 ms. Each of an add's round trips waits for a whole iteration.
2. The queue keeps its order until its oldest request has waited 50 ms. A gateway with little to spare works off a short stall slowly, and all requests wait meanwhile.

Three settings ran side by side for 6 s, on 8 cores each, with at most 6,000 connections. The cores were rotated, and other work shared them. These are the median and p99 of adds in ms.

| Round | 256 turns, 50 ms | 256 turns, 10 ms | 64 turns, 10 ms |
| --- | --- | --- | --- |
| 1, with the gateways short of CPU | 2,015, no answer | 3,375, no answer | 2,015, no answer |
| 2 | 5.9, 63 | 6.0, 13 | 5.6, 12 |
| 3 | 5.6, 10 | 5.7, 10 | 5.5, 7.8 |
| 4 | 22.5, 1,991 | 17.8, 2,114 | 6.0, 130 |
| 5 | 5.8, 65 | 5.9, 72 | 5.6, 64 |

At 50,000/s, one after another on a busier machine, the first setting gave 6.3, 34 and 93, 2,294. The third gave 6.0, 17. With 64 turns and 50 ms it was 17, 1,925 and 16, 1,933.
No history broke a promise.

So neither change shows a gain alone, and the two together seem to. On a quiet machine they [showed no clear gain](cache-misses.md#what-was-changed), so they stay on the branch `short-iterations`.
They add no capacity: three gateways that shared a core served 25,100 to 25,200 a second each, whatever their settings.

## Not built
- **An add under a limit in two hops.** A replica that has missed a full key's facts cannot tell the key from an empty one. If it stores the fact, even as tentative, a reader of it and of one full peer
  cannot tell whether the third acknowledged it. So a majority's counts must reach someone before anything is stored, as [the check for room](checking-for-room.md) has it.
- **Digests in place of large replies.** In a run of 9 s of `big` at 8,000/s, no function that handles facts was among a gateway's first thirty. The carts may not have grown in so short a run.

## Wrong guesses
- **That waiting checkouts filled the clients' connections**, when a gateway served 25,000/s while 27% busy. Three clusters were running, and `becalm up` had presumably pinned all of their gateways to one core.
- **That fewer connections should be accepted in a shorter iteration.** That broke five tests of admission and surges.
