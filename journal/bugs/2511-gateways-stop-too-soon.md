# 2511. Gateways stop before the balancer knows the new ones

## Who found it
An independent test: `scaling/gateways_stop_before_the_balancer_knows_the_new_ones`.

## How it showed
In 20 of 42 changes that replaced every gateway, HAProxy refused reads, for up to 3 s.

## Cause
The step waited for the new gateways to be ready, and not for those who follow the map.

## The fix
A gateway is stopped only once those that stay have been ready for 5 s, or were always there. A front is moved only while another port for clients is known in that way.

## The test
`a_gateway_is_stopped_only_once_the_new_ones_have_served_for_some_seconds`.

## Cost
A change that moves no data takes up to 5 s longer. A balancer whose reload takes longer than that is still too late.
