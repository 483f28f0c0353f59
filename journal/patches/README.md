# Code that was tried, and is not in the product

| Patch | Applies to | What it is |
| --- | --- | --- |
| [admission-shared-window.patch](admission-shared-window.patch) | `398ac54f` | Events share their leader's window again, and [other variants](../one-admission-limit.md#two-slow-machines), by variables `K_…` |
| [admission-variants.patch](admission-variants.patch) | `fa739292` | The first admission limit, with [each signal and weight that lost](../one-admission-limit.md#options), by variables `K_…` |
| [epoch-switches.patch](epoch-switches.patch) | `49f1eb608` | Switches the rules of epochs [within a run](../epochs.md#what-each-rule-gained), and moves a node's code to huge pages |
| [iteration-switches.patch](iteration-switches.patch) | `762670b4` | Sets the length and the alignment of [iterations](../aligned-iterations.md#options) from a file, and keeps each thread of the generator to a few gateways |
| [long-value-digests.patch](long-value-digests.patch) | `1ce045d8` | The second reader of a long value sends a digest. [It gained 2%](../batches.md) on `big`, and is untested with cold keys and lag |
| [overload-switches.patch](overload-switches.patch) | `9071445d` | Steadier epochs, a slower rise of the admission limit, and shorter queues of events. [None gained clearly](../one-admission-limit.md#an-independent-check) |
| [pace-variants.patch](pace-variants.patch) | About `13ec0b59` | Switches the pace and the division of cores [within a run](../against-redis.md#variants-switched-within-a-run) |
| [pacing-switches.patch](pacing-switches.patch) | `8bceeb41` | Switches the length of epochs and the limits on entries in flight [within a run](../pipelined-log.md#epochs-were-the-cause) |
| [send-switches.patch](send-switches.patch) | The commit that kept send threads off gateways' cores | Switches the send thread's priority and its rule for sharing [within a run](../backlogs.md#the-send-thread-had-no-core) |
| [simulated-gateway-clocks.patch](simulated-gateway-clocks.patch) | `9e765e73` | The simulator judges gateways' clocks in every seed, for promise P451. Seed 1133 does not finish, and the cause is not known |
| [sockets.c](sockets.c) | Nothing | A bare server that times [epoll, io_uring and Unix sockets](../send-thread.md#the-kernels-part) |
