# The last reported scripts and leads

## Three scripts that could not tell
Each follows the manual of 0.5.0, and stops at its setup. Neither change is needless, and each has its step in the changelog.

| Script | It meets | Why that stays | With that step alone | The project's test |
| --- | --- | --- | --- | --- |
| `balancer_dials_ipv6_…` | A new cluster off loopback needs `--clear-text` | [Tokens crossed the network unasked](clear-text.md). Files that exist go on serving | An add through HAProxy got 200 | `init-addr`, in `tests/balancer.rs` |
| `clients_cannot_reach_machines_named_in_ipv6` | The same | The same | An add over IPv6 got 200 | `gateways_on_named_machines_take_clients_of_both_families` |
| `stalled_log_freezes_every_node` | Its rig expects a binary for each role, which now needs `--separate` | [Two tiers](two-tiers.md) save a log. Clusters that exist keep their layout | An add got 200 beside nine stalled logs | `a_node_serves_and_stops_while_nobody_reads_its_log` |

They ran unchanged on 65d851eb, through a wrapper that adds those two options to `becalm cluster`. The project's two tests of names check what is written, and make no connection over IPv6.

### A second reading
This reader wrote none of it. Both new options are justified, and the run through a wrapper shows the three bugs fixed on that commit. **But the project's tests do not keep two of the three verdicts.**

| Script | Its verdict | The project's test |
| --- | --- | --- |
| `balancer_dials_ipv6_…` | An add through HAProxy, to names of both families, gets 200 | **Not kept.** It finds `init-addr 127.0.0.1` for `localhost`. It gives no name two addresses, and sends nothing |
| `clients_cannot_reach_…` | An add over IPv6 gets 200 | **Not kept.** It compares a string with `[::]:8080`, and starts nothing |
| `stalled_log_…` | An add gets 200 beside nine stalled replicas | Kept for a gateway, on real processes. No replica's log is stalled |

The three scripts, with their two options, belong in `verify/bugs`. [Tests of the project's own](testers-last-reading.md#what-was-fixed) now keep all three verdicts.

## The leads
| Lead | Outcome |
| --- | --- |
| `prepare --once` synced only its note | Fixed earlier: it syncs each folder and anchor first |
| `0.0.0.0`, loopback beside other machines, an address with a port, two spellings of a zone | Refused since earlier |
| An empty program was `ok` | Refused since earlier |
| Tokens with `client_id` and no `aud`; a `sub` such as Auth0's | The first are taken. The reference says to allow for the second |
| lsm-tree deletes files named `v*` | True of 3.1.10, for any file in the store's own folder. A start now renames such a file to `kept-NAME` first, and warns. To refuse would have stopped a node that starts today |
| Envoy's 503 | The manual says that Envoy is not supported |
