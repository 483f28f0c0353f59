# 2702. A signed delivery of over 64 KiB was lost

An independent test found it. An order of 90 lines got 413 at each of its sender's retries.

**Cause.** The limit for our own clients was applied to a sender that cannot obey it.

**Fix.** A request that has a signature's header may bring 8 MiB, over either version of HTTP and under `becalm run`. A route that is no webhook still refuses over 64 KiB. The body counts among the server's buffers, so the largest and oldest are cut off when memory is short, as before. It grows by a quarter at a time, since its capacity is what counts. What a route does with its fields is bounded by its budget.

Hashing the body as it comes would save nothing, since it must be kept until its signature is known to be good.

**Test.** `signed_bodies.rs` in `net`, and a delivery of 3 MiB in `trials`, for both `run` and a cluster.

**Cost.** A stranger can make a gateway hash 8 MiB for each secret, which `count_work` charges to the iteration. GitHub's largest deliveries, of 25 MB, still get 413.
