# 413. A bare key that was rotated as in release 0.1.0 stopped all payments

## How it showed
On real processes. The key's file was overwritten, and each zone was restarted in turn. `status --ready` passed in every zone, so the restart went on. Each new checkout then held its cart and its units.

## Cause
A bare key that changes without its address is [withheld](../pinned-accounts.md), but that counted only against health. And a leader admitted workflows whose calls it was sure to withhold.

## Fix
- `status --ready` fails, without waiting, if a replica reports a half-changed pair, or if a node has only half of a replica's sound pair. The comparison is for a first zone that has only gateways, which remember nothing.
  The restart that corrects several zones needs `--despite-secrets`. No node's own readiness changes, so it serves and leads as before.
- A leader admits no workflow that would call with holds, if it has no key for that workflow's pin. It holds the request back as for a congested service, and reports `lacks_key`.

| Option | Why not |
| --- | --- |
| Answer 503 | That promises that nothing will be stored, but another leader may have the key, and a copy of the request. A held shard's gateways ask first, but for a whole shard, which would stop workflows that make no call. |
| Fail `--ready` on any withheld call | A rotation with a single restart withholds calls until it ends, and could never end. |
| Send new calls under the new key, and withhold only those that may have been sent | A rotated key and another provider's key, written before its address, give a node the very same files. The second must not be sent to the old address, so neither can be. |
| Go on with the old key | A node keeps only its digest. To keep the key would put it in the data folder and in backups, and it may have been revoked. |
| Let `--ready` pass, and still withhold | That is this bug. |
| Let the node step down | It may be the only one with the key of some calls in flight. |

## What it cost
A flag, a metric, and two digests for each bare secret in a node's status. No stored byte or message changes. An admission looks up one key for each service that its step is known to call. Speed was not measured.
A leader learns which steps call from the workflows that do. So those that a new leader admits before the first has reached its call still take their holds.
A request that is held back gets 504 even if it would have ended before its call.

## Test
`a_rolling_restart_with_an_overwritten_bare_key_is_stopped_at_once_in_its_first_zone`, `a_gateway_whose_bare_secret_or_address_has_changed_alone_…` and `a_leader_that_has_seen_a_call_withheld_admits_no_more_…`.
`a_request_that_ends_before_its_call_…` shows the needless 504, and is expected to fail.
