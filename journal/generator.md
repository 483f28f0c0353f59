# A generator that keeps its schedule

**The problem.** At 250,000/s the generator was itself 103 ms late at p99. Latency runs from the scheduled time, so the
run said nothing about the service. We suspected its cost, 30 µs a request, and stalls in its history or its allocator.

All runs are at 250,000/s on a 32-core EPYC, with 10 cores for the generator and the provider. They are single, and but
for the last about 20 s long.

| | threads | µs a request | late at p99, ms |
| --- | --- | --- | --- |
| as it was | 9 | 24.8 | 105 |
| looks at its sockets every 250 µs; mimalloc; quicker ids; buffers and the table of files made ahead | 8 | 22.6 | 157, and 169 |
| the same, with each thread pinned to a core from the 7th second | 8 | 20.4 | 96 to 352 before; then 1 or less in 13 seconds of 14 |
| pinned from the start, for 300 s | 8 | 21.1 | **0.5** (7 at p99.9) |

**The guesses were wrong.** Everything in the second row together saved a tenth of the CPU and none of the lag. The profile
is flat and mostly the kernel's TCP; no function of ours is over 3% of the generator. The clue was that the median stayed at
0.25 ms while p99 was over 100 ms in second after second: one thread in eight was behind, and the rest were not. Each needs
two thirds of a core. Our reading is that Linux leaves two such threads on one core, since both keep napping; we did not
trace it, but the lag ended in the second that they were pinned. So `run --pin`, which `compare.py` uses. The timeline now has
the generator's own lag for each second.

**Napping is a change of the harness, not a gain of the service.** On loopback a server's `send` pays for waking a client that
waits on its sockets. Both systems are spared that now, so rates from before 04400a0 are not comparable with later ones. In
return a request may be sent, and its answer timed, 0.25 ms late, which counts against the service.

**Filling.** Items are stored beside carts, not before them, and big carts are written 256 at a time, since a whole window of
writes to one cart would queue for its lock in PostgreSQL. A service on 22 cores took 476,000 writes a second.

**Not built.** `io_uring` would save the entry into the kernel, not the TCP work. Giving each thread a few gateways, to keep
connections warm, was written and dropped: `bench/machines` does that already, by the addresses that it hands out. Pure
acknowledgements were not counted apart from the nodes' own packets.
