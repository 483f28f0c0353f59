# 2709. Live reads upset HAProxy's counts and its reloads

Two independent tests found it. Beside 300 idle streams, a restarted gateway got all of 3,000 adds. And each reload left an old process for as long as a page stayed open.

**Cause.** `balance leastconn` and a graceful reload both assume that requests end.

**Fix.** Each backend has a twin for live reads, which tracks its probes (`routing/live.rs`). The limit that a gateway gives HAProxy in a surge now leaves streams out, or they would raise it. A new configuration has `hard-stop-after 60s`, which is longer than an idle connection and one last request on it. `becalm balancer` warns of a file that lacks it.

**Test.** `live_reads_reach_their_cell_and_take_none_of_a_gateways_share`. Of `hard-stop-after`, a test checks only that it is there.

**Cost.** Twice the backends, with no more probes, and one more rule for each live route. Streams are shared without regard to weights.
