# Every copy of a cluster is accounted for

## The problem
A restore has other keys than its original, so neither hears of the other, and both would sell and charge ([1461](bugs/1461-old-cluster-charges-beside-its-restore.md)).
Under `up`, a list in the cache kept them apart by their order, their last addresses and two files in each folder. It had been mended four times, and testers still found two gaps:
an original that was starting had no address that answered, and a copy of the cluster file had neither file beside it.

## The rule under `up`
The cache lists the copies that are held, and those that may serve. The cluster file names that list, so a copy of the file does too.

1. `up` locks a file of its copy's before it reads the list, and keeps the lock until it ends.
2. A copy that is not listed does not start while another may serve, unless it starts held or is given `--moved`.
3. `resume` and `--moved` strike the other copies that may serve off the list, and refuse while one of those is locked.
4. When a copy begins to serve, each held one is marked. Its next command takes back its receipts, as if the other had answered.

Each step holds one lock on the list. So a copy either has its lock before step 3, and is found, or reads the list after it, and is refused.

| Attack | What happens |
| --- | --- |
| `resume` dies after step 3 | The original is out, and the restore is held. A repeat resumes it. |
| `up --restored` dies before the anchors are erased | It is listed as held only after that, and after its start is counted. |
| A restore is never resumed | It stays listed as held, which keeps nothing out. |
| A held restore runs under another cache, and comes back | Its count of starts is ahead of this cache's, so its hold is not believed, and it needs an option. |
| The cache is lost, or has never known the original | Nothing is proved, so `resume` needs the operator's statement. |
| The original last ran under 0.5.0, which takes no lock | The same. The old list is read once, so a copy that was replaced then stays out. |
| `up` is killed, and its nodes outlive it for a moment | It was running at the last look, or has started since, so the quiet time begins again. |

## Options
| Option | Why not |
| --- | --- |
| A restore shares its original's count of starts, and `resume` takes no part | This was the plan. A restore that is only looked at would make the real cluster an old copy, and none could run beside its original. Only `resume` knows when a copy begins to serve. |
| `up` watches its nodes, and takes over once they are resumed | They would serve before it had looked, and it can be killed in between. |
| `resume` asks `up` to take over, through its agent | It needs a new command of the agent's, and a lock gives the same. |

Step 4 was not planned. Attacking the rule on paper showed that an original could run, take payments and stop between two commands of a reconciliation, and nothing noticed.

## The rule on machines
Silence is no proof, and [nothing stronger exists](bugs/1461-old-cluster-charges-beside-its-restore.md#what-cannot-be-fixed). So `resume` needs `--old-cluster-is-stopped`.
`reconcile list` says what that states, and prints it in the command that the manual has always told the operator to run. Leaving it out of that command would have broken every
script that follows the manual, and its author would have added the option once, for good. It is no `--waive`, since a waiver also passes an old cluster that answers.

## Backups
A backup is a copy too, and keeps what is erased after it ([1382](bugs/1382-erased-bytes-outstay-their-time.md)). Each image notes its node's `within`, and how long ago its last whole purge began.
The oldest erasure that it may lack is older than that by the sweep of answers, which `status` lets take half of `within`. So the deadline is the cut, plus half of `within`, less the greatest of those ages.
The latest backup's `within` counts for earlier ones too, since an edit may have added or shortened it. One that has no age is given the longest time between purges, a quarter of `within`.

| Option | Why not |
| --- | --- |
| The cut plus `within`, less the age of the files | This was the plan. It forgets the sweep, which deletes an erased answer only later. |
| Dropping overdue backups | A wrong clock would delete all but one. |
| Refusing to restore one, or to drill it | It may be the only copy, and a refused drill invites a real restore, which calls services. |
| Holding only an overdue drill | A drill of any age would serve a key that has been told 410. One rule covers both, and needs no clock. |
| A key of encryption for each erasable key | The backups of those keys have the same problem. |

Only a command that is given the place can report on it. So a place that gets no more backups is named only when it is listed.

## Cost
With a `within` of 30 days, a backup can be kept for 7 to 15. A drill of a program that erases needs the list of erasures, or a waiver.
A script that writes its own `resume` for a restore on machines needs the option. Two copies of one folder no longer run at once, and `--moved` is refused while the copy that it would replace runs.
`--moved` takes over even for a restore that is still held, since this cache cannot know that. Nodes that are started by hand take no lock, and are found only at the addresses in `old_nodes`.
