# Data of earlier releases

## The problem
Up to format 18, each build refused the data of the one before. From then on, what `6791b508` stored must open in every later
commit, with its workflows in flight, and nobody may be charged again. A digest of the stored types' source only says that something
changed. It cannot say that old bytes still mean what they did, nor that a call is rebuilt as it was.

## The choice
There are two checks, and both use the real old binaries.

- [Fixtures](../crates/tools/cli/tests/fixtures/README.md), in `cargo test`: three clusters that were killed under load, in 1.5 MB.
- [`verify/upgrade/run`](../verify/upgrade/run): a live Quillmart that is killed and started with new binaries, under the audit's clients and rules.

| Option | Verdict |
| --- | --- |
| Build the old commit in `cargo test` | It needs git history, and took 9 CPU minutes. Only the live check does it. |
| Fixtures of Quillmart, judged by the audit | Quillmart has no fold, threshold, rule or workflow's merge, so most stored types would be missing. |
| One small program with one of everything | **Chosen.** It is one program to compile, and its answers can be worked out exactly from the history. |
| Kill all nodes at once | Not tried: a step lasts a few milliseconds, so which are pending would be luck. |
| Kill one role after another, 0.3 s and 0.2 s apart | **Chosen.** Workflows pile up at each step that needs a role which has gone. |
| Write the test in Rust | The provider and the client would be written twice, since `.ci/run` runs ignored tests and so the maker cannot be one. |

The test looks for acknowledged writes *before* it sends anything again, since a repeat would put back what had been lost.
It acts as an operator only for the keys that a fixture names, or it would hide a release that halts every old call.

## Wrong guesses
- **"Give the calls a `retry for` of a century."** The compiler allows a year at most. So a preload moves the nodes' wall clocks to ten
  minutes after the kill. With 400 days in its place, the calls were no longer retried and the test failed, as it would have in 2028.
- **"The first `resolve` halts any call."** Only a stuck one, which takes a minute. The first script took the command's failure for
  evidence of a halt, and the test then saw that call sent again. The script now waits, and requires `expired`.
- **"Eight items of 20 KB are stored in parts."** A part is 1 MiB. The count below showed none, so `outage` has a larger value.

## What is really in them
`make.py` fails unless the running cluster shows each thing, and writes what it saw beside the fixture. As a second witness, a copy of
`6791b508`'s runtime was made to print what it found at its start. Journals are counted by their last entry, as new leaders took them over.
Keys are those of one replica, and a group's keys are as of its checkpoint.

| | `killed` | `outage` | `recovered` |
| --- | --- | --- | --- |
| Resident journals: only admitted | 8 | 10 | 14 |
| at a seal | 4 | 4 | 4 |
| at a take | 9 | 27 | 8 |
| at a call | 0 | 0 | 9 |
| at a commit or a release | 5 | 0 | 6 |
| at a fold | 8 | 34 | 8 |
| at an increment | 15 | 31 | 13 |
| at a merge, after `Reserved` | 2 | 2 | 2 |
| Suspended journals, and their locks | 14, 6 | 13, 6 | 4, 0 |
| Stored holds | 14 | 15 | 12 |
| Keys with reservations | 239 | 269 | 206 |
| Marks for facts that rules owe | 0 | 15 | 0 |
| Parts of long values | 0 | 4 | 0 |
| Groups of `shelf-3` with half a snapshot, and their undo records | 3, 60 | 0 | 3, 5 |
| Term of a forced recovery | | | 2050 |
| Checkpoint's and log's positions at `desk-1` | 1984, 2893 | 909, 1870 | 1513, 2295 |

They have no frozen keys or backlog that were spilled to the store for want of memory, no forgotten take, no recovery from backups,
no second shard of a role, no five replicas, and no second version of the program. The live check has two shards, and TLS.

## Planted changes
| Change | What the test said |
| --- | --- |
| One byte in the hash of the idempotency key | Nine calls have another key. |
| `DedupRecord::Held` and `Settled` swapped | A node has stopped. |
| `JournalEntry::Halted` and `Cancelled` swapped | A workflow never ends. |

With a changed idempotency key, the live check found 47 breaches of `charged-once`.

## The live check
From `6791b508` to format 19, on a machine that was busy with other work:

| Under | Attempts | Suspended payments at the kill | Healthy again after | Findings |
| --- | --- | --- | --- | --- |
| `up` | 39,967 | 6 | 1.7 s | none |
| a cluster file, with TLS | 40,429 | 7 | 2.1 s | none |
