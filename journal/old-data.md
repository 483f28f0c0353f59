# One consent for what earlier releases have left

## The problem
Four edits can change the meaning of old data: [a larger budget](bugs/2003-errored-workflow-goes-on.md), [an enum of a call in flight](bugs/2000-edited-enum-changes-a-call-in-flight.md),
[a further erasable state](bugs/1380-erased-key-comes-back.md) and [a field with an old tag](tags.md). `upgrade` asks the nodes about each. [An independent reading](known-faults.md#where-the-rules-of-060-leave-a-gap) found
that `build` let the first and the third through, and `up` the third. The other two had an option each.

## The rule
A command that can look does, and takes no word for it. `up` goes by what it noted when the nodes last ran. One that cannot look needs `--no-old-data`.

One consent could hide a second doubt behind the first. So the refusal names all that apply, and so does a warning once the consent is given. The enum is judged earlier and apart, so it is never the hidden one.

`up` looks at its start, so its note would be out of date once the operator has erased the keys again. `reconcile spare` therefore clears that doubt, and is the last step even if it finds nothing.

The same consent ends the doubt about [a rollback that old data cannot show](bugs/2030-new-release-forgets-a-rollback.md#a-build-that-omits-the-edit). That one cannot hide behind an edit's, since `status` fails for it from the upgrade on.

| Option | Why not |
| --- | --- |
| An option for each edit | Four options, which all say that the cluster is new or has been checked. |
| `status --ready` fails at the first machine, and no consent is needed | That machine may lead a group, and replay the workflow with the larger budget, before anybody asks. The nodes would have to hold workflows back themselves. |
| `up` looks again as it stops | It would read every key while the user waits after Ctrl-C. |

The cost is that such an edit by hand needs the option even on a cluster that never ran an earlier release.

## `status` and old tags
Rules, and requests that merge what they read, [still miss a hidden field](bugs/1001-optional-field-after-an-enum.md). On machines nothing said so. `status` now fails, until it is given `--despite-old-tags`.

The compiler names the states at risk: those that a rule watches, or writes such a type to, and those that such a request reads. If there are none, `status` sends no further request.
Otherwise it scans each once, and notes the count beside the cluster file. No later release gives a key old tags, and a scan fails while an old workflow is storing a value, so a count can only be too high.
The note names the cluster and its restore, since a restore can bring keys back. `old-tags` counts again.

| Option | Why not |
| --- | --- |
| Each node reports its own old tags | A replica stores bytes, and has no types. |
| The count is a guard | No command can add one, so it needs a new route. It would save only the first scan on each operator's machine. |
| Fail until `old-tags` has been run | Every new cluster with such a type would fail. |

Where the note cannot be written, each `status` scans, and warns of that.

## Two limits that were silent
Neither can be known, so each is now said wherever it may have happened. A replica notes that it has upgraded data of format 24 or 25, as it did for earlier data, and that becomes a guard.

- **A rollback under 0.4.0 or earlier, with 0.5.0 in between.** Every `status` warns until a build has `--no-old-data`, and until then a further build may add the missing version to the list.
- **A field with the bytes of a payload's.** If the cluster has any data from before 0.6.0, `status`, `old-tags` and `up` name each state whose type allows that.

Both are warnings, and `status` passes. 0.5.0 kept nothing that tells its own data from what it had upgraded: the label's format was replaced, and the owner is computed alike.
So to fail would fail every healthy upgrade from 0.5.0 until a rebuild. A folder that an earlier build of 0.6.0 has already upgraded has no note, and gets neither warning, unless it came from format 23 or earlier.

### A second reading
This reader wrote none of it. **Both are true limits.** The bytes are the same in one, and there is no trace in the other, so no system could tell when either has happened.

- **The tags are said loudly enough.** `status`, `old-tags` and `up` name each state, and a failure would offer no cure. But `--despite-old-tags` also ends this warning, and the clusters that need that option are those known to have old tags.
- **The rollback could be louder.** The warning is only on the standard error of a `status` that is healthy and has no `--ready`. It is in no exit code, JSON, metric or node's log, so a script never sees it.
  The changelog already asks every cluster on machines for `--no-old-data`, and `up` gives the word itself. So to fail, as for older data, would stop nobody who follows the upgrade's steps. It takes `lacks_the_word_on_rollbacks` in the verdict, in place of `may_lack_a_rollback`.

### The decision
**`status` goes on passing for a healthy upgrade from 0.5.0,** since monitors that follow that release's manual must keep working. The warnings are louder in other ways.

| Where | What it says |
| --- | --- |
| `status --json` | Both, in `warnings`. Like the text, that is filled only for a cluster that is otherwise healthy, and not with `--ready` |
| `start`, as it first opens a folder of format 25 or earlier | The rollback, unless the build has `--no-old-data`; and the tags. It asks the node that it has started, whose guards show nothing until its peers are up. If that does not answer, it says the first |
| `up`, before it first opens such a folder without the option | The rollback, and that it gives the word itself. It names the tags at every start, as before |
| `upgrade`, until some build has had the option | Both |

A node that a service manager or an agent starts passes through neither `start` nor `up`, so there only `status` and `upgrade` warn.
