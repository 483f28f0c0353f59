# One address for each name

## The problem
Nodes took the least of a name's addresses, agents and HAProxy the system's first, and gateways of named machines listened on IPv4 alone. So a healthy cluster gave
503 through its own HAProxy file, or refused every client. One thread looked up all peers' names, so one name that hung kept a gateway from the others for 10 s.

## The rule
`becalm_net::names` gives the least address, to all that listens, dials or writes a file. Each name has at most one lookup under way, on a thread of its own, and keeps its last
address when one fails. Clients are taken on both families where the family is not known.

| Option | Verdict |
| --- | --- |
| Listen on every address of a name, and dial all | The set changes while a node runs, and each dial that is lost costs a time limit |
| `ipv4@name` in HAProxy | It settles the family, and not which of several addresses |
| **`init-addr IP`** | Chosen. A file that is not kept current no longer follows a name at a restart of HAProxy |
| The balancer keeps an address for as long as the name still has it | That was so. But peers go to the least at once, and so does the node when it restarts |
| `0.0.0.0` always takes IPv6 too | It would open a port on clusters whose firewalls know only IPv4. So it does only where the machine's address is IPv6 |

A machine whose first label is taken is named by its whole address, and not by a number, so that its agent finds the same name whichever others are added with it.
`db1` beside `db1.example` is still refused, as one machine named twice.

## What is left
A machine that has only IPv6 cannot dial one whose name also has an IPv4 address.
