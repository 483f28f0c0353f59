# 165. Behind the manual's HAProxy, a client that read nothing stopped all the others

## How it showed
In [a second examination of the server](edge-review.md), with HAProxy 2.6 and the manual's configuration. Four connections each asked for a large cart 60 times, and read nothing.
Of 100 requests by other clients in the next 5 s, 98 got HAProxy's 504 after 15 s.

## Cause
The manual had HAProxy share its connections of HTTP/2 to a gateway among all clients. When a client does not take its answer, HAProxy has given that stream more window than it has room for, and stops reading the whole connection.
It goes on sending new requests there. We infer this from the runs below, and did not read HAProxy's source. The gateway cannot help, since it has sent no more than it was allowed to.

## Fix
The manual's configuration speaks HTTP/1.1 to the gateways, as the benchmark's always has, and the manual says when HTTP/2 is safe. These are single runs, except the first, which gave the same twice.

| To the gateway | Honest requests served, of 100 |
| --- | --- |
| HTTP/2, shared | 2 |
| The same, with a window of 8 KiB | 3 |
| HTTP/2 with `http-reuse safe`, so that waiting clients do not share | 100 |
| HTTP/1.1 | 100, the slowest in 10 ms |

The third would also do, but HTTP/2 costs more than HTTP/1.1 when each connection has one request at a time. The manual's lines for a certificate were tried with both versions,
and [the bad headers and trailers](54-one-header-fails-all-behind-a-balancer.md) were sent again through both, and failed no other client.

## Test
`no_configuration_of_haproxy_shares_a_connection_of_http2_among_clients`, in `cli/tests/documents.rs`, failed before. It reads the configurations, and does not run HAProxy.

## Cost
Behind HAProxy 2.6, gateways lose what [HTTP/2 saves](../http2.md), which is up to half of their CPU when they run flat out, and have a connection for each request in flight. That was not measured again.
A request can also [cross the close of an idle connection](67-draining-gateway-breaks-requests.md#what-is-left) in a drain, though none did in [three runs](167-haproxy-refuses-in-a-rolling-restart.md).

## Review
Nobody else has run HAProxy with this change.
