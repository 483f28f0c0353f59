# 248. Pipelined requests pass their deadline

**Part of this is still open.** No answer is wrong.

## How it showed
A tester of the clients and connectors found it, on real processes. Four reads that each waited at a threshold were sent together on one connection of HTTP/1.1, and were answered after 1.8, 3.6, 5.4 and 7.2 s. The promise is 2 s. No answer was wrong.

## Cause
A connection of HTTP/1.1 has one request in flight, and the time of the next ran from when that one was answered.

## Fix
A request's time now includes all that it spends in the gateway's own buffer while earlier requests are being served (`pipelined_for`, in `http/connection.rs`). It had arrived by then, so that is never too much.
A request whose time has run out before its turn is refused at once, with 503, so that those behind it wait no longer.

## What is left
A connection is not read while its request is served, and one read takes at most 4 KiB. The time for which a request lies unread in the socket is not counted.
The kernel says only when the last byte came. Counting from that would refuse nearly all of a long batch that a client has sent at once, and that is served in full if disks are quick.

No fix can be whole. HTTP/1.1 sends answers in order, so a view that is sent behind a checkout waits for up to 10 s whatever the gateway does. Clients that wait for each answer, and clients of HTTP/2, are not affected.

## Test
`a_pipelined_request_has_waited_since_it_arrived`, in `net/src/http/tests.rs`, was expected to fail, and now passes. So does `a_request_that_has_spent_all_of_its_time_at_the_door_is_refused_at_once`, in `protocols/main.rs`, which failed before.
`a_request_that_is_sent_while_another_is_served_has_waited_since_then`, beside the first, shows what is left, and is expected to fail.
On real processes the four reads are now all answered after 1.8 s, and 2,000 quick ones that are sent at once are all served.

## Cost
A request that has waited behind others for its whole time limit gets 503 and must be sent again, where it got a late answer.
A tester of the fix measured that. Of 120 adds that were sent at once, 58 were served with syncs of 30 ms, and 18 with syncs of 100 ms, where all had been. A view or an add behind a checkout of 2 s now gets 503, and no sooner than its answer came before.
No refused add appeared, and 1,000 adds on quick disks were all served.
