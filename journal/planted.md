# Bugs that no test was written for

**The problem.** The bugs in `node/src/probe.rs` are caught because the tests were strengthened until they were, so they say
little about the next bug. In an earlier trial with eight fresh ones, `cargo test` caught one. The [crash tests](crash-tests.md)
and the simulator's [sequels](sequels.md) came of that, and this trial asks whether they cover more than those seven.

**The method.** Someone who had written none of the code read the documents and the source of `node` and `server`, but no
test, and nothing of the simulator or this journal. They wrote down ten slips of one line, each in another mechanism and each
with its harm, and left out the earlier trial's bugs and the lines with a planted one. The list was then fixed, and each bug was
planted alone on commit 486583e. A catch is a test that passes without the bug, and fails for a reason that the bug explains. A
miss passed every test that links the changed crate, the partition tests included.

**The score was 8 of 10**: four of five in each crate, before any test was added.

| In `node` | Harm | Caught by |
| --- | --- | --- |
| `Replica::absorb`: a frozen key takes no facts from catching up | A cut lacks an acknowledged add | The simulator, in one of Quillmart's 20,000 seeds (3991), and in no other program |
| `Cache::splice` does not mark its item as changed | No checkpoint has a fact that was merged into a large value | The simulator, in ten programs; Quillmart's seed 3 |
| `may_be_cancelled` forgets `has_called` | A card is charged, and the answer is `cancelled` | **Missed** |
| `Group::pump` sends raft's votes and acknowledgements before the sync | A power cut loses a committed entry | The simulator, in eight programs; Quillmart's seed 33 |
| `Decider::settle` leaves a settled hold in the store | A repeated commit takes the units twice | The simulator, in two programs; Quillmart's seed 857 |

| In `server` | Harm | Caught by |
| --- | --- | --- |
| `Server::respond` finds the connection by its slot alone | A client gets another's cart, or another's 200 | **Missed** |
| The handshake's proof does not sign the side | Without TLS, a stranger has two nodes answer for it to each other | `a_proof_is_good_for_one_connection_only` |
| An admin port's first challenge is empty | An overheard command works again after a restart | `a_signature_is_good_for_one_command_to_one_node` |
| `Log::append` does not sync a segment before it rolls | A power cut loses acknowledged batches | Three of the crash tests |
| `--restored` does not reach the disk | A restored machine vouches for what it has lost | `a_node_that_is_told_it_was_restored_forgets_its_anchor` |

**What was added**, for the two misses and for two catches that were lucky. Each test below fails with its bug, and passes without.

- Every test that tried to cancel after a call did so while the call was pending, and a pending effect prevents cancelling
  by itself. `a_workflow_that_has_called_is_not_cancelled_wherever_it_waits_afterwards` tries it once the call is over: between
  reads, in a read, on the shelf, under a new leader, and parked.
- No test gave a connection's slot to a new client while the node still had the old one's request. That takes a pipeline that is
  cut for its memory, since nothing else closes a connection that awaits its answer.
  `a_response_reaches_only_the_client_that_asked` does it.
- The empty challenge was caught by luck: the test happens to use the empty text as its wrong challenge, and would not notice
  another constant. `no_two_starts_begin_with_one_challenge` states the property.
- The frozen key's bug hung on one seed, which any change to the simulator's draws could lose.
  `a_replica_that_is_fenced_while_it_catches_up_still_gets_back_what_it_had_acknowledged` scripts it.

**What this does not show.** Ten is a small sample: a true rate anywhere from a half to nine in ten fits it. The scripted
tests of `node` caught none of its five, so they are no substitute for the simulator. And the simulator never cancels a
workflow, so only scripted and real-process tests cover that.

## A later count: eight of sixteen
Of sixteen bugs planted blind at 950eb7d, `cargo test` caught eight. What it lacked was scenarios, and not seeds: the simulator
edited only expressions after a `once`, and its witnesses were always replicas. Each test below fails with its bug, and passes without.

| Bug | Test |
| --- | --- |
| Undoing a failed change to the store does not wait for other writers | `undoing_a_change_spares_the_table_that_another_is_writing` |
| A call that times out is never reported | `a_call_that_is_never_answered_is_reported_at_its_time_limit` |
| A replica believes only its peers about its own rollback | `what_a_gateway_remembers_keeps_a_workflow_from_sealing_without_it` |
| A fold is asked for under the leader's version | `a_fold_is_applied_by_the_version_that_admitted_its_workflow` |
| A workflow is shelved while its commit is under way | `a_workflow_whose_commit_has_not_been_heard_stays_off_the_shelf` |
| A confirmation of an earlier term counts | `a_round_of_an_earlier_term_confirms_no_read` |
| The clock misses a suspension | `time_follows_the_wall_clock_forwards_and_never_back` |
| The anchor's copy of the log overflows its slot | `the_anchor_is_found_after_a_commit_that_only_just_fits_its_slot_or_does_not` |
