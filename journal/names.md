# Old names and new

The first table translates old words, and [the second](#words-of-the-code) defines today's.

The project once had about 115 words of its own, which no reader could search for. They were replaced by the field's words, and the few that
remain are in [the glossary](../docs/glossary.md). The journal's entries were left as they were written, so this table translates them.
Lower-case and compound forms follow the same way, and ★ marks what users see.

| Area | Old → new |
| --- | --- |
| Plain words | mend → fix, dear → expensive, for good → permanently, in reach → reachable, under way → in flight, call on → contact, sound → healthy, carried → sustained, a program's fault → runtime error |
| Layout | `crates/NAME` → `crates/compiler/NAME`, `crates/runtime/NAME` or `crates/tools/NAME`; `audit`, `models`, `fuzz` → the same in `verify/`; `fuzz/mutants` → `verify/mutants`; `docs/operations.md` → `docs/operations/` |
| Folders of `node` | `disk` → `storage`, `group` → `consensus`, `life` → `incarnation`, `client` → `caller`, `replica` → `crdt`, `leader/workflows` → `leader/scheduler` |
| Files | `witness` → `last_seen`, `probe` → `sim_hooks`, `member` → `storage_node`, `lanes` → `bulkheads`, `ask` → `leader_exchange`, `jobs` → `rpcs`, `vet` → `validate`, `cell` → `stored_value`, `forward` → `rules`, `decider` → `counters`, `rounds` → `read_index`, `shelf` → `suspended` (its test: `suspension`), `ledger` → `obligations`, `script` → `body` |
| Command ★ | `becalm settle`, `POST /settle` → `resolve` |
| Metrics, status ★ | `settled` → `quiescent`, `awaits_data` → `data_missing`, `parked` → `awaiting_version`, `parked_workflows` → `workflows_awaiting_version`, `shelved` → `suspended`, `faulted` → `errored`, `*_under_way` → `*_in_flight`, `markers` → `dedup_records`, `jobs` → `rpcs_in_flight`, `write_backs` → `read_repairs`, `unforwarded_keys` → `rule_backlog`, `bytes_gathered` → `buffered_bytes` |
| Messages ★ | outside call, service → external; `explain`: marker, floor → deduplication record, watermark |
| Operations | `Deliver`, `Delivery` → `Increment`, `Peek` → `LeaderRead`, `Again` → `Poll`, `Cut` → `SealedValue`, `Outcome::Fault`, `Next::Fault` → `RuntimeError`, a seal's `note` → `payload`, a call's `settles` → `resolves`, `PARTING` → `CLEANUP_STEP` |
| Identity and recovery | `refound` → `force-recover`, vouch → count towards a majority, `life` (the number) → `incarnation`, `Life` (the struct) → `Lifecycle`, `Standing` → `StartupState`, `Beat` → `Heartbeat`, `boot` → `boot_id`, `Witness` → `RollbackDetector`, `Sighting` → `LastSeen`, `Member` → `StorageNode`, `place_of` → `shard_and_index` |
| Calling | `Client` → `Caller`, `Job` → `Rpc`, `Tag` → `CorrelationId`, `Ask` → `LeaderRequest`, `Question` → `LeaderExchange`, `relay` → `coordinator`, `pass_on` → `forward`, `WriteBack` → `ReadRepair`, `hear_*` → `handle_*`, `Tell` → `Reply` |
| Lattices | `Cell` → `StoredValue`, `absorb` → `merge`, `prints` → `fingerprints`, `Forwarder` → `RuleEvaluator`, `Announce` → `SealDecision`, `Thaw` → `Unfreeze`, repair's `Debts` → `PeerBacklog` |
| Raft | `Hard` → `RaftHardState`, `Base` → `SnapshotMeta`, `Piece` → `Chunk`, `invitation` → `snapshot_offer`, `Rounds` → `ReadIndex` |
| Counters | `Decider` → `Counters`, `Ticket` → `OperationId`, `Marker` → `DedupRecord`, `Markers` → `DedupTable`, `Floor` → `Watermark` |
| Workflows | `Workflows` → `Scheduler`, `Script` → `Body`, `Note` → `JournalEntry`, `Ledger` → `Obligations`, `Debt` → `PendingSettlement`, `owed` → `unsent`, `unpaid` → `unacknowledged`, `Plan` → `AfterCommit`, `Shelf` → `SuspendedSet`, `sweep` → `retry_scan`, `recall` → `replay`, `Parked` → `Blocked`, `Resting` → `BetweenPolls`, `callers` → `waiters`, `Moment` → `ClockReadings`, `retime` → `restart_timer` |
| Limits | `lane` → `bulkhead`, `weight` → `memory_estimate`, `gathered` → `buffered_bytes`, `room` → `capacity`, `crowded`, `swamped`, `pressed` → `*backpressure`, `patience` → `resend_delay`, `grace` → `resend_not_before`, `LATELY` → `LIVENESS_WINDOW` |
| `slot` | `replica_index`; a mask: `replica_mask`; of a fact: `path` (`data`: `FactPath`, `FactReader`); of the shelf: `index` |
| `round`, `mark` | A seal's round → `token`, a resend → `attempt` (`round` is now only ReadIndex's); `mark()` → `covered()`, `Change::Mark` → `Dedup` |
| One name, two types | `Part`, `Reply` stay for the public types; the caller's → `SubRequest`, `Responder`. `Progress` → `LogProgress`, `SubRequestStatus`; `Wait` → `TaskWait`, `WaitHistory`; `Place` → `Permit`, `Insertion`; `Shared` → `SchedulerState` |
| Planted bugs | Twelve follow the other words: `PeekUnconfirmed` → `LeaderReadUnconfirmed`, and so on |
| Metrics of the server ★ | `peer_packets_detoured` → `peer_packets_direct_fallback`, `disk_waits_for_room` → `disk_waits_for_space` |
| `becalm.toml` ★ | `[[companion]]` → `[[stub_service]]` (`Companion` → `StubService`, `launch/src/companion.rs` → `stub.rs`) |
| Messages of the tools ★ | mend → fix; a disk's room → space; a shard's room → capacity; parcel → envelope; a call is not settled → not resolved |
| Files of `server` | `place` → `setup`, `pace` → `batch_interval`, `cores` → `affinity`, `headroom` → `prefault`, `disk/crashes/life` → `run`; in `peers`: `allowance` → `token_bucket`, `brake` → `send_backoff`, `parcel` → `envelope`, `roster` → `directory`, `watch` → `failure_detector` |
| The server's loop | `Place` → `NodeSetup`, `Charter` → `ClusterIdentity` (still stored and sent as `charter`), `Pace` → `BatchInterval`, `turn` → `iteration`, `Seat` → `CpuAffinity`, `Headroom` → `Prefaulter`, `THRIFTY_BELOW` → `LOW_MEMORY_BELOW`, `note(event)`, `hear` → `handle_event` |
| Transport | `Roster` → `PeerDirectory`, `Tie` → `PeerKind`, `Mate` → `SameShard`, `Trunk` → `HubLink`, `Far` → `ViaHub`, `Parcel` → `Envelope`, `detour` → `fall_back_to_direct`, `Watch` → `FailureDetector`, `Sound` → `Healthy`, `patience` → `probe_interval`, `Allowance` → `TokenBucket`, `Brake` → `SendBackoff`, `Pacing` → `WriteLimit`, `slot` → `link_id` |
| HTTP | `slot` → `connection_id`, `hoarder` → `candidate_for_memory`, `idler` → `idle_candidate`, `surplus` → `over_limit`, `Manner` → `ResponseMode`, `GRACE` → `IDLE_AFTER`, `YOUNG` → `IN_FLIGHT_FOR`, `young` → `in_flight`, `STANDING` → `OVERLOAD_AFTER`, `PATIENCE` → `OVERLOAD_TIMEOUT`, `awaits_leave` → `expects_continue` |
| Disk | `News` → `DiskEvent`, `nudge` → `wake`, `disown` → `quarantine`, `Shared` → `DiskState` (in `calls`: `CallsState`), the anchor's `slot` → `copy`, `with_room` → `retry_while_full`, `watch_space` → `monitor_space` |
| Crash tests | `Life` → `Run`, `Moment` → `CrashPoint`, `Plan` → `Scenario`, `settle` → `quiesce`, `sound` → `healthy` |
| Tools | `PATIENCE` → `TIMEOUT`, `GRACE` → `STOP_TIMEOUT`, `Group::watch` → `supervise`, `cli/src/run/outside.rs` → `external.rs`, `Outside::settle` → `External::resolve` |
| Simulator: phases | `Storm` → `FaultPhase`, `Climate` → `FaultProfile`, encore → liveness phase, sequel → targeted scenario (`scenario/targeted.rs`), `Plot` → `Builder`, `meddle` → `cancel_and_fill_disks`, `Settled` → `Quiescent` |
| Simulator: world | `Happening` → `Event`, `glance` → `poll_after`, `LULL` → `QUIET_PERIOD`, `PATIENCE` → `LIVENESS_TIMEOUT`, `strike` → `inject` (`world/inject.rs`), `Subject` → `ProgramUnderTest` (`under_test.rs`), `stranded` → `isolated`, `Strand` → `IsolateOnePerShard`, straggler → delayed packet, `excuse` → `is_exempt`, `Mending` → `Recovery`, a suspended machine → `Hibernated`, a machine's `Snapshot` → `VmImage`, parked clients → deferred |
| Simulator: oracle | `strays` → `unexpected_steps`, `Rebuff` → `Rejection`, `census.rs` → `coverage.rs`, `Cell` → `StateKey`, `Slots` → `FactMap`, `slot` → `path`, `Cut` → `SealedValue` |
| Simulator: promises ★ | no call is stranded → abandoned; takes never exceed deliveries → increments; a cut → a sealed value |
| Compiler | `Trend` → `Monotonicity`, `Novelty` → `Finiteness`, `Mishap` → `Anomaly`, `OutsideCall` → `ExternalCall`, `Cell` → `StoredValue`, `Ticket` → `OnceKey`, `generate`'s `Decider` → `OncePlace`, `UnderWay` → `InFlight`, `Delivery` → `Increment`, `Snapshot` → `RacyRead` |
| Diagnostics and `explain` ★ | come to rest → reach a fixpoint, delivery → increment, snapshot → racy read, the diagram's class `outside` → `external` |
| Audit ★ | `doctor.py`, lies → `seeded_violations.py`, `--no-doctor` → `--no-seeded-violations`, the fault `storm` → `random_faults`, the rule `stranded` → `abandoned` |
| Benchmarks ★ | `siege.py` → `attack_benchmark.py`, `strike` → `send_attack`, `patience` → `timeout` |
| Model of the seal | `Coordinator` → `Leader`, `cut` → `sealed_value`, round → token, `Announce` → `SealDecision`, `WriteBack` → `ReadRepair`, `vouches` → `acknowledges`, `WATCHED` → `TRACKED`; the names of its cases follow |

## A newcomer's trial
A reader who had seen only ARCHITECTURE.md and the glossary looked for three things, and then explained 20 of the 4,265 comments, drawn at
random, from each one's text and path before reading its code.

- **The three questions.** Each took one search, because all 52 `Type::item` names in ARCHITECTURE.md exist. The page misled on the seal:
  `Workflow::seal` only journals the fence, a frozen replica does not keep an add waiting, and `Phase` was not mentioned. On the payment it left
  out half of the reason: one id starts one workflow, and the provider must honour the key.
- **The comments.** 12 were understood, 6 were guessed rightly but could not be known from their words, and 2 were partly misread. Those 8 were
  rewritten. Most named no subject. The sample is small, but suggests that many others are as unclear.
- **Undefined words:** found, phase, sealed value, stored value, caller, host, table, leaf, manifest, note, racy read and a *young* call.
- **What the renaming had broken, unseen.** `verify/fuzz` is outside the workspace, and `.ci/run` does not build it. Its `log` target no longer
  compiled, and `packets` still sent `deliver`, which its program had come to treat as a workflow, so it fuzzed no increment.
- **Still in the old words:** `Fault` for a runtime error, in the compiler and `data`; and `patience`, in the load generator and the audit.

## Words of the code
The code and its comments use these beside those of [the glossary](../docs/glossary.md), or in a more exact sense. Unlike the rest of the journal, this table is kept up to date.

| Word | Meaning |
| --- | --- |
| anchor | A small file, kept outside a replica's data folder, with its incarnation and the position that its log has reached. Data that falls short of its anchor is known to be old. A copy of an anchor counts as blank. |
| anti-entropy | Replicas compare hashes in the background, and send each other the stored values that differ. |
| audit of keys, verdict | A replica [*audits*](../docs/operations/expiry.md#the-audit-of-keys) its keys against the erasures and seals that their deciding groups remember. It keeps each of those as a *verdict*. |
| backpressure | A replica tells gateways that it has no room, and they hold back new writes for it, and then refuse them. |
| backup, cut, place | A copy of [the whole cluster](../docs/operations/backups.md); one position in each replica's log, which together are a state that a power cut could have left; the folder or bucket that has a cluster's backups. |
| batch, row, hand over | A *batch* is one message with many reads, checks and merges for a replica, or with their answers. Each is a *row*. A gateway keeps a row in a small form, and *hands it over* to a full quorum if anything unusual happens. |
| boot id | Identifies one unbroken run of a replica's process. |
| caller | The part of a node that sends requests to a key's replicas, or to a group's leader, and gathers the replies. Every gateway and replica has one. |
| check for room | The question to a majority of a key's replicas that comes before every merge under a `limit`, and stores nothing. Usually their counts answer it. |
| clause | One small fact about a program on which its stored data depends. [An edit](../docs/edits.md) may only add to them. |
| cold | Of a key: neither a replica nor its system has it cached, so a request for it waits for the disk. |
| compiled ends | The two functions that parse and answer [a request of one read or one merge](../docs/plan.md#the-passes), in place of its flow. |
| coordinator | A replica that gathers a quorum for another node, so that the other need talk to only one replica of the shard. |
| credit, window | The unit in which work is counted; and the credits that a shard or a leader lets one caller have in use. See [overload](../docs/operations/overload.md). |
| debt | What a key has cost a caller lately. The more it is, the further back that key's requests queue. |
| deduplication record | The remembered result of a take or a fold for some keys, which makes a repeat harmless. It is kept under the *operation id*: the tier and the partition of the workflow, and a number. |
| delta | The facts of a key that are new since its rules last ran. Running a rule on those alone is *semi-naive evaluation*. |
| epoch | The 3 or 6 ms in which a busy leader admits workflows once, and proposes one Raft entry. |
| erasure, purge | A request [*erases*](../docs/language.md#erase) a key to make it gone at once. A node's periodic *purge* takes what has been deleted out of its files. |
| fact | The smallest piece of a lattice's value, such as one element of a set. Every lattice is compiled to one map CRDT, and a fact is an entry of that map. |
| fence | The first phase of a seal: a message that freezes a key at a replica, and fetches its facts. |
| fencing token | A number that rises with each attempt to seal, so that a replica can ignore an earlier attempt's messages. |
| fingerprint | The hash by which data of formats 18 and 19 knows its program. In anti-entropy, it is a short hash of one stored value. |
| fitness | How good a leader a replica would make: unable, low on space, slow or fit. A leader gives way to a fitter peer, and among slow disks to one that is far quicker. |
| flow | All the steps of one kind of request. It is compiled to one `async fn`. |
| forced write, supplier | A write that ignores a key's `limit`, because some replicas, its *suppliers*, have its facts already. It is refused once one of them has lost its data. |
| frozen | Of a key at a replica: fenced, with the seal not yet decided. It takes no new fact, so a merge of one waits. It still answers reads, unless it is mute. |
| generation | A number that tells one placement of a node from another. It changes when the node moves, or its machine is replaced. |
| group | One of a shard's Raft groups, of which there are up to eight. Each owns a range of the shard's keys and has a leader of its own, and all share each node's log. |
| guard | What a cluster remembers of one of the *terms* that its nodes have served: a lifetime, a time to erase in, or a route's signed token. Another kind lists the versions that have served. A node whose own term promises less has a *shortfall*, and keeps to the guard. |
| heartbeat | A replica's periodic message to its *peers*, the other replicas of its shard. |
| host | What runs a `Node` and carries out its effects: the server or the simulator. |
| hub | A node that only batches and forwards packets between cells, in a large cluster. The other nodes are *leaves*. |
| image, heir | A replica's data as of one position of its log, [taken while it runs](images.md); a new node whose store is written from some partitions of images. |
| incarnation | A replica's identity between two losses of its data. A vote from an earlier incarnation counts for nothing. |
| joint read, testimony | A read of a lattice and a leader's read of the same key, [in one message](joint-reads.md) through a follower; what that follower says of its facts, its term and the leader's log. |
| journal | A workflow's own log: its event, each effect before it happens, and each outcome. (The folder `journal/` is the project's record of decisions.) |
| leader read, ReadIndex | A linearizable read at a group's leader; the round of messages by which that first confirms that it still leads, unless a follower has passed the read on. |
| mute | Of a frozen key at a replica: it may have taken a fact since the fence, so all merges and reads wait there until it is open or sealed. |
| note | The value that a committed seal leaves on its key, such as the order. The runtime calls its bytes the seal's *payload*. |
| obligations | What a workflow holds and must still send. They follow from its journal alone. |
| oracle | The part of the simulator that judges a run, by replaying its events in the reference interpreter. |
| orphan | A frozen key that no workflow holds, because a leader sent a fence and lost its place before the intent was committed. Its replicas report it, and the next leader *thaws* it. |
| overlap | By how much the sum of a majority's counts exceeded their union when a key was last read. Later checks for room subtract it. |
| overtaken | Of a merge: its facts may have been sent, and then it finds its key gone. See [a merge whose key goes](../docs/language.md#a-merge-whose-key-goes). |
| owner | A number in a data folder's identity that ties its log, its store and its anchor to one node. It is stored once. |
| pass | One rewrite of the plan, which removes a wait or repeated work, and keeps the meaning. `--no-optimise` turns passes off. |
| phase | Whether a key is open, frozen or sealed at a replica. It only rises: each fencing token has a frozen phase and then an open one, and sealed is above them all. |
| piece, lane | A message of over 512 KiB travels in *pieces*, which shorter ones can pass. Between two nodes it waits its turn in one of four *lanes*, by its kind. |
| pin | The digest of the account that a workflow began under. Its calls are sent only with [a key of that account](../docs/operations/secrets.md), and are otherwise *withheld*. |
| plan | What the compiler lowers a program to: [each role's operations, commits, messages and waits](../docs/plan.md). |
| planted bug | A deliberate mistake in the runtime, which a test switches on to show that the simulator catches it. |
| probation | The moments after a replica starts, in which it asks every witness whether it has been rolled back, and does not serve. |
| unsent | Of a call: [no attempt at it can have reached its service](unsent-calls.md). |
| proviso | The `unless` or the `when in doubt` of a service's answer, which [decides whether a response counts](../docs/language.md#answers-in-doubt). |
| quiescent | Of a node: it has no work in flight. |
| Raft | The consensus protocol that orders a group's workflows, bounded counters and ordered values. Lattices do not go through it. |
| rank | A request's priority in a standing queue for credits. Ranks are dealt out evenly, and each holds for all of its request's steps. |
| read repair | A read that finds replicas differing writes their union to a majority before it answers. |
| recut, source, tail | A [split or a merge of shards](recuts.md); a shard that it *retires* for good, in favour of heirs; what such a shard had not checkpointed by then. |
| relay | The follower through which a node sends its requests to a leader that it cannot reach. |
| reminder | The entry in one of a group's *calendars*, its indexes by time, that says when to look at a suspended workflow again. A *look* replays the workflow, and makes one attempt. |
| reservation, promote | A place under a key's `limit` that a workflow takes before it sends a fact. A replica at which that is in the way of another merge *promotes* it to the fact. So does its workflow, if that is kept waiting at another key, and so does every replica after a forced recovery of another shard. A reservation that has to wait is *deferred*, so that the merge's other keys need not. |
| round | One way through a rule's steps, with one item for each `each`. It derives at most one fact. |
| runtime error | An overflow, a division by zero or an exceeded budget. It ends the event with 422, unless the event has a lasting effect. Its type in `interpret` and `data` is `Fault`. |
| sealed value | The facts that a seal reads: the union of what a majority of the key's replicas had when they froze it. |
| session | What a client's connection keeps in a gateway's memory while it does nothing, if it uses TLS or HTTP/2. |
| silent | Said of a shard that rules write to, when it has answered nothing for some seconds. Keys then *owe* it what follows from them. |
| slice | As many rounds of a rule as a node runs and saves at once. |
| spilled | Said of a key that is frozen, or whose rules have yet to run, when only a mark in the store says so. |
| stalled | Said of a rule on a key, when one of its rounds there is over the budget. |
| stand-in, handing | An incarnation that has taken an earlier one's place; its giving each peer whatever that lacks, before it serves. |
| stored value | What a replica keeps under one key of a lattice: its phase, its facts and, once it is sealed, its note. |
| subscription | What a suspended workflow leaves in the memory of its key's replicas, so that they wake it when the key changes. |
| sweep | A pass of a replica's rules over all of its keys, after a shard that they write to may have lost data. |
| table | The runtime's name for one `state` of the program. |
| version | The code of a workflow in one build. A workflow is run only by the version that admitted it. |
| vetting | The comparison with its peers by which a volume that is mounted again gives up the facts under a `limit` that only it has. |
| vouch | Of a replica whose key is full: to say that a peer is known to be as full, so that `full` need not wait for that peer. |
| watermark | The point below which all the operation ids of a run of partitions are finished with. The groups that received them drop their deduplication records below it, and ignore late duplicates. |
| witness | Any node that may remember how far a replica had got: a peer, a gateway, or a replica of another shard. The same nodes measure its *lag*, [how long it keeps them waiting](../docs/operations/sizing.md#slow-machines). |
