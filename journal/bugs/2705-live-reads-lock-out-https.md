# 2705. Live reads took every session of TLS

An independent test found it. At 64 MiB, 2,730 live reads over TLS left no new client of HTTPS a session, although they were below their limit.

**Cause.** Streams were given half of the connections. Each also keeps a session, which no newcomer can displace.

**Fix.** The connections that have streams may have half of the memory for sessions (`EventStreams::has_room_for`). A further one gets 503. More streams on a connection that has one cost nothing.

**Test.** `streams_keep_at_most_half_of_the_memory_for_sessions`.

**Cost.** A gateway with 1 GiB takes about 11,900 connections with TLS, HTTP/2 and live reads. The refusal comes after the request's first read.
