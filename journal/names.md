# Old names and new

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
