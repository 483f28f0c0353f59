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

The third point is true, and was not enough: a replica that missed a *commit* is frozen too, and must not be thawed. That [could lose an add](flow-control.md#what-reading-the-code-found), and a majority is now asked first.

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

## What each gained
These are runs of the standard traffic at 120,000/s, on 8 cores of a 32-core EPYC virtual machine, at `b8653d3`. They are **shorter than the rules ask**: 4 s of warm-up and 12 s,
with 300,000 carts. The builds took turns in the order of the table, three times, and each cell has the three runs in order. None broke a promise.

```sh
bench/compare.py --system becalm --carts 300000 --warm-up 4 --seconds 12 --rate 120000 --up=--no-optimise=fence-at-once
```

| | checkout's median, ms | checkout's p99, ms | CPU µs a request | of which checkout and stock | verdicts |
| --- | --- | --- | --- | --- | --- |
| `fbb993e` | 43.3, 32.4, 48.4 | 1,245, 42, 1,081 | 52.3, 44.9, 51.4 | 16.4, 15.2, 15.7 | miss, pass, miss |
| **all passes** | 23.0, 19.3, 114 | 42, 27, 257 | 49.4, 48.4, 49.1 | 17.7, 18.1, 13.7 | pass, pass, miss |
| none | 33.0, 23.9, 27.3 | 110, 41, 55 | 52.5, 49.4, 49.7 | 17.6, 18.3, 17.6 | miss, pass, pass |
| all but `fence-at-once` | 25.7, 25.9, 29.6 | 129, 36, 91 | 50.3, 50.5, 51.6 | 17.6, 18.0, 17.5 | miss, pass, miss |
| all but `answer-with-decision` | 38.9, 23.3, 22.9 | 2,064, 34, 1,073 | 55.4, 48.9, 49.9 | 16.4, 17.7, 17.8 | miss, pass, miss |
| all but `skip-commit-wait` | 17.7, 20.9, 21.9 | 23, 28, 35 | 46.7, 48.6, 49.1 | 18.0, 17.9, 17.7 | pass, pass, pass |

The virtual CPUs waited for the host's for 2 s in each of the first two rounds, and for 223 s in the third. There the generator itself was 11 ms late at p99 in the run with all passes, so that run says little.
The stalls of a second in the first round came without such waiting, on both commits, and we do not know their cause.

Only in the second round did every build pass. **The passes together took 4.6 ms off its median, which is a fifth.** The noise is nearly as large: leaving out one pass cost more than leaving out all three.
- `fence-at-once` gains the most. Every run without it had a median of 23.9 ms or more, and the two undisturbed runs with all passes had 23.0 and 19.3.
- `answer-with-decision` probably gains: 4 ms in the second round, though two runs without it were level with the first run with it.
- `skip-commit-wait` **gained nothing that these runs can show.** The three runs without it lie around those with it. It is kept because it removes two
  hops that the simulator counts, and a hop costs far more between machines than it does on one. That gain has not been measured.
- No pass changes the CPU by more than the noise.

Against `fbb993e`, the median is 60% of what it was in the second round, so the aim of a half is **not shown**. Most of that gain is there without the passes.
The checkout and stock roles use 8 to 19% *more* CPU than they did in the first two rounds, and the aim was half as much.

Of [the other examples](benchmark-runs.md#every-example-before-and-after), only `seats.book` clearly gains from the passes, by 3 to 4 ms of 12. `reach.link` was also 0.5 to 0.9 ms quicker with them.
One noisy run had shown `seats.cancel` at 13 ms with the passes and 5 without. That did not repeat on a quiet host, where it was 7.9 against 7.7, and 8.9 against 8.8.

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
