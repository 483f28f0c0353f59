# The audit of keys

A key's replicas can lack its erasure or its seal while the group that decided it remembers: after a forced recovery, or because the state [became erasable later](bugs/1380-erased-key-comes-back.md). They then served the key as open.

**A key that its deciding group knows to be erased or sealed is never served as open, even if its replicas never had it.**

## The rules
1. A replica owes an audit of each erasable state that it has not audited under its present founding, and one of seals if that founding is held. It logs what it owes.
2. It pages through the deciding groups' markers for its own partitions, and stores each as a *verdict*. That is a tombstone with the marker's name, so anti-entropy, catching up and recuts carry it. It leaves out the seals that it has. Then it sweeps its keys.
3. From then on it looks for a verdict before it serves a key that has no facts. A replica with no verdict does not look.
4. Until the copy is whole, it asks the group about each key before it first serves it. Callers wait as they do at a frozen key.
5. An erased key gets its tombstone. A sealed one gets a *seal with no note*, since the group has neither the sealed value nor the note.
6. A state is erasable from when any node serves a version that says so, which nodes learn from the guards before any packet. An erasure logs all such states. A group answers an audit only after a commit. So each erasure either names a state, or is in its audit.
7. Ordered values are in the deciding group itself, which looks for the marker at each use.
8. An erasure of format 23 or earlier is [left out](bugs/1380-erased-key-comes-back.md). After a recovery, the tombstones of [expired keys](bugs/1600-recovery-reopens-an-expired-key.md), open or sealed, are copied too.
9. A key that its group has locked is not served while it is open at the replica, since [its fence may be forgotten](bugs/2778-add-after-a-recovery-misses-its-order.md).

## A seal with no note
It lies between frozen and sealed. It had no fence, so its copies may differ, and are joined by union: no acknowledged fact is lost. A true seal replaces it, also within one read.
A `seal` is told `sealed`. A read is a runtime error, 500 `lost`, since neither `open` nor a made-up note would be true. [So is a merge](bugs/1381-paid-cart-takes-adds.md). An export shows the facts.

## The options
| Option | Verdict |
| --- | --- |
| The group sends its tombstones again | It has only digests of the keys, and a tombstone's name is another digest. |
| The replica sweeps its keys, and asks about each | This was the first design. But the usual survivor never saw the paid cart at all, and an erased user has no key yet in a new state. Both would take new facts. |
| Ask the group about every new key, for ever | Exact, but an add would need a leader. |
| Serve nothing until the copy is whole | Simple, but an upgrade or a restore would stop the state for as long as reading the group's store takes. |
| **Copy the markers, and ask meanwhile** | Chosen. |
| Erase every state that a carried version erases | It would delete data in the first pass of an upgrade, which can still be undone. |

## Attacks
| Attack | Answer |
| --- | --- |
| A quorum has one replica that is audited, and one that is not | The second does not answer for the key until it has asked. |
| A verdict comes by anti-entropy, or a recut | Storing any verdict turns the looking on. An heir owes what any source did. |
| Two keys have one verdict | It has 80 bits of a keyed SHA-256, and its partition. |
| A workflow holds the key during the recovery, and commits later | A majority lacks its fence, so the commit ends in a seal with no note. |
| The deciding group has forgotten too | Only an operator can know, and tells both. |

## Tests
[A model](../verify/models/audit.rs) holds in 8,612,952 states after a recovery, and in 423,312 across an edit. It fails for each of six mistakes, among them the first design. `protocols/audits_of_keys.rs` scripts the cases.

## Cost
While an audit is under way, the first request for each key takes a round trip and a commit more, and fails if the deciding group has no leader. A program with no `erase` audits only after a forced recovery or a restore.
A verdict takes about 25 bytes for good. A replica that has any makes one or two more lookups for each new key. These are reasoned, and not measured.
