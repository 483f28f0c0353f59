# 248. Pipelined requests pass their deadline

## How it showed
A tester of the clients and connectors found it, on real processes. Four reads that each waited at a threshold were sent together on one connection of HTTP/1.1, and were answered after 1.8, 3.6, 5.4 and 7.2 s. The promise is 2 s. No answer was wrong.

## Cause
A connection of HTTP/1.1 has one request in flight, and the time of the next runs from when that one is answered.

## What could be done
No fix has been tried, and none can be whole. HTTP/1.1 sends answers in order, so a view that is sent behind a checkout waits for up to 10 s whatever the gateway does.
Counting a request's time in the pipeline would mend the case above. But the kernel does not say when each of the bytes in a socket came, and a guess that is too early would refuse every request of a client that keeps its pipeline full.
Clients that wait for each answer, and clients of HTTP/2, are not affected.

## Test
`a_pipelined_request_has_waited_since_it_arrived`, in `server/src/http/tests.rs`, is expected to fail.
