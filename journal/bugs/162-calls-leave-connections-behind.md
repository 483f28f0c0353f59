# 162. External calls left connections behind, beyond the node's files

## How it showed
By reading, in [a second examination of the server](edge-review.md), and then in scripted tests on loopback. A node limits its calls in flight to the files that it can spare, but had two kinds of connection that belonged to no call.
A replica that runs out of files cannot open its next log file ([bug 60](60-strangers-use-up-files.md)). That effect was not reproduced.

## Cause
- A call that finds no idle connection begins to make one, and takes whichever is ready first. If that was another, the HTTP library went on with the first by itself, with no time limit on the handshake of TLS.
  So a service that answered on its old connections, and let new handshakes hang, could cost a socket for every call, for as long as it liked.
- Idle connections were kept for 30 s. After a burst of calls to one service, a burst to another needed as many files again.

## Fix
A connection that is being made is given up when the call that began it ends (`calls/client/pool.rs`). All connections are counted, and one that is beyond the limit on calls closes the oldest that is idle (`calls/client.rs`).
If a call had just taken that one, it has sent nothing, and takes another at once.

## Test
`a_handshake_that_hangs_ends_with_the_call_that_began_it` and `idle_connections_to_one_service_give_their_files_to_calls_to_another`, in `calls/pool_tests.rs`, each fail without their part of the fix.

## Cost
A handshake is wasted if its call has had another connection and has ended first. With handshakes of 200 ms and answers of 100 ms, a tenth of the calls of a steady load began one, where none had (one run).
A node at its limit makes connections again: with a limit of 32 and two services, 3,000 calls made about 700, and not 50. A call keeps its body until its response begins, which its places already allow for.

## Review
Someone who had not written the fix kept calls to two healthy services at the limit. Of 3,000, between 18 and 43 got no answer, where none had before. The first version closed every idle connection at once, including new ones that their calls had yet to write to.
`calls_at_the_limit_are_all_answered_while_connections_are_cut` failed 20 times of 20 on that version, and has passed over 300 times on this one. Nobody else has attacked the change.

In those runs, with and without TLS and with calls being abandoned, no call hung, was reported twice, or got another's answer.
