# 2706. A live read kept a client that took nothing

An independent test found it. A client that never read still had its stream after 40 s and 40 events.

**Cause.** An event counted as taken once the system had it, and the system holds megabytes.

**Fix.** Before each event or comment, the stream asks the system how much its client's machine has acknowledged. If bytes are owed, and none has been taken for 10 s, the stream is cut off. This finds a vanished client of HTTP/2 too.

**Test.** `a_client_that_takes_nothing_is_cut_off_although_the_system_has_room_…`.

**Cost.** One or two system calls for each event. The cut comes at the first event or comment after the 10 s.
