# 2201: a call that waited for a stream was sent after it had ended

**Found** by reading the library `h2`, and then scripted.

**Seen.** A service lowers its limit on streams just as a call is given to its connection. The call ends, and is reported. The service raises the limit, and gets the call's head. For a `GET` or a `DELETE` that is the whole request.
The connection closes after 30 idle seconds, but not while it has other calls. So the delay had no bound.

**Cause.** The library drops the body of a stream that is cancelled, and still writes its head before the reset.

**Fix.** If a call ends unanswered while its connection has more calls than the limit, the connection is closed. That was already so while bytes waited for the socket.

**Test.** `a_call_that_waits_for_a_stream_is_never_sent_once_it_has_ended`.
