# Mutation testing

**The problem.** Of eight one-line bugs planted by hand as a trial, `cargo test` caught one. The simulator's own planted
bugs could not have shown this, since they were chosen by those who wrote its checks. We wanted a figure that nobody chose.

**The result at fbb993e: the tests caught 117 of 160 random mutants, or 73%** (66% to 79%, with 95% confidence). That is 105
of 138 in `node`, and 12 of 22 in the server's disk code. Of the 43 others we judge 5 to be harmless.

## Method
[`fuzz/mutants/run`](../fuzz/README.md#mutation-testing) shuffles all that `cargo mutants --list` gives for `crates/node` and
`crates/server/src/disk` (2,782 mutants, with version 27.1.0 and seed 1), and takes the first 160 that compile. Here it
passed over 15.

| Option | Verdict |
| --- | --- |
| `cargo mutants` itself | Not tried. Each mutant would rebuild the workspace, and then the runtime again for release, since the tests on real processes compile their own. |
| Mutant schemata, switching at the mutated expression | Not tried. It needs a parser, and `a && b && c` changes its shape when one `&&` becomes `\|\|`. |
| **Mutant schemata, switching between copies of the function's body** | Chosen. It builds once, and each copy is exactly the mutant's text. An environment variable picks one, and real nodes inherit it. The run took about 45 minutes, on about 12 cores of a busy machine. |

One run with no mutant on records how long each test takes and which mutated functions it enters. Each mutant then meets
the tests that reach it, cheapest first. A test has caught it only if it **fails with it, passes without it, and fails with
it again**; running for 30 s more than five times its usual time counts as failing. Twice a test failed only once, and was
not counted. Both times a cluster did not start, probably because two copies of the test chose the same addresses.

What the figure leaves out:
- Tests in comments are not run, nor are the model and the audit.
- Two tests read the sources and so fail on the rewritten copy: the limit on a file's length, and the digest of the stored
  format. The digest would have noticed the change to `shard_of` below, though only as a change of text.
- A few mutants cannot be put behind a switch, such as a constant that another constant uses. The tool lists them and draws
  another. In a trial with 900 there were 3, and in this sample there were none.

## Which tests caught them
| The cheapest test that caught it | Mutants |
| --- | --- |
| The scripted protocol tests | 83 |
| Unit tests of the disk code | 12 |
| Other tests of `node` | 6 |
| The simulator | 16 |
| The tests on real processes | 0 |

Nine were caught by a test that never ended, and nine by an arithmetic overflow, which a release build would not notice.

**The protocols hide their own bugs.** Resends, anti-entropy and going around a relay mend a wrong first try, so a check of
answers alone passes with relays that never relay. The tests that closed these gaps count packets and resends instead.

**Wrong guesses.** We expected the tests on real processes to catch some of what the quick tests missed. They took most of
the time, and caught none of 44. We also limited each test to 16 GiB of address space, and one then failed with no mutant
on: given one flipped bit in a table, the store's library asks for 20 GiB as it opens. The limit is now 32 GiB.

## The survivors
Lines are those of fbb993e. The judgements are from reading the code.

### Gaps that now have a test
Each test is in `crates/node/tests/protocols`, and was seen to catch its mutants.

| Where, in `node/src` | The mutant | Caught in |
| --- | --- | --- |
| `client/mod.rs:106` | A relay ignores every request | `routes.rs` |
| `client/peers.rs:150`, two | No relay is ever used; one that has failed is used again | `routes.rs` |
| `client/peers.rs:138` | A question is repeated to all, though the leader is answering | `routes.rs` |
| `client/mod.rs:197` | Resends are not counted | `routes.rs` |
| `client/quorum.rs:250`, two, and `:253` | A fact that one replica took is not pushed past the others' limit, or only at the next resend | `quorums.rs` |
| `client/quorum.rs:234` | Write-backs are not counted | `quorums.rs` |
| `disk/mod.rs:213`, `member.rs:86` | A node whose checkpoint is behind never says that it is overloaded | `backpressure.rs` |
| `disk/mod.rs:209` | Such a node takes writes until its memory is full | `backpressure.rs` |
| `disk/cache.rs:97` | A slow store is read on the node's own thread | `backpressure.rs` |
| `disk/mod.rs:155` | Batches of the log are not counted | `backpressure.rs` |
| `gateway.rs:217` | A gateway is ready as soon as it has reached one shard | `gateway.rs` |
| `gateway.rs:246` | Every answer but 504 is counted as unknown | `gateway.rs` |

### Other gaps
Those in bold can lose data or give a wrong answer.

| Where | The mutant | A test that would catch it |
| --- | --- | --- |
| **`group/log.rs:90`** | A restarted member forgets whom it voted for | Restart a voter between two candidates' requests in one term, and expect a refusal |
| **`group/transfer.rs:92`** | A transfer takes a second base, or another transfer's | Deliver a repeated request for the base in mid-transfer, after more writes, and compare the members' states |
| **`life.rs:133`** | Probation ends at the first peer's beat, not the last's | Roll a node back, let only the peer that knows less be heard, and expect no answer from the node |
| **`leader/step/plan.rs:106`** | A new leader can say `full` of a merge that the old one has sent | Hold back a workflow's merge, change leaders, fill the key, and deliver it |
| `leader/journal.rs:37` | A workflow that found its key sealed is parked when it is replayed | Change leaders after such a step, and expect the answer |
| `leader/step/holds.rs:121` | An answer does not wait for its units to be settled | Delay the settlement, and expect the answer only after it, or after the grace |
| `leader/workflows.rs:172` | A leader never says that it has too many workflows | With a small `max_workflows` and stuck calls, expect 503 |
| `leader/proposer.rs:89` | Stored values do not count towards an entry's size | A burst of large ordered values, with a bound on the longest packet |
| `leader/peeks.rs:48` | A waiting read asks the peers again at every turn | Count the questions while the peers are silent |
| `group/message.rs:72` | A vote's `commit_term` is lost, so a change of members can stall an election | Encode and decode every field of a raft message |
| `group/vet.rs:77`, `:83` | A damaged base or member id is accepted | Damage each field in turn, and expect a refusal |
| `api/layout.rs:36` | Every key goes to the first shard | Place some thousands of keys, and count them by shard |
| **`server`: `disk/blocks.rs:48`** | Syncing the log is trusted to sync an anchor on another device | Lose unsynced writes, with the two on different devices |
| **`disk/log.rs:220`** | A shortage of files or memory, while the log is read, is taken for the log's end | Fail that read with `EMFILE`, and expect an error and an intact log |
| **`disk/folder.rs:89`** (no test reaches it) | After a failed read, the data is not set aside | Fail a read under a running node, and look at its next start |
| `disk/store.rs:131`, `:135` | No checkpoint is ever written | Real processes that checkpoint, restart and read from the store |
| `disk/store.rs:190` | The space of dead tables is freed all at once | Compact, and see which files the reaper is given |
| `disk/throttle.rs:41`, `:68` | Compaction is not paced, or miscounts its bytes | Make the pause a pure function of bytes and rate, and test that |
| `disk/fetch.rs:48` | One slow read makes the store count as slow | Feed `Slowness` made-up durations |

### Harmless
| Where | Why |
| --- | --- |
| `client/quorum.rs:247` | The arm is a planted bug, which no service has, and it is still a bug that the simulator catches. |
| `group/transfer.rs:47` | With an equal term it assigns the same leader again, since a term has one leader. |
| `group/transfer.rs:81` | No member asks for the bucket after the last, and the receiver would refuse the empty piece. |
| `group/log.rs:45` | After a snapshot raft's own hard state sets the term. At founding the first election is then for term 1, not 2, and no other member has had that term. |
| `server`: `disk/log.rs:153` | The file is extended one write sooner, when a write ends exactly at its end. |
