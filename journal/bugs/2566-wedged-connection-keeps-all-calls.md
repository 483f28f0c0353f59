# 2566. A wedged connection of HTTP/2 kept all calls

**Found** by an independent test, on real processes.

**Seen.** The server behind one connection answered nothing, but returned its window. All 30 attempts of ten checkouts went to it, although a new connection would have been answered.

**Cause.** A connection was retired only if nothing at all had been heard on it since a call was sent.

**Fix.** A connection on which a call reaches its time limit is retired, as one of HTTP/1.1 is closed.

**Test.** `a_connection_on_which_a_call_times_out_is_retired_although_it_answers_pings`.

**Cost.** At most one handshake for each call that times out. The calls of the first 30 s still go to the wedged connection.
