# Letting keys expire: the design, and its model

Nothing is ever forgotten, so the disks gain about 93 bytes a request, and a customer's data cannot be erased. This entry has the design that is to end that,
and what [the model of the seal](../verify/models/seal.rs) says of it. The language and the reference interpreter have it, and a cluster does not: see [the last section](#what-is-done-tested-and-left).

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

## The language
[The reference](../docs/language.md#expiry) has the rules. These were the choices.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A duration from a setting | `idle_days days`, where the setting is an `Int` whose range keeps the duration from a second to 100 years | A type `Duration`, or any expression: a new type in every stage, and a bad value found only when it is used. Ranges are already checked at the start. |
| A year | 366 days | 365, as `retry for` has: seven of those end up to two days before the calendar's, and nothing may go early. |
| Which clauses need a mark | Only `expires`, which acts because nothing came | A sealed key and an answer never change, so their expiry is a threshold. |
| A step that meets what is gone | A runtime error with the answer 410, so that no step needs an edit | An arm on every step: adding expiry would rewrite every request. |
| Where that error would leave a workflow to an operator | The checker demands an `expired` arm | The design asked for it only after a call. Since then, a hold after any lasting effect also stops a workflow, so it is needed there too. |
| What that arm may do | `let`, `if`, `commit`, `release` and an answer | Anything. Arms are in the fingerprint, and a step's id counts the like steps before it, so a `call` in a new arm would have changed the idempotency key of a later one. |

The last row was not in the design, which demanded the arm and also promised that adding expiry changes no id. Now the fingerprint leaves such arms out, and their steps are counted
apart. That is safe only because they use no state or service. An arm gives its workflow a new version, and a duration does not. A refund in such an arm has to wait for edits that may add steps.

A merge into several keys of which one is gone gets 500 `partly_done`, and not 410, since the others have its facts.

## Sure time
Each replica's count is now a record of its log and a part of its checkpoint. It is logged with a batch that is being written anyway once a second is unsaved, and by itself once a minute is.
A field of `Identity` would have broken the older formats, and that record also makes every reply wait for its sync.

We believed that the count could never be fast. With one fast clock and late packets [it could](bugs/480-sure-time-counts-late-packets.md), without bound, and two rules now stop that.
It can still count 3.5 s from before a wait began. We first added all of that to every wait, and 20 scripted tests failed, whose operator comes back a second after the quiet time.
So the quiet time allows for 0.5 s as before, and can be 3 s short of its five minutes in that one case. **An expiry must add the whole 3.5 s.**

## What is done, tested and left
| Done | Tested by |
| --- | --- |
| Syntax, typing, the checker's rules, the formatter | `check/tests/programs/expiry.rs`, `resolve/tests/rejected.rs`, `syntax/tests/format.rs` |
| No change to Quillmart's fingerprint, step ids or versions when expiry is added | `cli/tests/fingerprint.rs`. Idempotency keys follow from those ids, and were not compared directly |
| The meaning: `World::set_time`, the phase `Gone`, and `Anomaly::LateExpiry` | `interpret/tests/expiry.rs` |
| `run`, `explain`, 410 in the OpenAPI document, and the refusal by `build`, `up` and `sim` | `cli/tests/examples/expiry.rs` |
| The language server, which needed no change; the editors' keywords | `cli/tests/editor.rs`. The two grammars were not tried in an editor |
| Durable sure time, in disk format 20, and the gauge `sure_time_milliseconds` | `node/tests/protocols/sure_time.rs`. The fixtures of formats 18 and 19 open with it. It has not been through the simulator, or faults under load |

Left, in order:

1. Each group's logged counter `elapsed`, with an offset for each run of partitions. Answers need it.
2. Stamps, nominations, the built-in workflow and tombstones, with the four rules above. Expiring a key must also clear what `caller/overlaps.rs` remembers of it. Copies of a key must carry its age,
   since a blank disk counts from zero.
3. `plan` and `emit`. They know nothing of expiry but its lines in `explain`, which does not yet list it as a point of coordination. The role after `at` needs Raft groups, and the durations' settings must reach the nodes.
   **A role with data and no groups cannot gain one, and the fingerprint does not notice that.** Nor is it settled whose value of a setting counts while nodes disagree. Then delete `refuse_expiry` in `launch`, and the assertion in `Emitter::new`.
4. The oracle, which never sets the world's time; expiry in `generate`; planted bugs.
5. `erase`, a smaller stored answer, and the flag for adding or shortening an expiry on data. Until that flag exists, the fingerprint accepts any such edit.
6. Quillmart, its contract, its generator and the audit. Then the soak, the rates, and expiry across a move, a split, an edit and a restore.
