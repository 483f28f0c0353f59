# 803. A systemd unit could not listen on port 443

## How it showed
By reading: the unit's user has no capability, so a node with a port below 1024 would fail at every start.

## Fix
A node's or an agent's unit gets `CAP_NET_BIND_SERVICE` if it has such a port. A pod lowers `net.ipv4.ip_unprivileged_port_start` in its own network namespace, since Kubernetes gives no ambient capabilities.

## Test
`a_unit_may_bind_a_privileged_port_only_if_it_has_one` reads the units. Neither systemd nor Kubernetes was run.

## Cost
The manifests need Kubernetes 1.22 or later, which allows that setting.
