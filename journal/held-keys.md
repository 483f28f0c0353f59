# Reading a key that a seal holds

**The problem.** A view of a cart used to wait for the whole of a payment, because a frozen replica [counted for fences and nothing else](coming-back.md).
Rules 6 to 8 of [the flow control](flow-control.md) let it answer. They were attacked on paper, and then modelled as they were to be built.

## A read could show less than the seal gave
A fact is on replica A alone, since its merge is still in flight. The fence reads A and B, so the sealed value has the fact, and the workflow charges for it. A read of
B and C then agrees on a value without it. Quillmart's contract allows that, but the single program cannot do it. The old model missed it, because it
counted a sealed value as shown only once the checkout was answered.

| Option | |
| --- | --- |
| Let the language allow it | It would need facts that a key has and does not show. |
| Write the sealed value back once the fence's outcome is committed | It is safe, but a successor cannot tell whether it is needed. |
| Write it back at once | Unsafe: the outcome may never be committed, and a successor's fence may miss the fact. |
| Mute the replicas that lack the fact | **Our first choice, and wrong.** The model broke it in 12 steps: B misses the release, the next phase unmutes it, and a slow read pairs it with an early reply from C. |
| **Write it back at once, and mute each replica that takes a new fact** | Chosen. It costs two hops and a sync, only when the fence's replies differ. |

So there is one rule for catching up and for this: a replica that may have taken a fact while it was frozen is mute until the key is open or sealed.

The write-back also removes something. A majority has the sealed value before the workflow sees it, so a release need not carry it, and any caller may reopen a
replica that missed one. Three mistakes that we had put in the model ceased to be mistakes: a release without its sealed value, a reopening without it, and a 200 on the word of one sealed replica.

## Three lost writes after a commit
Reading the code found three ways to lose an acknowledged add. The model had missed them all, because it had no fence and no thaw after a commit.

They begin alike. A slow merge has one acknowledgement, from the replica that the fence missed, so the sealed value lacks its fact. The commit then misses one of the fenced replicas. That replica must never give the second acknowledgement.

| What let it | The fix | The model's case | The test, in `protocols/` |
| --- | --- | --- | --- |
| It reported that it was still frozen. No workflow held the key, so a thaw reopened it. | A thaw first probes a majority, and stops if any is sealed. | `thaw-without-probe` | `rewrites.rs` |
| A later seal reached only that replica, gave up, and reopened it. | Everyone but the holder probes before reopening. | `give-up-without-probe` | `rewrites.rs` |
| It was mute and had the fact, and a later fence unmuted it. | It stays mute until the key is open or sealed. | `later-fence-unmutes` | `held.rs` |

The model now goes on after the commit, with fences that are orphans or give up, thaws, and probes. It finds each of the three in 10 or 11 steps, and **the present rules hold**, with a bad disk and without.
It also finds two mistakes in what the probe depends on: asking only one replica, and letting go of the lock before a majority has the commit.

The old model had been close to the third. Its case `orphan-passes-holder` failed only because a greater fence unmuted a replica, and we had blamed the fence. That case [is no longer a mistake](test-changes.md#the-model-after-a-commit).

## A full key and a lost disk
A replica that was catching up trusted its size limit once it had one peer's copy of the key, since `full` had needed every replica. Under rule 14 that peer may be the one that was
away, and have room. A late copy of a merge that was told `full` could then land. Now a replica takes no new fact under a limit until it has caught up.

## The model
`verify/models/seal.rs` now has both write-backs reply by reply, a deposed leader's late write-back, and orphan fences. The variant in which a frozen replica only fences is gone.

| | Before | With the write-backs | And going on after a commit |
| --- | --- | --- | --- |
| States without a bad disk, and with one | 1.1 and 17.4 million | 2.5 and 33.8 million | 2.7 and 40.5 million |
| Mistakes that must be found | 16 | 25 | 29 |
| CPU time on a busy machine, and memory | 291 s, 2.6 GB | 286 s, 1.4 GB | 439 s, 1.4 GB |

A state is now kept as 64 bits. The search found the same numbers of states before that change as after it.

It has three replicas, and no limit on a key's size. It says nothing of waiting, credits or rule 14. Before the commit, a thaw is modelled by the phase just above the orphan's, and its probe always passes.
After the commit, all fences and thaws share one token. The lock and the order of tokens are assumed, since the leader's log is one reliable variable.

## What the other checks needed
- **The reference** no longer makes a read wait for a held key.
- **The simulator's oracle** needed no loosening: it never asked that a read wait, and it already counted a sealed value as known from the end of its seal step. It now also counts
  a key as seen sealed when a merge of several keys is told `sealed` and only that key can have said so.
- **Quillmart's history checker and the audit** needed nothing. Both already report "open" after "sealed", and a line that was shown but is not in the order.
- **The simulator's schedules** did need something. They caught the three planted bugs of rule 7 within 140 seeds, but `OneSealedReplicaSuffices` in none of 20,000. A new theme lets a
  decision reach only one replica, and catches it in about one seed of 2,000. The four are also scripted, in `protocols/held.rs`.
