# A gateway's roofline, and its send thread

## The problem
Over HTTP/1.1, gateways take half of a standard request's CPU. On 8 cores there are four, so at 170,000 requests a second they are 85% busy while the other four cores have about one to spare.
A rate fails when [one gateway has no time left](client-sockets.md#the-tail), which a slow spell of its core is enough to cause.

Unless a section says otherwise, figures are from a virtual machine (AMD family 26) on which other work kept the load between 25 and 115 on 32 cores. The service had 8 cores to itself, but not their caches, and its data was in memory files.
So only comparisons within one run count. The machine has no counters of cycles or misses, so profiles are by the clock. No history broke a promise.

## Where the time goes
These are µs for each standard request, of `49f1eb608` at 170,000/s, on the nodes' main threads.

| | Gateways, HTTP/1.1 | Gateways, HTTP/2 | Three cart replicas |
| --- | --- | --- | --- |
| The kernel | 14.4 | 4.0 | 2.1, of which 1.0 is sleeping and waking |
| HTTP | 1.2 | 1.0 | |
| The program: routes, JSON and keys | 0.6 | 0.7 | |
| Tasks, rows, batches and packets | 1.9 | 2.3 | 0.7 |
| The cache, and lattices | | | 1.8 |
| Allocating, copying and comparing | 1.0 | 1.4 | 0.7 |
| The rest | 0.6 | 0.5 | 0.3 |
| **All** | **19.7** | **9.9** | **5.7** |
| The least that we know how to reach | 14: a bare server's 10.7, six links' 1.1, and [a prototype's](cache-misses.md#the-budget) 2 to 3 of own code | | |

So a gateway is within 1.4 times of its floor. No function of ours has over 0.8% of its time, apart from `memmove` with 2.8%.
Of 100 requests, 96.7 begin as [rows](batches.md), and 0.2 are handed over. The others are checkouts and restocks. Under one read in 100,000 needed a repair. So requests that leave the compiled path cost nothing that shows.

## The kernel's part
[A bare server](patches/sockets.c) takes 45,000 requests a second, and holds each answer for 5 ms. These are its µs a request, in three runs of 0.8 s each, in turn.

| | Reading | Writing | All |
| --- | --- | --- | --- |
| epoll, as a gateway has it | 1.7 | 9.0 | 10.2, 10.6, 11.2 |
| Answers in one call of io_uring, with registered files | 1.6 | 8.7 | 9.8, 9.9, 11.1 |
| And multishot receives, with a ring of buffers | 1.1 | 9.2 | 9.2, 10.8, 11.1 |
| epoll, with each turn's answers in the opposite order | 1.5 | 8.9 | 10.3, 10.7, 10.3 |
| epoll, holding each answer for 1 ms | 1.7 | 8.5 | 9.7, 10.5, 10.2 |

**io_uring gains about 0.3 µs,** which is too little for something that containers often forbid. Writing is four fifths of the cost, and its samples lie where it first touches a socket that the client's core had last.

| Also tried | Result |
| --- | --- |
| A table of files that no other thread shares, which spares each call two atomic operations | The bare server gained 0.9, 1.6 and 1.2 µs. Real gateways, side by side, gained nothing: 19.9, 20.0, 21.4 and 20.5 µs, against 18.1, 18.8, 21.2 and 21.1 |
| The program's code in huge pages. The heap has them already | Nothing: within 2%, side by side, in gateways and replicas alike |
| Unix sockets between the nodes of one machine | A packet costs the bare server 5.5 µs and not 14.9, or 12 and not 21 in a slow spell. Nodes send 47,000 a second, so that would be **about 2 µs a request** |

**Unix sockets are the largest gain that is left, and are not built.** They help only where all nodes share one machine. And `up` gives each node an address of its own so that a firewall can cut it off, which is how its partitions are tested.
Those tests would have to run on another transport than the one that serves.

## What was changed
1. **An iteration's short answers are encoded together, and then written together** (`net/http/outgoing.rs`).
2. **A gateway that has read 16 requests or more looks for packets again** before it flushes. Reading takes a third of an iteration, and a reply that came meanwhile had waited for the next one.
3. **From 40 answers on, a *send thread* shares their writing.** It has a low priority, and may run on any core.
4. **Less work for each request.** Timers' lists and an operation's buffers are used again, a row is made where it will lie, and a replica makes a row's stored key once.

The first three were switched every half second within one run at 170,000/s, each on top of the last. Each figure is the median of seven or eight. Times are means, from a request's reading until its reply is made.

| | Gateways' main threads, µs | Send threads | All nodes | View, ms | Add | Stock read |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 16.8 | | 33.7 | 2.23 | 4.62 | 6.34 |
| 1 | 16.2 | | 33.3 | 2.14 | 4.48 | 6.08 |
| 2 | 17.2 | | 33.8 | 1.93 | 4.03 | 5.73 |
| 3, from 48 answers on | **14.0** | 2.7 | 34.0 | 2.11 | 4.47 | 6.16 |

The main threads' costs differ by up to 1 µs between half seconds, so only the third is a clear change. No gateway was short of time in that run. At the usual priority, the send thread took 4.1 µs and saved 2.9.

The fourth was timed side by side over HTTP/2, with two old gateways and two new, which then changed places. A request cost them 7.32 µs and 7.17, so **it gains 2%.** Replicas showed no difference.

## On a quiet machine
These are runs of `bench/compare.py` at 180,000/s, of 14 s after 5, with 300,000 carts on a real disk. The machine had 32 cores of an AMD EPYC, and ran nothing else. The build was `a424db5c9`, with changes 2 and 3 switched from a file.
They are in the order in which they ran. **Every one missed the limits, so no rate is claimed.** Times are p99s in ms.

| Gateways | Changes 2 and 3 | The median second | The worst | Adds | Stock reads | Checkouts | µs | In gateways |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | On | 20.5 | 297 | 38 | 41 | 79 | 39.7 | 20.4 |
| 4 | Off | 20.7 | 1,917 | 41 | 42 | 68 | 38.5 | 19.4 |
| 3 | On | 1,393 | 1,991 | 1,925 | 1,925 | 1,950 | 37.1 | 18.2 |
| 4 | On | 17.2 | 23 | 20 | 23 | 74 | 38.9 | 20.4 |
| 4 | Off | 21.5 | 41 | 32 | 34 | 70 | 38.4 | 19.7 |
| 5 | On | 17.2 | 20 | 17 | 28 | 92 | 38.8 | 21.3 |
| 4 | Off | 40.3 | 721 | 64 | 66 | 92 | 39.1 | 20.1 |
| 4 | On | 20.5 | 371 | 57 | 58 | 89 | 39.3 | 20.3 |
| 3 | On | 2,851 | 3,768 | 3,310 | 3,310 | 3,310 | 37.3 | 18.1 |

**The two changes gave a lower p99 in each of three pairs, by 7 to 37% for adds, and cost 0.6 µs.** That is less than the pairs differ from each other. At this rate the service takes 7 of its 8 cores, so the send thread finds little idle time.
It is kept because it needs no choice of a number of gateways, and gains more as the other nodes get cheaper. With cores to spare, on the shared machine, three gateways carried 170,000/s at a p99 of 11 to 14 ms while the fourth was paused for 2 s.
Five gateways had the steadiest run, and there stock reads and checkouts were the limit. **Try five again once the second tier is cheaper.**

| Other traffic, once each, for 6 to 10 s | Rate | Verdict | Adds | Stock reads | Checkouts | µs |
| --- | --- | --- | --- | --- | --- | --- |
| `big`, `beb76120` | 18,000 | pass | 11 | 8 | 42 | 306 |
| `big` | 27,000 | miss | 30 | 14 | 60 | 215 |
| `shared`, `beb76120` | 120,000 | pass | 10 | 8 | 37 | 53 |
| `shared` | 170,000 | miss | 19.6 | 20.1 | 50 | 41 |

**So neither passes at 1.5 times the old rate,** and the old commit had time to spare in both. In `big`, views and adds were late while stock reads were not, which points to the cart replicas. Each took two thirds of a core. That was not traced.

## The send thread's rule
**Whoever holds an answer's lock may write it once. Only the server's thread changes a connection.** The send thread moves the start of the answer's range, and the server writes whatever is left, by the path that it always had.

| Schedule | What stops it | Test, in `http/tests/outgoing.rs` |
| --- | --- | --- |
| Both threads come to one answer | The lock, and a flag under it | `each_client_gets_its_own_answer_once_…` |
| The send thread loses its core within an answer | The server goes on without that connection, reads nothing from it, and looks again each millisecond | `a_send_thread_that_stalls_within_an_answer_…` |
| It never gets a core | The server has written every answer itself. One batch waits in the channel, with no socket in it | On paper |
| The client hangs up meanwhile, and a newcomer gets the descriptor or the slot | The connection is not closed until its answer is settled. An answer also owns a share of its socket | `neither_a_hang_up_nor_a_time_limit_…` |
| The connection is closed for its memory | Its answer is withdrawn first, which is the one place where the server can wait for the lock | `the_answer_of_a_closed_connection_…` |
| The socket takes a part, and its word that it has room comes before the server knows | The send thread records no readiness. The server's own write finds that out | The second above, for the part |
| The process drains or dies | A drain waits for every connection. A death loses an answer, as it did | The third above |

## Hot keys and large values
Single runs of `49f1eb608`: `shared` at 170,000/s cost 39.2 µs where the standard traffic cost 36.9, and gateways handed over 16% of their rows. `big` at 16,000/s cost 248 µs: gateways 84, carts 77, and checkouts 87.

- **Joining the unsent reads of one key was not built.** In `shared`, a view follows another of its cart at the same gateway in about 7% of cases, by the traffic's definition, and a row costs about 2 µs in all. That is under 0.1 µs a request.
- **Large values are rows already,** up to 32 KiB: 99 of 100 requests of `big` began as one, and 0.1 were handed over. A gateway spends a fifth of its time on their JSON, and a replica an eighth on copying. [Digests](batches.md#digests-of-long-values-which-are-not-merged) stay out.

## Wrong guesses
- **That our code is slow because system calls come between its steps.** Over HTTP/2 none do, and it cost as much.
- **That it waits for the TLB.** A miss does cost up to 200 ns on this machine, but huge pages for the code changed nothing.
- **That many requests leave the compiled path.** The 10 to 15% of [an earlier measurement](batches.md#wrong-guesses) were a busier host's.
