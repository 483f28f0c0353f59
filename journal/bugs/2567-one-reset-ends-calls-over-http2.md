# 2567. One reset ended all calls to a service of HTTP/2

**Found** by an independent test, on real processes.

**Seen.** A service that speaks only HTTP/2 reset one stream with `ENHANCE_YOUR_CALM`. Its caller never offered HTTP/2 again.

**Cause.** The fallback to HTTP/1.1 lasted until a restart, whether or not it worked.

**Fix.** That code is no cause to fall back. The fallback offers `http/1.1` by name, so such a service can refuse the handshake, which puts no call in doubt. It ends after three failures in a row, among which 403, 426 and 505 count. A fallback that lapsed with time was rejected: each lapse would put calls in doubt at a service whose HTTP/2 is broken.

**Test.** `a_service_that_speaks_only_http2_is_offered_that_again`.

**Cost.** After an outage, a service whose HTTP/2 is broken is tried with it once more.
