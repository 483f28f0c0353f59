# 167. Behind the manual's HAProxy, a rolling restart failed requests

## How it showed
Two gateways were drained and started in turn, behind HAProxy 2.6 with the manual's configuration, while 30 clients sent adds. Of about 27,000, 30 failed after 3 s. That was so with either version of HTTP to the gateways.

## Cause
A draining gateway refuses connections, and the manual says that the balancer must then try another. Its own configuration did not. HAProxy tried the same gateway three more times, and its health check needs 6 s to notice.

## Fix
The configuration has `option redispatch 1`, as the benchmark's had. Only a connection that was refused is tried elsewhere, so nothing is sent twice.

## Test
`each_configuration_of_haproxy_takes_a_refused_connection_to_another_gateway`, in `cli/tests/documents.rs`, reads the configurations, and fails without that line.
With it, none of 95,000 requests failed in three runs over HTTP/1.1, nor any of 32,000 in one over HTTP/2.

## Cost
None.

## Review
Nobody else has run HAProxy with this change.
