# 1527. The manual's HAProxy took a busy gateway out of service

## How it showed
The manual warned against checking `/healthz`, and its own sample did so. On real processes, 256 connections kept one gateway busy, and 110,000 more were abandoned each second. HAProxy, with that sample, marked it down, and 16 of 597 adds got 200.

## Cause
A gateway in [such a flood](75-new-connections-crowd-out-answers.md) refuses most new connections, and each check is one. In another run 9 of 301 checks of `/healthz` passed, and all 301 of the admin port's `/ready`.

## Fix
The sample checks `/ready` at the admin port, as `becalm balancer` does. Each gateway is also an unchecked backup, so that the sample still serves where HAProxy cannot reach that port.
Under the same flood the gateway stayed in service, and 117 of 133 adds got 200. These are single runs.

## Test
`no_configuration_of_haproxy_checks_a_gateway_at_its_public_port`, which was not run against the old sample.

## Cost
If every gateway is unready, HAProxy tries them all the same. Clients that connect directly are still mostly refused during such a flood: 5 of 301 were served. A gateway cannot tell them from the flood without accepting it.
