# 162. External calls left connections behind, beyond the node's files

## How it showed
By reading, in [a second examination of the server](edge-review.md), and then in scripted tests on loopback. A node limits its calls in flight to the files that it can spare, but had two kinds of connection that belonged to no call.
A replica that runs out of files cannot open its next log file ([bug 60](60-strangers-use-up-files.md)). That effect was not reproduced.

## Cause
- A call that finds no idle connection begins to make one, and takes whichever is ready first. If that was another, the HTTP library went on with the first by itself, with no time limit on the handshake of TLS.
  So a service that answered on its old connections, and let new handshakes hang, could cost a socket for every call, for as long as it liked.
- Idle connections were kept for 30 s. After a burst of calls to one service, a burst to another needed as many files again.

## Fix
A connection that is being made is given up when the call that began it ends (`calls/connector.rs`). All connections are counted, and one that is beyond the limit on calls closes those that are idle (`calls/connection.rs`).

## Test
`a_handshake_that_hangs_ends_with_the_call_that_began_it` and `idle_connections_to_one_service_give_their_files_to_calls_to_another`, in `calls/pool_tests.rs`, each fail without their part of the fix.

## Cost
Reasoned: a handshake is wasted if its call has had another connection and has ended first, and a node at its limit makes some connections again. There, a connection can also be closed just as a call takes it,
and that call is retried under the same key.
