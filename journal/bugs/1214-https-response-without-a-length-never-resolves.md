# 1214: over HTTPS, a whole response with no length never resolves its call

**Open.** It was found by independent testing of clients and connectors. [Its test](../../verify/bugs/clients/https_response_without_a_length_never_resolves.py) is expected to fail.

- **Hang after a payment,** until an operator resolves each call. It takes a service that sends neither a length nor chunks, and closes without `close_notify`. Python's `http.server` under `ssl` does so.
- Promise: P23; docs/language.md, `call`, by which such a response is no answer only if its body is a bare number or empty.
- Seen: the provider answers `200 {"id": "r1"}` 19 times, and the client gets only 504. The log says "no response (unexpected end of file)". It showed in 2 of 2 runs. The control, the same server without TLS, passes.
- Cause: `Stream::receive` (crates/runtime/server/src/calls/stream.rs:63) takes the end of the stream for the end of the body only without TLS.
- This is deliberate: see the test `over_tls_a_body_with_no_length_is_whole_only_after_close_notify`. But no document says so, and K90 lacks it. `Reader::finish` already guards against a cut, since a cut object is not JSON.
- Direction: end the body there under TLS too, with `may_be_cut` set.
