# A version is served once, and the cluster lists it

## The problem
Five wrong answers had one cause: nobody knew what a cluster had served. Commands guessed it from the order of the versions in a build, from a version that a build listed twice,
and from two files in the operator's folder. Gateways guessed it from a graph of successors, which had cycles, and counted turns to see through those.

| Bug | What the guess missed |
| --- | --- |
| [1306](bugs/1306-serve-brings-back-an-old-secret.md), [1930](bugs/1930-undone-edit-closes-its-route.md) | An undone edit had the same version as before, so stale binaries looked just like a new undoing |
| [1307](bugs/1307-edits-forget-old-versions.md), [1840](bugs/1840-next-build-forgets-a-rolled-back-field.md) | A build by hand knew only what it was told |
| [1841](bugs/1841-rollback-passes-for-a-consent.md) | Only one file remembered a rollback |

## The rule
1. An informed node lists the version that it serves, in a [guard](guards.md) with its place. Nodes that race may give it two places, and the greater counts.
2. A build records what its newest version was judged against. A node lists that version only if the record covers the whole list, and has as `--keep` the version that it replaces and all after that.
   Otherwise the node states nothing, and its gateway gives 503. It objects in the first pass already, while it goes on serving the listed version, and `status --ready` then fails.
3. A text that comes back gets a numbered comment, so the list has no cycle. Only the last version may go out again as itself.
4. The versions after the one that a gateway serves are those that were rolled back, or that its binaries are too old for. It refuses what only they understand: request by request if it carries them,
   and otherwise the whole route on which one was the first to read some field. It closes each route whose credential they changed.
5. A hazard between an old version and an edit needs no consent if the version that is served has it too. No other version vouches for it.

## Attacks on paper
| Case | Outcome |
| --- | --- |
| An upgrade is interrupted | It takes the lowest number that no later version has replaced, so it takes the same one again |
| `up` restarts | It compares texts without the comment, so that is no edit |
| `up` is killed before any node has listed the edit | The next one judges it again, from the last listed version |
| A draft fails in its first pass | It is not listed, so it binds nobody, and `serve` cannot name it later |
| A restore with later binaries | It serves a listed version. Their record covers the backup's list, which is a part of the original's |
| A lost text | Binaries, `versions` folders and backups have them. `--forget` becomes a guard once its build is served, so it is given once |
| A cluster from before the list | The first version that a node serves is listed unjudged. If a build that is no edit serves an earlier version than its newest, that was a rollback, and both are listed, unless the turns of 0.5.0 say that the edit was undone. So is [whatever else 0.5.0 had rolled back](bugs/2030-new-release-forgets-a-rollback.md). A rollback to a version from before the list gets the place 0 |
| A gateway that has no guards yet | While it serves an earlier version, it takes every other that it carries to be later |

## Options
| Option | Why not |
| --- | --- |
| A second guard, `rolled back V` | A node cannot tell a rollback from the second pass of an upgrade: in both it serves the old version while the new one is listed. The order says the same |
| Record each version's parent, to know which consents cover which versions | Rule 5 needs none of it |
| Put the texts in the guards | None could be lost, but every link to a new gateway would begin with all of them |
| Close a gateway whose binaries lack any later version | Such binaries are normal during a restart by hand, and most edits read no new field |
| Let `--accept-repeats` settle a lost text | It would waive the edit's own hazards too |
| Have `build` refuse a text that comes back | The manual of 0.5.0 allowed it |

**Wrong guess.** That 0.5.0's `successor of` guards could seed the list. A build that carried a rolled-back version stated them in both directions.

## What it costs
- One short guard for each version, and one for each route that gains a field. Nothing is added to a request.
- A build by hand in a new folder needs `--history`, and an edit that is built without `--keep` is not served.
- A request that was changed with consent, removed, and put back as changed needs consent again.
- A version with a number is not that of its author's file. A build in a new folder needs the numbered text.
- A gateway with stale binaries gives 503 on a whole route that has gained a field.

It removes the writing of turns, the search for cycles, the files `rolled-back` and `successors`, and the second copy of a version in a build.

## Workflows that a build cannot run
`up` dropped a version in silence if a served one shut it out, if it lacked a setting, or if a restored folder had more than four. Now a folder that a restore or an earlier release wrote is taken to have workflows of
every version in it until its nodes say otherwise, and so is the version that an edit replaces. A build warns of each such workflow that it cannot run.
