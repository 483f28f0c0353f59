# The main job, and how we know its number

**The job** is to serve Quillmart's shoppers on the services that the compiler made from one program, keeping every
promise. **The number** is the highest rate of the standard traffic that passes `workload.md` on 8 cores, beside
hand-written PostgreSQL on the same cores. `bench/compare.py` finds both.

The newest are 220,000/s against 24,000/s; [speed.md](speed.md) has the steps.

The first figures, with every run in `bench/README.md`: PostgreSQL passes at 25,000/s and costs 241 µs of CPU a request
there. Becalm at `da3d293` passes at 80,000/s and costs 64 µs. That is 3.2 times, against a target of 4.

- Neither ran out of CPU. At the highest rate tried, each used about 6.3 of 8 cores and answered everything; the
  99th percentile gave way first. Becalm at 120,000/s had a p99 near 11 ms in most seconds and 30 to 100 ms in about one in
  six. So the next gain is in those stalls, and after that in the gateways, which are 40% of the CPU.
- A verdict near the limit is partly luck: PostgreSQL at 25,000/s gave 15.2, 20.4 and 13.6 ms. Compare commits by CPU
  per request, which differed by 1% over the same three runs.

The generator and the checker (`examples/quillmart/load`) were written from the contract alone, without sight of the
runtime, and were first run against PostgreSQL, so that an alarm could not be explained away by knowing the design.

## The generator

**Arrivals come first, visits second.** The workload wants Poisson arrivals, a fixed mix, and visits with requests 2 s
apart. Starting visits at random and playing each out gives only the last exactly. Instead each arrival goes to the visit
that has waited longest, if it has waited 2 s, or else starts one. A removal or checkout that falls to an empty cart is
owed to the next cart with lines. Latency runs from the scheduled time, so a late generator makes the service look
worse, never better; its lag is measured and reported.

**Ids are numbers in disguise.** A UUID is a keyed hash and a masked number, and a stored cart is a function of its
number. So nothing remembers 40 million carts, a history holds small integers, and an id that is garbled or belongs to
another cart fails to decode.

**Runs must not disturb each other.** A cart that an earlier run touched has a past that the checker does not know,
and three in ten are sealed, which would make later runs cheaper. Reading each cart first would warm the caches. So
runs take successive slices of one shuffle of the stored carts. That is drawing without replacement: slightly colder than
the workload says, and 1 million carts last for 90 s only up to about 220,000/s. The position in the shuffle is kept in a
cart of the service itself. So are the barriers between generators, which share nothing else.

**Its own HTTP client**, on `mio`, with one `write` and one `read` a request. We did not try a general one. When quiet it sleeps
in `ppoll`, because `epoll_wait` counts in milliseconds, and would hand the service batches that real clients would not.

**It costs more than we wanted.** The aim was 20 µs a request, for 300,000/s from 6 cores. On the benchmark machine it
is 29 to 32 µs at 20,000/s a thread, duplicates included. A profile shows 71% in the kernel, and 48% in `send` alone,
which on loopback also runs the receiver's side of TCP; no function of ours is over 5%. With four threads, three of
Becalm's first six runs lagged by 13 ms at p99 and were wasted. Those were also the last three, and the host was
getting busier, so the cause is not certain. [generator.md](generator.md) has the sequel. The provider took
82,000 calls a second from `wrk` on 1.2 cores.

**A wrong guess.** We reckoned that 55% of new lines had to be for the hot item for it to get 30% of decrements, since
stored lines are bought too. A test of the traffic measured 36%; the figure is now 46%.

## The checker

**No search.** A general linearizability checker looks for an order of events, which cannot be done for 100 million.
None is needed: carts are independent and only grow. Each answer is compared with two bounds: what was surely *known*
(acknowledged or shown) before its request was sent, and what was *possible* (sent, and not refused) before it was
answered. Whatever lies between is allowed, which is what keeps false alarms out. The history is spilled to files by
cart and checked a file at a time; the generator held 62 MiB while sending 120,000/s.

**Unknown is not left unknown.** Each run ends by sending every unsettled write until its answer is final, and reading
every cart that it touched. Writes whose every attempt was refused are not sent again: they must never appear. An
attempt that times out keeps its connection beside its retry, since its late answer is evidence too.

**Stock is a sum.** It is the one promise that spans carts, and so generators. Each writes a sheet of differences, and
the sheets must add up to zero for every item. Only the hot item can run out, so only it has a timeline. A false
`out_of_stock` typically counts units that are merely held. To see that without comparing clocks, an order counts as
sold no earlier than its sending plus the delay that the provider chose for it.

`tests/planted.rs` has histories that break each promise, and awkward legal ones that must pass.

**What it cannot see.** Whether `contended` was true: it only counts those without a visible rival. Stored carts that the
run did not visit. Price changes and a line id used twice, which the traffic never makes (`conformance.py` does). How
stale a read with a token is while something is failing, which the contract does not limit.

## Faults on real processes

`crates/cli/tests/faults.rs` runs 13 schedules against `becalm up`, in about a minute on 32 cores. They must pass on a
busy machine, so none asserts a time. Two things needed care.

- *Has a node with a bad disk really come back?* Its two peers can serve everything without it. So the test then
  kills a peer for good, but only once the service works with that peer paused; killing it after a fixed time would test
  the speed of catching up.
- *Firewall rules must never outlive a test.* They are in an nftables table owned by a child that reads a pipe, so the
  kernel removes them however the test ends.

`kill -9` keeps the page cache, so these tests say nothing about fsync; the simulator and real power cuts must.

Their first run failed twice, both in the generator. It restarts nodes from its own process, and between `fork` and
`exec` the child holds every socket, so closing one did not take it out of `epoll`. They found no fault in the service.
