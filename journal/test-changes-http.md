# Tests changed with the limit on open requests

| Test | What changed, and why | Why it is as strict |
| --- | --- | --- |
| `http2::streams_beyond_the_limit_are_refused` | Its 4,096 streams are unfinished uploads, and not parked requests, since parked ones now raise the limit | The same count, and the same one refusal. `capacity::parked_requests_raise_the_limit` has the other case |
| `http2::odd_requests_are_treated_as_over_http1` | `Response::fields` takes one buffer and not two | The same assertion |
| Every test that starts HAProxy, in `balancer` and `faults::balanced` | `Haproxy::start` puts the former timing of probes back: 500 ms apart, with 2 s to answer. The new default of 100 ms would make them depend on the machine's speed | They keep the timing that they had. No test runs the default timing, which [was tried by hand](surges-at-the-edge.md#a-silent-gateway) |
| `balancer.calm`, and the stand-in gateways of `balancer` | The program has one more route, a `GET` that merges. The stand-ins answer agent checks, and give their version | No assertion changed |
