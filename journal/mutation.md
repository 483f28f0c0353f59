# Mutation testing

**The problem.** Of eight one-line bugs planted by hand as a trial, `cargo test` caught one. The simulator's own planted
bugs could not have shown this, since they were chosen by those who wrote its checks. We wanted a figure that nobody chose.

## Results
Each sample is 160 random mutants of `crates/node` and `crates/disk/src`.

| Sample | Caught by the tests as they were | After tests aimed at that sample | Left, and judged harmless |
| --- | --- | --- | --- |
| 1. Before the fixes, at fbb993e | **117, or 73%** (66% to 79%) | not measured | |
| 2. After the fixes, at a7ca06c | **125, or 78%** (71% to 84%) | **150, or 94%** | 10 |
| 3. With the tests for sample 2 | **133, or 83%** (77% to 88%) | 151, or 94% | 9 |

**Only the second column predicts what happens to the next bug**, and it is short of the 90% that we aimed for. The ranges are
for 95% confidence, and they overlap. The third column adds the survivors that a test was then seen to catch; the whole sample
was not run again. About 6% of mutants are harmless, so 94% is also the most that could be reached.

The second column is a lower bound for samples 2 and 3, since the whole suite for every survivor would have taken hours:
- Sample 2 met every test that takes under 5 s, the simulator's (but for the one that repeats a seed), the crash tests,
  `faults::disks`, and the 12 cheapest of the others on real processes. It did not meet the other fault tests or `becalm fuzz`.
- Sample 3 met only the tests of `node`, the quicker tests of the disk code, and the simulator on the small examples. The
  quick tests alone caught 121 of sample 2, and 132 of sample 3.

## Method
[`fuzz/mutants/run`](../verify/mutants/README.md) shuffles all that `cargo mutants --list` gives (2,782 mutants at
first and 3,360 later, with version 27.1.0), and takes the first 160 that compile. Each sample's number is its seed.

| Option | Verdict |
| --- | --- |
| `cargo mutants` itself | Not tried. Each mutant would rebuild the workspace, and then the runtime again for release, since the tests on real processes compile their own. |
| Mutant schemata, switching at the mutated expression | Not tried. It needs a parser, and `a && b && c` changes its shape when one `&&` becomes `\|\|`. |
| **Mutant schemata, switching between copies of the function's body** | Chosen. It builds once, and each copy is exactly the mutant's text. An environment variable picks one, and real nodes inherit it. |

One run with no mutant on records how long each test takes and which mutated functions it enters. Each mutant then meets
the tests that reach it, cheapest first. A test has caught it only if it **fails with it, passes without it, and fails with
it again**; running for 30 s more than five times its usual time counts as failing. The machine was very busy, so the 21
such catches in samples 2 and 3 were run again with 120 s. Each test took under a second without its mutant, and with it
failed or still did not end.

What the figures leave out:
- Tests in comments are not run, nor are the model and the audit.
- Tests that read the sources, such as the digest of the stored format, fail on the rewritten copy. For sample 2 the
  interpreter's conformance test was left out too, since on the busy machine it missed its limit of 2 s with no mutant on.
- A few mutants cannot be put behind a switch, such as a constant that another constant uses. The tool draws another.

| The cheapest test that caught it | Sample 1 | Sample 2 |
| --- | --- | --- |
| The scripted protocol tests | 83 | 94 |
| Tests of the disk code | 12 | 15 |
| Other tests of `node` | 6 | 6 |
| The simulator | 16 | 10 |
| The tests on real processes | 0 | 0 |

## What we learnt
**The protocols hide their own bugs.** Resends, anti-entropy and going around a relay mend a wrong first try, so a check of
answers alone passes with relays that never relay. Most survivors changed a cost or a bound and no answer. The tests that
closed these gaps count packets, resends and checkpoints, in simulated time.

**Real bugs came to light.**
- Given one flipped bit in a table, the store's library asked for up to 80 GiB as it opened, which ends a small node at every
  start. We saw it only because the runner limits each test's address space. `disk/contents.rs` now looks first.
- A snapshot whose base had a later term than its sender stopped the follower. Random damage had never struck that byte;
  a test that damages each byte in turn, written for a survivor, did so at once.

**A harmless mutant is also a new schedule.** A mutant of `group/log.rs:101` changes only how many entries share a message,
yet with it the simulator found a fact that nobody had sent, at seed 18,770 of Quillmart. That was a third real bug, so it is
not counted as a catch. A relay that was rolled back with its memory used a job's id a second time. It took a late reply
about one key for a reply about another, and wrote those facts back.

**Wrong guesses.** We expected the tests on real processes to catch some of what the quick tests missed. They took most of
the time, and caught none. And a first test of the throttle seemed to catch a mutant that only made it take 32 s, which
`cargo test` would have waited for.

## The survivors
Lines are those of a7ca06c. Each test was seen to catch its mutants, and is in `crates/node/tests/protocols` unless it is
said to be elsewhere. Those in bold could lose data, give a wrong answer or stop a node.

### Sample 2: caught now
| Where, in `node/src` | The mutant | Caught in |
| --- | --- | --- |
| **`life.rs:148`** | A node gives up its volume on the word of a peer that has lost its own | `volumes.rs` |
| **`group/mod.rs:127`** | A member stands for election on a snapshot that is not durable | `elections.rs` |
| **`group/vet.rs:77`, `:115`** | A base with no term, or a damaged ordered value, is accepted | `damage.rs` |
| **`leader/workflow/waiting.rs:90`** | A workflow can be cancelled in the middle of an effect | `shelf.rs` |
| `leader/workflow/waiting.rs:49` | One whose read waits for a dead shard stays in memory | `shelf.rs` |
| `group/stored.rs:50` | Workflows are listed under the wrong key and identity | `shelf.rs` |
| `leader/mod.rs:186`, two | A leader says that it is settled while a read waits | `elections.rs` |
| `client/quorum.rs:261` | A replica that missed a release is not thawed | `quorums.rs` |
| `client/quorum.rs:14`, `client/mod.rs:177` | A read is hedged too soon; useless replies put off a resend | `routes.rs` |
| `disk/mod.rs:153` | One sync hides a long queue of unsynced batches | `syncs.rs` |
| `disk/mod.rs:167`, `:170` | The index may take all of the cache; checkpoints come far too often | `costs.rs` |
| `disk/cache.rs:162` | A scan of the store ignores its budget | `costs.rs` |
| `disk/cache.rs:57` | A checkpoint says that it is empty | the host in `cluster.rs` |
| `group/log.rs:101`, `group/mod.rs:68` | Entries are sent one by one; each commit is broadcast | `costs.rs` |
| `replica/repair.rs:78`, `:239` | Digests are offered without a pause; repair goes a few keys at a time | `costs.rs` |
| `group/transfer.rs:95` | A snapshot catches up with writes far too slowly | `snapshots.rs` |
| `server`: `disk/throttle.rs:41`, two | Writing is not paced, or crawls | that file |
| `server`: `disk/fetch.rs:48` | Two slow reads make a store slow | that file |

### Sample 3: caught now
| Where, in `node/src` | The mutant | Caught in |
| --- | --- | --- |
| **`replica/catch_up.rs:40`**, three | While it catches up, a replica takes a fact that it had refused, or takes none | `late.rs` |
| **`client/work.rs:53`** | A read of no counters gives the wrong kind of list | `main.rs` |
| **`group/transfer.rs:168`** | A malformed piece is accepted | `damage.rs` |
| **`server`: `disk/blocks.rs:53`** | An anchor on another device is left unsynced | a crash test that the sample had not met |
| `clocks.rs:82` | A replica that was away thinks a call as old as its absence | `clocks.rs` |
| `replica/mod.rs:115` | A fence of a round that is over is answered | `late.rs` |
| `leader/rounds.rs:109`, `leader/workflows/paging.rs:42`, `:55` | Waiting reads or journals are unbounded, or never give back their room | `backpressure.rs` |
| `client/peers.rs:9`, `outbox.rs:89` | Every write pings; every message has a packet of its own | `costs.rs` |
| `group/mod.rs:70`, `replica/repair.rs:78` | Too many entries are in flight; a long list of buckets is offered slowly | `costs.rs` |
| `node.rs:116` | A caller waits for a resend, though it was told who leads | `routes.rs` |
| `leader/decider.rs:174`, `group/mod.rs:277` | No key is ever hot; the simulator is given no digest to compare | `status.rs` |

### Harmless
These judgements are from reading the code.

| Sample | Where | Why |
| --- | --- | --- |
| 2, 3 | `leader/decider.rs:60` (once in each), `leader/rounds.rs:52`, `leader/proposer.rs:127` | The change is within a planted bug, which no service has. |
| 2 | `leader/workflow/call.rs:142` | The two numbers share no bits, so `^` is the same as `\|`. |
| 2 | `clocks.rs:70` | A leader has had a peer's vote, and the packet with that vote carried the peer's clock. |
| 2 | `group/transfer.rs:118` | It also sends writes to the next bucket, whose keys are then fetched whole. |
| 2 | `group/mod.rs:58` | Every election timeout is one tick shorter. They still differ, and raft allows them. |
| 2 | `leader/workflows/paging.rs:80` | A workflow is looked at a microsecond later. |
| 2 | `replica/mod.rs:132` | It swaps the names of two counts that only the simulator keeps. |
| 2 | `replica/repair.rs:247` | A scan that ends early has nearly always spent the budget too. If not, cells still carry their own keys, and each bucket is offered again. |
| 2 | `disk/cache.rs:240` | The cache's hash tables are slower, and give the same answers. Only a benchmark would see it. |
| 3 | `member.rs:149` | It only prefetches memory. Only a benchmark would see it. |
| 3 | `gateway.rs:207` | The table of requests is shrunk at a different size. |
| 3 | `client/peers.rs:173`, `:174` | With three replicas it is the same. With five, a read may ask four. |
| 3 | `client/jobs.rs:50` | A job with no parts is over in the turn in which it begins, so its id is not needed to tell it from another. |
| 3 | `leader/proposer.rs:99` | A leader with a proposal under way has an unapplied entry, so its group is not settled either. |
| 3 | `replica/forward.rs:128` | A backlog is too long at 200,000 keys, and not at 200,001. |

### The worst of sample 1
| The mutant | Caught in |
| --- | --- |
| A restarted member forgets its vote | `elections.rs`, and an assertion in `Log::set_hard` |
| Probation ends at the first peer's beat | `rollback.rs` |
| A new leader says `full` of a merge that the old one has sent | `elections.rs` |
| A transfer takes a piece of another | `late.rs` |
| An anchor on another device is left unsynced | `disk/src/crashes` |

### Gaps that we know of
Two more draws were run against the tests of `node` alone, to find tests worth writing: 400 mutants at random, of which 319 were
caught, and 198 from the functions where earlier ones had survived. They led to the tests of hung logs, of a checkpoint that is
handed over before its sync, of hedged reads and of the last member. Not every survivor of theirs was followed up. These are still open:
- `group/vet.rs:23`, `:25` and `Counter::is_sound`: an append with no term, an answer for an entry that does not exist, and
  a counter that holds more than it has are refused, and no scripted test sends one.
- `group/transfer.rs:140`: a piece that answers the right request, from a leader that has applied less than the follower.
- `wire/raft.rs:111`: a vote's `commit_term` can be lost, which could stall an election during a change of members.
- No scripted test has five replicas, or a `watch` rule.
