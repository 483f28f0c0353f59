# Forgotten flags

## The problem
[A newcomer](following-the-manual.md) restored a backup, and a loan that had come back was fined. Its flag was forgotten, and neither `reconcile list` nor `resume` said that anything waited.
The manual then said to send such flags again. That could not be done for a flag that a `once` request sets, or one that can be erased, since a held shard refuses both.

## The rule
A held shard gives no workflow a read, so no deadline passes there. Whatever reaches the state before `resume` therefore counts.

1. `resume` needs `waits:STATE` for each state that a step awaits with a deadline, if a shard of its role is held. That follows from the program, and not from a listing: a forgotten request may be sent again, and begin its wait later.
2. `reconcile list` counts the workflows, and `reconcile waits` prints their keys.
3. `reconcile set` raises flags by a merge from a replica, and leaves the receipt. A shard with no Raft group keeps none, so those of the other held shards count for it.
4. Any other lattice has only the waiver, since its merges are the program's own.

Nothing new is stored or sent: the receipt and the correction are those that `set` had for ordered values.

| Option | Why not |
| --- | --- |
| Stop all deadlines until a second command after `resume` | It would cover every lattice. But it needs a stored mark that recuts carry, and a forgotten command would stop deadlines for good |
| Start each wait afresh after a recovery | Every loan would be extended, and a forgotten flag would still be fined |
| Refuse a file that leaves out a listed key | A list of the returns since the backup is the natural record, and is enough |

**What is left.** For a state that is no flag, and that only a `once` request feeds or that can be erased, the operator can only cancel the workflow.

## The rest of that trial
| What was met | Now |
| --- | --- |
| `up` made new secrets after a restore, unannounced | `restore` names them. `up` warns whenever it replaces a secret that the data was served with. It does not refuse, since the old one may be lost |
| `reconcile calls` on a stopped cluster waited out its 15 minutes | It fails once a shard lacks a majority |
| `rollback` changed the cluster file of `up`, and then failed | It and `upgrade` refuse first, while `up` holds the folder |
| The help for a `wait` on a path | It names the two forms that work |
| `workflows` showed hex | Its table, and `reconcile takes`, use the nodes' newest version. `--json` does not, since scripts read its hex |

`a_loan_that_came_back_after_the_backup_…` goes through all but the help.
