# 76. After a flood, HAProxy opens a connection for every request

## How it showed
[On twelve machines](../worst-moments.md#after-on-twelve-machines), gateways behind HAProxy stayed fully busy after a flood had ended, and nobody knew why.
It showed again on one machine, with two gateways behind the configuration of `bench/machines/balancer`. At 42,000 requests a second they used 65% of their cores before a surge, and 92% long after it.
The kernel counted a new connection for each request.

## Cause
HAProxy keeps no idle connection to a server once a quarter of its files are in use, and clients' connections count. A flood opens thousands of those, which then stay open.
With 6,000 idle clients and 20,000 files, HAProxy 2.6 opened 199 connections for 200 requests in a row. With no idle clients it opened one.
The twelve machines are gone, so we infer that this was the cause there too.

## Fix
The manual's configuration and the benchmark's set `tune.pool-low-fd-ratio` and `tune.pool-high-fd-ratio` to 100.

## Test
`each_configuration_of_haproxy_keeps_its_idle_connections_however_many_files_are_in_use`, in `cli/tests/documents.rs`, fails if either configuration lacks either setting. It does not run HAProxy.
By hand, the 200 requests then needed no new connection. These are single runs of `surge` at a rate of 60,000 on 4 cores, over HTTP/1.1.

| Pool for each gateway | | Worst second | p99 from 3 s after | Gateways' CPU long after |
| --- | --- | --- | --- | --- |
| 600 | before | 66% | 1.8 s | 92% |
| | after | 79% | 257 ms | 70% |
| 3,000 | before, two runs | 76% and 89% | 1.6 and 0.9 s | about 90% |
| | after | 114%, and it passed | 14 ms | 70% |

## Cost
HAProxy keeps up to a pool's worth of idle connections to each gateway, whatever else it needs files for.
