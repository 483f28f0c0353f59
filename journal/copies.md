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

## Cost
A script that writes its own `resume` for a restore on machines needs the option. Two copies of one folder no longer run at once, and `--moved` is refused while the copy that it would replace runs.
`--moved` takes over even for a restore that is still held, since this cache cannot know that. Nodes that are started by hand take no lock, and are found only at the addresses in `old_nodes`.
