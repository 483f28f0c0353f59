# Judging the known issues

The aim was to leave at most half of the 51 rows that [the known issues](../docs/known-issues.md) had at `beb76120` under "Requests that wait or fail", "Overload" and "Memory and disk".
A row may leave by a fix, or by an argument that no system with our promises could do better. A reader who wrote none of the code judged each row at `86caeb14`.

**The aim is missed: 46 rows are left, and at most 25 were to be.** One whole row and parts of two are true limits. Six arguments that had been taken for proofs do not hold.

| | Wait or fail | Overload | Memory and disk | All |
| --- | ---: | ---: | ---: | ---: |
| `beb76120` | 29 | 16 | 6 | 51 |
| `86caeb14`, before this reading | 23 | 18 | 6 | 47 |
| After it | 22 | 18 | 6 | 46 |

## Method
A row is a *limit* if two promises, or a promise and an assumption, contradict each other there, so that every design has the same row with another number. That a fix is hard, or costs speed, is no argument.

The reading covered the page of each numbered bug, each row's entry in [the known faults](known-faults.md), the tests of the first table, and a little of the code. Overload and memory were judged mostly from their pages.
The 44 expected failures that these rows name in `protocols` were run, and each still fails as expected, so **no row was found to be fixed already.** Those of the simulator, `net`, `disk`, `data`, `interpret` and `verify/bugs` were not run.
Bug 152's seeds pass, but its cause is still there. Nothing was built, so every fix below is on paper, and its size is a guess.

## True limits
These are now in [the limits](../docs/limits.md#what-must-wait). Their tests stay, as expected failures.

| Row | Why nothing can do better | What was tried against it | Test |
| --- | --- | --- | --- |
| [41](bugs/41-calls-retried-too-late.md), whole | Any number of workflows can wait (P51), and each call is retried once a minute (P292). At *r* attempts a second, both cannot hold for over 60 *r* calls. | Refusing new workflows breaks P51. No service takes retries in bulk. **The figure of 100,000 is ours:** failing retries may have a fifth of the leader's core (`LOOKING_RATE`), so all of it would give five times as many, and no more. | `every_call_is_retried_within_a_minute_…` |
| [1720](bugs/1720-snapshot-waits-for-each-slow-sync.md), its first sentence | A replica that stores less in a second than its shard writes falls further behind. | To slow the shard lets one sick disk hold up every request. To send only the latest values gains nothing when the writes are to new keys. | None |
| Calls: a retry gets a 400 that its service does not save | The leader sees the same whether the first attempt charged and a proxy now refuses, or the service refused both. To release may give goods back that were paid for, and to commit may ship unpaid ones. | Only a lookup at the service tells them apart, and we assume no more of it than `Idempotency-Key`. | `a_workflow_ends_if_its_service_refuses_…` |

## Arguments that do not hold
| Bug | The claim | What does better |
| --- | --- | --- |
| [248](bugs/248-pipelined-requests-pass-the-deadline.md) | HTTP/1.1 answers in order, so a view behind a checkout must wait 10 s. | The checkout may be told 504 at any time. A gateway that notes when further bytes came can answer it as the view's time runs out, and then refuse the view. The test needs only that note. |
| [67](bugs/67-draining-gateway-breaks-requests.md) | The process must end, and its connections with it. | A socket can outlive its process. A draining gateway could pass idle ones to its agent or to systemd's store of descriptors, for its successor. The claim does hold where the machine or the pod goes too. |
| [37](bugs/37-full-key-gets-504.md) | No fix is possible while an add takes one round trip. | True, but no promise says so, and an add under a `limit` takes two. Its check could be a durable reservation, as a workflow's is. That costs every add a second sync, so it is a trade that we decline, and no limit. |
| [38](bugs/38-rejected-checkout-leaves-its-cart-frozen.md) | The cart's replicas are as they would be after a seal that was paid for. | Only because a fence has one phase. Let a replica thaw by itself, and refuse that token for good, unless the fence is confirmed in time. A seal succeeds once a majority has confirmed, and says `unavailable` only before it has sent a confirmation. A cart can then stay frozen only while its checkout is in progress, which P36 allows. |
| [1802](bugs/1802-restore-forgets-a-later-edit.md) | Both histories leave the same backup and the same binaries. | Only because a retry may use the same binaries. If each attempt had a stamp, and a rollback ended that stamp for good, the backup would show that these binaries can never have served. |
| [413](bugs/413-overwritten-key-stops-all-calls.md) | Only taking its holds shows whether a request calls. | It can take them, and give them back if it comes to the call with no lasting effect, as `cancel` does. |

These rows have a true limit in them, but also a part that can be fixed, so they stay whole.

| Row | The limit | The bug |
| --- | --- | --- |
| [237](bugs/237-workflows-left-to-an-operator.md) | After a recovery from backups, or with every anchor lost, no disk can show that it has an operator's last decision. Nobody can send a call whose key has been withdrawn. Two clocks that disagree cannot time a call. | In the test of clocks the third replica is back, and its readings from before and after agree with the leader's, which names the wrong clock. A survivor whose process only restarted is trusted for votes, and could be here too. Decisions could need only a majority, if a recovery halted every workflow that it inherits. |
| Tombstones and the like | A request may be repeated "however late", and an expired key never comes back. So some bits of each name that a client chose must stay. The brief counts that as a failure, so only a change of the contract can settle it. | The layouts that recuts have replaced. |
| [05](bugs/05-rule-over-its-budget-loses-facts.md) | Some round needs more than any machine has. | The cap of 1 GiB is ours. |
| Calls: a fast clock and HTTPS | Of two clocks, to trust the earlier lets an expired certificate pass. | In the test all three had been compared, and the leader's was outvoted. That can be remembered. |
| Cold keys; cells | A disk reads only so many keys a second. A majority with a full disk cannot store. | Rules, sweeps and snapshots read in the loop. A disk that is only low on space could go on. |

## Bugs, by harm for effort
Small is under about 100 lines, medium a few hundred, and large a change of protocol or of what is stored. The first are the best to take.

| | Row | The smallest sound fix that we see | Size | Harm |
| ---: | --- | --- | --- | --- |
| 1 | A gateway runs out of its core at 150,000 a second | Not traced. [Five gateways](send-thread.md) had the steadiest run, so begin with the default layout | Medium | Plain use, and the main job |
| 2 | 30 machines | Run it again. Only that can close it | A run | The main job |
| 3 | `status` beside a cut idle link | Have plain `status` make the roll call of `--ready`. The test asks for more: slow pings of idle peers, in turn | Small | Hides a fault |
| 4 | [1720](bugs/1720-snapshot-waits-for-each-slow-sync.md) | Count Raft's window in bytes, in place of `max_inflight_msgs: 64` | Small | One slow disk costs snapshots for good |
| 5 | [1724](bugs/1724-slow-failure-counts-as-a-hang.md) | Give retries as many places as reach each call once a minute, up to half of the service's window. The leader opened 2,000 first attempts at once, so 48 is no limit | Small | Paid carts stay frozen for minutes |
| 6 | Calls: `Retry-After`, and HTTPS | Send each service's longest pause in heartbeats. Remember which clock was last outvoted | Small, each | Extra attempts; late payments |
| 7 | [1602](bugs/1602-recut-hides-a-forgotten-take.md) | Refuse a split while any workflow with an old name holds a take, as for a forgotten one | Small | Rare, but silent |
| 8 | [248](bugs/248-pipelined-requests-pass-the-deadline.md) | As above | Small | Pipelining clients only |
| 9 | [1960](bugs/1960-accepted-program-takes-long-to-build.md) | Profile `rustc`, and emit settings as a table if they are the cause | Small to medium | No real program |
| 10 | [1721](bugs/1721-stopped-clock-never-catches-up.md) | Let one peer's clock drive timers, and keep that time out of all evidence of age | Medium | Needs two faults |
| 11 | Cells | Let a replica that is low on space take writes while it is needed for a majority, until it is full. Then measure | Small, and a run | Needs two faults |
| 12 | [240](bugs/240-slow-commits-fill-a-small-leader.md); the runs `rush` and `sick-disks` | A full leader serves repeats, and refuses new workflows in words. Trace `rush` again, after [2370](bugs/2370-new-leader-queues-first-calls-as-retries.md) | Medium | Refused checkouts |
| 13 | Time limits beside starved replicas | Trace them with `BECALM_LOG=stalls` | Unknown | Late answers at a routine restart |
| 14 | Growing | [Start heirs before the switch](short-switches.md#what-is-left) | Large | Each split or merge |
| 15 | [91](bugs/91-busy-key-stays-in-debt.md), [92](bugs/92-surge-starves-some-requests.md), `seats`, [150](bugs/150-less-busy-keys-take-a-shard.md), [151](bugs/151-waiting-workflows-fill-a-shard.md), [154](bugs/154-first-wave-of-expensive-keys.md) | One fair queue at the receiver, by measured cost, in which workflows' steps and watches are classes too. Local fixes have only moved the boundaries | Large, for up to six rows | Any surge |
| 16 | [152](bugs/152-revived-shard-stays-slow.md) | Log that a key's rules have finished | Medium | Seconds, after an outage |
| 17 | [153](bugs/153-latency-after-a-surge.md) | Retries are load, so the surge is not over when the test says. Refuse sooner, with a `Retry-After` that grows with the queue; the rest is untraced | Medium | Seconds |
| 18 | One client crowds out others; [130](bugs/130-one-client-keeps-the-place-for-long-answers.md) | Share by client, as its address or the balancer names it. Charge decoding to the budget as it goes | Medium to large | Hostile clients |
| 19 | Long responses, lagging rules, `reach` and `poll` | Four fixes: room for admission beside responses, credits that shrink with the backlog, and a token or a bound in each example | Medium, each | Hostile or heavy use |
| 20 | [1006](bugs/1006-new-lifetime-strands-a-workflow.md), [1223](bugs/1223-closing-an-inbox-strands-gifts-with-no-fault.md) | Allow an `expired` arm with no lifetime. Keep with a seal the ids of the open merges that it included: those are no erased data | Small; large | An operator's time |
| 21 | [237](bugs/237-workflows-left-to-an-operator.md) | As above. The row would shrink, and the rest become a limit | Medium, each | An operator's time |
| 22 | [282](bugs/282-watermark-copies-large-outcomes.md); small nodes | Charge folds' outcomes, link queues and socket buffers to the account. Profile a soak's heap | Medium | Small nodes can be killed |
| 23 | [259](bugs/259-slow-shard-takes-the-room-of-others.md) | When memory is short, suspend the workflows that have waited longest for another shard | Medium | Small nodes |
| 24 | Cold keys | Move the reads of rules, sweeps and snapshots to the thread that fetches | Medium | One step's wait |
| 25 | [413](bugs/413-overwritten-key-stops-all-calls.md), [228](bugs/228-slow-service-holds-back-other-branches.md) | One rule for both: a workflow that comes to a call which cannot go, with no lasting effect, gives back its holds and begins again later | Large, for two rows | 504 beside a sick service |
| 26 | A slow link, and four more | Heartbeats that pass entries; one sync for a batch and its anchor; admission by connections in hand; fronts that stay ready through a split; promotion through the caller | Small to medium, each | Each needs a rare fault |
| 27 | Recuts' layouts | Drop a replaced shard once every agent has the map | Medium | Bytes for each recut |
| 28 | [940](bugs/940-recut-waits-for-agents.md) | Replicas decide a recut, and start their own heirs | Large | Two faults in one second |
| 29 | [05](bugs/05-rule-over-its-budget-loses-facts.md) | Let the budget follow `memory` past 1 GiB, and pause within a round | Large | Loud, and rare |
| 30 | [51](bugs/51-workflows-at-a-threshold-go-on-late.md) | Subscriptions on disk | Large | 30 s late |
| 31 | [36](bugs/36-workflow-hangs-at-a-full-key.md) | Reserve all of a merge's places as one, and let the key's deciding group release them | Large | A race and a fault |
| 32 | [38](bugs/38-rejected-checkout-leaves-its-cart-frozen.md) | As above. It adds a sync to each checkout | Large | Three faults |
| 33 | [1802](bugs/1802-restore-forgets-a-later-edit.md) | As above | Medium | One waiver |
| 34 | [67](bugs/67-draining-gateway-breaks-requests.md) | As above, and TLS sessions must go along | Large | One repeat |
| 35 | [1218](bugs/1218-haproxys-own-answers-break-the-contract.md) | HAProxy 2.6 sends its built-in page. That binds one product, and not every balancer. Try a later release, or mend `h1_send_error` upstream | Unknown | A true 400, in HTML |
| 36 | [47](bugs/47-index-grows-with-every-checkout.md) | A store whose index has any depth | Large | A store of 1 TiB for 1 GiB |
| 37 | [37](bugs/37-full-key-gets-504.md) | As above. We advise against it | Medium | One repeat |

Lines 3 to 9 would close seven rows. To reach 25 takes those, the fair queue, and eight more.

## A wrong guess
38 was first accepted here, as the problem of the two generals: however many rounds a seal has, its last acknowledgement can be lost. But no promise makes a workflow say `unavailable` then. It may wait.

## What came of lines 3 to 9
Only the two fixes were built. The rest was judged on paper, against the code and the tests.

| Row | Outcome |
| --- | --- |
| [1720](bugs/1720-snapshot-waits-for-each-slow-sync.md#falling-behind-again) | Fixed, which leaves 45 rows. A window in bytes was not enough: the old one overflowed the link's queue. |
| HTTPS and a fast clock | [Fixed](clocks.md#certificates-while-a-replica-is-away), where the clock had been outvoted. |
| `Retry-After` | Open. A follower can learn of the pause only by a new message or a stored type. |
| [1724](bugs/1724-slow-failure-counts-as-a-hang.md) | Open. The fix above breaks P309, which allows a service that is down 64 retries in flight after early answers. Calls that hang for 30 s then get 128 attempts a minute, and P292 asks for one each. Both tests have more such calls than the places can reach, and a good call looks like a bad one until it is tried. An independent reader found that [only this part is a limit](testers-reading.md#are-they-limits), so the row stays. |
| `status` | Open. Its test needs pings on idle links, which would change the timing of every simulated run, and the traffic of large clusters. |
| [1602](bugs/1602-recut-hides-a-forgotten-take.md) | Open. Its test needs the split to succeed, so a refusal cannot pass it. An heir that listed the take without asking its siblings could let an operator release units that are sold. |
| [248](bugs/248-pipelined-requests-pass-the-deadline.md) | Open. Noting when bytes came would pass the test, but the view would still get its 503 only after the checkout. To close the row, a checkout that would have succeeded must be told 504. |
| [1960](bugs/1960-accepted-program-takes-long-to-build.md) | Open, and not tried. |
