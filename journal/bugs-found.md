# Bugs found

## Found by the simulator

All are fixed. A seed repeats a run only at the commit where it was found, since any change to a message moves the rest.

| Showed in | What went wrong | Cause | Fix |
| --- | --- | --- | --- |
| 1 Quillmart seed in 80 | A seal said `busy` on a key that was sealed long before: a lasting "contended" instead of 409. | Two workflows sealed at once. The second was refused for the first's *lock*, though the first was about to hear `sealed`. | A seal is `busy` only while another has the cut. While that one fences or settles, it waits. (fed5e52) |
| 1 in 2,000 | A fact that was answered `full` appeared. | A late copy reached a replica that was catching up from an old disk, and so had room. | Such a replica takes no new fact for a key with a limit. (fed5e52) |
| 1 in 3,000 | A shard never had a working leader again. | A follower kept a snapshot's base from the old leader. The new one had applied less, so its pieces were all too old; and it needed that follower to apply more. | The transfer starts again. (fed5e52) |
| 1 in 20,000 | A read lacked a line that an earlier cut had, and that the provider had been asked to charge for. | During a release, a writer thawed a frozen replica by telling it the new phase, without the cut. | The open replica passes the whole key on. (3ab2900) |
| 1 oddments seed in 60 | The count of a bounded counter differed from the reference's. | **The reference** stopped adding deliveries at the largest `Int`, even after takes. | The reference loses none. (d1cd2fe) |
| 1 in 230 | Deliveries were refused for ever. | Workflows waiting at thresholds filled the leader's limit, and "overloaded" turned everything away. | Only new workflows are refused for that. (d1cd2fe) |
| 1 in 3,000 | A disk that went back with its anchor was not noticed, though peers had seen it further on. | Peers remembered a node's last two starts. A late duplicate from an earlier start pushed out the one that mattered. | They keep the furthest. (d1cd2fe) |
| 1 Quillmart seed in 100,000 | A fact that was answered `full` appeared. | One replica stored it, showed it to a read, and lost its disk. All three then said `full`, and the read wrote it back. | A merge during which a life may have ended passes the limit instead. (8b3e4b8) |
| 1 in 3,000 | The same, **caused by that fix** together with relays, which landed beside it. | A repeated request made two relays of one merge. One said `full` while the other passed the limit. | Only the merge's owner decides, and not a leader that inherited it. (79783d0) |
| 1 in 150,000 | A node voted with an old disk, and raft-rs panicked. | With no anchor to go by, a new life got a lower number than the last. A copy from the last life was then restored, and compared as later than the anchor. | An anchor vouches only for its own life. (94f7cba) |

Still true, and by design: a new fact for a full key gets 504 while any one of its replicas is away.

## Found by the independent check
It found no wrong answer. These broke the contract's time limits or its promise 6.

| What went wrong | Cause | Fix |
| --- | --- | --- |
| With four shards, writes got 504 and not 503 up to 2.7 s after their majority was gone. | A gateway took a relay's outcome as proof of a majority. But one sealed replica answers alone. | That reply is passed on as what it is. (33d4ea4) |
| Item reads got 503 while two stock replicas were in reach. | Neither was the leader, and only the leader answers. | Followers pass the question on. (33d4ea4) |
| On small nodes, adds were refused as overload while checkout's leader was out of reach. | Waiting checkouts filled the gateway's one limit. | Each role has its own. (a271473) The first fix let a role have only half the limit; the simulator failed, and it was pushed before its output was read. |

## Found by reading, or by real processes
| What could go wrong | Fix |
| --- | --- |
| A node killed between its log and its anchor could acknowledge a retry that the anchor did not cover. | It logs a batch before it vouches. (580955e) |
| A key over 64 KiB, which a program may let clients choose, would have stopped every checkpoint. | Long keys are folded. (faf6a8b) |
| **A lost write:** `by id` and `by { id }` on one counter had the same bytes, so one of two deliveries vanished. | Identities carry their type. (7f12c23) |
| A permission error on the data folder counted as damage, and the node started empty. | It refuses to start. |
| Many reads of a large key, or a hung disk, grew the outbox without bound. | It has a limit for each destination. |
| A burst of large cuts made one entry too big for any packet, and the leader stuck. | Entries are closed at 4 MiB. |
| **Wrong answers:** with every replica's data gone but the anchors kept (a volume not mounted), the shard served as if new. | It refuses to serve. (42413c4) |
| An operator's word on a call, just after an election, could be acted on before it was logged. | Only a call that has begun can be settled. (42413c4) |
| That fix added a field to a stored record and left the format's number alone, so an upgrade in place misread every log. | The number is raised (1196f59). `crates/server/tests/format.rs` now fails on such a slip. |
| **A double charge:** a call begun on a clock that was hours fast was retried for those hours too long, after a change of leader or a restart. | It is [timed on every replica's clock](clocks.md), and none goes back. |
| Two lost disks or anchors in one shard stopped its group for good. | An operator can [refound](coming-back.md#when-two-are-lost) it. |
| A key or a snapshot's base over 64 MiB fitted no packet, so a replaced replica never caught up. | A packet may be as long as its frame can say, 4 GiB. On real processes with an 80 MB key, an empty replica was still catching up after 25 s before, and took 0.3 s after; with an 80 MB base, 0.9 s. Such a key is still slow, and took 1.4 GiB of memory. |

## Found by reading the compiler, and by running the tools
| What could go wrong | Fix |
| --- | --- |
| **A client could steer an outside call.** A parameter went into a service's address as it was, so `../x` sent the call and its token to another path, and a space made a call that could never be sent. | Texts in the path and query are percent-encoded. |
| A service that answers 204 could never settle a call, since an empty body is not JSON. | It counts as `{}`. |
| **A shard that could not start:** after an edit of an `answer`'s condition, which keeps the fingerprint, a logged response that no longer fitted panicked each leader in turn. | That one workflow waits for the old program, as after other such edits. |
| A setting's range was checked by `run` and `up`, but not by a node reading a cluster file. | Each setting carries its own check. |
| A key made from a global fold, such as the next ticket number, was rejected as a constant. | A fold's result depends on the event. |
| An `Ordered` state whose initial value is a fault, such as `1 / 0`, passed `check` and then panicked `becalm run`. | It is an error. |
| `becalm sim` panicked on a text setting with a rule and no default, and blamed a program whose only answer turns on a text with a space. | It makes such values. `corners.calm` has both. |
| `becalm lsp` exited with an error when Neovim asked for hints between `shutdown` and `exit`. | It answers until `exit`. |
| The TextMate grammar ended an expression in a text at the first `}`, and both grammars took a match arm's `first` for a step. | Mended. |
| `audit/run` could hang at its end: pool workers inherited a handler for SIGTERM. A loop of pools hung at the third. Resetting the handler in each worker still hung, at the 1,174th. | It is reset before the fork. |

Six programs written to be awkward (values of no bytes, roles called `Std` and `Core`, a workflow of 240 steps, types 30
deep, no roles, no requests) then passed 200 seeds each.

## Found by a review of the first version
It had passed 100,000 seeds and an audit of 104 million attempts. Nearly every one of these escaped for the same reason: the
tests had many schedules of the faults that we had thought of, and none of the others.

| What went wrong | Why it escaped | Now |
| --- | --- | --- |
| **A double charge** after a setting was changed by a rolling restart. A begun step was not in the journal, so a replay could go another way unnoticed. | No test changed a setting or the code while a workflow was under way. | [Journals](journals.md), [settings](settings.md) |
| **Stale reads** from a rolled-back machine: replaying its log used up its probation. | Starting took no time in the simulator. | [Coming back](coming-back.md) |
| **A double charge** by a leader whose clock had stood still, and **stranded payments** under one that had jumped. | Clocks only ever jumped ahead, the provider never forgot a key, and a call that was given up early was settled by hand and never judged. | [Clocks](clocks.md) |
| One start without its volumes stopped a shard for good. | Only one disk of a shard ever failed, and none was ever put back. | [Coming back](coming-back.md) |
| A full disk was taken for damage. | Tests injected errors by number, and the store's library drops the number. | [Disk trouble](disk-trouble.md) |
| A replaced member never caught up if a snapshot outlasted the log. | Snapshots were short, and catching up was judged only after the load had ended. | [Coming back](coming-back.md) |
| **Answers that the single program could not give,** from steps on several keys. | The oracle's rules had been written from the runtime, and the interpreter's own world was never compared with a cluster. | [Several keys](several-keys.md) |
| Accepted rules that never came to rest. | The generator wrote only cycles that were safe. | [Coming to rest](coming-to-rest.md) |
| Five accepted programs that broke a stated guarantee. | The checker's tests were written from its rules, and not from its guarantees. | [Unmarked](unmarked.md) |
| A lower bound passed for a final answer. | It was allowed by design. | [`so far`](so-far.md) |
| `run` and `up` differed on odd JSON; a checked program failed in rustc; `check` took 115 s; a role of two words could not be deployed. | Tests sent well-formed JSON, asked only whether a limit fires, and had small programs with one-word roles. | |
| One request could exhaust each leader in turn, or store a large answer for ever. | Nothing looked at what a request costs. | [The budget](budget.md) |
| Stuck or waiting workflows filled a shard. | No provider answered 200 without charging. And we knew of the limit, and had called it "by design". | [The shelf](suspended-workflows.md) |
| A web page could settle a payment, and a local user could speak as a peer. | The only strangers in the tests were misconfigured nodes. | [Authentication](authentication.md) |
| In a shortage of buffers the honest client was cut. | The test's honest request came in one packet, and needed no buffer. | [Hogs](hogs.md) |
| Secrets in emitted files and command lines. | Only the nodes' own command lines were searched. | [Authentication](authentication.md) |
| Seven of eight planted bugs passed the tests. | The tests on real processes never checkpointed, `kill -9` keeps the page cache, and three schedules were too rare. | [Crash tests](crash-tests.md), [sequels](sequels.md) |

## Found while mending those
| What went wrong | Found by | Why not before |
| --- | --- | --- |
| After a declined checkout had been answered, its units could still be counted as held. | The oracle, once it judged counts by the reference | It had allowed what the runtime did. |
| `out_of_stock` could name items that were never short together. | Checking the contract against steps on several keys | `run` made the step atomic. |
| With two volumes missing, lattices went on from the third replica, which could lack a write. | A scripted relative of the unmounted start | Only one disk ever failed. |
| A workflow that had answered was replayed under edited code, and could ask for more. | The simulator's edits | There were none. |
| A read error at start deleted the log's tail or erased the anchor. Bytes cached after a failed sync were believed. Folders left unsynced by a killed process stayed so. | The crash tests | No test failed a read or a sync, or followed a kill with a power cut. |
| Emitted code skipped the later keys of a `close`'s path, and so missed a fault. | Comparing what the two forms spend | Answers alone rarely differed. |
| A shelved workflow's call was never retried; late beats deposed a sound leader; a waking leader's call looked old. | The simulator | All three were in the new code. |
| **A double charge** by a suspended leader whose own sync ended after it woke. A machine resumed with its memory was missed if it wrote first. Clients that asked again stopped the shelf's sweep. | Seeds beyond those of `cargo test` | Each needed one seed in 5,000 to 100,000. |
| **A double charge** with one slow clock: a leader took its packets to itself for a peer's, and noted a call's start too late. | Two seeds of 100,000 | It was new, and needs a leader that calls on its own shard. |
| A node resumed with its memory used a number again, and stored one key's facts under another. | A harmless mutant, which changed a seed's schedule | It takes a late reply and a resumed caller. The manual forbids such a resume. |
| A malformed snapshot could panic a follower. | A test written for a surviving mutant | Damaged packets had never been snapshots. |

## Found by an independent attack
| What went wrong | Why it escaped | Now |
| --- | --- | --- |
| One request that read 6,000 keys deposed each leader in turn. | We had reasoned that what is read need not be paid for, thinking of one key. | [The budget](budget.md) |
| Waits on a large key, and bodies that decode to much, took five times a node's memory. | Limits counted events, and every test's events were small. | [Weights](weights.md) |
| One merge put 8,000 facts under a limit of 4. | The reference and the oracle had the same rule. | Its own facts count. |
| A call's address could be too long to send, or have `..` for a segment. | The test asked only that the dots be escaped. | It is a fault. |
| A retry could count twice through a `sealed` arm; three more constant keys passed. | Tests forked deliveries only on settings, and chose constants only by `if` and `match`. | They are rejected. |
| A large loop body kept `check` busy for minutes. | No test had both many turns and a large body. | [Code size](code-size.md) |
| `up` used a folder that another user had made; control characters reached the terminal; silent connections hid an admin port. | Tests used their own folders, printable texts, and floods only at the gateway. | Mended. |
