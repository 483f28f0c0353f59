# Clients' sockets, and the tail over HTTP/1.1

## The problem
Over HTTP/1.1 a gateway spent 13 µs of each request in the kernel, where a bare server spent 8.3. And at 175,000 requests a second, a generator that opens a connection whenever it has no idle one
saw a median of 9 ms and a p99 of 50, where Redis's p99 is twice its median.

Every figure here is from a virtual machine (AMD family 26) on which other work kept the load between 35 and 120 on 32 cores. Data was in memory files. So only comparisons within one run count, and no passing rate is claimed.

## The roofline
A bare server in C reads each request and writes a constant, once a millisecond, at 40,000 a second. These are its µs a request, in two runs of 0.7 s each.

| The server, and its client | All | `epoll_wait` | `recv` | `send` | TCP segments |
| --- | --- | --- | --- | --- | --- |
| It answers in the same turn | 7.4, 8.9 | 0.3, 0.5 | 0.9, 1.1 | 5.7, 6.6 | 2.0 |
| **It answers 5 ms later, as any replicated service must** | **9.7, 11.3** | 0.4, 0.7 | 0.9, 1.2 | 7.8, 8.7 | 2.1 |
| The same, with Reno in place of BBR | 9.9, 10.8 | 0.5, 0.6 | 0.9, 1.1 | 7.8, 8.4 | 2.1 |
| The same, with no interest in writability | 8.2, 11.0 | 0.3, 0.6 | 0.8, 1.1 | 6.5, 8.7 | 2.1 |
| The same, and the client sleeps in `epoll_wait` | 9.4, 8.8 | 0.4, 0.4 | 1.0, 0.7 | 7.4, 7.2 | 2.1 |
| The same, and the client takes 5,000 connections in turn | 13.3, 14.8 | 0.6, 0.7 | 0.8, 1.1 | 11.2, 12.2 | **3.0** |

**So 8.3 was not our floor.** Holding an answer for 5 ms adds over 2 µs, all of it in `send`. No function there has over 7% of the samples, and the dearest are those that first touch a socket, so we take it for cache misses. Half of `send` is the client's receiving.

A gateway's own calls were counted with `perf stat`, in a second in which it served about 45,000 requests:

| `sendto` | `recvfrom` | `epoll_wait` | `epoll_ctl` | Page faults | Switches |
| --- | --- | --- | --- | --- | --- |
| 46,063 | 46,146 | 177 | 0 | 0 | 240 |

Up to 1,062 of each of the first two were for its six peers. So a request is one read and one write, no read finds nothing, and **there is no call left to remove.** In that run the kernel had 65% of 18 µs, peers included, which is within a fifth of the bare server's figure.
What is left is to send fewer packets, which is HTTP/2.

## The tail
The generator already opened a connection whenever it had no idle one, but it opened spares early on, and took the last used. `--dial-on-demand` and `--rotate-connections` give it the other behaviours. They are not the default, so that results still compare.
We logged each iteration's phases and CPU time.

- **Dialling is paid once.** With no spares, 15,798 connections were opened in a run's first second, in which one gateway waited for a core 63% of the time. Afterwards a pool grows only when a stall is the longest so far.
- **A pool that rotates pays for ever.** Once it is so large that each connection rests for over 40 ms, the client acknowledges every answer by itself. That third segment runs inside our `send`, and adds 3.5 µs, or a fifth of a gateway's cost. It would cost any server as much.
- **Slow seconds were those in which a gateway had no time to spare,** whether it was working or had lost its core. At 70% busy, iterations took 1.2 ms and the p99 was 10 to 15 ms. With nothing to spare they took 6 ms, since each reads 256 requests and writes as many answers. An add waits for four of them.
- We found no slow second that was due to accepting, page faults or timers.

So the cause is the utilisation of the gateway's one thread. After a stall it works off its backlog with what little it has spare, and everything waits meanwhile, up to the 50 ms at which the queue turns to newest first. That is the p99 of 50.
Redis's gateways need one round trip where an add needs two, and there are five of them to our four.

### Another order of service
Five settings were switched each second within one run, at 40,000/s for each gateway, with a stop of 10 ms in each second. Half of the seconds were disturbed. These are the p99s of each setting's three best seconds, in ms.

| Setting | p99 |
| --- | --- |
| As it is | 10, 15, 24 |
| Newest first after 8 ms | 15, 22, 40 |
| The same, and older requests only while the iteration has under 64 | 12, 15, 16 |
| The same after 4 ms | 13, 14, 16 |
| At most 64 in an iteration | 13, 16, 252 |

That shows nothing, so we also modelled one gateway's loop, with the measured costs. This is the percentage of adds over 20 ms, with a stall of 2 ms in every 100 on average.

| Model | 50,000/s | 56,000/s | 59,000/s |
| --- | --- | --- | --- |
| As it is | 0.27 | 0.76 | 3.4 |
| Newest first after 8 ms | 0.25 | 0.67 | 1.6 |
| The same, with the older ones held to 64 | 0.28 | 0.63 | 1.3 |
| At most 128 in an iteration | 0.14 | 0.36 | 3.3 |
| At most 64 | 0.08 | 0.68 | 11 |

No order moves the rate at which 1% are late by more than about 3%. So none was kept, as [twice before](saturated-gateways.md#the-cliff). **The lever is a gateway's cost for a request, and the number of gateways.**

## Lean HTTP
| Change | |
| --- | --- |
| Origins and open streams are in rings, which overflow into a hash table | They were in hash tables, of which the streams' was rebuilt whenever it fell to a quarter |
| A stream goes from queued to handled in place, and one whose body follows its head joins no ordered map | It was taken out and put back three or four times |
| A 200's head is encoded once a second | Each name was looked up in HPACK's static table, and HTTP/1.1's head was 15 pieces |
| HPACK lends strings that are not compressed, and `GET` and `POST` are not copied | |

Two old gateways and two new ones served one cluster side by side, and then changed places. These are the means of eight samples of 2 s each, in µs a request. The changes were not timed apart.

| | Old | New |
| --- | --- | --- |
| HTTP/2, 40,000/s each | 9.99 | **9.33** |
| HTTP/1.1, 20,000/s each | 22.6 | 22.2, which is within the noise |

**Not built:** serving a request straight from its read. That is a second path, which must also notice resets and the queue, and all that it would still save is one allocation and a slot of a ring.

## HTTP/2 for the Redis peer
So that rates over HTTP/2 compare, `bench/redis` speaks it too, in the manner of its HTTP/1.1: frames by hand, a library for HPACK, and one write for all the answers of a batch. Each gateway has a port of its own, since the kernel would spread a few connections unevenly.
At 200,000 requests a second over 24 connections, its three gateways took 5.0 µs a request and Redis's main threads 6.7, with a clean history. Its latency on that host said nothing, and its numbers of gateways and shards have not been tuned for HTTP/2.

## Wrong guesses
- **That a gateway made needless system calls.** It makes two for a request.
- **That BBR costs something, or paces links between nodes.** Reno was no cheaper, and those links' pacing rates were over 200 Gbit/s.
- **That waking a client which sleeps is dear.** It cost nothing that we could measure.
