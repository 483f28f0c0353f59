# 2707. Python's `requests` showed no event

An independent test found it. `iter_lines` gave nothing for 15 s.

**Cause.** Over HTTP/1.1 a stream had neither a length nor chunks, so the library waited to fill its buffer. [The design](../live-reads.md) had guessed that the framing made no difference.

**Fix.** Each event is a chunk, except to a client of HTTP/1.0.

**Test.** `over_http1_the_last_event_ends_the_connection_…`, and `a_client_of_http_1_0_gets_no_chunks`.

**Cost.** A copy of each event, and a few bytes.
