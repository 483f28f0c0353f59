# Erasing a key

[Expiry](expiry.md) could not end a key on demand, and deleted bytes stayed in a node's files for no stated time. [The reference](../docs/language.md#erase) has the step that does both.

## The rules
1. An erasure runs in the group that keeps the key's answers and decides its seals. It waits until no seal or expiry has a lock on the key.
2. One entry has its intent, which takes those locks; one marker that ends every other answer at that role and key; and a marker in place of each ordered value.
3. After that commit it sends the tombstone to each lattice's replicas, and ends when a majority has it. Anti-entropy brings it to the rest.
4. The group's sweep deletes the key's stored answers. It deletes the stored outcomes of its folds too, once their sender's watermark shows that no workflow can ask for them.
5. Each node *purges* four to eight times in the program's `within`: a new log file, a cleared anchor, a checkpoint, the deletion of older log files, and a merge of all tables.

## The choices
| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| A fence | None. A fence protects facts that the decider has not seen, and an erasure takes those too. So an add that races with it may be visible for a moment, and then be told 410 | Expiry's fence, as the design had: one more round, and a sealed key needs the other path anyway. |
| Which states go | Those that say `expires … at` the role, so the checker's and the edits' rules for expiry already cover them | Every state of the key: an invoice may have to stay. |
| The erasure's own answer | It stays for its `once`'s duration, which is required | Erasing it too: a client that reads, erases and loses the reply would have no way to its data. |
| The stated time | In the program, where `explain` shows it | A constant: a purge rewrites the store, so no one value suits both a test and a terabyte. |
| When to purge | At intervals, always | After an erasure: a replica hears of one through repair as a mere tombstone, and a record of that would have to survive crashes, snapshots and recuts. |
| How to purge the store | One merge of all tables, which needs room for a copy | A range at a time: `lsm-tree` 3.1 does not export the types that a compaction strategy must name. |
| Outcomes of folds | They wait for a watermark | Deleting them at once: a suspended workflow would be told that a fold which others had seen never happened. |

## Attacks
| Attack | Answer |
| --- | --- |
| A workflow has paid, and holds the key | The erasure waits, and is suspended like any other wait. It is woken before later seals. |
| The leader dies when one replica has the tombstone | The intent was committed first, so the next leader holds the locks and sends it again. |
| An old request is repeated, or a new identity comes | The one marker answers both with 410, and nothing of them is logged. |
| A replica was away, or returns with an old disk | Tombstones never lapse. It deletes the key when it has caught up, and its next purge follows. |
| A log file is used again, with old bytes beyond its new end | No file from before a purge is used again. |
| The anchor has a copy of the log's last write, and the tails of longer ones | A purge writes both copies, with zeros to their ends. The design had missed this file. |
| The Raft log has the journals | Only unapplied entries are in a checkpoint. The rest are in memory and in the node's log. |
| A crash in a purge | Each step is one that a node takes anyway. The next start finds old tables, and purges. |
| An edit removes a request whose answers are stored | The sweep takes the answers of an unknown `once` at any role's erasure. |
| An edit or a rollback takes the `erase` away, or lengthens its time | [The edit is refused, and a rollback goes on erasing](bugs/805-edit-ends-an-erasure.md). |
| A restore, or a forced recovery, from before the erasure | **The key is back.** The manual says to repeat erasures. |

## Tests
[The model](../verify/models/seal.rs) may erase the key whenever its leader is idle. That holds in 3,975,007 states, and in 67,814,400 with a bad disk. It fails if the lock is ignored, or one replica suffices.
The simulator catches five planted bugs within 39 seeds of `erasing.calm`, and every fourth program of `becalm fuzz` gets an `erase` if it has a place for one.
The power is cut at each step of a purge. On real processes, an edit adds `erase` to a cluster with data, and a test then searches every file of every machine, one of which was away.

## What is left
- A state that becomes erasable later keeps the keys that were erased before, and they cannot be erased again.
- While all tables are merged, up to 192 checkpoints pile up where 24 may otherwise. A purge of a large store under load has not been measured.
