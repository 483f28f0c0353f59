# Rewrites that shorten a workflow

**The problem.** Each step of a workflow was its own remote operation, and waited for its own Raft commit. A confirmed checkout
took 24 hops and 8 syncs in sequence, and its median was 30 ms at 150,000 requests a second.

A rewrite changes only *when* things are written and awaited. The journal has the same entries in the same order, so a build with
the rewrites finishes what a build without them began, and the other way round. The compiler's passes prove each condition, and
tell the runtime by a `Schedule` on the operation.

## The rules

### Fence at once
A seal's fence is sent as soon as its intent is in the leader's open entry, without waiting for the commit. The outcome is journalled
after the intent, and every later effect and answer still waits for the commit of both.

*Why it keeps the meaning.* Nobody can observe a freeze, except as a delay: requests at a frozen key wait. `busy` comes from the
group's locks, and is answered only after a commit. So a fence whose intent is never committed changes no answer. It only leaves an
*orphan*: a frozen key that no workflow holds.

*Orphans are thawed.* Each replica keeps the set of its frozen keys, in its checkpoints too, and reports one that has stayed frozen for
1.5 s to the group that decides its seals. If no
workflow, in memory or suspended, has a lock on the key, the leader takes a new fencing token. Once an entry that it proposed
after looking is committed, it tells the replicas to reopen the key under that token, with no facts, exactly as a seal that gave up does.
Nothing is journalled and nothing is resent, since a replica that stays frozen reports again.

- The commit proves that no later leader existed when this one looked, so its locks were all the locks there were.
- Every workflow that seals the key after the look has a greater token, so a late reopening cannot undo its fence.
- Every workflow that held the key before the look has had its decision acknowledged by a majority, since only then does its lock go.
- No fence can raise the token of a key that a workflow holds. That would take a deposed leader which had let go of a lock that its
  successor still has, which only a seal that gives up can do. So while such an outcome is uncommitted, fences wait for their commits.

*Condition.* Callers must be able to find the deciding group, so every seal of the state must be decided at one role, by the sealed key itself.

### Store the answer with the decision
If only pure steps lie between a `commit` or `release` and the end of the flow, the leader runs them at once, and stores the answer in the
entry that has the decision. It tells nobody, a repeat of the request included, until that entry is committed and the seal decisions and releases
are acknowledged. It then answers without a further commit. A successor that finds both a journal and a stored answer sends the
settlements again, and likewise tells nobody until they are acknowledged. The step's outcome is journalled when they are, which frees its locks.

*Why it keeps the meaning.* The step can only end in `Done`, and pure steps see nothing else. 

### Do not wait for a counter to hear of a commit
Held units already count as gone, so a commit changes only whether a later take is told `short` or `busy`, and the language lets it arrive after
the answer. The wait is dropped if no later step of the same flow takes from or reads a counter. Releases are still awaited.

## One type for an operation
`Op` is what a flow asks for, what the journal records (with the number that the runtime chose for it), and what a leader is sent (with only that group's keys).
`Work::of` is the one place that splits it. The separate lists in the journal's `Intent`, the wire's `LeaderRequest` and the workflow's `AfterCommit` are gone. Two things stay
apart. A call's request is not logged, since it has a secret. And a settlement on the wire names one reservation, where a flow's names its holds by their steps.

## Not built: fusing the reads at one shard
It would save a stock read two of its six hops. It is not on a checkout's path, and needs a leader to gather a quorum and confirm its term in one round. We did not try it.

## Not built: logging a take's intent during the read before it
It would save two hops, but sends the take before the read's outcome is committed. A successor reads again, later than the take. A client
that has seen the hold can then set a price that the workflow goes on to use, which the single program cannot do, whether or not the tests between the two steps
are monotone. A successor could give up instead, where the tests stay true and the `unavailable` arm ignores what was read, but that turns every handover into a few `unavailable` answers. Fencing at once saves more, and shows nothing.

## What the reading on paper found
- **A lost removal.** The first rule let a deposed leader's fence raise a holder's token, and called that harmless. But a replica that stays frozen
  drops the sealed value that a release writes back, and still acknowledges it. A checkout could answer `empty_cart`, and the next one buy the removed line.
- **Dormant orphans.** The first rule had *callers* report a frozen key, which needs no set at the replicas. An orphan that nobody touched would then
  refuse adds days later, if the deciding role happened to be down.
- A successor without the workflow's version must not let an operator overwrite an answer that is stored, and may have been told.
