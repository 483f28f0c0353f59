# Clear text for clients needs consent

## The problem
Links between nodes need TLS or `trust_network` off loopback, but gateways and the written HAProxy file served clients in the clear with nothing said (row c16 of [the known faults](known-faults.md)).
A request has its `bearer` token and its keys, which may be secrets. No default can supply a certificate, but one can refuse.

## The rule
A new cluster file says `clear_text = false`, unless `--clear-text` was given. Under that, a gateway or a front does not start off loopback without `[https]`. `trust_network` already vouches for the path, so it counts as consent.
A file with no such line is older, and serves as before, with a warning in `status` and in the log. A new HAProxy file needs `--certificate`, or a consent of its own: gateways serve in the clear just so that a balancer can end TLS.

| Option | Why not |
| --- | --- |
| `becalm cluster` refuses | The manual lets `[https]` be added to the file afterwards, which is safe. Nor would it cover a gateway that is added later, or Kubernetes, which moves every gateway off loopback. So it warns, and the node refuses. |
| The gateway starts, and answers other machines with 400 | A client has sent its token by then, and the operator learns of it from clients. |
| Only programs with a `bearer` need consent | Keys are secrets too, and an edit can add a token. |
| Old files refuse too | An upgrade would stop every gateway. |

## Cost
A script that makes a new cluster off loopback with no certificate needs one more option.
