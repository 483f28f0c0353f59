# Letting keys expire: the design, and its model

Nothing is ever forgotten, so the disks gain about 93 bytes a request, and a customer's data cannot be erased. This entry has the design that is to end that,
and what [the model of the seal](../verify/models/seal.rs) says of it. The language and the runtime have none of it yet.

## The options
A server that has wholly forgotten an id cannot tell its late duplicate from a new request.

| Option | Verdict |
| --- | --- |
| Delete the key | A late add revives it, and a late workflow pays again. |
| Tombstones with a grace period | The same, and a replica that is away for longer revives keys. |
| Generations | A duplicate joins the next generation, unless the client names its own. |
| A time of birth in the id | Sound, but it ends busy keys, and frees none of today's. |
| **A coordinated seal that keeps only a tombstone** | Chosen. It works for any id, and leaves about 20 bytes. |

## The rules
A key's last phase is *gone*, above sealed. Each name is a case of the model that fails without the rule.

1. A replica that has held one value for the whole duration *nominates* the key, with a digest of that value. The deciding group fences the key as a seal does
   (`expiry-without-fence`), and commits *gone* only if the sealed value has that digest (`expiry-ignores-digest`). A sealed key needs no fence.
2. Nobody is told 410 until a majority has the tombstone (`expiry-one-replica-tells`). A tombstone never lapses (`expiry-tombstone-lapses`), and catching up carries it (`expiry-disk-no-catch-up`).
3. A replica with a tombstone answers the write-back of a seal with *gone*, and never acknowledges it (`expiry-gone-acknowledges-seal`).
4. In a state that can expire, a repeated add to a sealed key gets 200 only on a majority's word (`expiry-one-replica-acknowledges`).

Rules 3 and 4 were not in the design on paper. Today one sealed replica is enough for that 200, since a sealed value never changes. With expiry, a replica that missed the
tombstone would answer 200 to a client that had already been told 410. So adding an expiry to a state must turn that shortcut off before any key can go.

## What the model checks, and leaves out
With the rules, no open key expires with an acknowledged fact that the nominating replica lacked, no request that begins after a 410 gets anything else, and no workflow seals a key that is gone.
The earlier promises hold too. That takes 3,459,059 states, and 57,205,963 with a bad disk. The cases without expiry have as many states as before.

There is one attempt at a seal or an expiry, and the late ones after it. Time is not modelled: a nomination stands for a value that has been idle for long enough. So the model
says nothing of clocks and stamps, nor of answers' expiry, reservations or erasure.
