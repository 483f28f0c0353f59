# Deleting only on proof

Agents deleted a replica's old folder once its successors were ready, and `backups --keep` deleted files while its lock seemed to be held. Neither shows that the data is somewhere else.
Independent tests lost a whole shard in [three ways](bugs/1080-agents-delete-a-shards-only-copy.md), and backups in [several](bugs/1084-late-requests-spoil-backups.md). The rule now is that data goes only if it is ours, and its successor is shown to have it.

## The agents
The code is in [leftovers.rs](../crates/tools/agent/src/leftovers.rs). This replaces rule 7 of [moving](moving.md).

1. **A folder names its history.** The agent notes in it the founding that the replica on it reports. Under `up`, where no replica moves, a source is of the founding in its shard's vote.
2. **The proof follows the recuts to the shards that live now.** Each vote on the way must have the founding that the step before leads to. Then a majority of each of those shards must answer that it is ready under that founding.
   Only the function that checks this can make the value that deletion takes.
3. **Data that can never get a proof is renamed and kept.** It blocks no later change, and `scale` names it.
4. **An anchor is renamed, and goes with its data.** It may have the end of the log.
5. **A source that is not as it voted is given up only once most of its heirs' peers have inherited,** or an operator has prepared the heirs by name. Until then `prepare --moved` can still cure it.
6. **A shard is not new if the map shows that it has served:** it is an heir or a restore, or has had a replica placed anew.

| Attack | What stops it |
| --- | --- |
| Folders come from before two splits, whose first heirs really did inherit. | Retired nodes are never asked, and the living ones are blank. |
| The blank heirs are recovered by force, and become ready. | Their founding is another. |
| One heir is recovered by force, and then merged into its sibling, whose founding the result has. | That heir's vote has the other founding. |
| A machine is replaced, the shard is then lost and recovered, and the machine returns with the only copy. | Its note has the old founding. |
| A machine was merely away for two recuts. | The chain holds, so its space is freed. |
| A replica moves back to a machine that still has its old folder. | The copy waits until that has been judged. |
| The disk is full, so the note is missing or old. | The data is kept. |
| A service runs `prepare --machine` at every start. | That makes no folder for an heir whose sources are there. |

| Question | Rejected | Why |
| --- | --- | --- |
| How is a folder's history known? | Reading its store and log | Opening a store changes it, and this may be the only copy. |
| | Noting it in the map when a node is placed anew | It would say nothing of a folder that was restored later. |
| Can heirs inherit from older sources? | Building them from any source | Heirs are equal only because their sources stopped at the same entries. Instead the agent keeps the earlier map, and the manual says how to go back to it. |

## A place for backups
The code is in [notes.rs](../crates/tools/backup/src/notes.rs). This replaces the lock as the ground of rule 7 of [backups](backup.md). The lock still keeps commands from undoing each other's work.

1. **Each side writes a note, and then reads the other's.** A drop notes the names that it dooms, reads the backups' notes and then the manifests, and spares what they need.
   A backup notes the files that it needs, reads the doomed names and lists its files, and only then writes its manifest.
2. **A doomed name is not used again** for seven days. The same contents get another name, which the manifest records.
3. **A file is ours only by its exact form and depth,** and a piece only in the folder of a node that some manifest of the place knows.
4. **No backup is dropped until the latest that stays has been read,** and is not doomed itself.

| Question | Rejected | Why |
| --- | --- | --- |
| A manifest that lands late | Checking the lock again after writing it | The command may be dead by then, and the backup is listed meanwhile. |
| A deletion that lands late | Writing the file again under its name | The deletion may land after that. |
| Who reads shared files? | `backup` too, on S3 | It would double the reads that are paid for. There it reads only those that a drop has noted as damaged. In a folder it reads all. It mends what it finds. |
| A place that takes no writes | A spare object to make room | A bucket can be over its quota by any amount. `--no-lock` writes nothing, on the operator's word that it is alone. |

**What is open.** A request that is over seven days late. Two more faults were fixed later: [the order of backups](bugs/1560-older-cut-is-listed-last.md), and [a late copy of a dropped manifest](bugs/1562-late-manifest-lists-a-dropped-backup.md).

## Wrong guesses
- That the vote's founding would do for every folder. A replica that was moved or replaced has no vote.
- That it would at least do for a folder without a note. [It did not.](bugs/1098-folder-without-a-note.md)
- That a blank folder for an heir is always an operator's decision. The agent's own systemd unit prepares its machine at every start.
