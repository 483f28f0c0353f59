# Pinning a call to its account

## The problem
An idempotency key means something only within one account of one provider. A workflow kept its address, but took its leader's present secret. On real processes, a changed secret
charged one cart twice and told another shopper, who had paid, that the card was declined ([360](bugs/360-secret-of-another-account-pays-again.md)). A secret and an address that changed in two restarts sent each provider
the other's key ([10](bugs/10-new-secret-sent-to-old-address.md)).

## The rule
1. A secret's text may name accounts, with a key and addresses for each.
2. A gateway sends, for each service, digests of its present key, of that account's name, and of the base of its address. They are journalled with the admission.
3. A leader sends a call only with a key whose line matches one of the first two digests, and has an address that covers the call's and names that base. The key's digest is tried first.
4. A bare key's addresses are those that the replica has seen it with. A new pair is learnt only if both its key and its address are new.

All attempts, by all leaders, are then under keys that the operator has declared to be one account, since the pin is committed before the first and never changes.

## Options
| Option | Why it was or was not chosen |
| --- | --- |
| Pin at admission, in the digests that the journal already had | **Chosen.** No stored type changes, and journals of format 18 turn out to have a pin already: their gateway's key. It costs 16 more bytes in each admission for each service with a secret, and saves a SHA-256 at a call whose address has changed. Speed was not measured. |
| Pin a bare key in the first call's intent, by its leader's digest | It would spare workflows that have not called yet. But it needs a new journal entry and a second rule, and those workflows have their gateway's address anyway. One `replaces=` frees both kinds. |
| Pin only the account's name | Naming the account of a bare key would withhold calls in the middle of the rolling restart, whichever of gateway and leader came first. |
| Put the binding in the cluster file | It does not follow the secret's file when that is overwritten first, and older cluster files have none. |
| Let a bare key change freely for new workflows | That is bug 10: it cannot be told from a new provider's key at the old address. |
| Refuse to start with a half-changed pair | A replica that crashes after the file has been edited would stay down, and with it checkouts that need no call, and the calls in flight. |
| Remember pairs in each Raft group | It would outlast a lost disk, but needs a stored type, and a write at each election. It was left out at first, since a bound secret needs neither, and [added](bugs/433-new-disk-forgets-a-bare-secrets-address.md) when a new disk had leaked a key. |

An earlier review had rejected remembered pairs, because an edit of the program changes a service's address. So a pair has only the address's *base*: its origin, and as much of its path as a setting gives.
For the same reason a line must name at least that base. Two providers behind one proxy differ only in their paths, and a line for the bare host would cover both.
The first version checked that only at the start, and the leader compared prefixes. A reproduction on real processes showed the hole: a gateway with a bare key remembers nothing, so it
admitted a call for the new path under the old key. Hence the third digest.

## What is left
- At its first start after format 18, a replica takes a bare secret to be for its present address.
- An operator who keeps an account's name for another account's key is believed.
- `up` binds a bare key to the address on the same command line, since giving both is the explicit way to change them.
- A journal of format 18 whose key was rotated before the upgrade may have been sent under both keys. Its call is withheld until `replaces=` says that they are one account.
