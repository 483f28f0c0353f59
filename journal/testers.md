# Testers who tried to break the system

**The problem.** The check of the promises had held in 60 runs of 60, and its authors knew where to look. So testers who had seen none of our notes were each given a part of the system, the promises and the known bugs.
They read the code, and showed what they found on real processes, with load and checkers of their own. Each group of fixes then went to a new tester. Their scripts were not kept.
The testing of 0.6.0 has its own files: [edits and upgrades](testers-0.6.0-edits.md), and [recoveries](testers-0.6.0-recoveries.md).

| Part | Commit | What they ran | What they found |
| --- | --- | --- | --- |
| The core, and every promise | `591b265` | [The whole check](runs.md#591b265). Twelve runs of Quillmart with 4.9 million attempts under kills, pauses, cuts and bad disks, with no wrong answer. Six of those, on starved cores, had late answers that were not diagnosed. | [270](bugs/270-unavailable-for-want-of-room.md), [271](bugs/271-workflows-grow-past-the-budget.md), the rest of [38](bugs/38-rejected-checkout-leaves-its-cart-frozen.md), [240](bugs/240-slow-commits-fill-a-small-leader.md) |
| Clients and calls to services | `591b265` | Eight runs with 131,000 workflows. Seven were clean, and one was inconclusive, probably through its own client. | [245](bugs/245-cut-response-taken-for-empty.md), [246](bugs/246-valid-calls-never-resolve.md), [247](bugs/247-numbers-read-through-a-float.md), [248](bugs/248-pipelined-requests-pass-the-deadline.md), [228](bugs/228-slow-service-holds-back-other-branches.md), [255](bugs/255-long-responses-fill-memory.md), [257](bugs/257-small-body-decodes-to-a-huge-value.md) |
| The operator's tools | `591b265` | 61 runs of restores, forced recoveries, upgrades and `init`, all of which held. Of five runs that cancelled 4,000 workflows, two held and three gave no verdict. | [229](bugs/229-resolve-overrules-an-open-attempt.md), [250](bugs/250-refused-resolve-reported-as-accepted.md), [251](bugs/251-healthy-after-a-change-of-leader.md), [253](bugs/253-pending-fold-cannot-be-cancelled.md) |
| Compiled programs | `27b3e0d` | A program of 29 requests beside `becalm run`, and in 25,000 requests under faults. | [260](bugs/260-retry-counts-in-the-full-arm.md), [261](bugs/261-each-once-has-its-own-identities.md) |
| The fixes of forced recovery | `d8be383` | Fifteen runs that held, and two that were inconclusive. | [236](bugs/236-replaced-disk-passes-for-intact.md) |
| The fixes of calls and elections | `27b3e0d` | Cut responses, numbers, slow and dead shards, and 26 cuts of a leader. | [258](bugs/258-bad-port-goes-to-port-80.md), [259](bugs/259-slow-shard-takes-the-room-of-others.md), and holes in four fixes |
| Reservations | `0068ad4` | Nine runs with 240,000 requests, with no wrong answer. | [230](bugs/230-adds-go-through-a-whole-key.md), [231](bugs/231-workflows-wait-for-each-others-places.md) |
| The fixes of flow control | `8556573` | Four examples under faults, and greedy clients. | Three fixes held up bystanders. One was mended, and those of [91](bugs/91-busy-key-stays-in-debt.md) and [154](bugs/154-first-wave-of-expensive-keys.md) were undone |
| The fixes of `resolve` and `status` | `519b100` | Calls resolved among kills, and thousands of waiting workflows. | Holes in the fixes of 229, 251 and 252 |
| The fixes of 270, 271, 230, 231 and 260 | `519b100` | Waves of large carts on slow links and starved cores. | A hole in the fix of 270 |
| The last repairs, and 241 | `f10b619` | Shards that answer late and then die, and 9,130 keys with racing adds. | Two more holes in the fix of 229 |
| The core, and every promise | `9e96c2a` | [The whole check](runs.md#9e96c2a). Seven runs of their own program, with 893,000 attempts under faults and no wrong answer. | [282](bugs/282-watermark-copies-large-outcomes.md), [284](bugs/284-frozen-until-the-next-look.md), [285](bugs/285-folds-grow-past-the-budget.md), [290](bugs/290-resolves-refuse-one-another.md) |
| Clients and calls to services | `9e96c2a` | 112,000 requests beside `becalm run` under faults, and 159,000 on pipelines and streams that were reset. | [280](bugs/280-returning-replica-admits-facts.md), [291](bugs/291-name-that-is-no-text.md), [292](bugs/292-two-limits-on-a-head.md) |
| The operator's tools | `9e96c2a` | Fourteen runs of lost anchors, backups and forced recoveries, which held. Five of `resolve` and `cancel` among faults, of which one had a wrong answer that was probably 281. | [281](bugs/281-clock-step-ends-the-wait-for-an-attempt.md), [293](bugs/293-blank-folder-keeps-the-wrong-identity.md) |
| The fix of 7 | `0cdbf3d` | 101,000 requests and 55 forced recoveries, with no wrong answer. | [283](bugs/283-lost-race-takes-a-commit-for-each-key.md), which that fix had caused |
| The fixes of 272, 273 and 248 | `0cdbf3d` | 289,000 folds while members caught up, and three audits, with no wrong answer. | [294](bugs/294-slow-replica-admits-facts.md) |
| The fixes of 280 and 282 | `707c305` | Full keys under faults, and 7,000 folds of workflows that were suspended. | Two holes in the fix of 280 |
| The fixes of 281 and 290 to 292 | `707c305` | Wrong clocks, replayed commands, and 3,000 odd bodies. | [295](bugs/295-broken-attempt-counts-as-over.md), and a hole in the fix of 292 |
| The fixes of 293 to 295 | `a3af0ef` | Wrong starts, slow disks, and 5,900 checkouts under faults. | A hole in the fix of 295, and a bug that it had caused |
| The fixes of 283 to 285, and the last repairs | `f4de7af` | 11,500 folds and 14,700 merges and seals under faults, and `resolve` after six kinds of fault. | A long wait that the fix of 285 had caused |

**Every tester found something**, so more would find more. Nearly every group of fixes had a flaw that its author and a review on paper had missed.

## Leads that nobody followed
- A secret that is rotated to another account at the same address could charge twice, if the provider keeps idempotency keys for each account.
- A response with a folded header, a byte order mark, or gzip that was not asked for never resolves its call.
- An interrupted `cancel` does not name the workflows that went on by themselves. Cancelling 9,000 at once met an election four times of four, on a very busy machine.
- After a forced recovery of a workflow's shard, a reservation that it has forgotten can become a fact at any later time.
- `cancel` does not say which state the operator saw. A workflow may pay and then err before the command arrives, and is then abandoned with no word of its call.
- With syncs of 0.62 s a checkout [takes 12 to 15 s](runs.md#402a1a4), which is twice what [bug 43](bugs/43-no-leader-on-slow-disks.md) records. We do not know why. After an outage of a shard of stock, its commits and releases may be as late as those of 284.
- Workflows that each hold a seal, and then merge into each other's frozen keys, may still wait long for room, since all go to the front of its queue.
- `becalm run` gives 400 for a map with the key `$serde_json::private::RawValue`, where a cluster gives 200. And HTTP/2 advertises a limit on a head that a client may count more strictly than the gateway does.
- A fence that is dropped during a checkpoint, and a long request that is dropped from a full queue, get no receipt.
- A step for one key that is never answered, on a shard that goes on answering others late, waits without a bound.
- Once each, under a heavy load, a node took 15.9 s to drain, a cart was held for 25 s, and a node with 16 MiB of `memory` took 113.

## Calls in doubt, pinned accounts and named effects
The fixes of 340 to 342, 350 to 353 and 360 to 363 were read, and then tried on real processes.

**Found, and fixed:** [410](bugs/410-refused-up-replaces-the-provider.md), [411](bugs/411-repeat-of-a-forgotten-call-is-not-in-doubt.md) and [412](bugs/412-one-digest-for-two-transfers.md), and later [413](bugs/413-overwritten-key-stops-all-calls.md) and [414](bugs/414-own-error-taken-for-a-fault.md). A new disk leaked a bare key, which is [433](bugs/433-new-disk-forgets-a-bare-secrets-address.md).
The manual also had no way out for a call that began with one provider's key and another's address. Giving the old provider's key a line again left that withheld, so it now says to resolve it.

| Promise | What was tried | Result |
| --- | --- | --- |
| One charge for each confirmed checkout, and none for a declined one | The manual's steps to rotate a key, move to another account, and move to another provider: six rolling restarts by SIGKILL under 24 clients. Half of the responses were lost, and a fifth of the attempts got a 400 before their key was looked up. | 757 confirmed with one charge each, in three accounts, and 185 declined with none |
| A key goes only to its provider, and to no log | The same run | Held |
| `resolve` overrules no attempt | 60 suspended calls behind a proxy that fails at once, while its provider charges up to 4 s later. Each was halted and resolved by the manual, with a quiet time of 5 s, among 12 kills, drains and pauses. | 36 confirmed and charged, 24 declined and not. "Over" came 5.9 s after the last attempt at the soonest |
| `cancel` makes no money | 60 transfers that stopped after their credit. A `cancel` and two `--abandon`s raced for each, while replicas were killed and paused and 4,242 other transfers ran. | All 60 were told 500, no plain `cancel` succeeded, and the sum was unchanged |
| Calls of format 18 finish once | 24 calls in flight under `6791b508`, with an address that ended in `/`. Then the upgrade, the corrected Quillmart in two passes, and a new account. | With 24 later ones, 39 confirmed with one charge in the old account, and 9 declined with none |
| `run` and a cluster agree on a runtime error | 26 requests with an error before and after merges, full keys, folds, takes, commits, calls and a `once`. One secret with two accounts served a route and two services. | The same answers. Two were left waiting by both |
| No terminal escapes | A payment method with ESC, BEL and U+009B, in `workflows`, `resolve --halt` and the logs | Held. A form's body is percent-encoded, and a JSON body was not tried |

**Seen only by reading:**
- A workflow that has made a call cannot be ended while its version is missing. If that source is lost, its holds stay for ever.
- A plain `cancel` with another shard's node can meet the same number there. That may be a key in doubt or a forgotten take ([640](bugs/640-cancel-in-the-wrong-shard.md), since fixed).
- `bench/postgres` takes any 402, and any 400 but `rate_limit`, for a decline, even at a retry.
- A crash between the writes of `up` seems to leave either a refusal that names the secret, or calls to a stub's dead address. It was not tried.

## Full keys, the upgrade from format 18, and tiers
All of this ran on real processes, from `83d1d85e` on. The first row's program has sets with a limit of 40, merges of several facts, workflows that merge into up to three keys, and seals that are mostly released after a call.

| Promise | What was tried | Result |
| --- | --- | --- |
| A full key takes no new fact, and loses none | Seven runs with 232,410 requests on 2,430 keys, of which 1,975 filled: one shard, four shards, five replicas, and fronts in a tier. Replicas were paused, killed and emptied, all of a role were killed at once, and so were gateways. | No fact came with a merge that did not fit beside what was known. No view or seal lacked an acknowledged fact, and nothing that was refused appeared |
| A repeat of an acknowledged add gets 200 | About 33,000 in those runs, of one to three facts | None got 413 or 409 |
| An add does not wait for a paused replica | 60 keys, empty or over half full, beside `6791b508` | [380](bugs/380-check-waits-for-a-silent-replica.md). With four shards, a paused coordinator costs 100 ms in both releases |
| Data of format 18 opens whole | An `up` folder of Quillmart, with carts of 1,020, 1,024 and 1,231 lines, a call in flight, and one replica of each role long behind. It was killed, and upgraded with no option. | The first cart took 4 more lines and the others none. The largest was bought, and the call kept its key |
| A cluster file of 0.1.0 still works | `verify/upgrade/run cluster-file`, with 40,009 attempts | No wrong answer |
| Releases may be mixed in a folder | The old release on the upgraded folder. Then, at one replica of each role, the old identity, log, store, anchor or whole folder beside the rest of the new. | The old release refused. Each mixture became ready, with the same answers |
| Old settings still work | With a call in flight: a key with a blank and CRLF after it, with a byte order mark, or beginning with `#` or `key=`, and an address that ends in `/` | The last two stop the start and name the setting. The call with the mark, which 0.1.0 could not send, is withheld, and `status` gives the remedy. The rest went on |
| No request or packet stops a node | Each fatal decoding was read against what writes or validates its bytes. No malformed packet was sent. | Nothing found, and no node panicked in any run |
| A key goes only to its provider | The file `pairings`, by reading. After the fix, a cut file at every replica, beside a changed bare key. | [382](bugs/382-unreadable-pairings-trust-any-address.md) |
| Tiers change no answer | The commands in six examples' READMEs, with and without `--combine`, before and after a restart without it. Only `auction` and `seats` have several roles. `status`, `workflows` and `resolve` on Quillmart in one tier. | The same answers. `--combine` on the data of separate roles is refused. A tier's name was too wide for its column in `status` |
| Any program builds | 22 awkward names for a role | [381](bugs/381-role-hides-a-crate.md) |
## The hold after a forced recovery
The tester read the code for suspects, and then had a script follow [the manual](../docs/operations/recovery.md#when-two-replicas-are-lost) on real processes. In each run of Quillmart, 40 clients bought from 450 units. One replica was killed or paused
after a third of the sales, and the others later lost their disks. Payments were kept, or half of them refunded. After `resume`, every request was repeated, each cart was checked out again, and new carts bought what was left.

**Found, and fixed:** [420](bugs/420-barred-request-is-refused.md), [421](bugs/421-sale-between-count-and-lower.md), [423](bugs/423-frozen-key-keeps-a-shard-held.md), [424](bugs/424-released-take-is-committed.md) and
[425](bugs/425-held-units-are-added-again.md) on real processes, and [422](bugs/422-fault-after-a-recovery-is-a-refusal.md) in a scripted test. Four of them sold a unit twice. No run charged a cart twice, or confirmed an order with no money.

| What was tried, once each | Result |
| --- | --- |
| Before the fixes: only Checkout; only Stock, in two shards; Cart with Checkout; all three | Exactly 450 were sold, except with all three (453). Barred requests were refused in the last two |
| After them: only Cart; all three; five replicas; one tier, with and without fronts | Exactly 450 were sold, and no request whose payment was kept was refused |
| `seats`, with 600 seats, after losing Booking, and both shards | Exactly 600 were sold. One workflow waited for an operator after `resume` |
| A cluster of `6791b508` that had been recovered, then copied with its anchors, and upgraded with a call in flight. Then copied again, with `prepare --moved`, and recovered. Then recovered once more while held, from a backup | Held. The first `resume` command was refused |
| Identities that are variants and records with sets and maps; keys with NUL, commas, quotes, line ends and none; seals that are decided at one constant key | Every bar, mark and count met its request or key |
| Files of 20,000 and 80,000 lines, with a debug build on a busy machine | 1.1 to 1.2 s, and 3.4 to 4.1 s, for each command |
| Replicas killed during `bar`; all nodes killed while held, and just after `resume` | No bar was lost, and the hold was as before. `bar` fails, and says to run it again, if the replica that it talks to dies |

**Found, and not fixed:**
- [426](bugs/426-recount-races-with-requests.md), by reading. It has since been fixed.
- If only the workflows' shard is recovered, a workflow whose seal was pending finishes before it can be barred. It finds the key sealed by its own forgotten commit, and answers 409 `cart_sealed` for ever. Step 10 of the manual then keeps the payment.
- `resume` does not refuse after `lower` has said `too_many_held`. That has since been fixed too ([427](bugs/427-resume-after-a-refused-count.md)).

**Not tried:** `ledger` and `auction`, hubs, clients' traffic during the steps, a kill during `resume`, and a replica that is away across it.

## Splits, merges, agents and expiry
From `2c9b21cc` on, with the audit's shoppers and checker on real processes. The 32 cores had a load of 90 to 370, so nothing here measures a pause.

**Found:** [660](bugs/660-gateway-without-its-agent.md), [661](bugs/661-up-refuses-its-own-command.md) and [662](bugs/662-blank-source-is-never-stopped.md). No run had a wrong answer or lost a write.

| What was tried | Seed | Attempts | Result |
| --- | --- | --- | --- |
| Eight harms during the copy, and during the vote | 66001, 66002 | 76,374; 87,098 | Held |
| The same as the heirs start | 66004 | 42,552 | Stopped by 661, and then held |
| The same after the commit, five times | 66003 | | Stopped once by 661, once by 662, and three times by races in the new harness |
| Separate roles, during the vote and as the heirs start | 66006 | 191,810 | Held |
| Payments stuck from one shard to three, two and one | 66005 | 59,697 | Held |
| Floods, and a slow and a dead provider, on shared nodes | 66007 | 197,963 | Held |
| Lifetimes of 6 s: replicas away and old disks; recuts on shared nodes; on separate ones | 66012, 66011, 66013 | 32,460; 53,201; 62,500 | Held. The second was first stopped by 661 and by the harness |
| Three machines with agents: each lost its whole disk at another stage | | 28,895 | Held |
| A move's destination lost its disk, or died before a cancel; its source died | | 30,786 | Held |
| Agents paused at a commit; a machine died at one, and was removed | | 35,327; 36,109 | 660. After the fix the gateway served, and the script then gave up on a slow copy |
| Spares replaced machines that died in a vote and after a commit | | 52,759 | Held |
| A machine restored from before one recut, and from before two | | | It caught up. The second needed another `prepare` once its agent had the map |
| `verify/check 66100`: `recuts-before` | 66174 | 102,475 | Held |
| `recuts-after` | 66175 | 93,121 | Timed: `status` saw slow disks before the first fault |
| `recuts-stuck` | 66177 | 96,299 | Broken: the harness waited for plain `status` beside stuck calls. Also 4 *adds-go-on*, with the recorder 1.6 s or more behind, 2 *status* and 5 *held-view* |
| `pads-recuts` | 66180 | 24,476 | No wrong answer, but a planted lie was missed. It now has a sure place |
| `recuts-stuck` again, after those changes and the fix of 662 | 66177 | 58,610 | Held |
| `recuts-after` and `pads-recuts` again | 66175, 66180 | | No verdict: stopped for want of cores, after they had dealt all their harms |

**Found, and not fixed:**
- A cart that a payment holds across a recut is no longer read at once: five views of one waited 2 s each. Heirs begin as restarted replicas do, so the manual and P17 now say so, and *held-view* excuses it.
- After `scale --cancel`, that command and a repeated `scale` can report the new shape before the heirs of a committed recut run.
- Under `up`, if a retired source is dead, `scale` says only that some heir has a peer that lags.
- With agents, copies of a few tens of MB took 6 to 80 s, and under `up` mostly 1 s. Starved cores are the suspect; it was not diagnosed.

**P37, P50 and P63** had lost their notes on shared nodes. The notes are back: no run can take a shared tier's checkout and stock away and leave its carts, and its roles still share memory and disk.

**Not tried:** recuts with fronts, hubs, five replicas, wrong clocks, full disks or large data; a forced recovery or an upgrade during one; exports and live edits.

## Backups, restores, cells and erasure
This tester wrote none of the code. It began at 0d5fb692, on real processes, at a load of 75 to 330 on 32 cores. **No run lost an add that preceded its backup, charged twice or oversold.**

| What was tried | Seed | Result |
| --- | --- | --- |
| Restores and drills of backups that were taken under load | 85001 to 85003 | All stopped by [730](bugs/730-restore-in-the-middle-of-a-step.md) |
| The same, with the workflows in the middle of a step barred by hand | 85011 to 85013 | One held. In two, not even a bar ended a workflow that was at its seal |
| The same after the fix, under `up` and on 3, 7 and 4 machines | 85021 to 85023 | Held |
| With clients let in at `resume`; with separate roles; on machines | 85031 to 85033 | Held |
| Four drills each, of 36 backups during an upgrade and a rollback, and of 44 while 3 machines became 6 and 3 again | 85041 | Held |
| Erasures through seven kinds of fault; through recuts | 85005, 85015 | Held, in 27,339 and 50,242 attempts. No file had erased text |
| Two cells with a hub on each machine, through ten kinds of fault | 85006 | Held, in 87,620 attempts |
| A killed `upgrade`, a `rollback`, and 21 backups, beside every timed rule | 85007 | Held, in 70,711 attempts |
| A starved machine; growing and shrinking with an agent dead and a stale routing map; sealed values against their orders | 85024 | Held, in 86,459 attempts. Five earlier starts of this scene failed in the new harness. In one, a starved replica reset a scrape, which was not traced |
| `stuck_across_recuts` with no excuse for held views; `short_lifetimes` with `status` judged after its recuts | 85025, 85026 | Held |
| By hand: an erasure, an expiry and a split between increments, then a restore, a split and a merge | | What had gone stayed gone, and a young key outlasted the hold. After `--keep 1` the place had no erased text |
| By hand: a flipped bit, a manifest cut short, stray files, too few machines, `init` and `finish` too early | | Each was refused or ignored, as it should be |

It also found [731](bugs/731-no-quiet-time-without-calls.md), [732](bugs/732-abandoned-payer-looks-answered.md) and [733](bugs/733-restores-share-a-place.md) on paper, and [850](bugs/850-restore-writes-over-a-program.md) by hand.

**Found, and not fixed:**
- A backup of `up` with three gateways, planned onto three machines, gets one gateway, since each of its nine nodes counted as a machine. `--nodes gateway=3` corrects that.
- A replica that wakes from a pause of 5 s can report `clock_is_slow` for 3 s.

**Not tried:** S3; backups with fronts, five replicas, wrong clocks, full disks or large data; a restore of a program with rules; HAProxy; an old agent beside a restored cluster. No fault was aimed at the few milliseconds of a cut.

## Packed answers, headers, the heap and the map
Someone who wrote none of these tried them on real processes, at 9249a400, and found nothing.

| What was tried | Result |
| --- | --- |
| 2,000 random answers on nodes of 16 MiB, which use both allocators. They had near-UUIDs, words of 62 to 65 letters, escapes, extreme numbers and over 64 names. | Each was byte for byte the answer of a route with no `once`, also after every node had been killed. |
| Sixteen values in a call's header | CR, LF, tab, NUL, DEL, `é` and 8,000 bytes got 422, and nothing was sent. The others arrived. |
| A merge of shards in different orders, under load, with payments open. A zone's replicas were killed at its commit. | Held in three runs. It is now `reordered-merge`. |
| `stale_routes`, in which a gateway's agent is dead across recuts, so that nodes hand it the map | No wrong answer. No new attack was made on the handover. |
| Reading `heap.rs` | No flaw. A block of the system's is always over 4 KiB, since `realloc` moves one that shrinks below that. It relies on `mi_is_in_heap_region` being exact, which was not tried under a limit on address space. |

## 0.4.0, and the first fixes of 0.5.0
Three independent tests of 901701b5 found 24 new bugs: 5 in the core, 11 in clients and connectors, and 8 in the operator's tools. Four more then read the fixes and tried to break them, and found 27, many of them caused by a fix.
[The list of bugs](bugs/README.md#found-since-040) has them. What follows is from their reports.

### The core
A record of 784,650 attempts was checked against 268 promises. The new finds broke 10, and known bugs 51, of which 8 were shown again. 66 held, and 141 were not tried.
The records had power cuts, bad disks, forced recoveries, wrong clocks, scaling, TLS, HTTP/2, tokens, expiry and erasure.

The records have 784,650 attempts and 83 runs of `scale` that succeeded, a few of which had nothing to do. The machine's load was mostly 50 to 90, on 32 cores.
Expiry and erasure met splits, merges, moves and new disks, and deadlines met splits and wrong clocks. In the records nothing expired early or came back, and no wait ended early.
Nine kinds of lie were planted in p1's record, 20 of each at once, and `pads.py` caught each kind.

| Run | What it had | Attempts | Faults | `scale` | Result |
| --- | --- | --- | --- | --- | --- |
| p1 | pads; moves, splits and merges, no faults | 25,781 | 0 | 6 | Held. 6 waits first seemed late. The logs showed three changes of leader from the machine's slow disk, so the rule now allows P156's 5 s for each |
| p2 | pads; shared nodes, 3 groups; wrong clocks, new and old disks, cuts, scaling | 51,140 | 10 | 6 | Held |
| p3 | pads; 4 forced recoveries, damaged files, kills, recuts | 72,890 | 10 | 5 | **Broke** P82: find 5. I wiped that replica so that the run could end |
| p4 | pads; fronts, 16 MiB, HTTP/2; power cuts, full and failing disks, clocks, scaling without rest | 37,067 | 21 | 33 | Held |
| p5 | pads with five replicas; kills, cuts, new disks, scaling | 30,970 | 15 | 7 | Held |
| q1 | Quillmart |  | |  | Void: the driver could not unmount a volume |
| q2 | Quillmart |  | |  | Void, likewise |
| q3 | Quillmart; TLS, HTTP/2; power cuts, full, failing and damaged disks, scaling | 57,095 | 20 | 7 | **Broke** P82: find 2. I deleted the file so that the run could end |
| q4 | Quillmart; checkout or stock stopped and all gateways killed, 15 times | 116,082 | 15 | 0 | Held. Bug 38 did not show |
| q5 | Quillmart; a rush, with the provider's refusals | 286,748 | 3 | 0 | Held. The known charge did not show |
| ten/calm | `ten.sh`, seed 11 | 38,136 | 6 | 7 | **Broke** P150: find 3 |
| ten/shop | `ten.sh` |  | |  | Void: the driver's `old_disk` failed on a volume |
| ten/rough | `ten.sh` |  | |  | Void, likewise |
| ten2/calm | `ten.sh` again, seed 11 | 30,356 | 6 | 8 | Held |
| ten2/rough | `ten.sh` again, seed 11 |  | |  | Void, and unchecked: two forced recoveries left keys or workflows to an operator, whose steps 9 and 14 the driver lacks. I stopped it |
| ten2/shop | `ten.sh` again, seed 11 | 38,385 | 15 | 4 | One restock of 5,243 judged requests got 503 during `scale` (P117, P120). It was not traced, and the machine was busy. All else held |

Other runs:

- `damage.py` damaged a leader's files 47 times. 42 were mended, the 5 of `lifetimes` were not, and no read was wrong.
- Find 1 by expiry did not show in one run in which the shard was only paused. It needs a new leader. One more run was void, because a stopped node's process had gone. I did not trace that.
- Find 2 did not show in two runs with one group, where the damaged replica never led. Find 4 did not show in two runs with a slow follower.
- Six known scripts were rerun, and all showed their bugs.

Finds 1 to 5 are bugs 1240, 1131, 1212, 1215 and 1216. Leads:

- Find 1 with no change of leader: a merge that is sent again after lost replies, a suspension or a recut. Likewise a gateway's merge, which `journal/erasure.md` admits "may be visible for a moment, and then be told 410".
- A first attempt that has charged may get 410, if its gateway asks again after an erasure (`join`, `leader/scheduler/mod.rs`).
- `machine.map` and `agent.ledger` were not damaged. A flipped digit in JSON may still parse, as it did in `lifetimes`.
- A move or a backup that waits should leak as find 3 does.
- A deadline begins only when a read first falls short, so an outage of the key's shard at that moment adds its whole length.
- A group's sweep begins at a random place under each new leader. Frequent elections or recuts could keep an erased answer past `within`. Answers are stored packed, so my search of the files may not see them.
- In ten2/rough, recoveries that had lost only anchors left work to an operator. I took that for keys in doubt, as documented, and did not list it.
- Not set up: bugs 248 and 940, a forced recovery that forgets data, hubs, overloads, 23 hours of retries, and upgrades beside expiry. The loads have the requests and faults of bugs 37, 38 and 67, but none showed.

### Clients and connectors
- **Early answers, deadlines, calls, tokens and erasure together:** 2,756 orders in two runs, over HTTP/1.1 and HTTP/2 under TLS. There were 10 changes of the number of shards, 4 pauses and 3 restarts of all nodes, and a provider that failed or delayed 15% of its calls. Keys had zero bytes, and up to 6 KB.
  Each order had one outcome, and each call one key. No wait was late before its deadline, erased users got 410, and the stock was exact. The second run had fronts, but its clients used the gateway.
  Waits ended 3 to 29 s after their deadlines. That was not judged against P156.
- **JSON:** 1,200 random nested values, a third of them mutated, went through a set, an event, a call, a `later answer`, a fold and a `Max`. The cluster and `becalm run` gave the same status for each, and the same body for all 813 that they accepted.
- **An upgrade and a rollback,** in one run: waits in flight kept their own version's deadline and calls. Erased keys and answers stayed 410, and an erasure ended the waits at its key.
- **A restore,** in one run: the issuer's setting, early answers and open waits survived. Data that came during the hold counted.
- **`auction`,** with 6 pauses and 3 kills of all nodes: 1,086 sales, each at the right price, with one charge, and as many recorded wins.
- `becalm check` refused three tries to pass a `once` without all of `sub`, and `early error 503`.

Leads:

- The drill's made-up secret stops a program with a token, since it is no key set. That was seen once. The error is clear, but the manual says nothing of it.
- `check` has no warning for a client's text in a header or a path after an early answer. "José" or `..` should get 202, and leave its holds to an operator.
- A rollback should reopen an open route that an edit had replaced by a protected one with another name and path, over the same state.
- A token route with no `once` has no clause. So nodes should accept a build from a clean folder that takes its token away.
- A new `Option` parameter whose name old clients already send is taken to be `none` in their repeats.
- `ledger`'s statement is marked as a lower bound in `/openapi.json`, though `cents` can fall.
- httpx raised `LocalProtocolError` 13 times in the two long runs. The requests were repeated, and the cause was not traced.
- Not tried: h2spec, nginx, calls while agents move a replica, wrong clocks, cut links, and `chat`, `poll` and `reach` under faults.

### The operator's tools
- Five random runs of Quillmart (`_mix.py`) had 210 operations, 20,697 carts and 12,499 orders. No acknowledged line was missing from an export, the charges matched the orders, and the stock was exact. Two more runs stopped at the hang above.
  - Most operations met a `scale` that had just begun: lost disks, images of machines, forced recoveries, backups, restores, kills of all machines, dead machines, paused agents and `--cancel`. Spares, 6 upgrades and 5 rollbacks came between changes.
  - The layouts had TLS, hubs, fronts, separate roles, and up to three groups.
  - Traffic was stopped for forced recoveries and restores, so that they had nothing to forget.
- Exports of a `Set`, a `Bounded` and an `Ordered` were right after changes to 3, 2, 5, 1, 7 and 2 shards under load, with keys of 600 bytes, large values and erasures, and after every disk was replaced. A second `Ordered` state was not judged, since the checker wrongly expected `erase` to remove its keys.
- The states of a role that an edit had added stayed whole through a rollback, a split, new disks, a merge, a restore and a second upgrade.
- With five replicas: a split, moves, a merge, a backup with two machines down, its restore, and a forced recovery after three lost disks.
- `bar` and `sealed` worked before `resume`, after it, after a split and after a merge. None of 40 carts paid twice.
- 40 checkouts with unanswered calls kept their holds through splits, moves, a merge and new disks, and each was then charged once. After the moves an export waited at their carts, which is known.
- Scaled clusters of three layouts (cores; 3 and 5 replicas together; 8 groups with fronts and hubs) were restored into a folder and on machines, and scaled again there.
- A rule that an edit had added derived all 3,000 keys again after every replica of its split target was lost.

- **`scale` hung after a replica had been replaced.** `move_hangs_once_its_source_has_a_new_disk` fits that description. Four of seven random runs met it. `--cancel` and the same plan again got past it, both times that this was tried.
- **An export after a split was wrong.** It was not reproduced.

Leads:

- `restore plan` takes no number of hubs from the backup (crates/tools/backup/src/replan.rs:39), and keeps no spares or `copy_rate`. It does not say so. This is from reading.
- An edit should change `Label::owner` as a split does, and so hang a move in a cluster that was never split.
- `init` does not look at `restore`. It should found an empty shard with no hold, if `restore data` was left out for that shard and `prepare` was run.
- A replaced machine's old copy is deleted once its successor is ready, even if that was recovered by force from nothing. With agents there seems to be no way to offer that copy to a forced recovery.
- With `trust_network`, an agent's report has no machine name. A spare whose agent was started under another name than the list gives it should pass for healthy, and start nothing.
- New machines vote as soon as a plan is accepted. If a cluster grows from 3 to 6 and the new ones are turned off, `--cancel` should find no majority.
- Not run: wrong clocks, full disks or cut links during these operations; S3; `scale` during `upgrade`.

### The fixes of values, edits and files, at 4376050d
| Fix | What was tried |
| --- | --- |
| 1001 | New data with `?` fields both in and after a payload: merge, read, `export`, the identity of a `once`, and an edit that adds a field to the payload, with its rollback. |
| 1000 | Settings for `expires`, `for` and `within`. One range was widened and used, one setting was removed with its request, and one was renamed. No node panicked under `up`, `upgrade` or `rollback`. |
| 1002 | About 35 edits under `check --against` of both releases, and a harmless edit to each example and simulator program. |
| 1160 | `tea,1,200,1206` under `sku,unsold,seen,note` is misread, but `seen` then fails to match, so `lower` changes nothing and fails. |
| 1202 | The README's commands give what it says. Another holder's token, the teller's token, `?holder=` and a `from` in the body are all refused. `becalm new --example ledger` has `issuer.py` as a real file. |
| 1200 | Workflows held takes and a seal on two retired states, at a deadline and at a call. A build without the states served other keys and took a backup. With `--keep` again, all three ended, with one charge and no panic. |
| 1201 | Nine ways to end a checkout through a real HAProxy: half-closes, HTTP/1.0, `Expect`, bad chunks and trailers, and junk after the body. No checkout got 400. |

The new `docs/edits.md` lists a renamed body parameter, a narrower range, and a changed test before a merge. These two are refused although they are safe, and 901701b5 accepted them:

- `if (z ?? 0) < 0` before a merge, where `z` is a new `Option`. The manual exempts a test that only such a parameter can fail.
- A new last variant, if a `match` on that enum is in a test before a merge. The new arm changes the test's digest.

The manual's own sample of renaming, `number was id`, needs the option too if the request merges.

Leads:

- An edit that adds `brand?: Text` to a payload should make an old outer `note?: Text` read as `brand`, although edits.md says that a new field is `none` in stored values. Not run.
- `knows_all_payloads` is false for a carried version once any of its states is retired. A rollback should then hide old fields again. Not run.
- `is_rounded` misses `1.23457e+15`. A second header with both a byte order mark and quotes seems to pass for a row. Not run.
- A wholly new merge before a `once` runs for the repeat of a request whose stored answer is a refusal. Not run.
- Fix 1200 was not tried with a split or a forced recovery, nor 1201 with HTTP/2.

### The fixes of lifetimes, agents and backups, at 420dee64
Each of these ran once.

| Fix | What was tried |
| --- | --- |
| 1040 | A cluster of 901701b5 got the new release and a lowered setting at once. Its data stayed through restarts, three new disks in turn, splits and merges. Its guard also outlasted a forced recovery, and a restore of a backup that 901701b5 took. |
| 1041 | Another issuer got 503 after a restart of every node, and after every disk was replaced. The guard outlasted a forced recovery. `up` refused that issuer. |
| 1080 | A fleet that 901701b5 had split and moved was split and merged under the new release. All 40 keys were right, and the sources were freed. A replaced machine's folders were kept. `upgrade` visited the spare. |
| 1084, 1085 | Folders that 901701b5 wrote took `backup`, `--keep` and `--verify`, also with linked subfolders and an odd name. Two `backup` and two `--keep` loops ran at once with random pauses of 23 s: 38 backups and only 2 drops. Both listed backups were sound. |

1081, 1082, 1086, 1087 and 1089 to 1095 were only read, 1081 and 1082 in part. 1083 was read only in the journal. Nothing ran against S3, systemd, hubs or fronts, and no `within` was changed.

Leads:

- Seen: the first `up` on a folder of 901701b5 starts with a lowered setting, and only the second refuses. `terms::guards_in` does not read the old file. The guard is kept.
- Seen: `scale` does not name the kept folders of a machine that has left. They keep erased data.
- The example `restart.sh` in `upgrades.md` does not test `$BECALM_NODES`. On a spare its `becalm stop` would fail, and end the upgrade after the first pass.
- An issuer is guarded for each request, and not for each token. A request that is added while the issuer is wrong takes that issuer. `upgrade` cannot see a setting that comes from a file or the environment.
- `folders::set_aside` and `promote` rename a data folder, which would fail on a mount point. `clear` allows one.
- A drop that is killed after it has written its note dooms listed backups for seven days. Meanwhile a damaged newer backup cannot be dropped in their favour.
- `check_unswappable` does not cover the secrets file, `ca.pem` or settings' files.
- Without zones, `fd00::1:2` and `fd00:1::2` would be refused as almost the same zone.

### The fixes of calls and recounts, at 420dee64
| Fix | What was done | Result |
| --- | --- | --- |
| 1120 | The main job. Its diff was not read. | Held. |
| 1122, 1203, 1204 | Read. Both compilers checked 118 programs, 54 of them made of guards and arms. | No panic. Six are newly rejected, for unmarked refusals. The fourth find. |
| 1123 | Read, and run under `up`. | Three finds. |
| 1121, 1124 to 1126, 1128, 1161, 1205 | Read only. | Nothing found. |
| 1162 to 1165 | Most of the runtime's part was read. No restore with a recount was run. | A rule cannot add to a `Bounded` behind the recount's back: `check` rejects it. |
| 1127, 1166 to 1168 | Only the journal and changed tests were read. | Not tested. |

Leads:

- An edit of the body alone still lends answers, though it can change what a response means.
- An unmarked 200 that is a refusal, or an unmarked 402, still settles a call in doubt.
- `check --against` compares one version, so its word that an answer ends calls may be false for an older carried one.
- `up --restored` after `scale`, and with half-copied folders, was not run.

### The fixes of erasure and restores, at 793afcf6
| Fix | Tried | Result |
| --- | --- | --- |
| 1240 | `core/stored_merge_is_told_expired_and_makes_money` | Held, for 61 gifts paid out in flight. |
| 1240 | The same with `expiry` | **`unknown`, which is no pass.** Twelve gifts that had been read were not confirmed, and some had no answer after 90 s. That fits the design, which leaves them to an operator. |
| 1129 | An erasure while a provider gives 502 for up to 5 s | Held. |
| 1003, 1044, 1129 | A folder of 901701b5, with two workflows at a call and one of their keys erased, started by 793afcf6 | Held: each charged once, and the erased one's repeat got 410. Its old backup restored too. |
| 1132 | `--set tag=Café` for a header | Refused. |
| 1004 | Removing the first `once`; a new first `once` with an edit of the old; a second and third type of identity; reordered requests | Held. All but the first used `check --against` only. |
| 1006 | Unrelated edits of an expiring program; a new lifetime after a merge with no hold | Accepted, as before. |
| 1171 | A restore after an edit has removed a private setting | Held. |
| 1042, 1097 | The operators' scripts for an upgrade without the map, a paused gateway, and two dead machines | Pass. No new input was tried. |
| 1007, 1096, 1131, 1169, 1170, 1174 | The code was only read | Nothing found. |
| 1005, 1008, 1043, 1130 | Only the journal was read | Untested. |

Leads:

- **A false refusal by 1004**, seen once with `check --against`. A `once` is added last, the one before it gains a test, and the new one shares its steps. No consent passes that, and the hint's order is already kept (`onces.rs:36`). 901701b5 accepts it with `--accept-repeats`.
- `judge_merge` knows `Marker::Gone` but not `Condemned`. In a state that joined an `erase` later, a key that was erased before, and is now expiring, may confirm a merge that was never stored.
- A key that expired under 901701b5 has no such marker at all.
- `check_drill` skips any service with a bearer. It also takes any edit of the program for a new address.

## Old disks, audits and receipts in 0.5.0
Three independent tests of 0fb70a82 found 21 new bugs. Two more then read the later fixes and tried to break them, and found 10. What follows is from their reports.
Nobody has yet attacked the fixes of the checker and of edits (1300 to 1312), of tokens and HAProxy (1500 to 1502), of lending (1520, 1521) or of placing and backups (1560 to 1563), nor the mends of those 10.

### The core, at 0fb70a82
#### Finds
Both lose acknowledged data to an early expiry. They have one cause: a key is condemned on one replica's stamp, which may date from an attempt that got 504.
Both came from reading the code. The records did not show them, since their holds were mostly short.

| Script | Trigger | Showed | Control |
| --- | --- | --- | --- |
| `add_that_raced_a_seal_does_not_renew.py` | Three replicas. An add races a seal that is held long, and released. No node need fail | 2 of 2 runs with pauses of 30 ms; 2 of 3 with none | passed 2 of 2 |
| `add_on_a_minority_does_not_renew.py` | Five replicas, no seal. Three are down | 2 of 2 | passed 1 of 1 |

Both use a lifetime of 40 s. Quillmart's 30 days were not run. By the code its carts go early by the length of the hold.

#### Records
Ten records have 1,543,656 attempts, 190 fault events, 108 successful runs of `scale` and 22,407 of Quillmart's charges.
`lab.calm` has expiry, erasure, deadlines, early answers, limits, folds and a rule.

| Run | Program | Layout | Faults |
| --- | --- | --- | --- |
| 1 | Quillmart | 3 replicas | Kills, pauses, cuts, lost and old disks, a slow and refusing provider; splits, merges, moves |
| 4 | Quillmart | 5 replicas, 2 groups | Much the same, and pauses of over 30 s; no moves |
| 8 | Quillmart | 3 replicas | A rush with unsaved refusals, which broke P20 in 0.4.0 |
| 9 | Quillmart | 5 replicas, long ids | Two disks lost at once, slow syncs, stuck checkpoints |
| 5 | `ledger` | 3 groups, 16 MiB | Long pauses and cuts, kills, scaling |
| 7 | `seats`, with waits of 60 s | Shared nodes, fronts | All of the earlier kinds, scaling |
| 2, 6 | `lab` | 3 replicas; hubs in 6 | Wrong clocks, also with a new disk; scaling |
| 3, 10 | `lab` | 5 replicas, fronts | Wrong clocks; slow disks, two lost disks; scaling |

#### Promises that the records checked
All held there.

| Promises | Cases |
| --- | --- |
| P2, P3, P5, P7, P8, P33, P34, P218, P219 | 204,167 reads of carts |
| P9, P10, P75 | 722, 141, 536; and 26,497 merges under a limit of 6 |
| P11 to P15, P220 to P223, K231 | 22,407 orders with 168,228 facts |
| P16, P17, P18 | 1,179, 15, 307 |
| P19 to P25, P27, P32, P40, P96, P225, P227 | 22,407 charges; 24,691 rejections; 135,602 prices |
| P29 to P31 | 153,011 sales; 694 final counts; 1,869 exact reads |
| P35, P269, K221 | 43,529 reads in Quillmart and `seats`; 138,938 reads and folds in `lab`. Which reads went through a follower was not counted |
| P36, P38; P37 | 3,119; 2,217 |
| P41; P44, P217, P228 | 433,004; 688,662 answers. Bad ids and long bodies are only in run 9 |
| P42, P53, P55, P63, P115 to P117 | 1,662 logs; 95,287 requests during drains and scaling; 19,097 exported keys |
| P72, P78, P277, P279 | 1,259 accounts; 1,964 sections; 3,597 forced outcomes |
| P110 to P113, P296; P150's 410 | 23,042 expired keys; 3,001 expired answers; 6,690 |
| P151, P152, P154, P155; P156 | 15,507 waits in `lab`; 771 timed in `seats` |
| P26's "never after", at 40 s; P73 | 442 calls; 200 derived counters |

Not checked: P1 and P6 (their rules met no case), P4, P39, P43's times, P45 to P52, P114, P295's real durations, backups, upgrades, forced recovery, TLS and HTTP/2.
The requests and faults behind bugs 36, 37, 67 and 940 came only by chance. Bugs 38, 248 and 337 were not set up.

#### Alarms that were the harness's
- In runs 2 and 3, the last `status` failed. It listed just the 442 calls that the load makes to a service that never answers.
- In run 10, one wait had not ended, and four counters were 5 units short in all. Two reservations had begun 18 and 24 s before the export, and `workflows` listed exactly those units.

The checker of `lab` fails when its limits are tightened, so it can fail. `check.py --seeded` ran out of time, so the new rules for P10, P16 to P18 and P37 have met no planted lie.

#### Leads
- With one machine's clock at ten times the rate, `scale` made no step for seven minutes: "has a peer that lags". It ended once the clock was right. `Lifecycle::is_silent` goes by the node's own clock. Seen once.
- The finds undo the premise of `overtaking.rs`, so a merge whose facts were read may be told 410. Not run.
- `adopt_ages` copies one peer's age to a new disk. A fix that counts a majority's stamps must allow for that.
- Tried, and held: a stall of all disks for 60 s did not shorten the life of an answer or an ordered value.

### Clients and connectors, at 0fb70a82
#### Finds
Each showed in 2 of 2 runs on real processes, and its control passed in 2 of 2. (The drill's script first gave `unknown`, from my wrong use of `resume`.)
`_clients.py` and `_rig.py` are unchanged copies from verify/bugs/calls. `_hosts.py` and `_lending.py` are new. Providers are mocks.

| Script | Result |
| --- | --- |
| `withheld_key_is_sent_once_its_service_is_carried` | A bare key goes to another provider after `upgrade` |
| `pair_of_a_service_added_by_hand_is_never_remembered` | The same, and `status` succeeds |
| `up_sends_a_key_to_an_edited_host` | The same, under `up` |
| `answer_is_lent_though_an_argument_moves_the_call` | 402 "Nothing was charged", and charged |
| `later_answer_ends_a_call_at_the_old_address` | The same, although `check` says that it cannot happen |
| `looser_answer_is_lent_past_a_stricter_service` | An unpaid order is confirmed |
| `slash_takes_a_call_to_another_path` | Behind nginx, `/` reaches the parent path, and `a/b` a deeper one. The manual admits that `a/b` is sent |
| `new_field_of_a_claim_counts_a_repeat_twice` | 200 for 100 |
| `repeat_counts_twice_through_a_new_rule` | 200 for 100 |
| `first_optional_field_refuses_a_null_body` | 400 though paid. Journal 1008 admits the kind; the known issues do not |
| `drill_calls_a_second_written_address` | A drill calls a real service, though `restore` had named it |
| `new_disk_keeps_a_wrong_pair_after_it_is_undone` | The right key stays withheld; no leak |

#### What held on real processes
- **Parameters:** 5,000 requests with random awkward text in a call's path, query, header, form and JSON, to a mock with no proxy. 3,310 arrived exactly, and 1,690 rightly got 422 with no call. None changed the host.
- **Calls in doubt:** 16,640 payments with signed tokens, and 47,785 attempts. The provider cut responses, and gave unsaved 400, 404 and 409, some with another answer's header. There were 16 kills and pauses, an upgrade with an added answer, a rollback, and an upgrade with a `later` answer. Every answer was right and final, and 11,288 charges counted 11,288.
- **A split, then a changed address and a new disk for all six replicas:** all 90 calls were withheld.
- **Earlier scripts, once each:** `declined_checkout_is_charged` (0 of 42,000), `corrected_clock_still_refuses_tokens`, `head_of_ready_is_refused` and `retry_after_is_lost_with_an_unreadable_body`.

About 30 more edits were tried with `check --against` alone.

#### Leads
- By reading: lending ignores `secret_header`, settings passed as arguments, and a `let` that can fail. A drill accepts a written host once its port is given.
- `check` accepts a new merge before a `once` whose amount can be negative (like 1221), and a changed key of a `Max`.
- `check` says "will get 400" of a changed claim, which gets 401.
- Only read: the guards of 06d7732c. Not tried: HTTP/2, HTTPS, HAProxy, merges of shards, and data of 0.1.0 or 0.4.0.

### The operator's tools, at 0fb70a82
All runs used real processes, with agents, on loopback, with `--trust-network`. Payments went to rig.py's mock. Quiet times were 1 to 35 s.
The scripts run from the project's root, with `PYTHONPATH=verify/bugs`. They import `scaling/_fleet.py`, `outside/_s3.py`, and `_site.py` and `_stages.py` beside them.
`_fleet.py` serves clients at PORT + 300.

#### Finds, worst first
Each showed in 2 runs of 2, and its control passed.

| Script | What happens |
| --- | --- |
| `sold_out_section_cannot_be_recounted` | Barred bookings cannot be ended while held. The manual's last resort, which warns of this, put 1 and 50 sold seats on sale |
| `recount_takes_sold_seats_twice` | Bookings that `bar` calls `answered` commit after `resume`. 12 and 16 counted seats vanished, in 2 of 5 restores |
| `keep_drops_the_newer_of_two_backups` | After 25 s of 503s, the older cut gets the later id. `--keep 1` deletes the newer |
| `rollback_serves_a_version_that_was_not_served` | Restore at 1, upgrade to 3, roll back: 2 is served |
| `upgrade_after_a_restore_is_not_judged` | An edit that `check` refuses goes out, and a gateway panics |
| `printed_build_fails_after_two_edits` | The build that `restore plan` prints is refused. The stranded workflow was shown in 1 run |
| `one_broken_connection_fails_a_backup` | A cut listing or deletion is not repeated |

#### What held
- **`_orders.py`:** 8 histories of Quillmart, with 109,212 requests and 14 restores, and no violation. They were the given order; seeds 1, 2 and 3; seeds 5 and 10 with node kills;
  one with backups from a stale `cluster.map`; and one with backups and exports begun beside splits, merges, growth and upgrades, with kills. The layouts were separate roles, combined roles, and fronts.
  With `lower` and `sealed` left out, its checker reported double payments and wrong stock. It does not judge latency or 503s.
- **`_recounts.py ledger`:** 13 recounts were exact. Each was followed by a split or a merge, and by repeats. My time limit ended the last run in its sixth round.
- **`_recounts.py seats`** never passed a round. One failure was the driver's own. The other four led to the first two finds.
- **SeaweedFS**, for 270 s behind a proxy that slows and breaks connections: two loops of `backup` and two of `--keep 2`, with 8 pauses of 26 s and 4 kills. 21 backups and 22 prunings succeeded.
  Both backups that were left verified, and restored all that was acknowledged before them (5,325 and 5,971 writes).
- **A mock S3 at 64 KiB/s:** 6.2 MiB took about 290 s, verified, and kept its lock.
- **`--keep` that failed half way**, after a split: the next run deleted the erased data.
- **0.4.0:** a cluster that was killed during a `scale` went on under this release. A spare and a merge worked. Its backup shared a place with a new one, and both restored exactly.
- The manual's restart script, with `stop && start`, works beside agents.
- `reconcile abandon` leaves workflows alone whose deadlines pass during the hold.

#### Leads
- backups.md's step 6 names neither reservations nor confirmations. A reservation from before the backup that was confirmed after it should be released and resold, unless it is barred.
- After such a reservation is abandoned, nothing sets `sold`, so `confirm` should get 504 for ever.
- A barred cancellation leaves its booking as `booked`, and no request can then correct that.
- `abandon_untouched` ignores an early answer. A workflow that has answered 202, and is queued at a lock, may be dropped unnamed.
- A booking that was taking at the cut, and then got `sold_out`, may book by itself after `resume`.
- If the last binaries no longer carry the backup's version, `restore finish` only says "Connection refused". Seen once.
- An upgrade that is not judged may also skip `--accept-repeats`, or meet a sealed key with no arm for it.
- Not run: TLS, hubs, five replicas, large data, drills under `up`, and partitions during the steps.

### The fixes of erasure and resuming, at 596569ab
#### Finds
Each showed in 2 of 2 runs, and each control passed.

| Script | What happens |
| --- | --- |
| `reconcile_erases_by_an_unserved_edit` | Loss: `reconcile erase` destroys a state that only a carried edit makes erasable |
| `new_release_deletes_what_an_edit_spared` | Loss: the first start on data of 0.4.0 deletes acknowledged facts, against `docs/language.md` |
| `bought_line_is_told_it_was_left_out` | A seal with no note gives a bought add 409 |
| `resume_skips_the_quiet_time` | With `reconcile calls` left out, a restore is resumed 4 s after the loss, and a cart has two charges |
| `old_cluster_hides_behind_a_split` | The probe misses an old cluster that was split on the same machines |
| `up_misses_its_old_cluster_at_other_ports` | It misses an old folder of `up` that restarts at other ports |
| `seal_at_a_constant_key_is_not_audited` | 1381 remains for a `once` with a constant key |

#### What held
Each ran once, but for the third, which ran twice.

- 1,041 open, sealed and erased keys, some long or large, went through a forced recovery, a split, two new disks and a merge, the last three under load. No erased key came back, no sealed one took a fact, and short-lived keys expired. No file or export had erased bytes.
- A backup by 0fb70a82, under load and with a replica down, was restored. All 2,496 carts from before it were right, both while held and after new disks, a restart and `resume`. The probe found that old cluster.
- `reconcile erase` with seals and calls in flight served nothing erased. A paid workflow waited for an operator, with its bytes, and `status` failed.
- A drill from `restore plan --drill`, with the real secrets, made no call, even after a restart.
- Three scripts of 1380 and 1382 pass: `erasure_misses_a_state…`, `forced_recovery_undoes…` and `erased_bytes_stay_at_a_role…`.

#### Leads
- Seen once: a key that had expired, and got 410, is open after a forced recovery of its own shard, and can be written and sealed. `list_verdicts` leaves out `Marker::Gone`.
- A cart that `reconcile sealed` marks gets its seal with no note if a replica audits after the mark. By the code, the command itself tells no replica.
- From reading: a drill at the old ports counts as the old cluster. `reconcile erase` that is cut short leaves a marker with no tombstones until that line is given again. Seals that a recovery under 0.4.0 forgot are not audited at the upgrade.
- Not tried: expiry by a majority with five replicas or a fact on a minority, rollbacks during an audit, TLS, backups of 0.4.0, and purges of damaged data or stalled splits.

### The fixes of old disks and waiting, at 80a50893
A boot is a kill, and the deletion of the machine's memory anchors, in a private /dev/shm.

#### Finds (each 2 of 2, and one control passed)
- two_reverted_disks_of_five_confirm_each_other: an order lacks an acknowledged add.
- snapshot_brings_back_the_word_of_a_move: the same, with one disk.
- second_upgrade_after_going_back_stalls: every replica waits. The copy that was run gave 0.4.0 a build cache of its own.

#### What held
- Quillmart under 40 clients, 20 rounds (13 reverts, 3 triple power cuts, 4 blank disks with `trust-disk`): 4,130 carts, 2,766 orders and charges, exact stock.
- 32 power cuts in splits, merges and moves, with 300 keys read after each. 5 while a replica was about 25 MB behind.
- `up`: crash and boot, rename, a copy of the last stop, old copies written over it, `--moved`, `--restored`.
- `limit 4` to 8 by a rolling upgrade, with pauses: 702 accepted bookings are all there, and none of 792 refused.
- Folders of 0.4.0 and of 0fb70a82, each killed with 400 waits, 400 calls and racing bookings, then split and merged: 500 calls charged once, counters and sets exact.
  No 45 s deadline was early. They ended after 53 to 64 s, within what language.md allows.

#### Documented, and seen
After a boot of all, one damaged or exposed replica stops its shard until `trust-disk` or `--moved`. `up` then says only "Still waiting".

#### Leads
- DISK and WIRE are still 22, although both formats changed. Mixed nodes were not run.
- Anchors from releases that wrote no origin count as vouched for. Not run.
- A power cut just after `init`, `force-recover` or `restore finish` seems to need `trust-disk`. Not run.

### The core, and a record of every promise, at 6d93ae45
These runs were of 6d93ae45, on real processes.

#### Finds
Each script showed its bug twice, and passed once with `--control`.

| Script | Promises | What happens | Cause |
| --- | --- | --- | --- |
| `rebooted_replica_adopts_an_early_age` | P110, P112, P295 | Three of five machines lose power for 50 s. An add gets 504, and after the boot 200. Its key lasts 40 s, but gets 410 within 9 s (29 of 29, and 40 of 40). | `take_confirming` adopts a peer's age. `is_adopted` knows such an age only by a negative stamp, which a rebooted disk does not have. |
| `fact_ages_on_a_replica_that_does_not_count` | The same | Two of three machines lose power, and one boots 50 s before the other. The key gets 410 within 12 s of its add's first 200 (40 of 40, twice). | An unconfirmed replica stamps a fact when it pulls it, although nobody can read or acknowledge it yet. |
| `merge_keeps_an_erased_seal` | P150 | One of two shards was once paused for 120 s. Keys are sealed, the shards are merged, and the keys are erased `within 16 seconds`. Over 48 s later, 20 and 16 of 40 are in the stores, and `status` passes. | The heir has the least elapsed time. For the copy of a sealed value, the group's `ageing_of` gives a stamp in the future the age 0. |
| `one_slow_failure_starves_a_call` | P50, P292 | Beside 1,000 calls that hang, a call whose one 503 took 1.5 s is not retried in 120 s (49 and 45 of 50). | `urgency_in_background` ranks any attempt of over a second with those that hang. |

The first two are gaps in the fix of bug 1383, and the last in that of 1423.

#### What held
Five records of Quillmart had 708,470 attempts. They met 104 faults: kills, pauses, cuts, 22 power cuts with a boot, 18 blank, old or reverted disks, and a provider that was slow or gave refusals that it did not save.
A boot was made by deleting the memory anchors. There were 60 runs of `scale`, 2 upgrades, 1 rollback and 8 backups. One record had wrong clocks, and one had five replicas.

| Promises | Cases judged |
| --- | --- |
| P1 (a majority), P6 | 7,043 and 6,661 writes with no majority |
| P2, P3, P5, P7, P8, P33, P34, P212, P214, P218, P219 | 187,329 reads |
| P9, P75 | 186 answers of 413, and 140 lines for full carts |
| P11 to P15, P20, P27, P96, P220 to P223 | 26,085 orders and charges |
| P21; P22 | 31,594 calls; 8,039 checkouts that were answered more than once |
| P23, P42 | 60,270 requests, and 37 checks |
| P24, P32, P40, P225 | 22,570 rejections |
| P25, P227; P29, P30 | 172,035 prices; 188,709 sales, and 740 final counts |
| P31; P35 | 1,069 and 15,145 reads |
| P36, P38; P43, from 2 s into a fault | 35,228 requests; 641 checkouts |
| P41; P44, P103, P228 | 580,586 attempts; 702,022 answers |
| P53 | 989 logs |
| P55, P117, P120, P125, P128 | 96,676 requests |
| P115; P127, P133 | 17,430 exported keys; 20,301 keys in 4 drills |

The checker flagged three answers. Each was `unavailable` for a new checkout of a sealed cart, while three replicas of a shard of carts were paused. The contract allows that, so the rule is too strict.
It caught all 32 planted lies that had a place in one record.

- `ledger`, in its text of 0.4.0, had 12,018 attempts with long pauses, boots and 18 runs of `scale`. All 60 accounts were exact (P72, P78, P269).
- A program with deadlines, lifetimes and erasure had 216,168 attempts in three records. One zone's clocks ran at 0.3 to 20 times the rate, were set a day back or a year on, and leapt by an hour. Two records also had 54 runs of `scale`, with splits, merges and moves, and 11 blank, old or reverted disks.
  None of 1,852 late waits was early, and all 1,079 timely payments counted (P154). None of 2,048 open keys, 958 sealed keys, 223 ordered values and 899 answers went early (P110 to P112). Those ages count from the first attempt.
  With only a slow clock, no wait was seen open over 6.2 s after its deadline (P156).

| Fix | On real processes |
| --- | --- |
| 1500, 1501 | Held. Keys were withdrawn at fronts across a split, a new machine, an upgrade and a rollback. Seven kinds of bad token got 401. Only HMAC was tried. |
| 1502, 1384, 1420, 1422, 1424, 1425 | Their first scripts pass. That of 1420 now needs `--waive lower:units`. |
| 1383, 1423 | Broken, as above. |
| 1345, 1346, 1428; 6d0fd76c, be7114cc, ecac71f3, 8e733b7b, d26e1ebf | Only within the records, which had clocks that leapt an hour, boots of five replicas, long pauses and reverted disks. Two disks were never reverted together. |
| 1347, 1385, 1421, 1426, 1427, 1429, 1432; the other commits since 80a50893 | Not tried. Their code was read. |
| 1430, 1431 | Not tried. Only their entries were read. |

#### Leads
- An old disk also adopts ages with a stamp that is not negative. So may a blank one that has waited for its second peer.
- Purges, and the ages that `status` reports for them, go by the node's own clock. A slow one may keep erased bytes unreported.
- A group's sweep begins at a random place after each election, and its report of lateness begins again. Frequent elections may keep erased answers unreported.
- With a key set that had no keys, fronts that were restarted did not serve again until it had one. They are replicas too.
- Four runs of `scale` took 27 to 42 s beside wrong clocks. Most took under 10 s.
- No record here judged P4, P10, P16 to P18, P26, P37, P39, P45 to P49, overload, TLS or forced recovery. Nor was lateness judged under faults.

### Clients, edits and the checker, at 6d93ae45
#### Finds
Each script failed twice, and passed once with `--control`. The first six run real clusters.

| Script | What was seen | Promise | Cause |
| --- | --- | --- | --- |
| `rollback_opens_a_route_that_was_split_off` | An upgrade split a route with a token off an open one. After `rollback`, a client with no token read a private file. | P160 | Guards and `shuts_out` compare routes by their spelling, and not by overlap. |
| `next_build_forgets_a_rolled_back_field` | After a rollback, the next upgrade moved a path. In its first pass the old version ran a waiting repeat, and 105 read as 205. | P124, P303 | A gateway's `readers` are only the served version and the newest. |
| `rollback_passes_for_a_consent` | After a rollback, one edit closed a route and the next put it back. 105 read as 205. | P124 | `bygone` puts the rolled-back version before its predecessor, and `hazards_since` takes their difference for a consent. |
| `repeat_counts_twice_through_a_flag` | An edit moved a `Flag` that a rule counts, and needed no consent. A repeat counted twice. | P124 | `follow_rules` hands a flag's digest of 0 on to the increment. |
| `claim_keeps_a_repeat_from_its_answer` | With a renewed token, the repeats of two paid requests got 504 and 422. | P22, P101 | `fork` takes neither a wait nor a runtime error for a way out. |
| `edit_made_again_closes_its_route` | An edit of a `bearer` secret was undone and made again. After the first pass every gateway gave 503, and after a rollback too. | P125 | The guard of bug 1306 outlasts the edit that undid it. |
| `safe_edits_with_an_option_need_consent` | An unused `Option` field in a list's records needs consent. So does `cents + (tip ?? 0)`. | edits.md | `given` digests a list by its whole item, and `simplified` lacks `x + 0`. |
| `sim_fails_a_first_erase_and_merges_with_limits` | `becalm sim` fails an edit that adds a lifetime and an `erase`, and a request with nine merges under a `limit`. | `sim`'s own message | The oracle allows the old version no `Expired`. The second is probably because `steps_at_a_gateway` leaves out the check for room. |

#### What held
- **Edits and rollbacks, with tokens, expiry, erasure and deadlines.** Five runs each had five upgrades and two rollbacks under load. There were 10,782 users, of whom 1,751 were erased.
  One machine's clock was true, two days ahead, three days behind, twice as fast or five times as fast. Nothing expired early or came back, each user was charged once, and the stock and a new rule's count were exact.
- **`run` and a cluster** agreed on 10,000 requests, with extreme values of 16 types and odd JSON. No node panicked.
- **A nested `?` field, after a rollback.** Reads, `in`, `close`, `seal` and a rule were right for 40 keys.

| Fix | On a real cluster | Result |
| --- | --- | --- |
| 1300 | One refusal; otherwise `check` | Two safe edits need consent. |
| 1301, 1304, 1306, 1309 | Yes | See the finds. |
| 1302 | No: `check` | Nine divisions that tell what has arrived were rejected. |
| 1303 | No: `check` | Three of three edits needed consent. |
| 1305 | Yes | `null` held. A body of white space gets 400, which is known. |
| 1310 | Yes | Held, in one case. |
| 1311 | No: `sim` | Four of five programs passed 119 runs each. |
| 1520, 1521 | Yes, for a changed setting | A `later` answer ended the call at the new address. Neither it nor a plain one ended that at the old address. |
| 1524 | Yes, behind nginx | Of 2,210 addresses, 1,049 got 422 and none reached the parent path. `run` agreed on all. |
| 1527 | Yes, with no flood | The manual's HAProxy served 3,957 of 3,957 adds through an upgrade and a rollback. |
| 1307, 1308 | No | The code was read. |
| 1312, 1525, 1526 | No | Not tried. |

#### Leads
- The checker accepts an unmarked setting in a wait or a divisor before `once` (P264), and an edit of its default. It also accepts a division by a racy read before a merge into that state (P263). None was run.
- An overflow's large literal passes if it comes through `let some(big) = …` or a setting's default.
- `check --against` says "has another token" of an edit that removes a route's `bearer` secret.
- A claim can become a client's parameter if it is renamed without `was`.
- By the code, an edit that needed `--accept-repeats` can be rolled back, and out again, with no consent.
- A parameter `;` arrives behind nginx as `/api/coupons/;`. A server that cuts at `;` would see the parent path.
- With one machine's clock twenty times as fast, rollouts stopped because its healthy peers were listed as lagging. No answer was wrong. That was one run, and `faketime` may be the cause.

### The operator's tools, at 6d93ae45
All runs used real processes, with agents, on loopback, with `--trust-network`. The provider and S3 were mocks. Quiet times were 1 or 20 s.
The scripts belong in verify/bugs/operators. The drivers there imported `scaling/_fleet.py`, which is gone. `_orders.py`, `_recounts.py` and `_site.py` are mended, and now force recoveries too. `_pairs.py` is new.

#### Finds
Each showed in 2 runs of 2, and its control passed once.

| Script | What happens | Cause |
| --- | --- | --- |
| `spare_brings_back_a_revoked_token` | A token and a setting are changed by a rolling restart. A spare is later called up with its old files. It accepts the revoked token, refuses the valid one, and serves the old setting. `status` succeeds. | `difference` in plan/fitness.rs compares no setting. No step for changing one names spares. |
| `restore_cannot_recount_a_later_counter` | An edit since the backup added a counter. Step 6's restock gets 503, yet `lower` and `resume` succeed. The restock counts after the next upgrade, and 20 units of 10 are sold. | `with_map` in replan.rs serves the backup's version. No step or command asks for the later edit. An upgrade while held avoids it. |
| `restore_forgets_a_longer_lifetime` | An edit since the backup lengthened a lifetime, and added a token. After a restore with its binaries, 40 of 40 keys expire, and the route is open. | The same. The manual says which version is served, but also that nothing expires early. |
| `removed_gateway_serves_without_the_token` | A machine with a full disk is removed, and left on. After an edit adds a `bearer` secret, a stranger reads 40 of 40 new notes there. | `check` in peers/directory.rs admits a retired gateway, which `upgrade` skips. It also needs what is left of 1306. The manual says to turn the machine off. |

#### What held
No `resume` in the three drivers had a waiver.

- **`_orders.py`:** 9 histories of Quillmart, with 113,517 requests, 15,386 charges, 7 restores and 16 forced recoveries, and no violation. Four had node kills: the usual order, and seeds 31 to 33.
  The checker now accepts 500 `lost` for a paid cart whose requests may be forgotten, as the manual says. Clients are away while a shard is held.
- **`_recounts.py`, restores:** 17 recounts of `seats` and 6 of `ledger` were exact, also after a recut and repeats. One more round stopped: see the leads.
- **`_recounts.py --recover`:** 14 of `seats` and 6 of `ledger` were exact. The survivor lagged, and often only some shards were held.
- **`_pairs.py`:** 3 orders, with 888 keys, 6 restores, 6 forced recoveries and 3 spares, among edits, rollbacks, moves, splits and merges.
  No key went early or came back, no deadline ended wrongly, and no stranger got past a signed token. These recoveries had nothing to forget.

| Fix | On real processes | Result |
| --- | --- | --- |
| 1560, 1562 | Yes, once each | A backup that was paused at its manifest kept its order. A late manifest stayed unlisted. |
| 1561 | Yes | 25 rounds of backup, `--keep` and `--verify` passed, with 191 listings whose XML stopped short. |
| 1563 | Yes | The machine was removed. See the last find. |
| 1564 | Yes, once | A ledger that was reverted in place made no majority. |
| 1565 | In part | 6 backups passed beside a gateway with a fast clock. None needed another cut, so the check was not reached. |
| 1566 | Yes, 3 races | `upgrade` stopped twice, and `scale` refused once. |
| 1567 | No | Its plan of gateways was only read. |
| 1568 | In part | A spare replaced a machine during a move, and the replicas stayed apart. The two did not compete for one machine. |
| 1466, 1467 | Yes | The recounts of `seats`, of which 14 had scarce seats. |
| 1469 | Yes | 8 quiet times of 20 s took at least 23 s, across a killed leader, recuts, a move and an edit. |
| 1470 | In part | Quillmart's calls were listed with their addresses and bodies. No long body was tried. |
| 1471 | Yes | Two attempts wrote 36 keys each, and named the 4 frozen ones. |
| 1472 | Yes, once | The printed build restored two edits and a rollback. |
| 1473 | No | The command was only read. |

#### Leads
- Once, `lower` still said `too_many_held` after one pass of abandoning. A barred booking had folded, and held its take. The cause is unknown, and 8 more rounds did not repeat it. The driver now makes up to three passes.
- By reading: a barred booking's fold is made (1467), and step 14 releases its take. If its seats were counted as unsold, a later cancellation should add them again.
- By reading: a spare also keeps an old key set, service address and `quiet_seconds`. A restore brings back the settings of the backup's cluster file.
- By reading: a removed machine's gateway should also go on if only its agent is dead. `check_clocks` does not ask a retired gateway.
- By reading: step 9 of backups.md repeats `reconcile abandon`, which may release takes that the recount's last resort says to commit.
- Not run: TLS, hubs, five replicas, `up`, large data, and partitions during the steps.

The fix of 1468 was not tried.

### The fixes of calls, budgets and expiry, at 31356969
These are results at 31356969, on real processes.

#### Finds
Each of the first four showed twice, and its control passed.

1. **One read takes a gateway's memory** (`one_read_takes_a_gateways_memory`). The fix of 1680 caused this. After 9 MB of posts, one read took a gateway with a `memory` of 128 MiB to 616 MiB, and got 422. That of 0.4.0 peaked at 69 MiB. `budget::raise_for` adds 256 bytes for each stored number, and any expression may spend them. Here that is a text with a client's parameter in it. This breaks P51.
2. **`?` or `#` takes a call to a parent path** (`question_mark_takes_a_call_to_a_parent_path`). This is the rest of 1524. With `/users/{name}/avatar`, the name `ada?` reached `/users/ada`, with the secret. It takes an nginx whose `proxy_pass` has a captured path. `DecodedPath::of` ends only the segment at those characters.
3. **A forced recovery brings back an expired sealed key** (`recovery_brings_back_an_expired_sealed_key`). This is the rest of 1600. All 20 keys that had got 410 were served again, and the last went after about 40 s. Their lifetime was 30 s. The deciding group marks only the expiry of open keys.
4. **An edit keeps what 0.4.0 erased** (`edit_keeps_what_an_earlier_release_erased`). This follows from the second fix of 1380. The consent says "Each key that has ever been erased goes from this state at once", and the language agrees. The key was still served 25 s later, and `status` passed. Only `expiry.md` has the exception.
5. **The fix of 1302 rejects safe programs that 0.4.0 accepts.** `check` rejected seven such amounts, with `qty: Int(1..9)` and like ranges. They were `it.qty * it.price`, that with `if it.qty * it.price >= 0`, `it.qty + 1`, `qty * 2`, `it.tip ?? 0`, `cents` after `if cents < 0 => error`, and `it.qty` from a read of several keys. The language allows the last in so many words. It also rejected a guard `if not (it.any < 0)`. There is no script.
6. **The changelog is out of date.** It says that the first start deletes keys which were erased before. It lacks the new rules for `a/b`, for an empty text and for amounts.

#### What held
- 1800 and 1801: the three scripts that first showed them pass, with 40 keys each.
- 1380: the first script passes. With 60 keys that 0.4.0 had erased, the spared facts outlasted the new release and a forced recovery. The 20 that `reconcile erase` took, while the survivor was down, stayed gone. After a restore, one key of each kind was right.
- 1381: the first script passes. 540 merges into seals with no note got 500. So did 24 further merges, into one key or several, half of them in workflows. No workflow was left, and no node exited.
- 1600: 120 expired open keys got 410 in all 1,080 reads, merges and seals. Those came after a recovery, a restart and a new disk.
- 1680: a plain reply of 85 MB arrived whole. With 32 such readers the gateway peaked at 147 MiB. Another client always got 200, within 1.3 s.
- 1308: version 1 was restored with the binaries of version 3. `rollback` kept 1, `upgrade` served 3, and two more rollbacks served 1. All 40 keys were right.
- All 21 programs in the examples and manual of 0.4.0 are judged as they were before these fixes.
- `check --against` lends no answer past a `let` of a setting.

#### Leads
- A setting in the key of a `read` before the `once` can reach a call's address, and `check --against` still says that the answer is lent. This was not run.
- If a `let` of a setting reaches only the reply, no added answer can end a stuck call, even with the setting unchanged. The hint's two remedies do not help.
- A second `erase` of a key that 0.4.0 erased gets 410, and its spared facts stay.
- `%2F` in a parameter may add a segment behind the proxy of find 2.
- Not tried: 1307, 1525, 1526, and an unsafe edit after a restore (1308).

### The fixes of disks, agents and restores, at 31356969
#### Finds
Each script's control passes.

1. **A word for a running node outlives its writes** (1348, P57; `word_for_a_running_node_outlives_its_writes`, 3 of 3). The manual allows `prepare --moved` beside running nodes. A node that then writes before its restart never deletes the word, since `AnchorFile::open_as` sets `vouched_at` only if the hash matches. After a revert with no boot the word overrules the memory anchor, and a read gets 200 without an acknowledged write.
2. **A renamed restore lets its original start** (1461; `renamed_restore_lets_its_original_start`, 2 of 2). `Succession::later` takes the folder for deleted. The original reads without the restore's writes. The restore then starts too, and both acknowledge writes.
3. **A second restore is resumed beside the first** (1461; `second_restore_is_resumed_beside_the_first`, 2 of 2). `announce` runs only as the earlier cluster starts, so one that already runs is not found. No waiver is needed, and `status` passes for both.
4. **An original that started first at other addresses is missed too** (1461; `restore_misses_an_original_that_started_first`, 2 of 2). The cause is the same.
5. **A snapshot from before the agents votes twice** (1564; `snapshot_from_before_the_agents_votes_twice`, 2 of 2). It has data, no ledger and no notes, so `is_the_first` in `ledger.rs` holds. Two maps of version 2 were confirmed. No loss of data was shown.
6. **With a read-only `/dev/shm`, a copied folder of `up` never starts** (`move_fails_without_shared_memory`, 2 of 2). `--moved` does not help. `adopt_anchor` fails with what reads as a warning. That code came with the fix of 1348.

#### What held
- A renamed folder of `up` starts with a read-only `/dev/shm` (1 run).
- `up` refuses an original whose resumed restore has kept its name (1 run). A cluster that starts after a held restore is found (2 runs).
- A word for a stopped node does not count again (1 run). Nor did a revert give a wrong read when the third replica had seen the later state (1 run).
- An agent that is reverted to after its first start has no vote for the first map (2 runs).
- Backups succeeded beside nodes that were killed over and over (6), a dead machine (1) and a paused one (1). The last took 26 s, against 21 s with the command from before the fix. They were not restored.

#### Leads
These come from reading.
- `resume` writes `replaces-its-original` only if that run resumed a shard. If it is killed just before, a second run never writes it.
- `up --restored` on a replaced original skips the check, even while its restore runs. The restore is then the one that is refused.
- Without `/dev/shm`, `prepare --moved` stops at the machine's first replica.
- `prepare --once` takes any error in finding the machine's nodes for a spare, and writes its note. It also syncs the note, but not the folders.
- `docs/known-issues.md` links to two deleted scripts. `docs/up.md` does not describe the refusal that `backups.md` links to.
- Not run: 1347, 1468, 1473, 1567, 1569, 1640, fast clocks in 1565, drills, and upgrades from 0.4.0.

### The fixes of edits and reconciling, at 0259394b
#### Finds
All are on real processes, at `0259394b`. Each showed in 2 of 2 runs, and its control passed.

| Fix | What happens | Cause | Script |
| --- | --- | --- | --- |
| 1306 | Version 2 drops a route's secret, and is rolled back. Version 3 keeps it, and is rolled back too. The right secret then gets 503 at every gateway. 0.4.0 passes. | `outdated_credentials` applies a change from version 2 to all its ancestors. | `second_rollback_closes_a_route` |
| 1802 | A restore is resumed without the edit that gave a route a `bearer` secret. A stranger reads it. | `is_ahead_of_the_data` does not compare credentials. | `restore_is_resumed_without_a_later_secret` |
| 1842 | A repeat counts twice, with no consent, if two rules lead to the rule that counts. | `by_rules` follows each rule only once. | `repeat_counts_twice_through_two_rules` |
| 1641 | A spare that replaces the only gateway takes a withdrawn key, and refuses the valid one. | Replicas report no key sets, and `difference` takes a missing setting as equal. | `spare_of_the_only_gateway_takes_a_withdrawn_key` |
| 1306 | Old binaries serve a route without its secret, if that edit failed in its first pass and was retried after another. | `of_credentials` states a successor for a version that never served. That makes a cycle. | `old_binaries_open_a_route_after_a_retried_edit` |
| 1642 | `reconcile set` takes a value of 16,000 bytes, but not one of 20,000. It stops in the middle of its file. | One correction must fit `MAX_BODY` as JSON. | `set_refuses_a_large_value` |
| 1802 | `resume` asks for a version that failed and was rolled back before the backup. | A version that never served has left no clauses. | `restore_asks_for_a_version_that_never_served` |

#### What held
- **1840 with Quillmart.** Three upgrades and two rollbacks ran under load, with stuck checkouts of all four versions. There were 570 orders and 570 charges, and the stock was exact. Every repeat had the same answer, also after a restore. Two backups of a build that lists a version twice started as drills, and the printed `build` command worked.
- **1840, 1841, 1843 and 1307.** Two gifts were repeated through nine upgrades and three rollbacks, and counted once. Ten unsafe edits were refused, one of them after `builds` was deleted.
- **Random edits.** Four walks had 39 finished upgrades, 37 rollbacks and 14 restores, with failed passes and changed secrets. They showed only the second find.
- **1305.** Nine bodies got the documented answers before an edit, after it, after its rollback, and once the old version was dropped.
- **1842 and 1843.** Over 40 edits were given to `check --against`, and compared with 0.4.0. The one wrong verdict that was noticed is the third find.
- **1641.** With three gateways, a spare with old keys was refused. It was called up once it had the new ones.
- **1642.** 200 random nested values equalled the program's own, after every node was killed. An expired key stayed gone, and a set key expired. A `later` variant, two values for one key, and a shard that was not held were refused.
- **1162.** An old count was refused, a repeated line kept a restock, and `resume` asked for the bar of a request that only adds.
- **1601.** With a bit flipped in an older log file, all 560 keys read right. With both peers lost too, a forced recovery kept 531 of 560.
- **1602.** In three runs, shards were merged and then forced to recover, with 25 open takes of 120 keys. Charges and stock were exact after the recount. All 10 forgotten takes were listed in the run that counted them.

#### Leads
- In those runs `reconcile list` named only 18 to 22 of the 25 workflows whose calls were being retried. In a fourth run, 25 workflows had 23 distinct numbers, and it printed 23 lines. `workflows_in_the_way` keys them by leader and number, without the partition, so one overwrites another. By reading, a harmless workflow can then hide one whose take is forgotten. No wrong answer was shown.
- By reading, the second find also applies to other keys or another audience.
- Not tried: a merge of which only one source had forgotten a take, and an increment in flight across a recount.

## Format 24, and the fixes of format 25
These testers tried 175a6a4e, and then the fixes of what they had found. [The bugs](bugs/README.md) have each outcome.

### The core, at 175a6a4e
The core at `175a6a4e`, on real processes. The machine's load reached 237 on 32 cores, so lateness is weak evidence. A boot was a kill and the deletion of the memory anchors.

#### Finds
1. **A confirmed order lacks an acknowledged add** (P3, P11, P213). `reverted_replica_keeps_its_vote.py`: 5 of 5 runs, and 0 of 3 in the control.
   A checkout's fence reaches one replica. That replica boots with its disk reverted, out of the checkout's reach, and its peers confirm it. It acknowledges an add. The checkout then counts the old vote with a second replica's.
   A confirmed replica keeps its incarnation, and `learn_incarnations` in `caller/quorum.rs` drops only the votes of ended ones. One of the five had a boot of 20 s, with the checkout's nodes paused. `status` reports the rollback afterwards, but the order is final.
   `old-disks.md` admits this for a merge, and says that anti-entropy repairs it. The known issues have neither form.
2. **With five replicas, a committed entry of Raft is lost in the same way** (P3, P22, P63, P72). `reverted_replica_of_five_keeps_its_match.py`: 4 of 4, and 0 of 3 in the control.
   A `once` got 200, and its repeat got another answer. `are_enough` in `incarnation/confirmation.rs` takes three peers of four, so the leader need not be asked. It then commits with the old acknowledgement.
3. **A kill during a second upgrade brings back bug 1347** (P294). `kill_in_a_second_upgrade_stalls.py`: 3 of 3 with syncs of 0.2 s, 0 of 1 with fast ones, and 0 of 1 in the control.
   `Folder::open` renames the label before `Disk::recover` deletes the memory anchor. Three intact replicas wait as old disks, and `status` offers a forced recovery.
4. **Slow failures keep a good call from its retry** (P50, P292). It is a hole in the fix of 1724. `slow_failures_starve_a_call.py`: 2 of 2, and 0 of 1 in the control.
   Beside 2,000 calls that got 503 after 9 s, 41 and 45 of 50 good ones had no retry in 90 s. `Failures::note` gives one urgency to all failures of 1 to 10 s.

#### What held
Twelve records of Quillmart had 3,427,229 attempts and 94,880 orders, and **no wrong answer**. Their random faults did not hit finds 1 and 2.
They had 20 empty disks, 10 old ones, 18 reverted in place, 15 damaged, 16 boots, 16 power cuts, 65 wrong clocks, 66 spells of slow syncs and 5 of failing ones.
They also had 88 kills, 42 pauses, 45 cuts or lossy networks, 54 runs of `scale`, 2 upgrades, 9 backups and 10 exports. Layouts had separate and shared roles, groups, fronts and five replicas.
Of 36 lies that were planted in one record, 27 were caught, and 9 had no place in it.

| Promises | Cases judged |
| --- | --- |
| P1 to P5, P7, P8, P33, P34, P79, P212 to P214, P218, P219 | 1,106,155 reads; 7,670 writes with no majority |
| P6 | 6,323 refusals |
| P9, P75 | 3,951 answers of 413; 2,887 lines sent to full carts |
| P11 to P15, P20, P27, P220 to P223 | 94,880 orders |
| P21, P96, P224 | 111,788 checkouts that called |
| P22, P23, P42, P57, P82 | 48,451 repeated checkouts; 298,415 requests settled; 149 checks of recovery |
| P19, P24, P32, P40, P225 | 125,152 rejections. Only 263 of 15,264 `contended` had no fault near, and were judged |
| P25, P29 to P31, P35, P227 | 403,913 prices; 448,324 sales; 3,005 final counts; 117,687 reads of stock |
| P36 to P39, P43 (from 2 s on) | 250,523, 30,417 and 4,538 adds and reads; 3,559 checkouts. Three adds for a cart's last place got 504 beside a slow replica, as in bug 37 |
| P41, P44, P103, P217, P228 | 2,459,962 deadlines; 3,370,681 answers |
| P53, P216 | 415 logs; two losses of two disks |
| P115, P127, P133, P299 | 59,570 exported keys; 29,902 keys in 5 drills |
| P60, P63, P116, P118, P124 | All the rows above |

Three rules were corrected after a first run. They now allow the errors that a damaged or failing disk logs, late answers from a gateway whose clock has stopped, and `unavailable` for a sealed cart.

| Change | What was tried |
| --- | --- |
| 1720 | Three catch-ups with syncs of 2 s, among kills, and 19,325 writes of 16 KB. All 1,200 keys were right each time. The new replica led in only one of those checks |
| 1721 | Five new disks with stopped clocks were ready, in 1 to 26 s |
| 1722 | With separate roles, adds went on through 5 pauses of every checkout and stock node. `up` was not run |
| 1723 | A join of a key with itself, and `reach`, on three shards under 43 faults. All 226,661 facts were exact |
| 1724 | Beside 1,000 calls that hung, 50 good ones were retried within 4 s |
| 1850, 1851 | Five turns of one secret, and a route split off. Both unsafe rollbacks were refused, and a safe one worked. Old binaries closed a route that was dropped and later protected |
| 1569 | 17 moves were given `--cancel` while an agent was down, and nothing was lost. No two disks were lost beside a staged copy |
| 1347 | The second upgrade worked with no kill |

**Not tried:** P10 and P16 to P18 have no rule of their own. Nor do P26, P45, P54, P56, P58, P211, P226, P229 and P230. Bugs 38 and 67 were met only by chance, and 248 not at all.
Also untried were scale and overload (P46 to P49, P51, P52, P200 to P210), security, TLS, HTTP/2, hubs, cells and balancers, the other examples, forced recovery, `resolve` and `cancel`, accounts,
expiry (but for clocks that leapt by up to 3,000 days, with no 410), erasure, deadlines, tokens, spares and full disks. So was every promise that this report does not name.

#### Leads
- During `scale`, with no other fault near, 242 of 72,411 requests got 503 or 504, and 4 checkouts got `unavailable` (P55, P117, P120). Most came in one second of a run with separate roles. The machine was starved, and this was not traced.
- By reading, find 1 applies to any quorum in flight: merges, reservations and write-backs. Find 2 should also let a replica of five vote twice in one term.
- A clock that crawls, but does not stop, gets no help from the fix of 1721. This was not run.
- After an election every call is `Unproven`, so good calls may again wait behind those that hang. This was not run.

### Clients, edits and workflows' versions, at 175a6a4e
#### Finds
Each script failed in 2 of 2 runs, and passed once with `--control`. All but the last run real clusters. No edit in the first seven needed consent.

| Script | What was seen | Promise | Cause |
| --- | --- | --- | --- |
| `repeat_adds_a_second_entry_to_a_map` | An edit changed the key of a `Map<Text, Max<Int>>`. A repeated add made a second line, and 500 was charged as 1,000. | P124 | `Effect::of_merge` gives the digest 0 to a `Max`, a `Min` or a `Flag`, even under a map's entries. |
| `repeat_counts_in_two_counters` | An edit sent an increment to another state. A refund and its repeat credited both. | P124 | `changed_merges` compares only merges with one target. |
| `repeat_sets_another_flag_that_a_rule_counts` | An edit changed the test that chooses between two flags. One review was counted as good and as bad. | P124; bug 1842 | `follow_rules` leaves out the request's own `if` clauses, and the flag's value. |
| `renamed_payload_changes_a_call_in_flight` | A field in a stored enum's payload was renamed. One idempotency key was sent with two bodies. | P21, P60 | A workflow's version has only the name of a stored enum. |
| `new_variant_rereads_a_logged_response` | A stored enum gained a variant, so a logged response fitted another answer. The order got 504 for all 70 s, and awaited its version. | P60 | The same. A renamed payload in a logged response did this too, in one run. |
| `retired_limit_strands_a_paid_workflow` | An unused state, the last with a `limit`, was retired. A paid order got 504 for all 90 s, and awaited its version. | P23, P60 | `budget_factor` is in no version, so the replay had 8 MiB in place of 24. |
| `rollback_refuses_a_paid_repeat_by_its_budget` | An edit that added a `limit` was rolled back. The repeat of a paid order got 422. | P101, P124 | The same factor, before the `once`. No check of an edit looks at it. |
| `percent_takes_a_call_to_another_path` | Behind an nginx that passes a captured path on, `%2e%2e%2Fadmin` reached `/admin/avatar` with the secret. | language.md; bug 1524 | `DecodedPath::of` decodes once, and a parameter may have `%`. |
| `large_key_cannot_be_returned_through_a_let` | A read of 2.4 MB got 422, since its value went through a `let`. | language.md; bug 1680 | `free_in_reply` looks only at the reply's own variables. |
| `pattern_on_a_new_option_needs_consent` | `let none = tip else`, on a new `Option` parameter, needs consent. | edits.md | `Meanings::verdict` decides only an `if`. |

#### What held
- **Four upgrades and three rollbacks under load,** which added rules and took them away. Clients used HTTP/1.1, HTTP/2 and the written HAProxy, with odd keys and extreme numbers.
  There were 5,047 requests at 300 keys, and every repeat had its first answer. Folds, counters and both rules were exact.
- **`export`.** Seven exports during that load lacked no acknowledged write. At the end all 300 lines equalled their reads. Keys of 3, 10 and 20 MB were exported.
- **Expiry, and a rollback to a version with none.** Ten kinds of request got 410 before and after it. No node panicked.

| Fix | On real processes | Result |
| --- | --- | --- |
| 1301 | No: `check`, on 46 programs | Six kinds of wait that a claim decides were rejected, before a `once` and before a counter. |
| 1524 | Yes | See the finds. |
| 1525 | Yes, once each | One connection flooded forged tokens of P-384, pipelined or in 1,000 streams. Another client's 403 writes all got 200, and the slowest took 43 ms. |
| 1526 | Yes, with a silent socket for the peer | 1,500 connections from one address did not displace it. See the leads. |
| 1640 | Only `prepare --once`, by hand | With its note, it made nothing in place of a missing volume. |
| 1680 | Yes | Five forms of reply returned keys of 3, 10 and 20 MB, and `run` agreed. They did so after a seal too. See the finds. |
| 1842 | Yes | See the finds. |

#### Leads
- 1526, seen once: during a flood from one address, one connection from a second displaced the oldest caller of a third. So two addresses may do what the fix says takes eight, and peers may displace each other.
- 1640: the agent's unit has another note than the nodes' units. With a second note, `prepare --once` made a missing volume's folders again. So the change to agents prepares once more.
- `check` accepts an unmarked claim before a `once` in a product that can overflow, and as the keys of a read that can pass 2 MiB. The known issue names only divisors. Neither was run.
- `check --against` accepts an edit that replaces an increment by a `once` and a fold, and one that changes the key of a `Max`. Neither was run.
- A value that was folded under a budget of 24 MiB should get 422 at its next fold under one of 8.
- A space or a line break in a path's parameter may change the request that a capturing nginx sends on.
- Replicas with a `memory` of 128 MiB peaked at 235 MiB, with two keys of 20 MB.
- Not tried: TLS, erasure, deadlines across edits, wrong clocks, and operators' files in other encodings.

### The operator's tools, at 175a6a4e
All runs used real processes on loopback. The provider was a mock, and the quiet time was 1 s. The scripts belong in verify/bugs/operators.

#### Finds
Each showed in at least 2 runs, and in every run. Each control passed once.

| Script | What happens | Cause |
| --- | --- | --- |
| `barred_booking_is_cancelled_for_seats_that_it_never_took` | `seats` loses two disks under load, and is reconciled by the manual. Barred bookings still read as `booked`. Their clients get 500, and cancel. There are then 2 to 117 more seats than were opened (P92). | The fold is stored, or the bar makes it, and step 14 releases the take. `reconcile set` is optional, `resume` does not ask for it, and it is refused by step 14. The list does show the fold. |
| `barred_transfer_keeps_its_credit_in_another_shard` | One of two shards of `ledger` is recovered. Unanswered transfers had credited payees in the other. The accounts end with 47 to 58 cents more than was deposited. | The count has only transfers that were told 201, and the bar stops the repeat that would debit the payer. `not_held` shows the surplus, but the manual speaks only of fewer. No command names the payers, and `resume` succeeds. |
| `first_of_two_upgrades_hides_the_second_from_resume` | Two edits came after the backup. Once the first is repeated, `resume` no longer asks for the second. A stranger reads the route that it had protected. | `by_cluster` in reconcile/needed.rs looks only at the newest version of each build (1802). |
| `restore_is_resumed_without_a_route_that_replaced_an_open_one` | An edit replaced an open request by one with a secret, another name and another path. `resume` asks for nothing, and a stranger reads 40 of 40 pads. | `reopened` ignores an open route that the later version has removed (1802). |
| `restore_strands_the_workflows_of_an_uncarried_version` | The last binaries no longer carry the version of the backup's workflows. `reconcile calls` lists 0 of 5 calls, and succeeds. `reconcile list` fails, even after each upgrade is repeated. `status` names the missing version. | `restored_calls` leaves those calls out. `choose` never carries a `Bygone::uncarried`. The manual says to use those binaries. |
| `dead_machine_blocks_both_scale_and_resume` | A machine dies while a restore is held. `resume` needs its replica. `scale` has not replaced it after 90 s, and says only that a running replica "is not healthy either". | A held replica counts as unhealthy. A new machine under the dead one's name got past it, in one run. |

These are not as the manual says:

- backups.md says that a file may have no lines. Such a file is refused, since 17e81475.
- For that reason `second_restore_is_resumed_beside_the_first` cannot tell. `_ups.py` gives such a file.
- backups.md never mentions `reconcile set`.
- `restore plan` gave no hubs to a backup that had two, and did not say so.

#### What held
- **Quillmart:** 10 restores and 2 forced recoveries, in 5 histories with 42,452 requests and 5,535 charges. Nobody paid twice, and the stock was exact.
  One history had TLS, a spare, and an upgrade while it was held. It had hubs at first. One had five replicas.
  Three began under 0.4.0: its backup after a split and a merge, its half-reconciled restore with an upgrade in place, and a place with backups of both releases.
- **`ledger`:** 6 restores and 4 forced recoveries of all shards, with 19,888 requests. **`seats`:** 3 restores, with 5,697.
  Each cluster was lost under load, and was counted from its clients' records. All counters were exact, also after every repeat.
  Nodes were killed between the steps of most restores. Three had a change of shards that was begun while they were held.
- **Backups of `up` under 0.4.0:** `ledger` and `seats` each worked as a drill and as a real restore. A reservation in flight was confirmed afterwards.

| Fix | On real processes | Result |
| --- | --- | --- |
| 1468 | Yes | 30 pending takes in 3 runs had a part forgotten. None of their units was sold twice. None was suspended. |
| 1473 | No | The code was read. `cancel --partition` ended some hundreds of workflows. |
| 1567 | In part | Nine plans from backups of `up` had the right gateways, and served 40 of 40 keys. They had fronts, five replicas and splits. The message of `scale` was not tried. |
| 1802 | Yes | `resume` asked for 10 of 11 kinds of edit. See the finds. |

#### Leads
These come from reading.
- Once the first of two upgrades is repeated, the bars and recounts that only the second needs should drop out too.
- A version that was rolled back before the backup, and served again after it, is not asked for. Its counter's restocks should get 503, as in 1802.
- `reconcile abandon` takes any cluster that was ever restored for one that has just been. After a later forced recovery it may release sold takes.
- After a restore of `seats` by backups.md alone, a kept booking reads as `unbooked`, so its cancellation should return nothing. A forgotten freeze in `ledger` is not repeated either.
- Not tried: S3, partitions during the steps, a kill during `resume`, and large data.

### The fixes of restores, secrets and recounts, at 08a6f436
The fixes from 175a6a4e to 08a6f436 were read, and tried on real processes.

#### Finds
Each repeated, and passes with `--control`.

| Script | What showed | Cause | At 175a6a4e |
| --- | --- | --- | --- |
| `recount_misses_a_return_and_a_sale` | The manual's recount led to 12 seats booked of 10. A return and a sale cancelled out at a counter that was not held. | `describe` takes equal units for no change. | Not tried |
| `moved_restore_lets_its_original_start` | A restore was resumed under another cache, and moved to its original's. The original started beside it. | Only the other cache has `has_taken_over`. The folder used to say so. | Passes |
| `restored_original_is_resumed_beside_its_restore` | `up --restored` and `resume` put an original beside its running restore, with no refusal. | `--restored` skips `Succession::check`, and an original looks for no other cluster. | Fails too |
| `resumed_restore_is_overtaken_by_an_earlier_start` | An original was tried with `--restored` while its restore was held. After `resume` the original started, and the restore was refused. | `replace_original` leaves the restore's place in the list. | Fails too |
| `undone_edit_closes_its_route_after_a_rollback` | An upgrade took a `bearer` secret away again and succeeded. All gateways gave 503 on that route. | `of_credentials` keeps to the guard of a version that was rolled back, even if that had served. | Passes |
| `set_takes_a_value_that_no_request_can_use` | `reconcile set` stored 6 MB. After `resume`, reads and folds of the key got 422. | It allows the whole budget, and a program can store a quarter. | Not tried |

#### What held
- **1461.** One run had three restores, a rename, a restore of a restore, a drill and `--moved`. Every start and `resume` was rightly allowed or refused.
- **1600.** All 9,300 expired keys got 410 after four forced recoveries. The survivors lacked the facts, the seal or the tombstone. One run split and merged the deciding role first.
- **1902.** A shard that had been recovered and resumed was not held again after a new disk, a split, a merge or a move. One of the two runs began under 0.4.0.
- **1564.** A disk from before its agent had no vote. With a machine dead from the start, the first change was refused, and then went through with `--trust-disks`.
- **1900.** `reconcile list` named all 60 workflows that had 29 numbers, and all 120 that had 99.
- **1643.** No data folder had the seed. `up` refused a folder without its secrets, and served all 40 keys once they were back.
- **1601.** One flipped bit in an older log file was reported by `status`. All 600 writes were read afterwards.
- **1641.** A spare waited until every replica had its keys. Stale keys at replicas held up neither a move of the only gateway, nor a spare for a replica.
- **1306.** Old binaries gave 503 after a retried edit. Of 47 upgrades, failed upgrades and rollbacks, 45 left the route right. The other two led to the find above.
- **The metrics token.** Four proxy headers each got 401. Through HAProxy the metrics needed the token, and were served with it.
- **1642.** Values of up to 1.9 MB were set, read and folded. One of 9 MB was refused, and nothing was sent.

#### Leads
- Data of format 18 was not tried. Its hold was only read.
- A list of restores from 175a6a4e has no `has_taken_over`, and nothing reads `replaces-its-original` now. By the code, a restore that was resumed then no longer keeps its original out.
- If `resume` is killed after the last shard has resumed, a second run resumes nothing. By the code, it then never notes that the restore has taken over.
- `reconcile set` prints each value whole, even one of megabytes.

### The fix of lost votes, at 5b476912
Eras and confirmation by every peer (bug 2020), at `5b476912`, on real processes. The machine's load reached 165 on 32 cores, so lateness is weak evidence. A boot was a kill and the deletion of the memory anchors.

#### Finds
Both need a race for a key's last place, one reverted disk and partitions, within one request's 1.8 s. Both used a small program with `limit 1`.

1. **With five replicas, a merge gets 413 and is stored** (P5, P63). `restarted_merge_is_told_full.py`: 5 of 5 runs, and 0 of 3 in the control.
   A gateway forces a fact on the word of a replica, which is then reverted and confirmed. A second replica stores the forced fact, but its reply has a later era, and only starts the exchange again.
   `start_again` forgets that the merge was forced. Three full replicas vouch for the other two, and `is_full` believes them. By reading, this is new with eras.
2. **With three replicas, a merge gets 413 and appears later** (P5). `write_back_outlives_a_reverted_disk.py`: 5 of 5, and 0 of 3 in the control.
   Another gateway's read finds the fact at the only replica that has it, and a partition holds up its write-back. That replica is reverted and confirmed, and the merge gets 413. The write-back then lands.
   `Suppliers` names only incarnations, which a confirmed replica keeps, so `is_outdated` lets it through. By reading, this is older than eras.

One change may fix both. A forced write would carry its receiver's era, as the caller knew it before it asked the supplier, and the receiver would refuse any other. This was not tried.

#### What held
| Earlier script | Result |
| --- | --- |
| `reverted_replica_keeps_its_vote.py` | Passed 3 of 3, and 3 of 3 with `--slow-boot`. The checkout was rejected as `unavailable` |
| `reverted_replica_of_five_keeps_its_match.py` | Passed 3 of 3 |
| `kill_in_a_second_upgrade_stalls.py` | Passed 1 of 1 |

Ten records of Quillmart, with new seeds, had 1,495,125 attempts and 41,431 orders, and **no wrong answer**. Six had five replicas. The checker's rules were unchanged. It caught 26 planted lies, and 10 had no place in that record.
The records had 9 reverted disks, 4 old ones, 8 empty ones, 11 spells of damage, 7 boots of zones, 21 wrong clocks and 26 spells of slow syncs, beside kills, pauses and cuts.

| A boot in a shard of five | Result |
| --- | --- |
| Beside a dead peer, 3 times | Adds went on. It was well once the peer was back |
| Beside a blank peer, 3 times | Adds went on. It was well after `trust-disk`, which `status` advised |
| Beside a dead peer that `scale` moved, 3 times | Adds went on. `scale` waited, and ended after `trust-disk` |
| Before a spare was called up, and as one started, once each | Adds went on. The spare waited for `trust-disk`, and then caught up |
| 64 boots among splits, merges and moves | Nothing stuck. Six runs of `scale` were refused because an agent was down |
| 40 boots among 4 upgrades and 3 rollbacks | All of those ended well |

The checker flagged two things:
- Five logs had the error "the log is damaged". Each came just after the rig had damaged that log. The checker does not expect that wording.
- During `scale`, with no other fault near, 7 of 4,147 requests in one record were not merely delayed. Those that were looked at got 503 after 0.9 s. In the one case that was traced, the heirs took that long to start.

The two scripts were not linted, since `ruff` was not at hand. An upgrade from 0.4.0 with five replicas was not run, nor were power cuts.

#### Leads
- By reading, find 2 also applies to a fence's write-back, which would put a refused line in an order.
- A `scale` that waits for an unconfirmed replica says only that it "is not ready". Only `status` names `trust-disk`.
- For a reverted replica beside a dead peer, `disks.md` says that two replicas are lost. What an operator must then do in a shard of five was not tried.
- In the first script above, `status` afterwards said that answers "may lack acknowledged writes", although the replica had been confirmed and nothing was lost.
- After only a gateway's end of a link was reset, each replica's first reply did not reach it. That cost up to 0.4 s. The replica seems to prefer its dead link to the new one.

### The fixes of edits, budgets and restores, at 5b476912
#### Finds
Each was shown on real processes at `5b476912`, and its control passed.

1. **After a rollback, the next edit strands a paid workflow** (`rollback_and_edit_strand_a_paid_workflow`, 2 of 2 runs). This is the rest of bug 2001, and breaks P60.
   Version 2 adds a `limit`, and an order spends 12 MiB and is charged. After a rollback, version 3 changes the workflow. Its build lists 3, 1, 2, 1.
   A node takes the first program that has the workflow's version, and that has 8 MiB. The order got 504 for all 70 s, and awaited its version.
2. **A workflow that waits for an operator goes on under a larger budget** (`errored_workflow_goes_on_under_a_larger_budget`, once by an edit and once by a release). The fix for bug 2001 causes both cases.
   The manual says that it never goes on, and has the operator refund it. After an edit that retired a state, it shipped its parcel and answered 200.
   So it did after a plain upgrade from 0.4.0, if the program had a `retired state`. The error is not logged, so each replay decides it anew.
3. **`scale`, `upgrade` and `resume` wait for each other** (`scale_upgrade_and_resume_wait_for_each_other`, 3 runs). This follows the fix for bug 1903, and is minor.
   A dead machine of a restore is replaced before a later edit is repeated. `scale` ends only after `resume`, which asks for `upgrade`, which says "data is being moved".
   `scale --cancel` is a way out, but none of those messages names it. The only way that they name is the waiver, which leaves a closed route open.

#### What held
On real processes:

| Bug | What was tried |
| --- | --- |
| 2000 | Both first scripts pass, and so does taking `later` from a variant. Six calls with stored enums were in flight under 0.4.0. After the release, three ended by their answer, and three by an added one. No key had two bodies. |
| 2001, 2002 | Both first scripts pass. |
| 1920, 1921 | After the first of two edits, `resume` still asked for the second, which removed a route. It did so after `scale` too. |
| 1922 | All 5 calls were listed and answered. |
| 1901 | `resume` asked for `set:status`. The correction itself was not tried. |
| 1903 | The dead machine was replaced in 4 of 4 runs. |
| 1940 to 1943 | The three unsafe edits are refused, and the safe one is accepted. |
| 1840 | 1,731 repeats during the upgrade that followed a rollback left 105. |
| 1843, 1305 | An `Option` in a set's items needed no consent. Six odd bodies got 200 before and after a route's first field. |
| 1524 | Three names that decode to dots got 422, and six harmless ones with `%` were sent. No proxy was used. |
| 1680 | All 40 comments of 60 KB came back through two `let`s. |

A workflow that had taken a `later answer` also ended after a rollback and another edit, in 3 of 3 runs.

With `becalm check` alone, under 0.4.0 and now:

- Of 30 edits, one is newly refused. It changes a flag's threshold and adds a merge, which is the recorded cost of bug 1941.
- Of 12 programs that compute with a setting (bug 1301), one is newly rejected. Its divisor can be zero.

#### Leads
- Bug 1307 was only read.
- By reading, a program's first `limit` also revives a workflow that waits for an operator.
- By reading, `resume` stops asking for a later version once any one node serves it, as after an interrupted second pass.
- By reading, a new variant also changes a workflow that sends an enum with `was`, `?` or `later`. `edits.md` names only the enums in answers.

### The last mends, at f5c78a16
#### Finds
**A restore whose `resume` had to be repeated does not keep its original out** (`repeated_resume_lets_the_original_start.py`, 2 of 2; the control passes).
One request to the last replica was lost, and the command said that it was safe to run again. That replica took its peers' word, so the repeat found nothing held, and succeeded.
Plain `up` then started the original, and both acknowledged writes to one key. The restore's `status` did fail.
`run` in `cli/src/resume.rs` takes over only after all replicas have been told, and only if that very command found a held shard.

#### What held
All of this ran on real processes, at f5c78a16.

- Bug 2020: the three scripts of a reverted replica passed, with three attempts each.
- Forced writes: with replicas cut off from each other, 240 reads that needed a repair and 120 that needed a tombstone written back were all answered. They followed restarts of replicas, of the gateway, of both, or of none.
- Three clients raced for the last place of 11,984 keys, through 78 restarts. Each got 200 or 413 in the end. No acknowledged guest was lost, and none appeared whose attempts were all refused.
- Writes raced with the erasure of 9,068 keys, through 72 restarts. Every key then read 410.
- Bug 1461: its three latest scripts passed.
- Bug 1930: its script passed, as did three other sequences of upgrades and rollbacks.
- Bug 1931: its script passed. The row now tells the operator to stop increments and count again.
- Bug 1642: a value of 6 MB was refused. One just under the new limit was read, and took a fold.
- Six records of clients had 1,664,539 attempts: `plain`, `ailing` and `changing` with seed 1313, and `five`, `disks` and `edits` with seed 1314. None showed a lost write or a second charge.
  **All six exited with 1.** The checker does not expect the error "the log is damaged; keeping the store". Each of those 10 lines came from a node whose log the rig had just damaged. The checker was not changed. Two runs broke other rules too, as below.

#### Leads
- In `changing`, five calls were no longer retried after about nine minutes, with every clock's fault over. `status` listed them. The rules `leak`, `settles` and `recovers` failed; the two leaks that were traced are those calls' holds.
  The calls began while one zone's clock was 40 days ahead. Seven seconds after that ended, another zone's went a day ahead, during a reverted disk and restarts. So two clocks were wrong in each call's life, though never at once.
  Two calls were still retried between those faults, when the first clock should have been given a new start. The table in guarantees.md does not have this case. It was not repeated, and its cause is not known.
- In `edits`, one restock of 115,001 requests got 503 during a scaling, with no fault. The machine was heavily loaded.
- By reading: a `resume` that is interrupted after its first replica does not take over either.
- Forced writes after a split, and the write-back of a seal, were tried only by the records.

### The mend of `resume`, at ae51d163
#### Finds
Both are gaps in bug 1461. By reading, the last change caused neither.

**An original that is starting while its restore is resumed is neither refused nor found** (`original_starts_while_its_restore_is_resumed.py`, 3 of 3; the control passes).
`up` was paused between its last look at the list and the start of its nodes. `resume` then found nobody, and succeeded. Both clusters acknowledged writes to one key, and both failed `status`.
With no pause it showed in none of 8 tries. `up` in `launch/src/up.rs` does not look at the list again once its nodes answer, and `resume` does not probe again after its takeover.

**A restore that is resumed through a copy of its cluster file does not keep its original out** (`resume_by_a_copied_file_lets_the_original_start.py`, 2 of 2; the control passes).
`resume` gave no warning. Plain `up` started the original, and both acknowledged writes to one key. Only the restore failed `status`.
`take_over` in `launch/src/succession.rs` does nothing unless `listed-in.json` lies beside the file that it was given.

#### What held
All of this ran on real processes, at ae51d163, once each.

- The four latest scripts of bug 1461 passed.
- Seven refusals of `resume` noted no takeover: no reconciliation, a wrong founding, an unknown waiver, a paused replica, an original that answered, one that had lately answered, and a stopped cluster. The original still started.
- After `--waive old-cluster`, both clusters restarted. A repeat with no waiver took nothing over.
- A drill was resumed beside its original, which then restarted.
- A cluster that was no restore was recovered by force and resumed, under `up` and on machines with agents. Each had all 40 keys. A later restore of the first kept it out.
- A `resume` that was killed after its first replica kept the original out, and its repeat succeeded.
- A `resume` whose requests were all lost kept the original out too, although the restore was still held. `--moved` started the original, and `resume` then refused until that had stopped.

#### Leads
- The manual says that the original is refused once its restore "has been resumed". It is now also refused after a `resume` that reached no replica.
- By reading, a cache that cannot be written now stops `resume` under `up`, even for a cluster that is no restore. That was not tried.
- No program with several shards, or with calls, was tried.
