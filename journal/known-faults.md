# The known faults of 0.4.0, judged

An independent reading of the journal, the tests and the manual at 901701b5 listed each fault that they admit (K), and each warning that hides one (c). This is what became of them.
Numbers are those of [the bugs](bugs/README.md). Each verdict is its author's. An independent reader has checked those that say "Impossible" or "No fault". **[Those with which that reader disagrees](#the-independent-check) are open.**

## Losses, wrong answers and leaks
| | What happened | Verdict | Why |
| --- | --- | --- | --- |
| K1 | Setting `serve` back by hand, past an edit that gave a route a signed token, opens that route again. Anybody can then read its users' stored answers. No node checks it. | Fixed | 1041, 1306 |
| K2 | A new value of a token's issuer setting is not checked. A user of the new issuer gets the stored answers of the old user with the same `sub`. The manual offers this route, and leaves it to the operator that each user keeps their `sub`. | Fixed | 1041 |
| K3 | A disk is reverted in place while every node that knows better is down, or silent for 0.7 s. The replica serves without acknowledged adds, and an order can be confirmed without one. | Fixed | 1340. |
| K4 | That rollback is never reported if the replica writes past the witness's position and restarts, or if the witness logged no position after the snapshot. The journal says that the first gap could be closed. | Fixed | 1340: such a replica no longer serves, so there is nothing to report. Both gaps in the report remain after an operator's false `trust-disk` or `--moved` beside an absent peer. |
| K5 | A new volume that is made from a snapshot is not noticed on LVM, RAID, ZFS or btrfs, since no serial number is read there. `start` and the systemd units keep the anchor on the data's disk by default. | Fixed | 1340: any old volume is behind the memory anchor or has none, so no serial number is needed. Not tried on real LVM, ZFS or btrfs. |
| K6 | A whole shard can go back unseen. It takes all shards going back together, or one shard whose gateways have restarted, or three replicas that go back a little while all witnesses restart. Adds are lost, and a paid cart can be charged again. | Impossible after a boot | Within one boot each replica now sees that it went back (1340). After a boot with no witness left, the cluster is in a state that it really had. |
| K7 | A machine that runs `up` is reverted together with the user's cache, or a copy of its folder runs elsewhere. The old folder is served with no hold, so units sell twice. | Impossible | Folder, cache and memory are all as they once were, or the copy runs where nothing can reach the original. A copy written over the folder is now seen (1341). |
| K8 | A state that becomes erasable by a later edit keeps the keys that were erased before. They cannot be erased again. | Fixed | 1380. For erasures from before 0.5.0, [the edit is refused](old-data.md). |
| K9 | A bare key is sent to the present address, even if only one of the two has changed. It takes the first start after 0.1.0, or a shard that is founded with no data. | Fixed in part | 433. The 0.1.0 half is 1125. A recovered shard is not resumed while a replica disputes a pair, or has no record of one. A new cluster is [a limit](#the-limits-of-060). |
| K10 | An unmarked `answer` settles a call that is in doubt, so a refused retry hides a charge and the client pays again. That is the default for any program. `check` only warns, and says nothing of a 400. | Fixed | In 0.5.0 (1121-1128): every answer but a 2xx or 402 must say `when in doubt`. So is c3. |
| K11 | A service or proxy holds a request for longer than the quiet time of five minutes. It then charges a shopper whom `resolve` had declined. | Impossible | Another system's delay has no bound, and no node can observe a request that a proxy holds. workflows.md tells the operator to set `quiet_seconds` to cover it. |
| K12 | The quiet time before `resolve` can end 3 s early. It takes one fast clock and late packets. The full allowance of 3.5 s was taken out because 20 scripted tests failed. The bug counts as fixed. | Fixed | 1421 |
| K13 | A machine whose disk is reverted in place, while a version of the map is being decided, can vote twice. So two maps could be chosen for one version. | Fixed in part | 1564, which says what is left of the first map. |
| K14 | A rule of the model for moves is not built: a source's probation does not ask the destination. A source that is rolled back past its verdict is left to its peers to expose. | Fixed, by argument only | 1340: a reverted source is behind its memory anchor, or unconfirmed, and peers that know the verdict open no link to its generation, so cannot confirm it. No test of this case; a revert within one boot to the very position of its stop still rests on the generations. |
| K15 | `backups --keep` or `--drop` is paused for 20 s between its look at the lock and a deletion. It can then delete a file of the next backup, which is still listed as whole. | Fixed | 1084; the simulation of backups pauses drops at any request and repeats deletions late, and fails if the doomed names are ignored |
| K16 | A file that rots in the backup's place is shared by later backups, which all report success. `--keep` checks only that the files are there, so it can drop the last good backup. | Fixed | 1084: `--keep` reads the latest that stays before it drops any, and the next backup mends (unit test rerun; script not rerun) |
| K17 | A backup can have a client's second write and not its first. It takes two clocks whose rates differ by over a factor of two for half a second. The guarantees allow one clock to be wrong in any way. | Fixed | 1565. [No clock closes a cut](no-single-clock.md). |
| K18 | A backup is not encrypted. It has all data, the cluster file and `hash_seed`, and may go to S3. Nor are data folders encrypted. | Left | Encryption is a feature. |
| K19 | Certificates never expire and cannot be revoked. Every machine has all of the cluster's secrets, and by the manual so has each balancer. One machine that is taken over can export all data and give any command. | Left | Certificates that expire are a feature. |
| K20 | Another user of a machine can swap binaries or keys through `--bin`, the cluster file's folder or a parent folder, if those are writable. Their owners are not checked. | Open | 1095 covers --bin, the cluster file and their folders. Folders further up are still trusted. Refusing those was not tried, since it would refuse every installation under a volume of mode 777, as containers often have. |
| K21 | A client's parameter `../x` is sent to a service as `..%2Fx`, with the service's secret. A server that decodes before it splits the path runs the call on another path. | Fixed | 1121, 1524 |
| K22 | Only the part of an address before its first parameter is compared. A setting after it, as in `/orders/{id}?account={account}`, can change without the secret being withheld. | No fault | The key goes to the host that it is for, and a workflow keeps its settings, so no retry changes its account. By reading. |
| K23 | A proxy that runs as the nodes' user lets its clients read `/metrics` with no token. With `trust_network`, the token and all packets travel in the clear, unsigned. | Fixed | 436. Every reader of `/metrics` needs the token. `trust_network` is off by default, and names this very risk. |
| K24 | Erased bytes outlast `within` on a replica that is away, in a held shard, in a workflow that has not ended, in `damaged` and `leftovers`, and in backups. They also do if a disk has no room for a copy of its store. | Fixed | 1382. `damaged`, `leftovers`, a held shard, a disk with no room and a workflow that has not ended are purged, or fail `status`. A disk that is away cannot be erased, and fails it too. `backup` fails while an earlier one is past its deadline. |
| K25 | The data of a retired state is never deleted. That includes a state that 0.3.0 retired although it had a lifetime, and answers that were retired before a sweep had stamped them. | Fixed | 1382. `reconcile delete` deletes it on the operator's word. Its bytes leave the files in a set time only at a role that has an `erase`. |
| K26 | The names in an operator's bars outlive their answers' lifetime, unless the key is erased. | Fixed | 1385 |
| K27 | A step can say `full` untruly. A check reads a frozen key whose last place is taken by a fact that was never acknowledged, and the seal is then released. | Fixed | 1343. |
| K28 | During an upgrade, a gateway that lacks the new binaries ignores a new field, and answers 200. The field is lost. Only the manual tells clients to wait. | No fault | No gateway serves the new version until all have its binaries, and one that has them gives 503 to the new field. Before that the field is unknown to the served program, which is promised to ignore it. |
| K29 | The checker ignores a runtime error as a branch. So with no mark, `1 / count(xs)` answers 422 or 200 by timing. The brief asks that every order-sensitive case be marked. | Fixed | 1302, for divisions and negative amounts. Overflow and the budget are [a limit](#the-limits-of-060). |
| K30 | A request can store its fact at one try, and be told `full` at the next. A merge into several keys can stop half way. Racing adds can pass a `limit` by one limit for each replica. | No fault | The first try's 504 said that it might be stored, and `full` speaks of its own attempt. A `limit` needs a mark, and its excess has the stated bound. |
| K31 | With `ordered` on a setting, or `--accept-repeats` on an edit, a retry can store a second fact, or be refused after it has taken effect. | No fault | Each needs an explicit mark or option that names this very risk. |
| K32 | While a leader is short of memory, a checkout can get the final answer `unavailable` before its 3 s, from a shard that is only slow. Up to 7 of 300 did. | No fault | By reading: `Window::failing_since` is reset by any answer, so a step is cut short only once the shard has answered none of this leader's live requests for 3 s, while one trial always gets its full time. The contract's `unavailable` says "out of reach" and names no time; nothing is taken. |
| K33 | A program's own error that format 18 stored with the very bytes of a runtime refusal counts as the runtime's. Its client can get 500 `partly_done`. | Impossible | The stored bytes are the same, and the error is on the safe side. Only format 18 can have it. |
| K34 | In the shipped `ledger`, anyone can send a transfer from any account. In `auction`, anyone can bid in another's name. | Fixed | 1202. |
| K35 | A forced recovery or a restore forgets acknowledged writes. Any payment or sale that the operator leaves out of the reconciliation can happen again. No expected failure is left for this. | Fixed | 1460. That a file is whole cannot be known: only the provider has the records. |
| K36 | A bar does not stop a workflow that remembers a first call from making a second. If the second was forgotten, it is made again, perhaps after the service has dropped its key. | Fixed | 1464 |
| K37 | A partly forgotten workflow sends its call under the old key, with a fresh `retry for` and perhaps another body. A wholly forgotten one is not in doubt at its first attempt, so a refusal can hide its charge. | Fixed, given the bars | A barred workflow begins no call (1464), and `resume` needs the bars (1460). A wholly forgotten request that was charged is in those records; if the file omits it, nothing can know. By reading. |
| K38 | A restore or a forced recovery brings erased and expired keys back. The cluster keeps no list of erasures. The numbered steps of a restore do not include sending them again. | Fixed | 1463, where the deciding role forgot too. The list must be the operator's, since no disk has it. |
| K39 | What is left of an old cluster goes on charging beside its restored copy. Nothing fences it, and the quiet time does not count from its stop. | Fixed for `up`; otherwise Impossible | 1461. On machines it is [a limit](#the-limits-of-060). |
| K40 | After a forced recovery of a cart's shard, a cart with a confirmed order can be open again, and take adds that are never bought. | Fixed | 1381 |
| K41 | A key that an operator marks as sealed has no note. It reads as open and acknowledges adds, but can never be bought. No command corrects an `Ordered` value either. | Fixed | 1465, 1642. |
| K42 | Two requests are both told that they sealed one key. It takes a recovery from a deposed leader, a key's shard that forgot the other seal, and no mark. | Impossible | No surviving disk has the other seal. `resume` now needs the marks or their waiver (1460). By reading. |
| K43 | A commit that was really made is answered 500 `abandoned` after a recovery, if its counter has dropped the record or its workflow was suspended. | No fault | 500 `abandoned` says that effects may remain, and is given only on an operator's `--abandon`. By reading. |
| K44 | A request that paid in what was forgotten, and is not barred, gets 409 `cart_sealed` for its own order, for good. | Fixed, given the bars | Its answer waits for `resume`, which needs the bars (1460). A payment that the file omits still gets the 409. By reading. |
| K45 | A refund that is made with no bar lets the client's repeat confirm an order with no money. | Impossible | 321. No node hears of a refund, and `resume` needs the bars first. It is [a limit](#the-limits-of-060). |
| K46 | `reconcile lower` takes away an increment that was stored and never acknowledged. An old file that is run after a newer one can take away a restock. At a counter that is not held, a sale since the count looks like a missing unit. | Fixed | 426. [A count names its increments](named-increments.md). |
| K47 | If holds that a recount refuses cannot be ended, the manual says to accept that their units may be sold twice. | Fixed in part; the rest Open | 1467. A holder that has called can be resolved. One that can be neither ended nor resolved keeps units that the forgotten time has sold too, and only an operator can choose between those buyers. Not attempted. |
| K48 | A pending take is not among the open takes that a recount waits for. It matters when two shards are recovered and a workflow waits at one of them. | Fixed | 1468, reproduced. |
| K49 | After a split or a merge, nobody looks for forgotten takes that have the names of formats 18 and 19. After a merge, the search asks about only one key of a take in each group. Units can stay held unlisted, or sell twice. | Partly fixed | 1602. A shard is not recut while it lists such a take. Open: one that is forgotten after a split. |
| K50 | A signed `POST /cancel` releases a forgotten take whose units may be sold, and the list says `may_be_cancelled`. Only the command checks for `--unsold`. | Fixed | 1473. A number given with another shard's node still names that shard's workflow, if it is unique. |
| K51 | A plain `cancel` with no `--partition` can end another shard's workflow with the same number, if the one that was meant has since ended. | Fixed | 1473. A number given with another shard's node still names that shard's workflow, if it is unique. |
| K52 | A plain `cancel` reopens a key in doubt that may have been paid for. | Fixed | By 1460: a key is in doubt only after a recovery, a held shard gives no seal, and `resume` needs the marks; where only the key's shard forgot, its group keeps it unsealable. So reopening alone cannot lead to a second payment. |
| K53 | With `resume --keys-stay-frozen`, facts of forgotten requests appear after the resume, even if their repeats were refused. | No fault | An explicit waiver after an accepted loss, and `status` fails meanwhile. By reading. |
| K54 | A recovery or a restore forgets a workflow that had answered early. The order was confirmed, and is never delivered. A recovery can also tell a deposed leader's answer after the real leader told another. | Impossible for the duty; fixed for the answer | The duty was only on the lost disks. An answer that the survivor does not know to be committed [becomes `lost`](lost-answers.md), even if only anchors were lost. |
| K55 | A replaced machine whose process runs on, cut off, passes for intact in a forced recovery. A cancelled request can then be charged. | Fixed | [No survivor is trusted](assuming-the-worst.md). After 1344 it had stayed open where no node that remembers can be reached. Its process never stopped, so it has the proof of 1340. Nor does any outside witness do, since a replaced machine runs on with all of its nodes. A majority of another shard would, but then every call in flight would wait for an operator whenever two machines of three are lost. Trusting no founder was tried, and taken out (236). |
| K56 | A forced recovery prefers any log to any copy of a snapshot, however little the log has, and the larger copy to the newer. It can so erase the only copy of acknowledged data. | Fixed | `force-recover` refuses until the operator chooses (235). A partial copy and a log cannot be joined (210), and neither contains the other, so no ranking loses nothing. |
| K57 | Damage in an older log file sets a replica's whole store aside, so it offers nothing to a forced recovery. The log is checked only at a start, so such damage can lie unseen on several replicas. | Fixed | 1601. 1345 bounds unseen rot to an hour. |
| K58 | A node on a blank folder overwrites any anchor that it is given, even another node's. An operator can also `prepare` a bare mount point. | No fault (by reading) | An overwritten anchor counts as blank, so its owner waits and catches up, and `status` says so; nothing is answered wrongly. It is one bad disk, made by the operator. |
| K59 | A false `replaces=` or `account=`, and `prepare --moved` on a backup, are believed. A false `replaces=` charged four carts twice. | Partly fixed; the rest impossible | A false `--moved` is now repaired by the peers that run (protocols/reboots.rs). Beside an absent peer, or for a whole shard, nothing can check it; nor `replaces=`, which only the provider knows. An original that is started again is left to its witnesses (no receipt was built). |
| K60 | A shard that was forced to recover under 0.1.0 is not held after the upgrade. Going back to an earlier release loses all writes since, and its copies know nothing of later calls. | Fixed in part; going back is impossible | 1902. `status` fails where the data leaves a doubt. An old release can neither read later writes nor be changed, so upgrades.md advises a backup as the way back. |
| K61 | A machine that is resumed from an image of its memory gives stale answers until a witness speaks to it. If its clock went back too, nothing is promised. | Impossible | A process whose memory and disk went back has no sign of it but a pause, and to distrust each pause would break "a pause beside a dead peer goes on". The contract names this case. |
| K62 | A call is charged twice if two clocks of a shard are wrong, or if a leader is paused for longer than the provider's margin just before it sends. | Impossible, now loud | 1431. A pause can fall between any check and the send, and two wrong clocks of three outvote the right one; the pause is now logged, the two clocks cannot be told. |

## Warnings
| | What happened | Verdict | Why |
| --- | --- | --- | --- |
| c1 | By default the anchor is under the same `--dir` as the data. After a revert in place, a replica waits 0.7 s for silent peers, and then votes with old data. Acknowledged adds can miss an order, and a counter or a `once` goes on from an older state. `status` "may never say so". Bug 337. | Fixed | 1340. |
| c2 | After a restore or a forced recovery, nothing says that `resume` needs any payment barred or any counter counted. A cart is charged twice, stock is oversold, or an order is confirmed with no money. | Fixed | 1460. That a file is whole cannot be known: only the provider has the records. |
| c3 | "An answer without them always counts". A retry's refusal hides a charge, and the holds are released. `becalm check` only warns, and not for a 400 or a 402. Quillmart's earlier program stays so until it is replaced. | Fixed | In 0.5.0 (1121-1128): every answer but a 2xx or 402 must say `when in doubt`. So is c3. |
| c4 | After a restore or a forced recovery, "The key is back", and is served. None of the numbered steps of either procedure sends erasures again. | Fixed | 1463, where the deciding role forgot too. The list must be the operator's, since no disk has it. |
| c5 | The old cluster "could go on charging" beside the restored one. A charge that lands or shows after 300 s follows a checkout that was resolved as declined. | Fixed for `up`; otherwise Impossible | As K39 and K11. |
| c6 | "nothing stops you here, and anybody could then read its users' answers". | Fixed | 1041, 1306 |
| c7 | A bare key goes to another provider's address, after 0.1.0 or in a shard with no data. Bug 433. A kept `account=` name on another account's key is believed, so a retry can charge twice. | Fixed in part | As K9. A kept `account=` on another account's key is Impossible to check: only the provider knows. |
| c8 | The scheduled commands have no `--verify`. Backups share their files, so one damaged file spoils each that uses it, while `--keep 14` drops the older good ones. | Fixed | As K16 |
| c9 | A shopper is charged for an add that was never acknowledged. | No fault | An add that got no answer may be stored, by the contract, and the shopper did send it. No node can know whether its 200 arrived; only the client does, and says so by `seen`. |
| c10 | The node gives old answers. "If its clock went back with it, nothing is promised." | Impossible | A process whose memory and disk went back has no sign of it but a pause, and to distrust each pause would break "a pause beside a dead peer goes on". The contract names this case. |
| c11 | A new field is ignored, and the request succeeds without it. A repeat of a request that took effect gets 400. | Fixed | 1002 for the range; the new field is K28 |
| c12 | Erased bytes stay past their time. `status` passes, and that metric is not among the problems on which the alert rules fire. | Fixed | 1382 |
| c13 | It serves the old folder as if nothing were lost. Sales and payments happen again. | Impossible | Folder, cache and memory are all as they once were, or the copy runs where nothing can reach the original. A copy written over the folder is now seen (1341). |
| c14 | The systemd units run `prepare` before every start. If a volume that is mounted in another way is missing, the node starts on the bare mount point. The real volume becomes an old copy, and mounting it is a rollback (c1). | Fixed | 1640 |
| c15 | The numbered steps copy `cluster.secrets`, which "gives full control", to the machine that faces clients. Certificates never expire, and cannot be revoked. | Open | Not attempted: a read-only key and revocation are new features |
| c16 | Gateways and the written HAProxy file serve clear text. The admin token, users' tokens and carts' ids, which are secrets, cross the network unencrypted. | Fixed | [Clear text off loopback needs consent](clear-text.md). |
| c17 | Whoever can read the bucket has every cart's id, every order and `hash_seed`. Only a folder is kept to its owner. | Left | As K18. |
| c18 | Intact disks cannot be used. | Fixed | 1643. Any two data folders give the seed back. |
| c19 | The drill resumes the copy, and replaces only the secrets. No step replaces the provider's address, so a trial checkout may reach the real provider, with a made-up key. | Fixed | 1462 |
| c20 | The option is believed. Old data votes, or two copies of a node run. | Partly fixed; the rest impossible | A false `--moved` is now repaired by the peers that run (protocols/reboots.rs). Beside an absent peer, or for a whole shard, nothing can check it; nor `replaces=`, which only the provider knows. An original that is started again is left to its witnesses (no receipt was built). |
| c21 | The documents name no guard, and do not say what happens. | Fixed | 1566 |
| c22 | A start upgrades the folder for good. Going back loses all since, with no hold, and "a service may have carried out calls of which the copies know nothing". | Impossible | Format 18 did not store whether anyone had reconciled, and an old release can neither read later writes nor be changed. upgrades.md now advises a backup as the way back, since its restore is held. |
| c23 | "A merge can stop half way", and the other keys "may never get" their facts. The checker accepts it. | No fault | The client gets 504, and its repeat finishes the merge. |
| c24 | A state has none by default. A client can grow a key past 2 MiB, and it can then never be sent in a reply. | Open | Not attempted. Rejecting such replies rejects the manual's own programs, and refusing merges breaks keys that are only counted, which the reference promises. |
| c25 | Two pledges or restocks with one id and amount count once. A value outside its range is stored. A derived fact is missing. | No fault; the rest is 1302 and 1310 | Two requests with one identity are the same bytes as a request and its repeat, which must count once. |
| c26 | Nothing checks the figure. A late retry takes effect twice. | Impossible | Only a service knows how long it keeps a key. A node could learn that only by making the second charge. |
| c27 | One user gets another's stored answers. A key that its provider has withdrawn is accepted until a restart. | Fixed | 1041, 1500 |
| c28 | Each choice is believed. A wrong one makes money or stock, or charges twice. | Impossible | Each choice is asked for just where no disk has the answer: whether a service was paid, or goods were handed over. `--abandon` must name the effects that are known. |
| c29 | Anybody can empty any account. | Fixed | 1202 |

## Crashes, hangs and other broken promises
| | What happened | Verdict | Why |
| --- | --- | --- | --- |
| K63 | Stored data that passes its checksum and does not decode stops the node at every start. All replicas may share it. The shard is then down until a new release. | No fault | It takes another bug that writes such bytes; to skip them would give wrong answers, so stopping is the safe act. By reading. |
| K64 | A panic in Raft, a lattice, a rule or a front's request ends the process. Under `up`, roles share nodes by default, so carts go down with checkout and stock. A contained panic can also miscount the places for calls. | Fixed in part | 1722 separates the roles under `up`. `machines_whose_cores_are_given_…` is expected to fail. No test shows the miscount. |
| K65 | A faulty peer stops a node with a value that is not of the program's type. The emitted decoder panics. | No fault | It takes a peer with `peer_key` that lies, which the threat model trusts. By reading. |
| K66 | Some damaged packets make nodes exchange packets without end. It was not traced or fixed. The fuzz target drops packets after 12,000. | Open, not reproduced | 7,786 runs of the fuzz target's schedule with random damage (no coverage guidance) never passed 8,000 packets. Such damage is a lie by an authenticated peer, which the assumptions exclude. The target still drops packets after 12,000. |
| K67 | Clients that hold more connections than a gateway has files reconnect as fast as they are refused. On machines of one core the service did not recover. This was not measured again after bugs 53 and 75. | No fault | Not reproduced. One core, 1,024 files, 4,000 clients that redial at once (7,000 accepted a second): 5,600 and 6,500 answers of 200 a second in two runs, and a median of 2 ms a second after. About half of newcomers were refused at once meanwhile. |
| K68 | A cluster that starts at its full rate is overloaded for 5 to 20 s by cold keys. Near its limit it does not recover. | Open | No fix was tried. `a_cached_key_is_served_while_…` is expected to fail. It shows the waiting behind cold keys, and not a failure to recover. |
| K69 | With a zone cut off, 2 of 10 cells refused much of their traffic, although each had a majority. The brief promises that adds go on. Two causes are fixed, one cell is unexplained, and it was not measured again. | Open | No fix was tried. `adds_go_on_with_a_zone_cut_off_…` has a replica that is low on space, and is expected to fail. No test shows the want of CPU, for which the scripted cluster does not charge. |
| K70 | If most agents fail during a split or a merge, the shard's keys get 503 until they are back. P119 is not kept. | Open | 940. Not attempted: replicas would have to decide recuts and start their own heirs |
| K71 | If two machines lose their sources after a recut's votes, the heirs need a forced recovery. If most agents lose their ledgers, no map can change until every voter answers again. | No fault | Two lost disks of a shard are beyond the guarantees. With most ledgers lost, a silent voter may hold the only record of an agreed map, so waiting is needed; `scale` says so and names the way on (tested) |
| K72 | `scale` moves a replica to a machine with stale binaries, and then waits with the shard one replica short. It also counts dead gateways as started. A plan that then removes the old gateways was not tried. | Fixed | 921 |
| K73 | A workflow that has made a call cannot be ended while its version is missing. If that source is lost, its holds stay for ever. | Fixed | 1426 |
| K74 | A workflow that has begun a fold cannot be ended while the fold's shard lacks its version. | Fixed | 253 |
| K75 | In five cases a checkout keeps its holds until an operator acts. One is a single wrong clock while a replica is away. The operator's commands need every replica. | Open | It is among the known issues, with an expected failure. |
| K76 | A 400 that the provider does not save, such as for an unknown card, holds its cart and units until an operator resolves it, if it comes to a retry. | Open | No fix was tried. `a_workflow_ends_if_its_service_refuses_…` is expected to fail. |
| K77 | Each change of leader begins the five minutes before `resolve` again. So calls cannot be resolved while leaders move that often. `reconcile answers` fails when a lead moves. | Fixed | 1469 |
| K78 | In a program that can fail between an effect and its commit, any client's bad input keeps units held until an operator acts. `check` only warns. | Open | Only an operator can tell whether to commit or release (journal/naming-the-effects.md), and any step can pass its budget. `check` still only warns. |
| K79 | A recursive rule that joins a key with itself had not come to rest after 750 s. It has not been shown that it ends. | Fixed | 1723 |
| K80 | One round of a rule that is over its budget stalls that key's derived facts for good, and rules cannot be edited. A restart can cause a false stall. A long round blocks the node, and may cost it an election. | Open | Not attempted. |
| K81 | A step for one key that is never answered waits without a bound, with its holds, while its shard answers others late. So does one on a path that loses only long packets. | Open | No fix was tried. `a_seal_ends_on_a_path_…` is expected to fail. |
| K82 | A replica whose snapshot is always slower than the writes never catches up. | Fixed in part; rest Impossible | 1720: it catches up, and keeps up, if only its syncs are slow. A disk that stores less than its shard writes is [a limit](judging-known-issues.md#true-limits). |
| K83 | If all syncs of a shard take much over 3 s, it elects no leader. After failed elections, the next may begin 19 s later. | Fixed | 1429. The back-off of up to 19 s after several failed elections is deliberate and stays. |
| K84 | A replica whose clock has stopped cannot fetch a snapshot or catch up. If a peer is away too, it does not notice that its disk hangs. | Open | In part: 1721 lets it catch up. With a peer away too, it still waits. |
| K85 | All calls over HTTPS fail while one replica is away and the leader's clock is past the certificate's end. | Fixed in part | [A clock that was outvoted stays so](clocks.md#certificates-while-a-replica-is-away). Of two clocks that this process has not compared with a third, the later still counts. |
| K86 | A rejected checkout's cart stays frozen if its shard and its gateway go down together. Adds get 504 although all of the cart's replicas are up. | Impossible | The cart's replicas hold the very same bytes as after a seal that was paid for, and all who know otherwise are down; to take adds could lose them. `status` fails, since the deciding shard is down. |
| K87 | A workflow that merges several facts into a key that fills waits for a silent replica, and cannot be cancelled. | Open | To refuse several facts once a majority is wholly full passed its test. But it says `full` in `an_inherited_merge_is_not_called_full_…`, and leaves a key with room for fewer, so it was dropped. |
| K88 | An add waits if a key's replicas are cut from each other, and a workflow that has reserved the last place cannot reach them. | Open | No fix was tried. `an_add_ends_although_the_last_place_…` is expected to fail. |
| K89 | While a leader lacks a call's key, requests of that route get 504. Those that a new leader admits first take their holds and keep them. | Fixed in part; rest Impossible | 1427. A request whose way depends on a seal or read gets 504: only taking its holds shows whether it calls, and 503 would be untrue if another leader has the key. `status` reports `lacks_key`. |
| K90 | Some valid responses never resolve a call, so a charged checkout waits for an operator: a head of over 32 KiB or 1,024 headers, or no length with an empty body or a bare number. | Fixed in part; rest Impossible | 1214 for heads. With no length, an empty body or a bare number has the same bytes as a response that was cut (bug 245); `status` lists the call with that cause. |
| K91 | Checkouts that begin with a well-formed address of the wrong host keep that address. Correcting the setting does not free them. | Impossible | A wrong host cannot be told from a right one that failed, and may have charged; to send the call elsewhere could charge twice. The calls are listed as stuck with their cause, and `resolve` or `reconcile answers` frees them. |
| K92 | Data in `damaged` or `leftovers` that no anchor vouches for can leave a replica no room to catch up. Only an operator frees it. | No fault | It may be the only copy, so only an operator may delete it; `status` names it and the shard goes on. |
| K93 | `up` restarts no node that dies, and can drop a version that a long workflow needs. | No fault | By reading: `up` is documented to leave a dead node down, and reports it. It now carries every version that it last saw in flight, and `status` names any other, which `--keep` brings back. |
| K94 | One bad sector makes a node exit at every start. | No fault | A failed read may strike all replicas and pass, so it must not cost the data. The node exits loudly, its shard goes on, and the manual has the cure. |
| K95 | After a forced recovery, a request that is partly forgotten may never finish. If the founder dies in mid-recovery, groups that still worked stay stopped until the command is run again. | Open | Not tried. |
| K96 | A held shard can deadlock on a forgotten take or a reservation. The only ways out are `--open-takes-are-sold` and `--keys-stay-frozen`. A counter that clients keep adding to cannot be lowered. | Open in part | 1467 removes the fold. The two waivers remain the way out of the rest. |
| K97 | `status --ready` passes with a link that loses only long messages, or a stuck checkpoint with no backlog yet. | Fixed in part | The roll call now [pads its questions and answers](slowness-adds-no-traffic.md#paths-that-lose-only-long-packets). The rest needs a checkpoint on demand. |
| K98 | An export waits at some frozen keys, and gives up after 60 s. So one stuck payment or key in doubt can keep all orders from being exported. | Fixed in part | 1471. The frozen key itself is not exported, so FILE stays `.partial`. |
| K99 | A workflow at a threshold that never comes, with no deadline, is never freed. In `becalm run` it stays in memory. | No fault | A wait with no deadline is what its program asks for. It is kept on disk, listed, and can be cancelled. |
| K100 | With 672 nodes on eight cores, `init` gave up after two minutes. | No fault | By reading: `init` gives up when its `--wait` is over, says so, and is safe to run again. The limits on time assume machines that are not starved. |
| K101 | An accepted program may still overflow `rustc`'s stack, or take it very long. The fix was a larger constant. | Open | 1960, for the time. No overflow was reproduced. |
| K102 | A group whose Raft term reaches 2^27 never has a leader again. That takes an election a second for four years. | Open | It needs an election a second for four years. No fix was tried. |
| K103 | A split under load overloaded the cluster for 29 s. About a million attempts were refused, and 16,698 adds got no final answer. P117 says that clients see only a wait. The cause is a guess. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K104 | In a split or a merge, adds waited up to 3.1 s and checkouts 2.6 s. The limits are 1 s and 2 s. No merge has been timed since the last changes. The pause grows with suspended workflows, although the manual says that more data does not lengthen it. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K105 | A cell that has only fronts gives 503 for a second or two at every split or merge. | Open | No fix was tried. `some_front_of_a_shard_is_ready_…` is expected to fail. No front is ready from the decision until the heirs are, though a request that reaches one is still served. |
| K106 | Under `up`'s default, roles share nodes. Adds then no longer outlive checkout and stock, and share their memory and disk. P37, P50 and P63 are weakened. | Fixed in part | As K64. |
| K107 | The brief says that a write which cannot reach two replicas is refused. For the first 2 s it may get 504, and take effect later. | Impossible | The contract allows that 504, which says that the write may be stored. No gateway can know sooner that a silent replica is cut off. |
| K108 | A payment with no answer keeps its cart frozen and its units held with no bound. Adds then fail although a majority is up. After a replica's restart, views of that cart can wait too. | No fault | The contract keeps a cart while its charge is unsettled. To let go could charge for an order that is not made. |
| K109 | Carts stay frozen for over 10 s before the provider hears of them. It takes a burst of one window, and a provider that accepts connections slowly. Bug 760 counts as fixed. | Open | No fix was tried. `a_slower_service_hears_…` is expected to fail. |
| K110 | An add that loses the race for a cart's last place gets 504, and not 413, if a replica goes silent just then. | Impossible without reserving | The silent replica may have stored the add, so 413 could be untrue; 504 is true. Only a reservation before every add (two more syncs) would decide it. Not attempted. |
| K111 | Beside one starved replica, adds to large carts took 1.1 to 1.8 s, in three runs. The promise is 1 s. It was not traced. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K112 | A checkout got 504 in a rolling restart, where clients are promised only a delay. It was not traced. `courtesy-fronts` was late in both of the last whole checks. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K113 | In a rolling restart, a request over HTTP/1.1 can meet a connection that is closing. So can one that comes at the idle limit of five minutes. | Open | It is among the known issues, with an expected failure. |
| K114 | A pipelined request can be answered after its deadline. | Open | It is among the known issues, with an expected failure. |
| K115 | Among 648 nodes, a restarted replica was ready after 1.2 s. The promise is 1 s. Another layout gave 0.89 to 0.96 s, with nothing changed. | Fixed, or never so | `bench/many_nodes.py` finds 0.11 to 0.15 s among 621, once [slowness adds no traffic](slowness-adds-no-traffic.md#measured). The old figure was not reproduced. |
| K116 | Checkouts must resume 1.5 s after a leader is cut off. The margin was 0.1 to 0.3 s, and it was not timed on 0.4.0. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K117 | A starved machine's gateways still get requests, and set the p99. Two starved machines in one cell leave it no quick majority. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K118 | While over 100,000 calls wait for a service, each is retried less than once a minute. | Impossible | Any number of calls can wait and each attempt costs a place and time, so at any finite rate r more than 60 r calls cannot each be retried in a minute. Since 1422 that backlog delays only other calls; `status` lists them as stuck. |
| K119 | After an outage, 300,000 payments took over the allowed 70 s to drain, in three runs on busy machines. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K120 | Workflows that wait at over 2,000 keys can go on 30 s late or more. | Open | It is among the known issues, with an expected failure. |
| K121 | A hold of 20 s ended up to 30 s late under kills and pauses. A forced recovery can begin a deadline again. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K122 | With syncs of 0.62 s, a checkout takes 12 to 15 s, twice what was first measured. Nobody knows why. | Open | In the scripted cluster it ends within 10 s if each batch takes one sync, and not if it takes two, as when the anchor needs its own. That may be why. `so_it_does_if_each_batch_takes_two_syncs` is expected to fail. |
| K123 | On a link of 50 Mbit/s, only 125 of 1,200 large checkouts had an answer in 40 s. The rest kept their carts frozen. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K124 | A link that cannot carry 1.5 MiB in 0.7 s can still depose leaders. With values of 550 KB and a round trip of 30 ms, only 2 to 6 requests a second are served. | Open | No fix was tried. `a_leader_keeps_its_place_while_many_…` is expected to fail. It has short entries on a link of 2 Mbit/s. |
| K125 | `Retry-After` is not kept at a change of leader, or while over 16,384 calls are failing. | Open | No fix was tried. `a_new_leader_keeps_the_pause` is expected to fail. The pause would have to be stored. |
| K126 | After a merge of shards, data may stay for a whole further lifetime. Idle keys do not expire while requests wait for their node. | No fault | Expiry is promised never to be early. The manual has each cause of lateness. |
| K127 | A backup's cut stalls all answers for up to 1 s if a node fails just then. A healthy replica that is 50 ms late is left out of the backup, and one restore then took 117 s. | No fault | P128 allows that second, and a backup needs only a majority. |
| K128 | Backups and exports raise latency. An add's p99 went from 31 to 91 ms beside a backup, and missed its limit in one of three runs beside exports. | Left | It is a matter of speed. |
| K129 | Every release so far needs the whole cluster to stop. So does a change of a port, or of an address without agents. Every forced recovery stops workflows until an operator resumes, even if nothing was lost. | No fault | The manual says so. A rolling change of release would be a feature. |
| K130 | One cart can hold all of an item. Two or three checkouts a second with a declined card keep everyone else from buying it. | No fault | The contract sets no cap, and takes units before the charge; `contended` is a right answer. By reading. Keep it in limits.md. |
| K131 | Work is shared by key, and not by client. One client with many keys, or many kept-alive connections, displaces the others. | Open | Seen in K133's runs. Behind a balancer a gateway has nothing by which to tell clients apart. No fix tried, no test. |
| K132 | One client that keeps a gateway busy, and abandons 2,000 connections a second, has most newcomers refused. A balancer's check of `/healthz` is refused too, and the manual's sample uses that check. | Open | Reproduced: 5 of 301 newcomers served beside 100,000 abandoned connections a second; it ends with the flood. The balancer's half is fixed (1527). No fix tried, no expected-failure test. |
| K133 | A forged token costs a gateway's one thread a check of a signature for each key. Nothing limits that, and it was not measured with RSA or a curve. | Open | Partly fixed (1525): the thread no longer stalls (slowest 1.66 s to 0.92 s), but others still get 503, which is K131. |
| K134 | A body of 64 KiB can decode to 40 MB. Other clients' reads then took up to 2.7 s on a busy gateway. | Open | Measured again at a load of 65: others' adds took 220 ms, at most 327, all 200; the gateway peaked at 61 MB. To refuse the body would change the language. Expected failure: `a_body_of_empty_records_is_decoded_within_one_iteration_of_a_gateway` (data/tests/requests.rs). |
| K135 | A flood of connections to the peer port can crowd out a real peer's attempt to connect. | Open | Fixed for a flood from one address (1526); many addresses, or a full backlog, remain. It did not show on loopback. |
| K136 | A key that has had a burst stays slowed while its shard is overloaded. | Open | It is among the known issues, with an expected failure. |
| K137 | In a surge, workflows leave other requests half of their rate, or less. | Open | It is among the known issues, with an expected failure. |
| K138 | `seats` misses its targets in 9 of 66 overload seeds, and `reach` in one. None was traced. | Open | It is among the known issues, with an expected failure. |
| K139 | In a surge at a few keys, the busiest fall to a quarter of their rate. | Open | It is among the known issues, with an expected failure. |
| K140 | Workflows that only wait can fill a slow shard. | Open | It is among the known issues, with an expected failure. |
| K141 | A shard with rules is still slow 3 s after an outage. | Open | It is among the known issues, with an expected failure. |
| K142 | Latency is still over its target 3 s after a surge. | Open | It is among the known issues, with an expected failure. |
| K143 | A first wave of large checkouts slows the others to over a second. | Open | It is among the known issues, with an expected failure. |
| K144 | A client that begins many long answers keeps a slow reader from its own. | Open | No new attempt; its expected failure stays. |
| K145 | One slow service holds back requests that would call another. | Open | It is among the known issues, with an expected failure. |
| K146 | While long responses wait, their group admits no workflow, and other services' long responses wait too. One dead connection to a slow service can stop admission for 4 s. | Open | No fix was tried. `a_workflow_is_admitted_while_long_…` is expected to fail. |
| K147 | Nothing slows writers whose rules cannot keep up, so derived facts fall behind with no bound. One large key keeps other keys' rules waiting. | Open | No fix was tried. `a_backlog_has_a_bound_…` is expected to fail. |
| K148 | In `reach`, a list of over about 22,000 long ids gets 422. | Fixed | 1680 |
| K149 | In `reach`, a stranger who asks for many pages slows a node's reads for ever. In `poll`, a stranger can fill a poll for good. | Open | No fix was tried. `pages_that_a_stranger_asks_for_…` and `a_stranger_cannot_fill_a_poll_…` are expected to fail. |
| K150 | A state with no `limit` that clients can grow answers 422 for ever once it passes the budget. The compiler does not work out whether a route fits. | Open | Not attempted. Rejecting such replies rejects the manual's own programs, and refusing merges breaks keys that are only counted, which the reference promises. |
| K151 | When no hub works, a cluster that needs hubs is overloaded. | No fault | No answer depends on a hub. A cluster that needs them for its load is overloaded without them, as limits.md says. |
| K152 | With very slow disks, a leader with little `memory` refuses all checkouts for seconds. | Open | It is among the known issues, with an expected failure. |
| K153 | Workflows for a very slow shard fill a small `memory`, and others are refused. | Open | It is among the known issues, with an expected failure. |
| K154 | Outcomes of folds stay on disk for ever. A store had 856 MiB for 5 MB of values, and a node of 64 MiB took 267. | Fixed (disk); Open (memory, not measured) | 1428 |
| K155 | A store of over a thousand times `memory` outgrows its share for the index. | Open | It is among the known issues, with an expected failure. |
| K156 | Removal markers grow for ever, which the brief names as a failure. Each key, seal and answer leaves 22 to 25 bytes. The soak gained 23.5 bytes a request, of which 9.9 stay. The aim is 9. | Open | No fix was tried. `keys_that_have_expired_take_no_room` is expected to fail. |
| K157 | Memory grew by 11%, 13% and 3.9% in the second halves of three soaks. It should be level. The cause is unknown. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K158 | Nodes pass their `memory`. Leaders of 16 MiB took 67 and 74 MiB, and one node 113. Nodes of 512 MiB took 538 and 542. | Open | No fix was tried. `the_replicas_of_a_large_value_…` showed one cause, and passes since [2740](bugs/2740-a-backlog-keeps-its-entries-long.md). A log that hangs did not take a replica's unsynced batches past twice its budget. |
| K159 | A node needs about five copies of its largest key, and nothing bounds a key with no `limit`. One client can so exhaust all of a shard's replicas. | Open | Not attempted. Rejecting such replies rejects the manual's own programs, and refusing merges breaks keys that are only counted, which the reference promises. |
| K160 | These are outside the account of memory: the kernel's socket buffers, queues for links, subscriptions, the names of stalled keys, and two long answers. A client that reads nothing holds some MB for each connection. | Open | It is among the known issues. No fix was tried, and no test shows it. |
| K161 | These also grow for ever: the identities of restocks, the layout and each node's tables with every recut, barred requests, and reservations. About 30 markers of condemned keys were left after a soak. | Open | No fix was tried. The last three of `remains.rs` are expected to fail. None shows the reservations. |
| K162 | A role that has ever had an `erase` rewrites its whole store four to eight times in each `within`, for good. A literal `within` can never be raised as the store grows. | No fault | The rewriting is the stated price of `within`. A literal one that cannot be lengthened is [a limit](#the-limits-of-060). |
| K163 | Expired data frees its space by a merge of all tables only if the disk has room for a copy of the store. So a disk that is over half full may not get it back. | Open | lsm-tree 3.1 can merge only all tables or by its own strategy, so freeing needs room for a copy. |
| K164 | A cluster that had shrunk was refused when it was to grow again, for want of disk. | No fault | By reading: the refusal is documented, comes before any change, and estimates the margin below which the replicas would refuse writes. The estimate may be high; not measured |
| K165 | The aims for speed are missed. The rate is level with Redis's, and not twice. Twelve machines pass 800,000 a second in one run of three. Thirty miss 2,000,000. The brief's 600 nodes at full rate were run only on earlier commits. | Left | It is a matter of speed. |
| K166 | An add's median is about 2 ms slower than in 6791b508. The cause is said to be unknown, but the check for room was measured to cost just that. Expiry costs 4.1% with nothing due, in one run, where the aim is 2%. | Left | It is a matter of speed. |
| K167 | Plain `status` is healthy with a cut that no request has met. With slow disks it blames the network. After a pause it can report `clock_is_slow` falsely. | Open | No fix was tried. `an_idle_link_that_is_cut_…` is expected to fail. No test shows the rest. |
| K168 | `resolve` or `cancel` can fail although it has counted. An interrupted `cancel` does not name the workflows that went on. | Fixed | 1469 |
| K169 | `upgrade` does not check a setting that comes from a file or the environment. A bad one leaves the first machine down. | Open | `upgrade` cannot read another machine's files or environment; it stops at the first machine, and the rest serve. Node binaries now have `--check`, which a restart script could run, but nothing makes it |
| K170 | A backup of `up` with three gateways is restored onto three machines with one gateway. Under `up`, `scale` gives the wrong cause if a retired source is dead. | Fixed | 1567 |
| K171 | HAProxy misroutes a key with a negative `Int`, or with the byte 0 or 1. That costs only time. | No fault | Any gateway serves any key, so it costs one hop. |
| K172 | Conditional headers such as `If-Match` are ignored. Nothing warns that the clients' certificate is about to expire. | Left | Conditional requests, and warnings about certificates, are features. |
| K173 | Some documents are stale. journal/caveats.md calls 435 and 436 open, and says that there is no backup or expiry. verify/promises.md lists 437 as open under P15. No caveat of 0.3.0 or 0.4.0 has been judged. | Fixed | verify/promises.md links only open bugs. Entries of the journal stay as they were written. |
| K174 | After CI refused it, the test was given retries. Old: `cancel` and `resolve` succeed at once, and each front leads one group. New: it waits for that, and repeats a command if a term has risen. Why leads move is a guess, and no log was kept. | Fixed | The retries are out (1469). |
| K175 | It failed in one run of six. Old: `reconcile answers` succeeds in one pass. New: it is repeated whenever it says that a lead has moved, or `too_early`. The command's word is taken. | Fixed | The retries are out (1469). |
| K176 | After seed 85187 failed, each step of `reconcile` got more tries. Old: 1. New: 5. Only its author had checked that. | Fixed | The retries are out (1469). |
| K177 | Old: an export works while the cluster is held, and one pass of the steps is enough. New: the export follows `resume`, and the steps are repeated. The manual was changed to match. | Open in part | One pass of each step is enough again. The test still exports after `resume`, since a workflow in mid-step keeps its key frozen until then. |
| K200 | The oracle for edits takes the shortest lifetime and the first limit of any version, and skips retired states. A node that deletes data by an old, shorter lifetime passes. | Fixed in part | 1312. A `full` is still judged by the first limit, retired counters, ordered values and rules' targets are not judged, and the exchange of guards is not simulated. |
| K225 | The simulator has no moves and no exports, and never loses the map. The agents' Paxos is hand-written. The model of a merge has only one order of replicas. | Open | In part: the agreement and planning are simulated, with a MODEL of moves; the node simulator still has no moves |
| K244 | The checker's rules are not proved. Random programs do not explore the edge of what it accepts. | Fixed | interpret/tests/any_order; it fails with the holes of 1204 and 1302 put back |

## The independent check
A reader who wrote none of the verdicts checked each "Impossible" and "No fault", by reading alone.

The argument holds for K7, K11, K22, K28, K30, K31, K32, K33, K42, K43, K53, K54, K58, K62, K63, K65, K67 (on its author's measurements), K71, K89, K90, K91, K92, K94, K130, K164, c7, c13 and c23, and for `replaces=` in K59 and the lost writes in K60 and c22.

These have a fix left to try, so they are open. Most of the fixes cost speed or availability, which is no reason to leave a wrong answer. None has been built.

| Row | At stake | Why the argument fails | The fix that is left to try |
| --- | --- | --- | --- |
| K45 | A wrong answer | No node hears of the refund, but one does see the provider replay a saved success to what it takes for a first attempt. Quillmart's provider says so in `Idempotent-Replayed`. | In a shard that has been recovered, halt a workflow whose call was not in doubt, and whose response has the header that the program names for a replay. It stays impossible for a service with no such header. |
| K55, with no witness | A charge against an operator's word | The founder cannot be told from an intact one, but it need not be taken for intact. The guarantees promise this even if nothing is reconciled. | Count a founder as intact only if a node outside its shard, or the map, confirms that it was not replaced. Otherwise halt the inherited calls, as after a recovery from backups. |
| K61, c10 | Stale answers | A pause is not the only sign. Several hypervisors change a generation id when they resume an image, and nothing reads that. The rest is a choice of availability, the opposite of that in [1340](bugs/1340-reverted-disk-votes.md). | Become unconfirmed when that id changes, or after a long gap in the clock. It stays impossible only with no id and a clock that went back too. |
| K6, where one shard goes back and others do not | A loss | The cluster is then in no state that it ever had: a deciding group may have seals that the cart's replicas lack. [Bug 21](bugs/21-whole-shard-rolled-back-unseen.md) itself calls only the other two cases undetectable. | When all of a shard's replicas have booted, [audit its keys](audit-of-keys.md), and hold it if it lacks a seal. Have `backup` fail if a position is behind that of the last backup. That narrows it; an add that no other shard saw stays unseen. |
| K59, c20, for `--moved` | A loss | Something can check it. The row admits that no receipt was built. | A command retires the stopped original, and writes a receipt with its last position. `--moved` needs that receipt, so no older backup passes, and the original cannot start. Its author's answer: a receipt is copied with the disk, so a backup from after the retirement passes, as in [1348](bugs/1348-snapshot-brings-back-the-word-of-a-move.md); and a volume whose machine has died can get none. It would only narrow a false word, and was not built. |
| K60, for a recovery under 0.1.0 | A second charge | Format 18 lacks whether anyone reconciled, but its groups have `forced_in`. [The hold](the-hold.md) declined to use that only because a shard that was recovered long ago would be held. | Hold such a shard at its first start after format 18, until one `resume`. |
| K162 | Erased bytes that stay | A setting helps only those who chose one at first. No edit may lengthen a literal `within`, so a store that outgrows it misses its time for good. | Let an edit lengthen it, with the consent that already raises a setting. |
| K86 | Adds that wait | The bytes are the same only because a workflow goes on after one round of fences. | Have a majority confirm the fence before any effect. A majority that has no confirmation may then agree to refuse it, and reopen the key. It costs each seal a round trip and a sync. |
| K110 | A true 504, in place of 413 | The row names the fix, and [bug 37](bugs/37-full-key-gets-504.md) declines it for its speed. That is a trade. | Reserve a place before each add under a `limit`. |
| K118 | Late retries | It assumes that any number of calls may wait. The contract lets a checkout be refused, and [bug 41](bugs/41-calls-retried-too-late.md) declines that. It too is a trade. | Give 503 to new workflows that would call a service, while more calls wait for that service than can be retried in a minute. |

## A second independent check
The rows whose argument fails here are open.

The same reader checked each "Impossible" and "No fault" that is new or changed since 6d93ae45.

| Row | Does it hold? | Why, and the fix that is left to try |
| --- | --- | --- |
| K46 | **No** | That `lower` is given only a total is a choice. A counter has a receipt for each increment, so the repeat of one that was taken away gets 200 and adds nothing. Have the count name the increments that it includes, and keep the others. For a counter that is not held, the manual has the operator add the rest, which can oversell. Say `changed` there if its units are not `seen`. |
| K54, for a deposed leader's answer | **No** | The true answer is lost, but there is a third choice beside keeping and dropping. Answer `lost` for a workflow whose answer the survivor does not know to be committed, as 1381 does for a seal. It costs some true answers. The forgotten duty stays impossible. |
| c16 | **No** | No default can give a certificate, but one can refuse clear text. Nodes' links and backups already do. Refuse a gateway off loopback with no certificate, unless the cluster file consents. |
| K23 | **Not for the proxy** | Its clients get the metrics, and they cannot read `cluster.secrets`. Ask every client for the token. It holds for `trust_network`. |
| c25 | **Only for identities** | Neither 1302 nor 1310 is about a stored value that is outside its range, so that has no verdict. 1310 reports a dropped fact, which is still missing. |
| K39, c5 | Yes, with no witness outside the cluster | The two runs are alike to the old nodes. But 1461 itself names the way out, and a place of backups could be that witness where nodes can read it. That would cost availability, and was not tried. The late charge of c5 is K11, and not 1461. |
| c28 | Yes | A log may have a service's response, but no node knows whether that means paid, or whether goods have left. |
| K93 | Yes | A workflow whose version is missing waits and is reported. Nothing is lost. |
| K108 | **Only for adds and units** | The argument says nothing of the views that wait after a replica's restart. |
| K171 | **Not as "No fault"** | No answer is wrong, but the routing is. It belongs with the matters of speed that are left. |
| K107 | Yes, as "Impossible" | A cut can come after a write has left its gateway, which then cannot know whether it was stored. |
| K60, for going back; c9; c26 | Yes | |
| K99, K126, K127, K129, K151 | Yes | None loses data or gives a wrong answer. Only their rows were read, and not the pages that those cite. |

## A third independent check
Another independent reader checked each "Impossible" and "No fault" that is new or changed since 175a6a4e, and [the contradictions](contradictions.md) as they were at 5b476912. Nothing was run.

| Row | Does it hold? | Why, and the fix that is left to try |
| --- | --- | --- |
| c18 | **Not as "Impossible"** | It holds for one folder, but the case is that the volumes survive. Give each replica a share of the seed, so that one folder tells nothing and a majority gives it back. The row also says nothing of the map, which c18 names too. |
| K100 | Yes | `init` gives up after `--wait`, and may be run again. [The guarantees](../docs/guarantees.md) promise no time on starved machines. That the want of CPU was the only cause was not measured. |
| K60, for going back | Yes | Its argument is unchanged. |
| The rest of [1802](bugs/1802-restore-forgets-a-later-edit.md) | **Only for today's retry** | The two cases are alike because a retry uses the same binaries, which is a choice. Have each attempt stamp its binaries, and the backup note the stamp. Ask only if they differ. That costs a retry a restart of every node. One needless waiver is at stake, and no answer. |
| "The stronger promise stands in each" | **No** | The text gave way in b10, in b13 for a wrong clock, in b15 for the minute, and in b19 after a boot. Each row admits it. A weaker promise is no fix. |
| b26 | **In part** | Bug 436 is open again, for a relay that adds no header. It is under P145. |
| b2 | Yes | K107's row still said "No fault", and now agrees. |
| b11, b14, b16, b18, b21 to b24 | Yes | The pages and the code say what the rows do. The contract's "every request gets 410" still has its exception three lines below. |
| b1, b3 to b9, b12, b17, b20, b25 | Yes | They agree with the rows and the known issues that they cite. Their code was not read. |

## The limits of 0.6.0
A wrong answer is a limit only if no system could do better, and the product says so loudly. An independent reading checked each argument against the code, at 0134213f. Nothing was run.

| Bug | Does it hold? | Why, and the fix that is left to try |
| --- | --- | --- |
| [1461](bugs/1461-old-cluster-charges-beside-its-restore.md), on machines | Yes, with no witness outside the cluster | The old nodes have the same inputs after a power cut. `resume` needs a statement, and `status` fails if one of them answers. `reconcile list` prints that option in its command, so a script makes the statement unread. |
| [321](bugs/321-repeat-after-a-refund.md) | Yes | The operator must leave a payment out of the bars, and refund it against a warning. The argument claims too much: on a first attempt, a service's word that it has replayed an answer is unambiguous, and to halt there would be safe. But no service need give that word, so the case would only narrow. |
| [1302](bugs/1302-runtime-error-hides-a-race.md) | Yes | Numbers and memory are finite. The request gets 422, and the tests now assert that. |
| [1211](bugs/1211-expired-answer-says-that-a-paid-request-stopped-short.md), 1301 | Yes | Only its author can choose a text's mend. `status` fails until then. |
| [1382](bugs/1382-erased-bytes-outstay-their-time.md), a literal `within` | Yes | A longer one would remove no byte sooner, and would only silence the report. |
| [1600](bugs/1600-recovery-reopens-an-expired-key.md) | Yes | What is left needs the deciding group to be lost too, or an expiry of format 25. No remaining disk knows of it, and the shard is held. |
| [1001](bugs/1001-optional-field-after-an-enum.md), a field that reads as the payload's | Yes | Two values have the same bytes. No key can be named, though the type could be. |
| 1001, rules, and requests that merge what they read | The argument does, **but it is not loud** | They still drop the field, and a repeat cannot be told from a new request. On machines nothing says so until somebody runs `old-tags`. Have `status` fail, as it does for 1211. [**Done.**](old-data.md#status-and-old-tags) |
| 1001, a rule's value in a `Max` | **No** | That a rule does not read its target is a choice. Requests and workflows now read it first, and a rule could. It is still open, though `status` now fails. [**Done.**](bugs/1001-optional-field-after-an-enum.md#rules-read-their-targets) |
| [1902](bugs/1902-old-recovery-is-not-held.md) | The argument does, **but it is not loud** | Both notices are lines at the level `info` in a replica's log, and one is given only once. Have `status` fail until the operator holds the shard, or says that it was reconciled. **Done.** |
| [433](bugs/433-new-disk-forgets-a-bare-secrets-address.md), in a new cluster | Yes | A wrong pair looks like a right one. The notice is at the level `info`, and should be a warning. **Done.** |
| 433, in a recovered shard of which nothing is left | **No** | It is not like a new one: its founding says that it was forced, and it is held. `resume` could refuse a bare key that the shard has taken on trust. **Done.** |
| [1240](bugs/1240-stored-merge-told-expired.md), for a workflow | **No** | It takes one stopped clock and a partition, and its `expired` is silent. Before that outcome, wait for a commit, which brings a peer's clock, and time the merge again. **Done.** |

One limit was added after that reading: [a rollback of 0.4.0 or earlier that the next build omits](bugs/2030-new-release-forgets-a-rollback.md#the-limit).

## Where the rules of 0.6.0 leave a gap
The same reading attacked the new rules on paper. None of these schedules was run.

| Bug | The schedule | The fix that is left to try |
| --- | --- | --- |
| [2003](bugs/2003-errored-workflow-goes-on.md) | A workflow stops for an operator under 0.5.0, and is refunded. An edit that raises the budget is built by hand with 0.6.0, and started before any leader has replayed that workflow. The newest program takes it over, and it goes on. | `build --keep` refuses such an edit without the operator's word, as it does for old tags. [**Done.**](old-data.md) |
| [1380](bugs/1380-erased-key-comes-back.md) | A key is erased under 0.4.0. Under `up` or by hand, an edit adds a state to the `erase`, and that state serves the key. `status` fails, but passes again once no carried version spares the state. | `up` notes old erasures beside its other doubts, and refuses. `build` needs the operator's word. [**Done.**](old-data.md) |
| K54 | A deposed leader has an answer that the next leader overwrote. One peer is then lost, and the other is put back from a snapshot. Two logs are a majority, so the forced recovery keeps that answer. | Drop that exemption, since a log with no anchor may be old. A shard that has lost only its anchors then loses its last answers too. **Done.** |
| [1904](bugs/1904-barred-transfer-keeps-its-credit.md) | `reconcile counters --only-listed` is given at the first run. It leaves the receipt, although no run has compared the counters that are not held. | Accept it only after a whole comparison under the same founding. [**Done.**](bugs/1904-barred-transfer-keeps-its-credit.md#fix) |

Testers then found two more on real processes: [2030](bugs/2030-new-release-forgets-a-rollback.md) and [2040](bugs/2040-running-transfer-loses-its-credit.md). Each file says what is left.
