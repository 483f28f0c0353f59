# Bugs

One file for each bug that was known at commit 08985fa, or has been found since: how it showed, its cause, its fix, the test that shows it, what the fix cost, and what an independent review found.
Those that are still open are also among [the known issues](../../docs/known-issues.md). [Costs](costs.md) has what was measured for all the fixes together, and
there are files too on [two tests that failed by chance](flaky-drain-tests.md), on [other faults of the tests](faults-of-the-tests.md), on [what had only been suspected](suspicions.md), and on [a second examination of the server](edge-review.md). Many numbers above 68 were never used.

The fixes before 0.1.0 changed what nodes store and send, from format 12 to 18. Each of those formats [refuses the others' data](03-another-format-taken-for-damage.md), and leaves it untouched. Later releases open format 18.

## Lost data and wrong answers that need no mistake by an operator
| | Bug | State |
| --- | --- | --- |
| 1 | [A client is sent another client's answer](01-answer-goes-to-another-client.md) | Fixed |
| 2 | [A long term ran into the next term's numbers](02-numbers-run-into-the-next-term.md) | Fixed |
| 3 | [Data of another format was taken for damage, and going back deleted it](03-another-format-taken-for-damage.md) | Fixed |
| 4 | [A rolled-back replica never asked the nodes that remembered it](04-rolled-back-replica-never-asks.md) | Fixed |
| 5 | [A rule that went over its budget lost derived facts for ever](05-rule-over-its-budget-loses-facts.md) | Fixed |
| 6 | [A seal by a key of another type was thawed while it was held](06-seal-by-a-key-of-another-type.md) | Fixed |
| 7 | [Workflows passed a limit without bound](07-workflows-pass-a-limit.md) | Fixed |
| 8 | [A paid cart could never be read](08-a-paid-cart-could-never-be-read.md) | Fixed |
| 9 | [One HTTP/2 connection takes unbounded memory](09-http2-connection-takes-all-memory.md) | Fixed |
| 10 | [A provider's new secret was sent to its old address](10-new-secret-sent-to-old-address.md) | Fixed |
| 11 | [Dots beside a parameter sent a call to the parent path](11-dots-beside-a-parameter.md) | Fixed |
| 12 | [With no mark, a delay decided an answer and stored state](12-unmarked-unavailable-arm.md) | Fixed |
| 13 | [One runtime error stopped a key's rule for ever](13-runtime-error-stops-a-rule.md) | Fixed |
| 14 | [`close` hid a check-then-act](14-close-hides-a-racy-read.md) | Fixed |
| 15 | [Checkouts were rejected as `unavailable` with every node up](15-unavailable-with-every-node-up.md) | Fixed |
| 16 | [A read of two old counters gave 422 for ever](16-read-of-old-counters.md) | Fixed |

## Backups, damaged disks and forced recovery
| | Bug | State |
| --- | --- | --- |
| 17 | [A backup that was copied over a data folder was trusted](17-backup-copied-over-a-folder.md) | Fixed |
| 18 | [Forced recovery destroyed logs that were never lost](18-forced-recovery-destroys-logs.md) | Fixed |
| 19 | [Forced recovery of five replicas forgot writes that it went on acknowledging](19-forced-recovery-of-five.md) | Fixed |
| 20 | [A volume from before a forced recovery erased adds that were acknowledged after it](20-old-volume-after-forced-recovery.md) | Fixed |
| 21 | [A whole shard was rolled back unseen, and a cart was charged twice](21-whole-shard-rolled-back-unseen.md) | Fixed |
| 22 | [Forced recovery reopened a paid cart](22-forced-recovery-reopens-a-paid-cart.md) | Fixed, as far as the operator reconciles |
| 23 | [`init` founded a shard that was added to a live cluster's file](23-init-founds-an-added-shard.md) | Fixed |
| 24 | [A table with the wrong checksum was accepted](24-wrong-table-accepted.md) | Fixed |
| 25 | [The scrubber found an unreadable block, and only warned](25-unreadable-block-ignored.md) | Fixed |
| 26 | [A full disk set a replica's data aside](26-full-disk-sets-data-aside.md) | Fixed |
| 27 | [Damage in an older log file silently deleted the later ones](27-damage-in-an-older-log-file.md) | Fixed |
| 28 | [`status --ready` passed when it was not safe to stop a node](28-ready-when-it-is-not-safe.md) | Fixed |
| 29 | [Swapped anchors were erased](29-swapped-anchors-erased.md) | Fixed |
| 30 | [Data that was set aside left no room to catch up](30-set-aside-data-leaves-no-room.md) | Fixed |
| 31 | [A table that compaction found missing counted as a failed write](31-missing-table-stops-a-replica.md) | Fixed |
| 32 | [A node whose binary was replaced exited on damage](32-replaced-binary-exits-on-damage.md) | Fixed |
| 33 | [A founder panicked if it stepped down before its first sync](33-founder-panics-before-its-first-sync.md) | Fixed |
| 34 | [`up` could not undo the removal of a role](34-up-cannot-undo-a-removed-role.md) | Fixed |

## Work that stops or hangs, and memory that grows
| | Bug | State |
| --- | --- | --- |
| 35 | [One dead shard of carts stopped the checkouts of all the others](35-dead-shard-stops-all-checkouts.md) | Fixed |
| 36 | [A workflow hung at a full key while one replica was away](36-workflow-hangs-at-a-full-key.md) | **Partly open** |
| 37 | [A full key got 504 for as long as a replica was away](37-full-key-gets-504.md) | **Partly open** |
| 38 | [A cart stays frozen after its checkout was rejected](38-rejected-checkout-leaves-its-cart-frozen.md) | **Partly open** |
| 39 | [A leader whose checkpoint was stuck refused all checkouts, and `status` said healthy](39-stuck-checkpoint-at-a-leader.md) | Fixed |
| 40 | [A payment that was seconds old was not retried](40-recent-payment-is-not-retried.md) | Fixed |
| 41 | [After an outage, calls were retried far too late](41-calls-retried-too-late.md) | Fixed in part; the rest is [a limit](../judging-known-issues.md#true-limits) |
| 42 | [A provider's outage exhausted all three Cart replicas](42-frozen-keys-exhaust-replicas.md) | Fixed |
| 43 | [No leader was elected while syncs took 0.6 s](43-no-leader-on-slow-disks.md) | Fixed |
| 44 | [A follower with a slow disk never trimmed its Raft log](44-slow-follower-never-trims-its-log.md) | Fixed |
| 45 | [A slow snapshot exhausted the healthy leader](45-slow-snapshot-exhausts-the-leader.md) | Fixed |
| 46 | [A shard that was slow for 4 s stayed down for 48 more](46-slow-shard-stays-down.md) | Fixed |
| 47 | [Memory grew with every checkout ever made](47-index-grows-with-every-checkout.md) | **Partly open** |
| 48 | [One cut link stopped deduplication records from being reclaimed](48-cut-link-stops-reclaiming.md) | Fixed |
| 49 | [A rule's backlog refused writes that no rule reads](49-rule-backlog-refuses-writes.md) | Fixed |
| 50 | [Carts are held for long before the provider is called](50-carts-held-before-the-provider-is-called.md) | Fixed |
| 51 | [Workflows at a threshold go on minutes late](51-workflows-at-a-threshold-go-on-late.md) | **Partly open** |
| 52 | [Hanging calls stopped honest checkouts](52-hanging-calls-use-up-ports.md) | Fixed |

## Deadlines, and what one client can do to the others
| | Bug | State |
| --- | --- | --- |
| 53 | [An overloaded gateway keeps new clients waiting](53-busy-gateway-answers-late.md) | Fixed |
| 54 | [One byte in a header fails everyone behind a balancer](54-one-header-fails-all-behind-a-balancer.md) | Fixed |
| 55 | [Ten connections cut off clients that are waiting](55-few-connections-cut-off-waiting-clients.md) | Fixed |
| 56 | [Idle connections hold memory that is not counted](56-idle-connections-hold-uncounted-memory.md) | Fixed |
| 57 | [An HPACK bomb takes most of a gateway's core](57-hpack-bomb-slows-a-gateway.md) | Fixed |
| 58 | [HTTP/2 runs a target with a fragment](58-fragment-is-accepted-over-http2.md) | Fixed |
| 59 | [Floods of `/healthz` or `/metrics` stop a shard](59-health-checks-and-metrics-stall-a-shard.md) | Fixed |
| 60 | [Strangers on the peer port use up a node's files](60-strangers-use-up-files.md) | Fixed |
| 61 | [Long identities disabled `workflows`, `cancel` and `resolve`](61-long-identities-disable-commands.md) | Fixed |
| 62 | [Small values of a wide type escaped the budget](62-wide-types-escape-the-budget.md) | Fixed |
| 63 | [Calls in flight were outside the account of memory](63-calls-in-flight-outside-the-account.md) | Fixed |
| 64 | [One large key took its replicas to many times its size](64-large-key-exhausts-its-replicas.md) | Fixed |
| 65 | [Anyone could make `poll`, `ledger` and `chat` answer 422 for ever](65-examples-answer-422-for-ever.md) | Fixed |
| 66 | [A gateway that can serve says for 15 s that it cannot](66-gateway-is-unhealthy-while-a-shard-is-down.md) | Fixed |
| 67 | [A draining gateway closes idle connections unread](67-draining-gateway-breaks-requests.md) | **Partly open** |
| 68 | [A gateway with room for four requests finishes almost none](68-small-gateway-finishes-nothing.md) | Fixed |

## Found while those were being fixed
| | Bug | State |
| --- | --- | --- |
| 69 | [A long entry on a slow link deposed each leader in turn](69-long-entry-deposes-its-leader.md) | Fixed |
| 70 | [An answer that is longer than a quarter of a gateway's memory is never delivered](70-long-answer-is-never-delivered.md) | Fixed |
| 75 | [In a surge, new connections crowd out answers](75-new-connections-crowd-out-answers.md) | Fixed |
| 76 | [After a flood, HAProxy opens a connection for every request](76-balancer-stops-reusing-connections.md) | Fixed |
| 80 | [With two leaders cut apart, a heavy load of checkouts got none confirmed](80-cut-leaders-confirm-nothing-under-load.md) | Fixed |
| 81 | [Copies of the digests took a small node to several times its budget](81-digests-fill-a-small-node.md) | Fixed |
| 85 | [A start deleted what may have been the only copy](85-a-start-deletes-what-may-be-the-only-copy.md) | Fixed |
| 86 | [`status --ready` passed with a cut link or a stuck checkpoint](86-ready-with-a-cut-link-or-a-stuck-checkpoint.md) | Fixed |
| 90 | [A gateway whose program has no roles says that it is not ready](90-gateway-with-no-roles-is-never-ready.md) | Fixed |
| 91 | [A busy key stays in debt after its burst is over](91-busy-key-stays-in-debt.md) | **Partly open** |
| 92 | [A surge leaves some kinds of request far less than their share](92-surge-starves-some-requests.md) | Fixed |
| 93 | [Responses bring more workflows into memory than the budget allows](93-responses-exceed-memory.md) | Fixed |
| 95 | [Rules never derived again what a forced recovery had forgotten](95-derived-facts-lost-by-a-forced-recovery.md) | Fixed |
| 96 | [One wrong clock stopped every call over HTTPS](96-one-wrong-clock-stops-https-calls.md) | Fixed |
| 97 | [Two `close`s gave different final values](97-two-closes-differ.md) | Fixed |
| 98 | [Requests that are resent for ever kept their window from all others](98-resends-starve-a-window.md) | Fixed |
| 99 | [Folds of a large value took several times a node's memory](99-fold-records-hold-large-values.md) | Fixed |
| 105 | [Forced recovery of a cart's own shard let it be paid for twice](105-forced-recovery-forgets-a-seal.md) | Fixed |
| 115 | [A failed call was not retried while first attempts kept its service busy](115-retries-starve-behind-first-attempts.md) | Fixed |
| 116 | [A forced recovery from half a snapshot stranded suspended workflows and their locks](116-half-a-snapshot-strands-suspended-workflows.md) | Fixed |
| 130 | [One client could keep others from their long answers](130-one-client-keeps-the-place-for-long-answers.md) | **Partly open** |
| 131 | [A forced recovery forgot a `resolve`, and the cart was charged twice](131-forced-recovery-forgets-a-resolve.md) | Fixed, as far as the operator reconciles |
| 140 | [A flood of expensive folds kept suspended workflows from being looked at](140-folds-starve-looks.md) | Fixed |
| 141 | [`cancel` and `resolve` reported success before anything was committed](141-decisions-reported-before-their-commit.md) | Fixed |
| 142 | [Units that a forced recovery left held were listed nowhere](142-forgotten-takes-are-not-listed.md) | Fixed |
| 150 | [In a surge at a few keys, the less busy ones take the shard](150-less-busy-keys-take-a-shard.md) | **Partly open** |
| 151 | [Workflows that only wait can fill a slow shard](151-waiting-workflows-fill-a-shard.md) | **Open** |
| 152 | [A shard with rules was still slow three seconds after it was dead](152-revived-shard-stays-slow.md) | **Partly open** |
| 153 | [Latency can still be over its target three seconds after a surge](153-latency-after-a-surge.md) | **Open** |
| 154 | [A first wave of expensive keys holds up other workflows](154-first-wave-of-expensive-keys.md) | **Open** |
| 155 | [Under load, checkouts could take over 1.5 s to resume after their leader was cut off](155-checkouts-resume-late-under-load.md) | Fixed |
| 160 | [A drain cut off answers and requests that were under way](160-drain-cuts-off-what-is-under-way.md) | Fixed |
| 161 | [Strangers who kept connecting to the peer port stopped a node](161-strangers-stall-a-node.md) | Fixed |
| 162 | [External calls left connections behind, beyond the node's files](162-calls-leave-connections-behind.md) | Fixed |
| 163 | [A connection to a service kept the memory of its longest response](163-connections-keep-long-buffers.md) | Fixed |
| 164 | [A target that began with `https://` was not found](164-https-target-is-not-found.md) | Fixed |
| 165 | [Behind the manual's HAProxy, a client that read nothing stopped all the others](165-one-client-stalls-all-behind-haproxy.md) | Fixed |
| 166 | [A service whose name could not be looked up held up the calls to every other](166-one-name-stops-all-lookups.md) | Fixed |
| 167 | [Behind the manual's HAProxy, a rolling restart failed requests](167-haproxy-refuses-in-a-rolling-restart.md) | Fixed |
| 170 | [Just after a founding, a shard of five acknowledged writes that were on two disks](170-five-acknowledge-on-two-disks.md) | Fixed |
| 171 | [`status --ready` passed while a follower was fetching a snapshot](171-ready-while-a-snapshot-is-fetched.md) | Fixed |
| 172 | [`status --ready` passed although an idle replica could not write](172-ready-with-an-idle-disk-that-hangs.md) | Fixed |
| 173 | [A late heartbeat could shut a surviving disk out of a forced recovery](173-late-invitation-shuts-a-replica-out.md) | Fixed |
| 174 | [Workflows that keep coming for a dead shard take the room of all others](174-dead-shard-takes-the-room-of-others.md) | Fixed |
| 180 | [`status` said healthy while a whole shard was cut off](180-healthy-while-a-shard-is-cut-off.md) | Fixed |
| 190 | [A service's address with a space in it was accepted, and its calls were never sent](190-address-that-cannot-be-sent.md) | Fixed |
| 191 | [`rustc` overflowed its stack on a program that was within every limit](191-rustc-overflows-its-stack.md) | Fixed |
| 210 | [A forced recovery from half a snapshot counted increments, takes and folds twice](210-half-a-snapshot-counts-twice.md) | Fixed |
| 211 | [`status` passed while a follower lacked the version that gateways serve](211-status-passes-without-a-version.md) | Fixed |
| 225 | [`resolve` and `cancel` succeeded although they had not counted](225-decisions-reported-that-did-not-count.md) | Fixed |
| 226 | [A request that had paid was told that it was cancelled](226-cancelled-after-it-had-paid.md) | Fixed |
| 227 | [A key whose forgotten commit had reached one replica was paid for again](227-fence-passes-a-forgotten-commit.md) | Fixed |
| 228 | [A slow service held back workflows that never call it](228-slow-service-holds-back-other-branches.md) | **Partly open** |
| 229 | [`resolve` overruled an attempt that was still open, so a shopper who was declined was charged](229-resolve-overrules-an-open-attempt.md) | Fixed |
| 230 | [Once a workflow had merged into a large key, adds to it took down their shard](230-adds-go-through-a-whole-key.md) | Fixed |
| 231 | [Workflows waited for each other's reservations while the replicas were apart](231-workflows-wait-for-each-others-places.md) | Fixed |
| 235 | [Of two parts of a snapshot, a forced recovery could keep the smaller](235-smaller-part-of-a-snapshot-is-kept.md) | Fixed |
| 236 | [A replaced disk that was put back passed for intact, and a cancelled request was charged](236-replaced-disk-passes-for-intact.md) | Fixed |
| 237 | [Workflows wait for an operator where going on might pay twice](237-workflows-left-to-an-operator.md) | **Open** |
| 240 | [Slow commits fill a small leader, which then refuses every checkout](240-slow-commits-fill-a-small-leader.md) | **Open** |
| 241 | [A merge of several facts was told `full`, although the key had them all](241-acknowledged-facts-told-full.md) | Fixed |
| 245 | [A response that was cut after its head was taken for `{}`](245-cut-response-taken-for-empty.md) | Fixed |
| 246 | [Two kinds of valid exchange with a service never resolved their call](246-valid-calls-never-resolve.md) | Fixed |
| 247 | [Numbers with a fraction were read through a float](247-numbers-read-through-a-float.md) | Fixed |
| 248 | [Pipelined requests pass their deadline](248-pipelined-requests-pass-the-deadline.md) | **Partly open** |
| 250 | [A second `resolve` that was refused was reported as accepted](250-refused-resolve-reported-as-accepted.md) | Fixed |
| 251 | [After a change of leader, `status` said healthy although a call was stuck](251-healthy-after-a-change-of-leader.md) | Fixed |
| 252 | [Commands that ran at once failed, and blamed the `admin_key`](252-commands-use-up-challenges.md) | Fixed |
| 253 | [A workflow whose fold awaits a missing version cannot be cancelled](253-pending-fold-cannot-be-cancelled.md) | Fixed |
| 255 | [Long responses took replicas to many times their memory](255-long-responses-fill-memory.md) | Fixed |
| 257 | [A small body that decodes to a huge value let one client slow a gateway](257-small-body-decodes-to-a-huge-value.md) | Fixed |
| 258 | [A call to a port above 65535 went to port 80](258-bad-port-goes-to-port-80.md) | Fixed |
| 259 | [A shard that is slow, and not dead, takes the room of all other workflows](259-slow-shard-takes-the-room-of-others.md) | **Open** |
| 260 | [A retried request was counted twice, the second time in the `full` arm of a counter](260-retry-counts-in-the-full-arm.md) | Fixed |
| 261 | [The manual did not say that each `once` has identities of its own](261-each-once-has-its-own-identities.md) | Fixed |
| 265 | [A shard that came back slow went on being taken for dead](265-slow-shard-stays-dead.md) | Fixed |
| 270 | [A wave of large carts was rejected as `unavailable` with every node up](270-unavailable-for-want-of-room.md) | Fixed |
| 271 | [A wave of large carts took its leader to ten times its memory](271-workflows-grow-past-the-budget.md) | Fixed |
| 272 | [Adds to a cart that had just filled got 504 while a replica's clock was stopped](272-full-key-and-a-stopped-clock.md) | Fixed |
| 273 | [A new member was sent three snapshots before it could follow the log](273-new-member-needs-three-snapshots.md) | Fixed |
| 280 | [A replica that had been away let new facts into a full key](280-returning-replica-admits-facts.md) | Fixed |
| 281 | [`resolve` overruled an open attempt after a step of the leader's clock, or if the node had abandoned it](281-clock-step-ends-the-wait-for-an-attempt.md) | Fixed |
| 282 | [A wave of folds of large values took their replicas to many times their memory](282-watermark-copies-large-outcomes.md) | Its test passes since [2740](2740-a-backlog-keeps-its-entries-long.md) |
| 283 | [A workflow that lost a race for many keys took a commit for each](283-lost-race-takes-a-commit-for-each-key.md) | Fixed |
| 284 | [Carts stayed frozen for 21 s after a long outage of their shard](284-frozen-until-the-next-look.md) | Fixed |
| 285 | [Workflows that folded large values took their own shard to seven times its memory](285-folds-grow-past-the-budget.md) | Fixed |
| 290 | [`resolve` commands that ran at once refused one another](290-resolves-refuse-one-another.md) | Fixed |
| 291 | [A response with half of a surrogate pair in the name of an unknown field never resolved its call](291-name-that-is-no-text.md) | Fixed |
| 292 | [HTTP/1.1 and HTTP/2 had different limits on a request's head](292-two-limits-on-a-head.md) | Fixed |
| 293 | [A blank replica that was started once with the wrong secrets then refused the right ones](293-blank-folder-keeps-the-wrong-identity.md) | Fixed |
| 294 | [A replica with a slow disk let new lines into a full cart](294-slow-replica-admits-facts.md) | Fixed |
| 295 | [`resolve` overruled an attempt whose connection had broken, or whose leader's clock was slow](295-broken-attempt-counts-as-over.md) | Fixed |
| 296 | [A forced recovery that begins twice leaves every call in flight to an operator](296-founder-forgets-an-intact-survivor.md) | Fixed |

## Found since 0.1.0
| | Bug | State |
| --- | --- | --- |
| 300 | [Stored data that did not decode was skipped](300-stored-data-that-does-not-decode-is-skipped.md) | Fixed |
| 310 | [A workflow's merge into several keys brought facts to a full key that was frozen](310-frozen-full-key-takes-a-workflows-facts.md) | Fixed |
| 311 | [Repairs copied heavy values into the cache past their room](311-repairs-copy-heavy-values-past-their-room.md) | Fixed |
| 320 | [After a forced recovery stock was sold twice, and `status` was healthy](320-recovered-stock-is-sold-twice.md) | Fixed, as far as the operator reconciles |
| 321 | [A request that was sent again after its refund was confirmed with no money](321-repeat-after-a-refund.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 335 | [Behind a cache, a cart was read without its acknowledged add](335-answers-may-be-cached.md) | Fixed |
| 336 | [Carts' ids crossed the network in the clear, and anyone could read the metrics](336-admin-port-in-the-clear.md) | Fixed |
| 337 | [A machine that booted from a snapshot lost an add, and nothing ever said so](337-machine-from-a-snapshot.md) | Fixed |
| 338 | [After a forced recovery a refused fact appeared, at any later time](338-forgotten-reservation.md) | Fixed |
| 340 | [`cancel` made money in the ledger](340-cancel-makes-money.md) | Fixed |
| 341 | [One bad input made money](341-runtime-error-makes-money.md) | Fixed |
| 342 | [`cancel` abandoned a workflow that had paid since it was listed](342-cancel-ends-what-was-not-listed.md) | Fixed |
| 350 | [The refusal of a retry hid a charge](350-refused-retry-hides-a-charge.md) | Fixed |
| 351 | [`resolve` overruled an attempt that a proxy had failed](351-resolve-overrules-an-attempt-behind-a-proxy.md) | Fixed |
| 352 | [Stripe's current API would have refused every charge](352-charge-invalid-for-current-stripe.md) | Fixed |
| 353 | [The manual said to look a payment up by a key that the provider had forgotten](353-runbook-asks-by-a-forgotten-key.md) | Fixed |
| 360 | [A secret of another account paid again](360-secret-of-another-account-pays-again.md) | Fixed |
| 361 | [A stray byte in a secret's file froze every cart that checked out](361-secret-file-as-saved.md) | Fixed |
| 362 | [An address that could not be sent was accepted at the start](362-address-that-cannot-be-sent.md) | Fixed |
| 363 | [`up` forgot its provider, and the stand-in confirmed orders](363-up-forgets-its-provider.md) | Fixed |
| 380 | [A check for room waited for a replica that had gone silent](380-check-waits-for-a-silent-replica.md) | Fixed |
| 381 | [A program with a role named `Std` no longer built](381-role-hides-a-crate.md) | Fixed |
| 382 | [A replica that could not read `pairings` sent a bare key to any address](382-unreadable-pairings-trust-any-address.md) | Fixed |
| 410 | [An `up` that failed replaced the provider that its folder remembered](410-refused-up-replaces-the-provider.md) | Fixed |
| 411 | [The repeat of a forgotten request took any refusal for its answer](411-repeat-of-a-forgotten-call-is-not-in-doubt.md) | Fixed |
| 412 | [One digest named the effects of four different transfers](412-one-digest-for-two-transfers.md) | Fixed |
| 413 | [A bare key that was rotated as in release 0.1.0 stopped all payments](413-overwritten-key-stops-all-calls.md) | **Partly open** |
| 414 | [A program's own error was taken for a runtime error](414-own-error-taken-for-a-fault.md) | Fixed |
| 420 | [A barred request was told that it was rejected, and its pending take was sold twice](420-barred-request-is-refused.md) | Fixed |
| 421 | [A sale between the count and `lower` put a sold unit back on sale](421-sale-between-count-and-lower.md) | Fixed |
| 422 | [A workflow that may have paid in what was forgotten was refused by a runtime error](422-fault-after-a-recovery-is-a-refusal.md) | Fixed |
| 423 | [A frozen key with a reservation kept a shard held for ever](423-frozen-key-keeps-a-shard-held.md) | Fixed |
| 424 | [A take that had been released in what was forgotten was committed, and its unit sold twice](424-released-take-is-committed.md) | Fixed |
| 425 | [The manual had an operator add units that a workflow held](425-held-units-are-added-again.md) | Fixed |
| 426 | [A recount is wrong if requests change its counter meanwhile](426-recount-races-with-requests.md) | Fixed |
| 427 | [A shard could be resumed although a counter had not been lowered](427-resume-after-a-refused-count.md) | Fixed |
| 428 | [A commit that only a deposed leader had logged sold units twice](428-forced-commit-goes-on.md) | Fixed |
| 429 | [A workflow found its own forgotten seal, and refused a request that had paid](429-own-seal-is-a-refusal.md) | Fixed |
| 430 | [A plain `cancel` put units that may have been sold on sale again](430-cancel-releases-a-forgotten-take.md) | Fixed |
| 431 | [The manual's way to migrate paid for every order again](431-manual-replays-payments.md) | Fixed |
| 432 | [Abandoning a workflow reopens a key whose payment is kept](432-abandon-reopens-a-paid-key.md) | Fixed |
| 433 | [A replica with a new disk can send a bare secret to another provider](433-new-disk-forgets-a-bare-secrets-address.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 434 | [`becalm up` serves an old copy of its folder as if nothing were lost](434-up-believes-an-old-copy.md) | Fixed |
| 435 | [A changed setting can make a retry store a second fact, or be refused](435-setting-before-once.md) | Fixed |
| 436 | [Any user of a node's machine can read its metrics](436-local-users-read-metrics.md) | Fixed |
| 437 | [After a forced recovery, a checkout of a sealed cart was told `contended`](437-contended-for-a-sealed-cart.md) | Fixed |
| 450 | [A take of which half a snapshot had kept a part passed for remembered](450-half-a-hold-passes-for-whole.md) | Fixed |
| 451 | [A repeated take was told that it held counters which half a snapshot had dropped](451-repeated-take-passes-for-held.md) | Fixed |
| 480 | [Sure time counted late packets](480-sure-time-counts-late-packets.md) | Fixed |
| 680 | [Stored data that did not decode only deposed its leader](680-undecodable-data-only-deposes.md) | Fixed |
| 681 | [A call could be sent after its time limit](681-call-sent-after-its-limit.md) | Fixed |
| 682 | [A host's dead address was always tried first](682-dead-address-is-always-first.md) | Fixed |
| 683 | [The body of a 204 could reach the next call](683-body-of-a-204-reaches-the-next-call.md) | Fixed |
| 640 | [A plain `cancel` at the wrong shard ended another workflow](640-cancel-in-the-wrong-shard.md) | Fixed |
| 660 | [A gateway whose agent stopped during a recut refused every request, and passed its health check](660-gateway-without-its-agent.md) | Fixed |
| 661 | [After `becalm scale`, the command that had started the folder was refused](661-up-refuses-its-own-command.md) | Fixed |
| 662 | [A source that came back blank was never stopped, so its change never ended](662-blank-source-is-never-stopped.md) | Fixed |
| 730 | [The steps of a restore failed if a workflow was in the middle of a step at the cut](730-restore-in-the-middle-of-a-step.md) | Fixed |
| 731 | [A restore skipped the quiet time if no call was in flight at the cut](731-no-quiet-time-without-calls.md) | Fixed |
| 732 | [A payment whose workflow a restore had abandoned was not reported as a lost order](732-abandoned-payer-looks-answered.md) | Fixed |
| 733 | [A drill's copy, or what was left of a restored cluster, could write a place's latest backup](733-restores-share-a-place.md) | Fixed |
| 790 | [Expired data kept its space](790-expired-data-keeps-its-space.md) | Fixed |
| 800 | [Calls could not use many real services, and did not say why](800-calls-that-real-services-need.md) | Fixed |
| 801 | [The servers missed rules of HTTP](801-rules-of-http.md) | Fixed |
| 802 | [Files as editors save them were refused or misread](802-files-as-editors-save-them.md) | Fixed |
| 803 | [A systemd unit could not listen on port 443](803-unit-cannot-bind-its-port.md) | Fixed |
| 804 | [A final refusal left a cart frozen](804-final-refusal-freezes-a-cart.md) | Fixed |
| 805 | [An edit or a rollback ended an erasure before its bytes had gone](805-edit-ends-an-erasure.md) | Fixed |
| 806 | [What was retired never expired](806-retired-data-never-expires.md) | Fixed |
| 807 | [The plan counted four hops too many for a merge into a workflow's own sealed key](807-plan-overcounts-an-own-sealed-key.md) | Fixed |
| 820 | [Two compactions of one store could deadlock](820-two-compactions-deadlock.md) | Fixed |
| 760 | [A call that never reached its service queued as a retry](760-unsent-call-queues-as-a-retry.md) | Fixed |
| 970 | [A list of workflows failed while a lead moved](970-list-fails-while-a-lead-moves.md) | Fixed |
| 770 | [`becalm scale` ended before its last step had](770-scale-ends-too-soon.md) | Fixed |
| 771 | [A plan could leave so little disk that the new replicas would refuse writes](771-plan-leaves-too-little-disk.md) | Fixed |
| 772 | [A key that a seal was holding could not be read after a split or a merge](772-held-key-unreadable-after-a-recut.md) | Fixed |
| 830 | [Two wider answers kept Quillmart from its own older data](830-wider-answers-strand-data.md) | Fixed |
| 831 | [A front that was catching up denied a new route](831-waiting-front-denies-a-new-route.md) | Fixed |
| 832 | [A rollback could undo the wrong upgrade](832-rollback-goes-too-far.md) | Fixed |
| 833 | [The advice for a `?` field could lose its values](833-old-fold-drops-a-declared-field.md) | Fixed |
| 834 | [An old version's `erase` left a new state as it was](834-old-erase-misses-a-new-state.md) | Fixed |
| 835 | [Edits that changed no repeat were refused](835-safe-edits-refused.md) | Fixed |
| 850 | [`restore folder` wrote over a program that was in its folder](850-restore-writes-over-a-program.md) | Fixed |
| 860 | [A starved replica went on leading when its cell had lost a machine](860-starved-replica-leads-when-a-zone-is-lost.md) | Fixed |
| 900 | [An edit or a rollback could give one user another's answers](900-edit-takes-a-token-away.md) | Fixed |
| 901 | [A workflow that had answered early could not be barred](901-early-answer-cannot-be-barred.md) | Fixed |
| 902 | [A merge of shards began a deadline again](902-merge-begins-a-deadline-again.md) | Fixed |
| 903 | [A workflow that had answered early woke up to a second late](903-early-workflow-wakes-late.md) | Fixed |
| 904 | [A receiver that came back met every retry at once](904-receiver-meets-all-retries.md) | Fixed |
| 940 | [A shard's requests wait if most agents fail in the middle of its split or merge](940-recut-waits-for-agents.md) | **Open** |
| 920 | [`stop` waited for ever for a node that an agent had started again](920-stop-waits-for-a-restarted-node.md) | Fixed |
| 921 | [`scale` moves a replica to a machine that cannot run it](921-scale-moves-to-a-machine-that-cannot-run.md) | Fixed |

## Found since 0.4.0
| | Bug | State |
| --- | --- | --- |
| 1000 | [Any edit stopped every node, if a lifetime was a setting](1000-lifetime-setting-stops-every-node.md) | Fixed |
| 1001 | [A `?` field after an enum was lost or misread, and could end every replica](1001-optional-field-after-an-enum.md) | Fixed, but for [two limits](../known-faults.md#the-limits-of-060) |
| 1002 | [After an accepted edit, the same bytes could pay twice, or be refused though paid](1002-same-bytes-other-effects.md) | Fixed |
| 1003 | [A workflow in flight was run by a version with another enum](1003-variant-in-flight-becomes-another.md) | Fixed |
| 1004 | [An edit gave the stored number of a `once`, or of a type of identity, to another](1004-stored-numbers-go-to-others.md) | Fixed |
| 1005 | [One branch of an old fold erased a new field](1005-one-branch-of-an-old-fold.md) | Fixed |
| 1006 | [A new lifetime stranded a workflow that had paid](1006-new-lifetime-strands-a-workflow.md) | Partly fixed |
| 1007 | [A gateway told a newer version's requests by counting their values](1007-newer-requests-were-counted.md) | Fixed |
| 1008 | [A route's first `Option` field made it refuse clients that send no body](1008-first-optional-field-needs-a-body.md) | Fixed |
| 1009 | [A `GET` could not take a list from a token](1009-list-claim-on-a-get.md) | Fixed |
| 1010 | [`becalm run` never answered a merge into 12,000 keys](1010-run-is-quadratic-in-keys.md) | Fixed |
| 1040 | [A rollback, a clean build, a new disk, a split or a spare shortened a lifetime](1040-shorter-lifetime-without-consent.md) | Fixed |
| 1041 | [A route could lose its signed token, or change its issuer](1041-route-loses-its-token.md) | Fixed |
| 1042 | [A rollout passed over spares, and over machines that its cluster file lacked](1042-rollout-misses-machines.md) | Fixed |
| 1043 | [A full disk or a power cut lost a needed version, or left empty binaries to roll out](1043-sources-and-binaries-lost-to-a-power-cut.md) | Fixed |
| 1044 | [An edit was judged against the served version alone, and the wrong versions were carried](1044-edits-judged-by-one-version.md) | Fixed |
| 1045 | [Five gaps in the first guards](1045-gaps-in-the-guards.md) | Fixed |
| 1046 | [`HEAD /ready` was refused](1046-head-of-ready.md) | Fixed |
| 1080 | [Agents deleted a shard's only copy after a split](1080-agents-delete-a-shards-only-copy.md) | Fixed |
| 1081 | [A split or a move gave nodes ports that were taken](1081-nodes-are-given-taken-ports.md) | Fixed |
| 1082 | [Data stayed on a machine that had left, and nothing said so](1082-data-stays-on-a-machine-that-left.md) | Fixed |
| 1083 | [A spare replaced a machine that was alive](1083-spare-replaces-a-living-machine.md) | Fixed |
| 1084 | [`--keep` left backups listed that did not restore, and dropped the ones that did](1084-late-requests-spoil-backups.md) | Fixed |
| 1085 | [`backup` deleted other people's files, and a folder's marker made it panic](1085-backup-deletes-files-of-others.md) | Fixed |
| 1086 | [Backups failed on a slow link and in a short outage, and a full place could not be pruned](1086-backups-give-up-too-soon.md) | Fixed |
| 1087 | [A second `stop` signalled the number of a node that had ended](1087-second-stop-signals-a-dead-pid.md) | Fixed |
| 1088 | [A list of machines was misread in silence](1088-list-of-machines-is-misread.md) | Fixed |
| 1089 | [The agent's systemd unit stopped the nodes with the agent](1089-unit-stops-the-nodes-with-the-agent.md) | Fixed |
| 1090 | [No backup could be taken after an upgrade by hand](1090-no-backup-after-an-upgrade-by-hand.md) | Fixed |
| 1091 | [A restored cluster kept the old cluster's certificates](1091-restore-keeps-the-old-certificates.md) | Fixed |
| 1092 | [A move never ended once its source had a new disk](1092-move-hangs-after-a-new-disk.md) | Fixed |
| 1093 | [A starting agent went by the cluster file, and not by the map](1093-agent-goes-by-the-cluster-file.md) | Fixed |
| 1094 | [Commands that had succeeded left empty files after a power cut](1094-commands-leave-empty-files.md) | Fixed |
| 1095 | [`start` ran binaries that other users could swap](1095-binaries-that-others-can-swap.md) | Fixed |
| 1096 | [Three ordinary faults left the map with no way forward](1096-changes-with-no-way-forward.md) | Fixed |
| 1097 | [Three removals did not end as they should](1097-removed-machines-that-stay.md) | Fixed |
| 1098 | [A folder without a note was deleted after a forced recovery, and two smaller gaps in fixes](1098-folder-without-a-note.md) | Fixed |
| 1120 | [A declined checkout was charged](1120-declined-checkout-is-charged.md) | Fixed |
| 1121 | [A client's `../` took a call and its secret to another path](1121-parameter-takes-a-call-to-another-path.md) | Fixed |
| 1122 | [An unmarked refusal hid a charge](1122-unmarked-refusal-hides-a-charge.md) | Fixed |
| 1123 | [A newer version's answers ended calls that they were not written for](1123-new-apis-answer-declines-a-paid-call.md) | Fixed |
| 1124 | [A `later` answer with a wider range stranded a paid call](1124-later-answer-with-a-wider-range.md) | Fixed |
| 1125 | [A bare key went to another provider](1125-bare-key-goes-to-another-provider.md) | Fixed |
| 1126 | [The pin of one service withheld another's call](1126-pin-of-one-service-withholds-anothers-call.md) | Fixed |
| 1127 | [`Retry-After` was lost with an unreadable body](1127-retry-after-is-lost-with-the-body.md) | Fixed |
| 1128 | [A call with `GET` sent a body](1128-get-sends-a-body.md) | Fixed |
| 1129 | [A workflow that was under way at an erasure told its callers the wrong thing](1129-repeats-and-erasures.md) | Fixed |
| 1130 | [A new leader stalled after many waits had ended](1130-new-leader-hangs-on-ended-waits.md) | Fixed |
| 1131 | [One damaged file stopped a shard's calls](1131-damaged-pairings-stop-calls.md) | Fixed |
| 1132 | [A setting in a header stranded accepted orders](1132-setting-in-a-header-strands-orders.md) | Fixed |
| 1133 | [An added answer ended no stuck call if the address had a setting](1133-added-answer-ends-no-stuck-call.md) | Fixed |
| 1134 | [A looser answer was lent through another request](1134-answer-lent-through-another-request.md) | Fixed |
| 1160 | [`reconcile` misread ordinary files in silence](1160-reconcile-misreads-a-file.md) | Fixed |
| 1161 | [`up --restored` started a shard empty](1161-up-restored-starts-a-shard-empty.md) | Fixed |
| 1162 | [A workflow in flight undid a recount](1162-workflow-undoes-a-recount.md) | Fixed |
| 1163 | [A bar put a sold unit on sale](1163-bar-returns-a-sold-unit.md) | Fixed |
| 1164 | [No command showed who held a unit that kept a shard from resuming](1164-unlisted-take.md) | Fixed |
| 1165 | [`reconcile takes` stopped at a thousand](1165-reconcile-takes-stops-at-a-thousand.md) | Fixed |
| 1166 | [An export went on from a drill's partial file](1166-export-goes-on-from-a-drill.md) | Fixed |
| 1167 | [An export failed across a split](1167-export-fails-across-a-split.md) | Fixed |
| 1168 | [`export` sent a client's control characters to a terminal](1168-export-sends-escapes.md) | Fixed |
| 1169 | [A restore after a rollback did not start, or served the edit](1169-restore-after-a-rollback.md) | Fixed |
| 1170 | [A restore dropped the settings of `becalm.toml`](1170-restore-drops-offered-settings.md) | Fixed |
| 1171 | [A backup had a setting from the environment](1171-backup-has-a-private-setting.md) | Fixed |
| 1172 | [A drill called the real service](1172-drill-calls-the-real-service.md) | Fixed |
| 1174 | [`bar` called a remembered order lost](1174-bar-calls-a-remembered-order-lost.md) | Fixed |
| 1200 | [A retired state spoiled backups, kept replicas out, and stopped shards](1200-retired-state-stops-a-shard.md) | Fixed |
| 1201 | [HAProxy answered 400 for a request that ran](1201-haproxy-says-400-for-a-request-that-ran.md) | Fixed |
| 1202 | [Anybody could empty any account in `ledger`](1202-anybody-empties-an-account.md) | Fixed |
| 1203 | [A `late` arm hid a check-then-act](1203-late-arm-hides-a-check-then-act.md) | Fixed |
| 1204 | [The checker kept a merge's guard, and missed a race](1204-checker-keeps-a-guard.md) | Fixed |
| 1205 | [A clock that had been put right stayed ahead](1205-corrected-clock-stays-ahead.md) | Fixed |
| 1210 | [An edit that takes a parameter from `sub` let a repeat pay twice](1210-token-edit-pays-a-repeat-twice.md) | Fixed |
| 1211 | [A step before a `once` gave a repeat the wrong answer](1211-expired-answer-says-that-a-paid-request-stopped-short.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 1212 | [A split that waits keeps erased contents in the healthy replicas' logs](1212-stalled-split-keeps-later-erasures-in-the-log.md) | Fixed |
| 1213 | [Giving gateways a certificate makes every client behind HAProxy get 400](1213-new-certificate-makes-the-balancer-refuse-all.md) | Fixed |
| 1214 | [Some whole responses never resolved their calls](1214-https-response-without-a-length-never-resolves.md) | Fixed |
| 1215 | [One slow clock stretched every deadline of its group](1215-one-slow-clock-stretches-deadlines.md) | Fixed |
| 1216 | [After a forced recovery, a damaged log makes a replica "another history"](1216-damaged-log-after-a-recovery-is-another-history.md) | Fixed |
| 1217 | [A service's second outage met more than 64 retries at a time](1217-second-outage-passes-the-limit-of-retries.md) | Fixed |
| 1218 | [HAProxy's own answers lack `no-store`, and some are HTML](1218-haproxys-own-answers-break-the-contract.md) | Partly fixed |
| 1219 | [Bugs of 0.4.0 that outlasted the first fixes](1219-open-since-0.4.0.md) | Fixed |
| 1220 | [The new release told a stored add `sealed` or `full`](1220-new-release-refuses-a-stored-add.md) | Fixed |
| 1221 | [A new `let` before a `once` refused a paid repeat](1221-new-let-refuses-a-paid-repeat.md) | Fixed |
| 1222 | [A new merge with a `full` arm refused a counted repeat](1222-new-full-arm-refuses-a-counted-repeat.md) | Fixed |
| 1223 | [`seal |> commit |> erase` left paid workflows to an operator, with no fault](1223-closing-an-inbox-strands-gifts-with-no-fault.md) | Partly fixed |
| 1224 | [`up` cut the last line break from a setting that `--set-env` gave](1224-env-setting-loses-its-last-line-break.md) | Fixed |
| 1225 | [A served program that bug 1204's fix rejects could not be built](1225-served-program-cannot-be-built-or-restored.md) | Fixed |
| 1240 | [A merge that was stored and read was told 410, and its hold was released](1240-stored-merge-told-expired.md) | Fixed |
| 1300 | [Safe edits needed `--accept-repeats`, or were refused](1300-safe-edits-needed-consent.md) | Fixed |
| 1301 | [A renewed token made a repeat another request](1301-renewed-token-makes-another-request.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 1302 | [A runtime error hid a race from the checker](1302-runtime-error-hides-a-race.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 1303 | [A new `Option` field inside a claim counted a repeat twice](1303-new-field-of-a-claim.md) | Fixed |
| 1304 | [A repeat counted twice, once by itself and once through a new rule](1304-repeat-counts-through-a-new-rule.md) | Fixed |
| 1305 | [A route's first `Option` field refused a paid repeat whose body was `null`](1305-first-field-refuses-null.md) | Fixed |
| 1306 | [Going back brought back an older `bearer` secret, key set or audience](1306-serve-brings-back-an-old-secret.md) | Fixed |
| 1307 | [A chain of edits did what no single edit may](1307-edits-forget-old-versions.md) | Fixed |
| 1308 | [After a restore, `upgrade` judged nothing, and `rollback` went forwards](1308-upgrade-after-a-restore.md) | Fixed |
| 1309 | [Two edits that needed no consent could together count a repeat twice](1309-repeat-across-a-chain-of-edits.md) | Fixed |
| 1310 | [A rule dropped a fact in silence](1310-rule-drops-a-fact-in-silence.md) | Fixed |
| 1311 | [`becalm sim` failed a correct program](1311-sim-fails-a-correct-program.md) | Fixed |
| 1312 | [The simulator's oracle allowed the shortest lifetime of any version](1312-oracle-takes-the-shortest-lifetime.md) | Fixed |
| 1340 | [A disk that was reverted in place voted while its witnesses were silent](1340-reverted-disk-votes.md) | Fixed |
| 1341 | [After a crash, `up` served a copy that had been written over its folder](1341-up-trusts-a-copy-written-over-its-folder.md) | Fixed |
| 1342 | [After a `limit` was raised, facts appeared whose workflows had been told `full`](1342-raised-limit-promotes-refused-reservations.md) | Fixed |
| 1343 | [A merge into several keys was told `full` for a fact that no read showed](1343-full-for-a-fact-that-no-read-shows.md) | Fixed |
| 1344 | [A replica that was replaced while it ran on passed for intact](1344-replaced-replica-that-ran-on-passes-for-intact.md) | Fixed |
| 1345 | [Rot could lie unseen in the logs of several replicas](1345-rot-in-a-quiet-log.md) | Fixed |
| 1346 | [Two reverted disks of five confirmed each other](1346-two-reverted-disks-of-five.md) | Fixed |
| 1347 | [A second upgrade stalled every shard, if the first had been taken back within one boot](1347-second-upgrade-after-going-back-stalls.md) | Fixed |
| 1348 | [A snapshot brings back the operator's word for a move](1348-snapshot-brings-back-the-word-of-a-move.md) | Fixed |
| 1380 | [An erased key came back, or was never erased, and could not be erased again](1380-erased-key-comes-back.md) | Fixed |
| 1381 | [After a forced recovery, a paid cart took adds that could never be bought](1381-paid-cart-takes-adds.md) | Fixed |
| 1382 | [Erased bytes outstayed their time, and `status` passed](1382-erased-bytes-outstay-their-time.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 1383 | [A fact aged on a minority, and its key expired just after the fact's 200](1383-fact-ages-on-a-minority.md) | Fixed |
| 1384 | [Large expired values kept their space](1384-large-expired-values-keep-their-space.md) | Fixed |
| 1385 | [An operator's bar kept the name of its request for ever](1385-bar-keeps-a-name.md) | Fixed |
| 1420 | [A clock that was put right after a restore skipped the quiet time](1420-clock-step-skips-the-quiet-time.md) | Fixed |
| 1421 | [The quiet time could end 3 s early](1421-quiet-time-ends-three-seconds-early.md) | Fixed |
| 1422 | [Deadlines waited behind retries, and retries behind other waits](1422-deadlines-wait-behind-retries.md) | Fixed |
| 1423 | [Calls that hung kept others from being retried](1423-hanging-calls-starve-other-retries.md) | Fixed |
| 1424 | [A split refused requests if very many workflows were waiting](1424-split-refuses-beside-many-waits.md) | Fixed |
| 1425 | [One page of a scan cost as much as all the workflows in the cache](1425-scan-passes-a-whole-table.md) | Fixed |
| 1426 | [A workflow that had made a call could not be ended while its version was missing](1426-called-workflow-cannot-be-ended-without-its-version.md) | Fixed |
| 1427 | [A new leader that lacked a call's key let workflows take their holds](1427-new-leader-without-a-key-lets-holds-be-taken.md) | Fixed |
| 1428 | [The outcomes of folds stayed on disk for ever](1428-outcomes-of-folds-stay-for-ever.md) | Fixed |
| 1429 | [No leader was elected while every sync took many seconds](1429-no-leader-while-syncs-take-many-seconds.md) | Fixed |
| 1430 | [Calls that hung kept others from their retries for as long as their clients kept asking](1430-awaited-retries-that-hang-starve-others.md) | Fixed |
| 1431 | [An attempt that a paused leader sent too late went unreported](1431-late-attempt-goes-unreported.md) | Fixed |
| 1460 | [`resume` asked for no reconciliation](1460-resume-asks-for-no-reconciliation.md) | Fixed |
| 1461 | [An old cluster charged beside its restore](1461-old-cluster-charges-beside-its-restore.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 1462 | [A drill called a real service if it had the real secret](1462-drill-calls-with-the-real-secret.md) | Fixed |
| 1463 | [A restore served a key that had been erased](1463-restore-serves-an-erased-key.md) | Fixed |
| 1464 | [A bar did not stop a workflow's second call](1464-bar-lets-a-second-call-through.md) | Fixed |
| 1465 | [A cart that was marked as sealed took adds](1465-marked-cart-takes-adds.md) | Fixed |
| 1466 | [Answered bookings took their seats again after a recount](1466-recount-takes-sold-seats-twice.md) | Fixed |
| 1467 | [A sold-out section could not be recounted](1467-sold-out-section-is-sold-again.md) | Fixed |
| 1468 | [A pending take counted on a hold that its counter had forgotten](1468-pending-take-counts-on-a-forgotten-hold.md) | Fixed |
| 1469 | [`cancel`, `resolve` and `reconcile` failed when a lead moved](1469-decisions-fail-when-a-lead-moves.md) | Fixed |
| 1470 | [Listed calls could not be told apart](1470-listed-calls-cannot-be-told-apart.md) | Fixed |
| 1471 | [One frozen key kept all later keys from being exported](1471-frozen-key-stops-an-export.md) | Fixed |
| 1472 | [The build that `restore plan` printed was refused](1472-printed-build-fails-after-two-edits.md) | Fixed |
| 1473 | [`cancel` could end what was not meant](1473-cancel-ends-what-was-not-meant.md) | Fixed |
| 1500 | [A withdrawn signing key still let its holder in](1500-withdrawn-key-still-works.md) | Fixed |
| 1501 | [Some tokens were judged against their RFCs](1501-tokens-against-the-rfcs.md) | Fixed |
| 1502 | [HAProxy never looked a name up again](1502-balancer-never-looks-a-name-up-again.md) | Fixed |
| 1503 | [Workflows of recovered data hang after a split and a merge](1503-recovered-data-hangs-after-recuts.md) | A fault of the test |
| 1520 | [Answers were still lent to calls that they were not written for](1520-answers-are-lent-past-an-edit.md) | Fixed |
| 1521 | [A `later` answer declined a paid call at an old address](1521-later-answer-ends-a-call-at-the-old-address.md) | Fixed |
| 1522 | [A bare key was sent with no record of its pair, or withheld despite one](1522-bare-key-is-sent-with-no-record.md) | Fixed |
| 1523 | [`up` sent a bare key to an edited host, if the path had a setting](1523-up-sends-a-key-to-an-edited-host.md) | Fixed |
| 1524 | [A client's `/` took a call and its secret to the parent path](1524-slash-takes-a-call-to-a-parent-path.md) | Fixed |
| 1525 | [Forged tokens kept a gateway's thread for seconds at a time](1525-forged-tokens-stall-a-gateway.md) | Fixed |
| 1526 | [Strangers at one address displaced a peer's unfinished handshake](1526-strangers-displace-a-peers-handshake.md) | Fixed |
| 1527 | [The manual's HAProxy took a busy gateway out of service](1527-balancer-drops-a-busy-gateway.md) | Fixed |
| 1560 | [`--keep` drops the newer of two backups](1560-older-cut-is-listed-last.md) | Fixed |
| 1561 | [One broken connection fails a backup to S3](1561-broken-connection-fails-a-backup.md) | Fixed |
| 1562 | [A late copy of a manifest lists a backup that was dropped](1562-late-manifest-lists-a-dropped-backup.md) | Fixed |
| 1563 | [A machine whose disk is full cannot be removed](1563-full-disk-cannot-be-removed.md) | Fixed |
| 1564 | [An agent whose disk is reverted in place can vote twice](1564-reverted-ledger-votes-twice.md) | Fixed |
| 1565 | [A fast clock lets an answer out of a backup's cut](1565-fast-clock-lets-an-answer-out-of-a-cut.md) | Fixed |
| 1566 | [An upgrade misses the machines that `scale` adds meanwhile](1566-upgrade-misses-what-scale-adds.md) | Fixed |
| 1567 | [A backup of `up` is restored with too few gateways, and `scale` names the wrong node](1567-restore-of-up-loses-gateways.md) | Fixed |
| 1568 | [A replacement can put two replicas of a shard on one machine](1568-two-replicas-on-one-machine.md) | Fixed |
| 1569 | [The copy of a move that is called off goes without proof](1569-staged-copy-goes-without-proof.md) | Fixed |
| 1600 | [A forced recovery reopened a key that had expired](1600-recovery-reopens-an-expired-key.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 1601 | [Damage in an older log file left a replica with nothing for a forced recovery](1601-severed-log-sets-the-store-aside.md) | Fixed |
| 1602 | [A recut hid a take that a forced recovery had forgotten](1602-recut-hides-a-forgotten-take.md) | Partly fixed |
| 1640 | [A unit prepared a bare mount point](1640-unit-prepares-a-bare-mount-point.md) | Fixed |
| 1641 | [A spare brought back a revoked token](1641-spare-brings-back-a-revoked-token.md) | Fixed |
| 1642 | [No command corrected an `Ordered` value](1642-no-command-corrects-an-ordered-value.md) | Fixed |
| 1643 | [Intact data was of no use without the file of secrets](1643-data-is-useless-without-the-seed.md) | Fixed |
| 1680 | [A key with no `limit` took facts until no request could return them](1680-large-key-cannot-be-returned.md) | Fixed |
| 1681 | [A blank line at the end of a file became part of its setting](1681-blank-line-joins-a-setting.md) | Fixed |
| 1720 | [A snapshot never ended on a disk whose syncs were slow](1720-snapshot-waits-for-each-slow-sync.md) | Fixed |
| 1721 | [A replica whose clock had stopped never caught up](1721-stopped-clock-never-catches-up.md) | Partly fixed |
| 1722 | [Under the default layout, adds went down with checkout and stock](1722-default-layout-shares-faults.md) | Fixed |
| 1723 | [A rule that joined a key with itself did not come to rest](1723-rule-saves-each-fact-in-every-slice.md) | Fixed |
| 1724 | [One slow failure put a call behind all those that hang](1724-slow-failure-counts-as-a-hang.md) | Partly fixed |
| 1800 | [A fact aged on a replica that did not count](1800-fact-ages-on-a-replica-that-does-not-count.md) | Fixed |
| 1801 | [After a merge of shards, an erased key's sealed value stayed](1801-merge-keeps-an-erased-seal.md) | Fixed |
| 1802 | [A restore was resumed without the edits since its backup](1802-restore-forgets-a-later-edit.md) | Partly fixed |
| 1840 | [After a rollback, the next upgrade's first pass counted a repeat twice](1840-next-build-forgets-a-rolled-back-field.md) | Fixed |
| 1841 | [A rollback passed for `--accept-repeats`](1841-rollback-passes-for-a-consent.md) | Fixed |
| 1842 | [A repeat counted twice, through a rule that watches a `Flag`](1842-repeat-counts-twice-through-a-flag.md) | Fixed |
| 1843 | [Edits that only added an `Option` needed `--accept-repeats`](1843-an-absent-option-needs-consent.md) | Partly fixed |
| 1850 | [A rollback opened a protected route that had been split off an open one](1850-rollback-opens-a-route-that-was-split-off.md) | Fixed |
| 1851 | [An edit of a secret that was undone and made again closed its route](1851-edit-made-again-closes-its-route.md) | Fixed |
| 1900 | [After a merge of shards, `reconcile list` missed workflows](1900-one-workflow-hides-another.md) | Fixed |
| 1901 | [A barred booking stayed booked, although its seats were counted as unsold](1901-barred-booking-stays-booked.md) | Fixed |
| 1902 | [A shard that 0.1.0 had forced to recover was not held after the upgrade](1902-old-recovery-is-not-held.md) | Fixed, but for [a limit](../known-faults.md#the-limits-of-060) |
| 1903 | [A machine that died while its shard was held could not be removed](1903-held-shard-keeps-a-dead-machine.md) | Fixed |
| 1904 | [A forgotten transfer keeps its credit in a shard that was not recovered](1904-barred-transfer-keeps-its-credit.md) | Fixed |
| 1920 | [The first of two repeated upgrades hid the second from `resume`](1920-first-upgrade-hides-the-second.md) | Fixed |
| 1921 | [A restore was resumed with a route that an edit had removed](1921-restore-reopens-a-removed-route.md) | Fixed |
| 1922 | [A restore stranded the workflows of a version that the last binaries had dropped](1922-restore-strands-a-dropped-version.md) | Fixed |
| 1930 | [An upgrade that undid the edit of a secret closed its route, after a rollback](1930-undone-edit-closes-its-route.md) | Fixed |
| 1931 | [A recount missed a return and a sale that cancelled out](1931-recount-misses-a-return-and-a-sale.md) | Fixed, by a change of procedure |
| 1940 | [After an edit, a repeat added a second entry to a map, and was charged twice](1940-repeat-adds-a-second-entry.md) | Fixed |
| 1941 | [After an edit, a repeat set another flag, and rules counted both](1941-repeat-sets-another-flag.md) | Fixed |
| 1942 | [After an edit, a repeat counted in a second counter](1942-repeat-counts-in-two-counters.md) | Fixed |
| 1943 | [`let none = tip else` needed `--accept-repeats`, although `tip` was new](1943-pattern-on-a-new-option-needs-consent.md) | Fixed |
| 1960 | [An accepted program took too long to build](1960-accepted-program-takes-long-to-build.md) | Open |
| 2000 | [An edit of a stored enum changed a call in flight, or the meaning of its logged response](2000-edited-enum-changes-a-call-in-flight.md) | Fixed |
| 2001 | [Retiring the last state with a `limit` stranded a paid workflow](2001-retired-limit-lowers-the-budget.md) | Fixed |
| 2002 | [After a rollback, the repeat of a paid request got 422](2002-rollback-refuses-a-repeat-by-its-budget.md) | Fixed |
| 2003 | [A workflow that waited for an operator went on under a larger budget](2003-errored-workflow-goes-on.md) | Fixed |
| 2004 | [After a rollback, the next edit stranded a paid workflow](2004-rollback-and-edit-strand-a-workflow.md) | Fixed |
| 2020 | [A vote outlived the disk that gave it, and an order lacked an acknowledged add](2020-vote-outlives-a-reverted-disk.md) | Fixed |
| 2030 | [A change of release forgot a rollback, and a repeat counted twice](2030-new-release-forgets-a-rollback.md) | Fixed, but for [a limit](2030-new-release-forgets-a-rollback.md#a-build-that-omits-the-edit) |
| 2040 | [A running transfer is confirmed although its credit was forgotten](2040-running-transfer-loses-its-credit.md) | Fixed |
| 2100 | [A disk that stalled now and then put a split off for minutes](2100-stalls-put-off-a-split.md) | Fixed |
| 2101 | [One slow sync failed a forced recovery, or the first start of a restore](2101-slow-sync-fails-a-recovery.md) | Fixed |
| 2200 | [Calls that took the places of abandoned ones were never sent, and were put in doubt](2200-full-connection-rejects-new-calls.md) | Fixed |
| 2201 | [A call that waited for a stream was sent after it had ended](2201-call-is-sent-after-its-end.md) | Fixed |
| 2240 | [An export of a held shard showed erased keys](2240-held-export-shows-erased-keys.md) | Fixed |
| 2241 | [A backfill could count a changing total twice](2241-backfill-counts-a-total-twice.md) | Fixed |
| 2242 | [Two stray quotes hid rows from an import](2242-stray-quotes-hide-rows.md) | Fixed |
| 2243 | [A backfill copied one key's data to another](2243-backfill-trims-a-key.md) | Fixed |
| 2244 | [A test saw a body that no client gets](2244-test-sees-the-body-of-a-204.md) | Fixed |
| 2245 | [A machine with a wrong clock gave its time to `from now`](2245-machine-confirms-its-own-clock.md) | Fixed |
| 2246 | [The simulated operator does not vouch for a disk after a mount](2246-simulated-operator-misses-a-mount.md) | Fixed, in the simulator |
| 2330 | [Requests that waited pushed those in flight out of a gateway's memory](2330-waiting-requests-push-out-those-in-flight.md) | Fixed |
| 2370 | [A new leader queued first calls as retries](2370-new-leader-queues-first-calls-as-retries.md) | Fixed |
| 2380 | [A probation could end before a witness was dialed](2380-probation-ends-before-a-witness-is-dialed.md) | Fixed |
| 2381 | [The log's thread could end when a lease came back](2381-log-thread-ends-at-a-revived-lease.md) | Fixed |
| 2390 | [A stall of every disk of a shard can move its leader](2390-shared-stall-moves-the-leader.md) | Fixed |
| 2400 | [One reply that shows a page whole excuses a request's other replies](2400-one-reply-excuses-the-others.md) | Fixed |
| 2410 | [A deposed leader repeated an answer that its successor had erased](2410-deposed-leader-repeats-an-erased-answer.md) | Fixed |
| | [A reconciliation took any well-formed key on trust](reconcile-takes-any-key.md) | Fixed |

## Found since 0.6.0
Most are from [two waves of independent tests](../testers-0.7.0.md).

| | Bug | State |
| --- | --- | --- |
| 2500 | [A kill in a long merge leaves no replica that can start](2500-256-runs-ruin-the-store.md) | Fixed |
| 2501 | [Checkpoints wait for the whole backlog of a long merge](2501-checkpoints-wait-for-the-backlog.md) | Fixed |
| 2502 | [The reaper opens every table that a merge has replaced](2502-reaper-opens-every-table.md) | Fixed |
| 2503 | [One `becalm show` stops two replicas](2503-show-stops-the-replicas.md) | Fixed |
| 2504 | [A killed node's write could land after its successor's](2504-write-outlasts-its-process.md) | Fixed |
| 2505 | [One EAGAIN of `io_submit` fails a sound disk](2505-eagain-fails-a-sound-disk.md) | Fixed |
| 2506 | [An agent deletes the last readable copy](2506-agent-deletes-the-last-readable-copy.md) | Fixed |
| 2507 | [A split deletes what a replica had set aside](2507-split-deletes-what-was-set-aside.md) | Fixed |
| 2508 | [`up` never starts again after a kill in a split](2508-up-panics-after-a-kill-in-a-split.md) | Fixed |
| 2509 | [`scale` waits for ever at a failed disk](2509-scale-waits-for-a-stuck-process.md) | Fixed |
| 2510 | [A nearly full machine cannot be removed](2510-nearly-full-machine-cannot-be-removed.md) | Fixed |
| 2511 | [Gateways stop before the balancer knows the new ones](2511-gateways-stop-too-soon.md) | Fixed |
| 2512 | [A restored cluster splits onto the old cluster's ports](2512-restored-cluster-takes-old-ports.md) | Fixed, but not for a cluster that 0.6.0 restored |
| 2513 | [Retired nodes make a small cluster wait for its hubs](2513-retired-nodes-count-as-peers.md) | Fixed |
| 2514 | [`status --wait` waits for nodes that a merge has retired](2514-status-waits-for-retired-nodes.md) | Fixed |
| 2515 | [Disks that become nearly full at a split's switch stop its shard](2515-low-disks-strand-a-split.md) | Fixed |
| 2516 | [The reverted source of a move serves again](2516-reverted-source-serves-again.md) | Fixed |
| 2517 | [A purge that runs out of room refuses writes for good](2517-purge-out-of-room-refuses-writes.md) | Fixed |
| 2518 | [`scale` puts three of five replicas in one zone](2518-five-replicas-gather-in-one-zone.md) | Fixed |
| 2519 | [Heirs listen on a machine's old address](2519-heirs-listen-on-an-old-address.md) | Fixed |
| 2530 | [An enum in place of an identity's numbers lost increments](2530-enum-in-place-of-numbers.md) | Fixed |
| 2531 | [A variant that moved inside a payload lost increments](2531-moved-inner-variant.md) | Fixed |
| 2532 | [A rule in place of a merge doubled a total, with no request](2532-rule-in-place-of-a-merge.md) | Fixed |
| 2533 | [An arm that moved to another state counted twice](2533-arm-moved-to-another-state.md) | Fixed |
| 2534 | [A new request made two others count twice](2534-new-request-renumbers-a-shared-identity.md) | Fixed |
| 2535 | [A webhook's new `Option` counted a delivery twice](2535-webhooks-new-field.md) | Fixed |
| 2536 | [An enum in place of an `Option` was taken for no change](2536-enum-in-place-of-an-option.md) | Fixed |
| 2537 | [Two parameters of the type `Option<{}>` were taken for one](2537-one-empty-option-for-another.md) | Fixed |
| 2538 | [An edit behind `let … else` was not compared](2538-edit-behind-a-let-else.md) | Fixed |
| 2539 | [A loop that a `let` hoisted was taken for another](2539-hoisted-loop.md) | Fixed |
| 2540 | [An accepted edit could refuse a repeat after its effect](2540-repeat-refused-by-a-merge-or-its-absence.md) | Fixed |
| 2541 | [An identity's parts or constants could move, so that a new increment was a stored one](2541-parts-of-an-identity-move.md) | Fixed |
| 2542 | [Any rule stood in for a direct merge into a flag](2542-rule-stands-in-for-a-flag.md) | Fixed |
| 2543 | [A second `--keep` had a served edit judged again](2543-second-kept-version.md) | Fixed |
| 2544 | [Constants could still move between arms, or from a retired request](2544-constants-that-move.md) | Fixed |
| 2545 | [An increment that several workflows make could still change after a `once`](2545-shared-increment-after-a-once.md) | Fixed |
| 2546 | [Harmless edits were refused, whatever the operator accepted](2546-harmless-edits-were-refused.md) | Fixed |
| 2547 | [Consent to repeats still waived three harms to stored facts](2547-consent-waived-harm-to-stored-facts.md) | Fixed |
| 2560 | [A routine GOAWAY froze carts](2560-routine-goaway-freezes-carts.md) | Fixed |
| 2561 | [A planned handover stranded checkouts](2561-planned-handover-strands-checkouts.md) | Fixed |
| 2562 | [A call that had only queued was in doubt](2562-queued-call-is-in-doubt.md) | Fixed |
| 2563 | [A burst of calls expired unsent](2563-burst-of-calls-expires-unsent.md) | Fixed |
| 2564 | [A trusted certificate could sign for any host](2564-trusted-leaf-speaks-for-any-host.md) | Fixed |
| 2565 | [A slow clock accepted an expired certificate](2565-slow-clock-accepts-an-expired-certificate.md) | Fixed, unless a replica is away |
| 2566 | [A wedged connection of HTTP/2 kept all calls](2566-wedged-connection-keeps-all-calls.md) | Fixed |
| 2567 | [One reset ended all calls to a service of HTTP/2](2567-one-reset-ends-calls-over-http2.md) | Fixed |
| 2568 | [One hung handshake held up all calls](2568-hung-handshake-holds-up-all-calls.md) | Fixed |
| 2569 | [A proxy of SOCKS froze every cart](2569-socks-proxy-freezes-every-cart.md) | Fixed only under `up` |
| 2570 | [An unmarked 402 hid a charge](2570-unmarked-402-hides-a-charge.md) | Fixed in part |
| 2590 | [An attempt that had run was told 410](2590-attempt-that-ran-is-told-expired.md) | Fixed |
| 2591 | [A gateway that was frozen with its clock gave workflows an old time](2591-frozen-gateway-gives-an-old-time.md) | Fixed in part |
| 2592 | [A deleted counter sold its units again after a rollback](2592-deleted-counter-sells-again.md) | Fixed |
| 2593 | [A change of leader hid the erased bytes in a journal](2593-restart-hides-erased-bytes-in-a-journal.md) | Fixed |
| 2594 | [Frequent elections left erased answers in the store](2594-elections-leave-erased-answers.md) | Fixed |
| 2595 | [A wait began only when its flag had been read](2595-wait-begins-when-its-flag-is-read.md) | Fixed |
| 2596 | [Waits stood still under a replica that was catching up, and under short terms](2596-waits-stand-still.md) | Fixed |
| 2597 | [Large orders after a split ended the list of workflows](2597-large-orders-end-the-list-of-workflows.md) | Fixed |
| 2598 | [After a restore, a holder that had made a call released a seat that was sold](2598-paid-holder-releases-a-sold-seat.md) | Fixed, but for a holder of a seal |
| 2599 | [After a restore, a booking that had been refused booked its seats](2599-refused-booking-books-itself.md) | Fixed |
| 2600 | [`reconcile set` went on raising flags after `resume`](2600-flags-are-raised-after-resume.md) | Fixed |
| 2620 | [A second upgrade serves the abandoned folder](2620-second-upgrade.md) | Fixed |
| 2621 | [An edit is not compiled after the clock goes back](2621-edit-is-not-compiled.md) | Fixed |
| 2622 | [`resume` overlooks the waits of an earlier version](2622-resume-overlooks-waits.md) | Fixed |
| 2623 | [`reconcile set` refuses the keys that `reconcile waits` lists](2623-reconcile-refuses-its-keys.md) | Fixed |
| 2624 | [A forgotten request stores its time twice](2624-repeat-stores-twice.md) | Fixed in part |
| 2625 | [`show` omits what a rollback serves](2625-show-omits.md) | Fixed |
| 2626 | [A backup has the value of a private setting](2626-backup-has-a-setting.md) | Fixed in part |
| 2627 | [`up` forgets a workflow that moves while it is listed](2627-up-forgets-a-workflow.md) | Fixed |
| 2628 | [The manual's way to move a counter loses a held take](2628-moved-counter.md) | Fixed |
| 2629 | [A build that cannot go out locks the old one out](2629-build-locks-the-old-one-out.md) | Fixed in part |
| 2630 | [A restore asks for a secret that `up` refuses](2630-restore-asks-for-a-secret.md) | Fixed |
| 2631 | [`up --watch` stops the cluster for an edit that cannot start](2631-watch-stops.md) | Fixed, but for a stub that fails |
| 2632 | [`up` refuses a new service that has a stub](2632-new-service-with-a-stub.md) | Fixed |
| 2633 | [`up` waits for ever at a mistyped seed](2633-up-waits-at-a-seed.md) | Fixed |
| 2634 | [`up --dir` deletes a user's own `rust/src`](2634-up-deletes-rust-sources.md) | Fixed |
| 2635 | [A rollback after `reconcile delete` strands paid requests](2635-rollback-after-a-delete.md) | Fixed in part |
| 2636 | [A backup with no gateway restores the old version](2636-backup-with-no-gateway.md) | Fixed |
| 2637 | [A forgotten decline is repeated with other fields](2637-declined-call-is-not-barred.md) | Fixed, in the manual |
| 2638 | [The manual's way back to the old release serves nothing](2638-going-back-serves-nothing.md) | Fixed, in the manual |
| 2660 | [A cursor showed the element after its page](2660-cursor-shows-the-next-element.md) | Fixed |
| 2661 | [A page gave a cursor that no request could carry](2661-cursor-too-long-to-send.md) | Fixed |
| 2662 | [Pages skipped or repeated an element across an edit](2662-pages-skip-across-an-edit.md) | Fixed |
| 2663 | [The checker took a field for shown if it stood in a loop that may be empty](2663-loop-hides-a-paged-field.md) | Fixed |
| 2664 | [Two parameters `from random` got the same id](2664-two-random-ids-are-the-same.md) | Fixed |
| 2665 | [A racy read could decide a wait's length, before a merge into the same state](2665-length-of-a-wait-allows-check-then-act.md) | Fixed |
| 2666 | [`becalm test` gave random ids in order, and did not name the marks that it cannot try](2666-tests-leave-out-ids-and-clocks.md) | Fixed |
| 2667 | [`becalm check` took minutes on a program of 21 KB](2667-check-takes-minutes.md) | Fixed, but for its memory |
| 2668 | [The tutorial's steps misled, and the archive's manual had 110 dead links](2668-tutorial-and-archive-mislead.md) | Fixed |
| 2670 | [`send` stored a key's older row over its newer one](2670-send-reordered-the-rows-of-a-key.md) | Fixed |
| 2671 | [A row overtook a reject of its key, or a fold after an early answer](2671-send-let-a-row-overtake-a-reject-or-a-late-fold.md) | Fixed |
| 2672 | [`send` rejected a row that was paid](2672-send-rejected-a-row-that-was-paid.md) | Fixed |
| 2673 | [`send` repeated a program's own 429 for ever, and one key's rows held up all others](2673-send-repeated-a-stored-429.md) | Fixed |
| 2674 | [A corrected reject did not mean what its row had](2674-send-garbled-its-rejects.md) | Fixed |
| 2675 | [`send` stored a database's `NULL`, a report's total, and texts that it had changed](2675-send-misread-cells.md) | Fixed |
| 2676 | [`send` dropped an optional field of JSON, and took the last of two](2676-send-misread-fields-of-json.md) | Fixed |
| 2677 | [A backfill counted a key before its seal, and again after it](2677-a-backfill-counted-a-seal-that-might-yet-come.md) | Fixed |
| 2700 | [HAProxy said of a request that ran that nothing was done](2700-haproxy-refuses-a-stream-that-ran.md) | Fixed |
| 2701 | [One secret opened two webhooks](2701-one-secret-opens-two-webhooks.md) | Reported, and otherwise **open** |
| 2702 | [A signed delivery of over 64 KiB was lost](2702-large-delivery-is-lost.md) | Fixed |
| 2703 | [The start of a secret, and a comment, were secrets](2703-half-written-secret-counts.md) | Fixed in part |
| 2704 | [The manual's client gave up behind the manual's HAProxy](2704-manuals-client-fails-behind-haproxy.md) | Fixed |
| 2705 | [Live reads took every session of TLS](2705-live-reads-lock-out-https.md) | Fixed |
| 2706 | [A live read kept a client that took nothing](2706-live-read-keeps-a-client-that-takes-nothing.md) | Fixed |
| 2707 | [Python's `requests` showed no event](2707-live-read-stalls-in-requests.md) | Fixed |
| 2708 | [A failure that would pass ended live reads](2708-passing-failure-ends-a-live-read.md) | Fixed |
| 2709 | [Live reads upset HAProxy's counts and its reloads](2709-live-reads-upset-haproxy.md) | Fixed |
| 2710 | [HAProxy retried only at draining gateways, and took busy ones for dead](2710-haproxy-misjudges-gateways.md) | Fixed in part |
| 2711 | [A live read showed the body of a 204](2711-live-read-shows-the-body-of-a-204.md) | Fixed |
| 2712 | [Six live reads hang a browser behind HAProxy](2712-six-live-reads-hang-a-browser.md) | **Open** |
| 2713 | [The watchers of a large key hear of its change late](2713-watchers-of-a-large-key-hear-late.md) | **Open** |
| 2740 | [Checkouts stayed collapsed after two slow seconds](2740-a-backlog-keeps-its-entries-long.md) | Fixed |
| 2741 | [Adds got 504 while a shard's replicas were cut from each other](2741-a-silent-coordinator-lengthens-the-timeout.md) | Fixed |
| 2742 | [Leaders swapped when every disk was slow](2742-equally-slow-disks-swap-their-groups.md) | Fixed |
| 2743 | [A leader whose reads hung kept the lead](2743-a-leader-whose-reads-hang-keeps-the-lead.md) | Fixed |
| 2744 | [Workflows, rules and repairs went on filling a nearly full disk](2744-writes-go-on-filling-a-nearly-full-disk.md) | Fixed, but for a lone follower |
| 2745 | [The cache took quadratic time in a partition that was filled in order](2745-the-cache-is-quadratic-in-a-partition-filled-in-order.md) | Fixed |
| 2770 | [A reboot beside a dead machine stops a shard](2770-reboot-beside-a-dead-machine.md) | **Open** |
| 2771 | [A bad card and a kill freeze a cart](2771-bad-card-and-a-kill-freeze-a-cart.md) | **Open** |
| 2772 | [After a boot under load, a replica counts later the more it stores](2772-boot-under-load-takes-longer-with-more-data.md) | **Open** |
| 2773 | [A returning replica loads all that has expired](2773-returning-replica-loads-all-that-has-expired.md) | **Open** |
| 2774 | [A split refuses adds if a sync takes 20 ms](2774-split-refuses-adds-on-slow-disks.md) | **Open** |
| 2775 | [Two seconds of stutter overload a healthy leader](2775-stutter-overloads-a-healthy-leader.md) | Fixed |
| 2776 | [An unmarked setting in a product refuses a repeat](2776-setting-in-a-product-refuses-a-repeat.md) | Fixed in part |
| 2777 | [After a forced recovery, a take hangs while `status` passes](2777-recovered-take-hangs.md) | Fixed |
| 2778 | [An add that is acknowledged after a recovery can be missing from its order](2778-add-after-a-recovery-misses-its-order.md) | Fixed |
| 2779 | [A gateway whose zone is cut off stays ready](2779-cut-off-gateway-stays-ready.md) | **Open** |
| 2784 | [A handover holds back all of a group's calls for seconds](2784-handover-holds-back-all-calls.md) | Fixed in part |
| 2785 | [A forgotten request takes another arm, and `resume` asks for no bar](2785-forgotten-request-takes-another-arm.md) | Fixed |
| 2786 | [A backup can still have a private setting](2786-backup-still-has-private-settings.md) | Fixed in part |
| 2787 | [An export needs the workflows' shard, and a backfill waits for idle workflows](2787-export-needs-the-workflows-shard.md) | Fixed |
| 2788 | [`reconcile list` names the wrong `once`](2788-resume-names-the-wrong-once.md) | Fixed |
| 2789 | [The manual's way back does not work under `up`](2789-going-back-under-up.md) | Fixed in the manual |
| 2820 | [`send` took a gateway's 401 for the program's, and a fixed claim for a changing one](2820-send-misjudged-who-had-refused.md) | Fixed |
| 2821 | [`send` rejected good rows, and sent others one at a time](2821-send-rejected-rows-that-shared-no-key.md) | Fixed |
| 2822 | [`send` trusted the key of a row whose cells had shifted](2822-send-trusted-the-key-of-a-shifted-row.md) | Fixed in part |
| 2840 | [The healthy source of a move is given up for another's fault](2840-healthy-source-starts-blank.md) | Fixed |
| 2841 | [A replica that returns leaves its withdrawn anchor for good](2841-withdrawn-anchor-stays.md) | Fixed |
| 2842 | [A data folder that is a mount point hides erased bytes, and stops a replica that moves onto it](2842-mount-points.md) | Fixed in part |
| 2900 | [A full leader drops settlements and reads](2900-full-leader-drops-settlements.md) | Fixed |
| 2901 | [A new gateway takes steady traffic for a surge](2901-new-gateway-takes-steady-traffic-for-a-surge.md) | Fixed |
| 2902 | [A slow replica's grant falls too slowly, and its groups lose their leaders](2902-grant-falls-too-slowly.md) | Fixed |
| 2920 | [Near the peak, a backlog outlasts its cause](2920-backlog-outlasts-its-cause.md) | **Open** |
| 2921 | [Equally slow disks take turns at being judged to lag](2921-equal-disks-take-turns-at-lagging.md) | Fixed |
| 2980 | [A mark on a locked key destroyed its fence](2980-mark-destroys-a-fence.md) | Fixed |
| 3000 | [A full group stops new events at the other groups of its node](3000-full-group-stops-its-neighbours.md) | Fixed |
| 3020 | [A replica that has missed a seal can hold more facts than its bound](3020-replica-that-missed-a-seal-passes-its-bound.md) | **Open** |
| 3021 | [After a forced recovery, an idle cart reads as lost](3021-idle-cart-reads-as-lost.md) | **Open** |
| 3022 | [A call is given up early after a forced recovery and a merge](3022-call-given-up-early-after-a-recovery-and-a-merge.md) | **Open** |
