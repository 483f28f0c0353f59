# Naming workflows and operations by partition

A shard is to be [split and merged](resharding.md) with its workflows in flight. Its groups then end, and new ones take over their
partitions. Up to format 19, four things depended on a group, and the model of the recut fails on each of them.

| What | Depended on | After a recut |
| --- | --- | --- |
| An operation's id | The group that ran its workflow at the moment. No journal stored it | A take is repeated under another name, and holds twice. Its first hold is never settled |
| A workflow's id | The group's index, in the low bits of its number | Two shards' numbers collide, and replies and wakes go to the wrong group |
| A deduplication record | All of a take's keys in one group being asked for together | A repeat finds the record of one key, says `Done` for both, and oversells |
| A watermark, and the count of suspended folds | One sending group, and one receiving group | Nobody answers for the old group, or an heir answers for its sibling's workflows |

## The rule
1. **A workflow is named by the partition of its `once` key and its number. An operation is named by its workflow's tier and partition, and its own number.**
   Terms only rise along a partition's history, so no name is used twice. The partition finds the group. The intent of a take or a fold stores the whole name.
2. **A deduplication record says nothing of a key that it does not name.** A take holds those of its keys that have no record. It is ignored if any of them is
   settled. A settlement ends the keys that it names, in memory and in the store, and no others.
3. **A watermark is about a run of partitions.** The holder of a record asks the leader of the group that has the record's partition now, by an ordinary leader
   request. That answers for all of its own partitions, and for no others. Each partition keeps the union of all that it has been told.
4. **Suspended folds are counted by the partition of their key.** The asker names its own partitions, and is told whether any of those is awaited.
5. **What has a name keeps it.** A take or a fold that format 18 or 19 began is named by its group for ever, since other shards have stored that name. Such a
   sender is a run of one, with a watermark of its own. An old workflow needs no old name: its partition follows from its journal's first entry.

Idempotency keys, step ids, versions, fencing tokens and the bodies of calls are as they were. None of them ever had a group in it.

## The attack, on paper
| Attack | What happens |
| --- | --- |
| A late copy of a take comes after its release | The key is settled, or its partition's watermark has passed. Either turns it away, as before |
| A copy of a take has more keys than the first, since two groups have merged | It holds only the others. If those are short, the workflow releases all of its keys, as after any refusal |
| A copy has fewer keys, since a group has split | Each heir has the records of its own keys |
| A copy has one key that is settled and one that is new | It is ignored. Some key is settled only once the workflow has its outcome, so nobody waits for this one |
| A settlement reaches one source before a merge, and is then repeated with all keys | The settled keys are skipped, and the held ones end |
| The sender's leader is lost | Its successor reads the name in the journal. Its numbers are greater, and it lists every resident journal's operations before it answers anything |
| A deposed leader gives a watermark | The answer waits for a commit, like every outcome, and so never leaves |
| An answer is late, or comes twice | All that a watermark says stays true. A lower one changes nothing. An answer reaches only the leader that asked, in the term in which it asked |
| The receiver's leader is lost | Its requests are dropped with it, and its successor asks again for each sender that has records |
| The two leaders cannot reach each other | Followers forward the request, as they do a take |
| A forced recovery of the sender forgets a take | The audit lists the holds of the group's partitions, and those under its old name. The operator's settlement uses the name that the counter gave |
| A forced recovery of the receiver forgets a hold, and holds the shard | Takes and folds wait, and settlements and watermarks go on. The search for forgotten takes uses the name in the journal |
| The receiver is founded from half a snapshot, and drops the holds of keys that it lacks | A repeat of the take used to find the rest of the record, and say `Done`. It now has to hold the missing keys |
| A backup of format 18 is restored under format 20 | Its names are old ones, which never went out of use. The recovery skips terms, so no new number repeats |
| A take of format 18 is pending at the upgrade | It is sent under its group's name, and finds its record. Under the new name it would hold twice |
| A hold of format 18 is in the store | Its key has the group's name, and the group's watermark is kept, so its settlement looks there |
| A fold of format 18 is suspended before the upgrade, or after it | Either way it is counted under the receiving group, and the old name's watermark reads that count |
| An old workflow takes again | That take has a new name. One journal may have both kinds |
| An old entry is applied at one replica, and another gets the state as a snapshot | Both work the partition out from the same bytes |
| The sender splits | Each heir answers for its own run, so neither passes the other's operations. The receiver splits the run |
| Two senders merge, with equal numbers in flight | The names differ by partition. `live` lists bare numbers, so a live operation keeps its namesake's record for a while. That is safe |
| Two merged groups have suspended workflows with equal numbers | Their journals, locks and answers are in different partitions. The directory has an entry for each under the one number, and each reminder says which it is for |
| The receiver splits or merges under a suspended fold | The count is by the key's partition, so the heir is still told to keep the outcome |
| A key changes at which a moved workflow waits | The subscription has the tier and the partition, and is routed when it fires |

## The options
| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is a sender stored? | As a `GroupId` is, with 255 for the group's index. Holds, folds' outcomes and records keep their variants | A new variant of each of five stored names: twice the code for every lookup |
| What becomes of an old take? | It keeps its name, which `with_its_name` gives it when its journal is read. From there on one path serves both | Looking under the new name and then the old: two reads for every stored hold, for ever. Converting: the two shards would have to agree on a moment |
| Which watermark passes an old name? | Its own, so a follower applies any entry without knowing the layout | That of the group's first partition: an heir with that partition would pass its sibling's operations |
| How are records kept by key? | An operation has a list of records, each of which names its keys. The usual take has one, with the bytes that it had. A merge joins the lists | A record for each key: the id and the table again for every item of every cart |
| How does the directory have the partition? | It stays under the number, with an entry for each partition. Old entries are lists of one | The partition in its key: an operator's number could not find a workflow, and old keys would need a second lookup |
| How are suspended folds counted? | In the store, in 64 blocks of 256 partitions, each with exact counts | A key for each partition: 16,384 lookups for one watermark. In memory: a founder with half a snapshot has the journals and not the counts |
| How does the resident state grow? | It is the old struct, followed by changes. Old and new decode by one function, and later formats need only a new `Change` | A second struct, and a mark to tell them apart |

A request for a watermark is urgent in its window, like a settlement, so that overload does not keep records from being dropped. It goes to the leader alone, where it went
to every replica. Four messages and their relay are gone.

A take costs one byte more in each record and four in its intent, and each change to a journal two more. That is by counting.
Comparing a settlement's keys as sets took a checkout to 302.3 allocations, past its limit of 300. With a shortcut for equal lists it has 299.3.

## Wrong guesses
- I took "by key" for a matter of recuts alone. Attacking it with half a snapshot found two faults in the code as it was, [450](bugs/450-half-a-hold-passes-for-whole.md) and [451](bugs/451-repeated-take-passes-for-held.md).
- My first test of equal numbers passed without the partition in reminders, since their keys woke the workflows. Only calls that are retried depend on reminders alone.
- The position in a listing was a workflow's number, whose low bits chose the group. With a number from another group, the list began again for ever.
- Asking only the leader for a watermark seemed to cost nothing. But the old request also told a shard's other replicas who led the counters. Now a leader whose news is old pays two hops, once.

## Done
- All five rules, as format 20. Journals, the directory, the calendar, subscriptions, wakes, calls' tickets and the owners of a leader's requests have the partition.
- Nothing in a node or a command finds a group by the bits of a number. A node asks its leaders who lists the number, and a listing gives the `partition` and the `group`.

## Tested
- `protocols/partitions.rs` makes the changes of layout that need no data to move: an heir with another id, a split whose second heir is empty, and a sender that divides a take's keys otherwise than before.
  It also has two workflows with equal numbers, and takes and folds that are logged as format 19 did. `stored/dedup/tests.rs` compares runs of senders with a naive table, and reads a resident state of format 18.
- Twelve mistakes were put in, one at a time, and each makes one of those scripted tests fail: old takes under new names, and new ones under old; a watermark for the whole tier; no count of folds, old or new; one record for a take,
  for a settlement, or for all of a hold; one entry in the directory; a reminder without its partition; an audit without old names; and a listing's position with the number's own bits.
- All the other scripted tests pass too, and passed once with every take and fold under an old name.
- The fixtures of formats 18, 19 and 20 open, with the same answers and one charge each. The tests of `cancel`, `resolve` and the runbook pass on real processes.
- The simulator found nothing in 4,000 seeds of eight programs, and still catches `NumbersWithoutGroup`, `DedupRecordDroppedEarly`, `HoldsNotCounted` and `ReleaseSkipsAShard`.
- Two tests had to be [changed](test-changes.md#moments-that-moved-with-the-watermarks).
- Not run: the simulator's long tests, with their pinned seeds and overloads; the audit, and the upgrade under load; any benchmark. Nobody but its author has attacked the code.

## Left for the recut
1. **The function that builds the heirs.** No test moves data between groups. It must split and join records, watermarks (rule 13 of [the model](resharding.md)), the directory and the
   counts of folds, move the list of stored holds, and refill the calendar, since an old reminder has no partition.
2. **Old names need the first layout.** Four places take a `Sender::Group`, or the receiver of an old fold, to be a present group: `with_its_name`, `Sender::{is_in, group}`, `Obligations::claims` with
   `Scheduler::watermark`, and the audit's `ask`. Either they are given the first layout, or no shard is recut while a journal has an old take or fold that is not over. In both cases validation must go on
   accepting old watermarks of retired groups, and an heir of the sender must not answer for an old name while a sibling may have it live.
3. **An operator cannot yet choose between equal numbers**, which only a merge can make. A node then does nothing, `becalm workflows` shows one of them, and keys in doubt with equal tokens are listed one after the
   other. Commands need a `--partition`, and a page of a listing must not end between two such workflows.
4. **The search for forgotten takes, and their confirmation, ask about one key in each group.** After a merge, the keys of one take may have fared differently.
5. **Forced recoveries are still recorded by group**: `forced_in`, `Findings::audited` and `Message::Recovered`. So are the simulator's names for workflows.
6. **A request in flight stays with its group.** Callers must route it again when the map changes.
