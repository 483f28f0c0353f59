# A faster CI, and quicker builds for users

**The problem.** `.ci/run` took 2,474 to 2,621 s on 32 cores, although its work would have filled them for about ten minutes. `cargo test` runs one
binary at a time, so the tests of real processes, which mostly wait, never overlapped the simulator, which only computes. And a user's first
`becalm up` of Quillmart took 155 s on 8 cores, because `node` and `server` were each one codegen unit.

## Where the time went
One run under nextest, at a load of over 100, with each test under `time`. It left out the simulator, which an earlier sample put at about 175 CPU-minutes.

| Tests | CPU seconds | Wall seconds, summed |
| --- | --- | --- |
| `examples`, 187 tests, with two builds of the runtime | 2,488 | 5,539 |
| `faults`, 61 | 2,031 | 3,962 |
| `node`'s protocols, 1,165 | 1,475 | 1,732 |
| Fixtures | 1,094 | 1,190 |
| `disk` | 679 | 1,027 |
| Emitted programs, and `fuzz` | 877 | 1,656 |

Many tests of under a second of CPU took over 250 s. They were waiting for the lock of the build cache, behind three single builds of 115 to 230 CPU-seconds.

## What was changed
- **One nextest run, in groups.** Six clusters under load run at once, with sixteen others and four tests of the disk. The simulator's tests use every core themselves, so six run at once.
- **The simulator runs under `chrt --idle`,** and whatever else only computes under `nice`. `nice` was not tried for the simulator: six searches have 192 threads, which at the lowest nice level together weigh as much as three ordinary ones, and are not preempted at once.
- **Locks are files.** `MACHINE` and `TURN` worked only within a process. Each format's fixtures are now a test, and lock their own archives.
- **Finished builds are kept by a digest** of the package, the runtime and cargo's options, and are read without the lock. Before, every start of `up` waited for the lock, and an edited program and its original evicted each other.
  The binaries are copied and not linked, since some linkers write over their output in place.
- **Simulators build in a second cache.** They need `node` with the feature `sim`, so they share little with clusters anyway.
- **The linters, the models and the runtime are built beside the tests.** The audit uses the tests' `becalm`, and no release build.

## Users' builds
| Change | Why |
| --- | --- |
| The usual 16 codegen units | See the table below |
| `up` builds only the binaries that its nodes run | `all-roles` is the largest, and the default layout does not run it |
| `protobuf` is not optimised | It is the largest dependency, and only `raft`'s types need it |

The runtime is still compiled twice for `up` and `sim`. The feature `sim` has the planted bugs, and a service must not be able to turn one on.

`bench/builds.py` on 8 cores, and then `bench/compare.py --system becalm --rate 100000 --carts 500000 --warm-up 10 --seconds 30`. The commits alternated on one host, three times.
This was before the change to `protobuf`. In the second pair the host was short of CPU, and both missed the limits on latency.

| | `beb76120` | With the first two changes, and the new crates |
| --- | --- | --- |
| First `up`, s | 155.4, 223.8, 156.9 | 79.5, 112.9, 87.2 |
| `up` of an edit, s | 5.9, 5.9, 6.6 | 5.8, 7.0, 5.6 |
| CPU µs a request | 62.8, 59.5, 55.4 | 58.6, 62.3, 62.5 |

So one codegen unit is not measurably faster to serve with: the medians differ by 5%, which is inside the range of either.

## Three phases
With every kind of test side by side, a further run of `.ci/run` failed five tests of real processes, within the same few minutes. One said that all three of its disks were slow, for a minute.
The disk's crash tests alone make 20,000 writes a second, and builds and clusters under load add to that. [Each failure was reproduced with slow syncs](runs.md), and two were bugs of the product.

So the tests now run in three phases, in [nextest's own order](../.config/nextest.toml). In the first such run, beside other work, they ended after 244, 891 and 1,099 s, and none failed for its disk.
The second phase is the simulator's CPU time: `examples::quillmart` took 464 s of it, and the three searches for planted bugs ended last. That, and the build of the tests, are what keep `.ci/run` over 15 minutes.

## Wrong guesses
- Leaving out `all-roles` was expected to shorten an edit. It saves CPU, but on 8 cores the binaries were built side by side, so the wait is the same.
- The first rule for which binaries a layout runs missed the roles that edits add. No tier is named after them, and their nodes switch to `all-roles` by themselves. A test caught it.
- At first all that only computes was idle, the models too. A test of one thread then had a tenth of a core among the searches, and the model `seal`, which needs over eight minutes, had half of one. They ended last.
- Clusters at first had as many places as there are cores, since they mostly wait. But they wait for one disk: 284 threads did so at once, and no agent of one fleet answered in time.
- One test paused `up` by giving it another `cargo`, which a finished build never runs. `CARGO` is now part of the digest.

## Not done
Each crate's integration tests are still several binaries. Under nextest that costs only linking.

## Runs
[The log of runs](runs.md#060) has each run of `.ci/run`.
