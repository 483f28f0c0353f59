# Which versions can still act

## The problem
Each command chose its own versions. `show` took the newest, `resume` the newest and the served one, and `up` those in one listing of workflows.
An independent test got a wrong answer out of each: bugs [2622](bugs/2622-resume-overlooks-waits.md), [2625](bugs/2625-show-omits.md), [2627](bugs/2627-up-forgets-a-workflow.md) and [2628](bugs/2628-moved-counter.md).

## The rule
A version can act if a node serves it, if it is the first or the second of a node's build, or if it has workflows in flight. `cli/src/acting.rs` has that.
What is not known is not zero. If a group does not answer, or a shard is held, every carried version that has workflows of its own counts.
`up`, `upgrade` and `reconcile delete` choose among texts that the nodes may lack, so they take the count itself, and do not go on without it: `up` keeps its last note, and the others refuse.

## Counting

| Option | Why not, or why |
| --- | --- |
| List twice | A workflow with short waits can be missed twice. Each listing also replays every workflow |
| A count in the replicated state | Old data has none, a split must recount by partition, and a forced recovery can join a count and a store of different moments. So a scan is needed all the same |
| **A count in the leader's memory** | One scan a term, and only if someone asks. Nothing is stored |

The leader reads the directory of suspended workflows a page at a time, one page for each request. A workflow that enters or leaves the part already read changes the count at once.
So the count is exact when the last page has been read, and stays so. The workflows in memory are added in the same step that answers.

The request is a correction, so its answer waits for a commit. A workflow whose end is not yet durable, and which a next leader would take up again, is thus never reported as gone.
The command walks each role's whole range of hashes, so a split or a merge meanwhile leaves no group out.

None of the options was timed.
