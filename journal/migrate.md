# Old formats leave the live path

## The problem
`Change` had four variants that only formats 18 and 19 wrote. Applying, validating and founding each had a case for them, and peers could send them. A switch in the workflow's code existed only so that tests could write old names.

## The rule
Each crate has one module, `migrate`, which converts what one node can convert alone, as it is read. Nothing on the disk is rewritten for that.

A group's log is converted once, after the replay of a start. An old change names a workflow by its number alone, so the conversion follows which journals exist, from the snapshot through each entry.
That depends only on the log up to the entry, which Raft keeps equal, so every replica makes the same of it. A crash before the next checkpoint only repeats the conversion. All nodes of a cluster have one wire format, so no peer sends an old change, and one that did is now malformed.

| Other option | Why not |
| --- | --- |
| Convert each entry as it is applied | Entries are sent on before that, so the old variants would stay on the wire, and in every reader of the log. |
| Convert each entry as it is replayed | A later record may replace it, and the journals that it began. |
| A frozen copy of all of `Change` | Every new variant would be written twice. An empty type keeps each old position instead. |

## What stays
| Old bytes | Why | Its entry point |
| --- | --- | --- |
| `Sender::Group`, and the counts of its suspended folds | Other shards have stored these names | `migrate::intent` is the only place that names a workflow's operation so |
| A reminder with no partition | It is a stored key, and only the group's directory has the partition | `Reminder::try_decode` |
| The `owner` and the fingerprint of a label | They seed checksums, and must be compared before anything is changed | `Label::owner`, `ClusterIdentity::objection_to` |

## Tests of old names
They start from disks that were recorded while the switch still existed (`protocols/old_names.rs`). So each now restarts every node between the old names and the new code, as a real upgrade does.

Two tests of journals with no budget need a leader that has not replayed them yet, which no start gives. They plant `BudgetNotLogged` instead.
