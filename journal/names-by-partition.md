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
