# The documents' caveats, judged

A warning in a manual can hide a bug: "do not do X, or a card is charged twice" describes a fault if X is an ordinary thing to do.
So every warning and caveat in `README.md`, `docs/` and `examples/` was read again, for 0.2.0. These are the ones that describe a wrong result, a loss or a leak.
Those that cost only time or availability are in [the known issues](../docs/known-issues.md) and [the limits](../docs/limits.md).

The verdicts come from reading the documents and the code. Of these faults, only 433 has been reproduced on real processes.

## Real faults
| Caveat | Where | Verdict |
| --- | --- | --- |
| `cancel` with a forgotten take's number releases units that may have been sold | `workflows.md` | Fixed: [430](bugs/430-cancel-releases-a-forgotten-take.md) |
| "Move the data through the program's own routes" pays for every order again | `upgrades.md` | The advice is withdrawn: [431](bugs/431-manual-replays-payments.md) |
| Abandoning a workflow always releases its seal, so a key whose payment is kept can be paid for again | `workflows.md` | Fixed: [432](bugs/432-abandon-reopens-a-paid-key.md) |
| A replica with a new disk does not know which address a bare secret is for | `secrets.md` | Fixed: [433](bugs/433-new-disk-forgets-a-bare-secrets-address.md) |
| `becalm up` believes the anchors in a copy of its folder | `disks.md` | Fixed: [434](bugs/434-up-believes-an-old-copy.md) |
| A setting that is used before `once` can store a second fact at a retry, or refuse a retry that has taken effect | `language.md` | Open: [435](bugs/435-setting-before-once.md) |
| `reconcile lower` takes away what is added between the count and the command | `recovery.md` | Fixed: [426](bugs/426-recount-races-with-requests.md) |
| Any user of a node's machine can read its metrics | `security.md` | Open: [436](bugs/436-local-users-read-metrics.md) |

## Fixed in 0.2.0, and no longer in the documents
| Caveat | Bug |
| --- | --- |
| `cancel` or a runtime error releases a hold although the request has stored something | [340](bugs/340-cancel-makes-money.md), [341](bugs/341-runtime-error-makes-money.md) |
| A replica that was away lets facts into a full key | [280](bugs/280-returning-replica-admits-facts.md) |
| A secret and its address must change together, with a pause | [10](bugs/10-new-secret-sent-to-old-address.md), [360](bugs/360-secret-of-another-account-pays-again.md) |
| After a forced recovery a cart can be paid for again while `status` is healthy | [22](bugs/22-forced-recovery-reopens-a-paid-cart.md), [131](bugs/131-forced-recovery-forgets-a-resolve.md), [251](bugs/251-healthy-after-a-change-of-leader.md) |
| Ask the provider by idempotency key before `resolve` | [353](bugs/353-runbook-asks-by-a-forgotten-key.md) |
| The admin port is not encrypted | [336](bugs/336-admin-port-in-the-clear.md) |
| A machine that is restored with its anchors is never noticed | [337](bugs/337-machine-from-a-snapshot.md), but for the case below |

## Impossible to fix whole
| Caveat | Why | How it is loud |
| --- | --- | --- |
| A forced recovery forgets acknowledged writes, and what the operator leaves out can be paid for or sold again | The only copies are gone | It needs `--accept-loss`. The shard is held, and `status` fails, until `resume` |
| `cancel` reopens a key in doubt that may have been paid for | Only the provider's records can tell | `status` fails and says to look for a payment. Nothing but an operator reopens it |
| A disk that is reverted in place, while every witness is away, serves old data | It is just what a power cut leaves | `status` fails when a witness returns. [337](bugs/337-machine-from-a-snapshot.md) has two cases in which it does not, and the first of those could be closed |
| An unmarked `answer` settles a call in doubt | Only the author knows whether the service refuses before it looks up the key. Doubt by default would send ordinary declines to an operator | `check` warns of an unmarked 401, 403, 408, 409, 425, 429 or 5xx. It says nothing of a 400, which is also how services refuse a bad body |
| A service or a proxy that holds a request for longer than the quiet time can contradict a `resolve` | No bound on another system's delay can be observed | `resolve` is refused for five minutes, and the time can be raised |
| A kept `account=`, a `replaces=`, the response given to `resolve`, and `prepare --moved` are believed | No node can check them | Each must be typed, and none is a default |
| At the first start after format 18, a bare secret is taken to be for its present address, and an earlier recovery is not held | 0.1.0 stored neither the pairing nor whether anyone had reconciled | The upgrade steps say so |
| Going back to 0.1.0 loses what was acknowledged since | It cannot read format 19 | It refuses the folder, so the operator must put the copies back by hand |
| Merges that race can pass a `limit`, up to one limit for each replica | To refuse the last place needs agreement, which merges exist to avoid | The `limit` needs a mark |
| A request can store a fact at one try, and be told `full` at another | The first try's 504 said that it might | The same mark. The checker rejects counting in that arm |
| A merge into several keys before `once` can stop half way | There are no transactions | The client gets 504, and `explain` lists the step |
| Marks and identities are believed | Only a person knows which requests are the same, and which races are harmless | A program without them is rejected |
| A request that crosses the closing of an idle connection is broken | HTTP/1.1 has no way to announce a close | It is never run, and the client sees the break |

## Outside the stated model
These break [an assumption](../docs/guarantees.md#assumptions), or are [not defended against](../docs/operations/security.md#the-threat-model).

| Caveat | Assumption |
| --- | --- |
| Two disks of a shard go bad together | One at a time. The shard stops, and does not guess |
| A machine is resumed from an image of its memory, or two copies of a node run | Never done |
| Copies of shards from different moments do not fit together | There is no backup of a cluster. Copied anchors count as blank, so such a restore needs a forced recovery, and is held |
| A service forgets a key before `retry for`, or two clocks of a shard are wrong | The service honours its keys, and one clock is wrong at most |
| A peer lies, a machine is taken over, a disk is stolen, or a certificate cannot be revoked | Whoever has the machines or the secrets is trusted |
| `trust_network` sends packets and metrics in the clear | It is not the default. Without it, nodes need TLS off loopback |
| Clients' tokens are in the clear without a certificate or a balancer | Clients' TLS is the deployer's |
| Anyone can send a transfer in `ledger`, or hold all of an item in Quillmart | The language has no users. Both examples say so |
| `becalm run` has none of a gateway's defences | It is for development |
| Answers and sealed keys are never deleted | The language has no expiry |
