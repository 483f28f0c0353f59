# Consensus on changes, not commands

## The problem
The design asks for replicated state machines for workflows and counters, with snapshots and truncation, on state that
need not fit in memory, and warns that applying an entry must never read merged state. With commands in the log, every
replica runs the program, a hot counter is one command for each take, and a snapshot needs a frozen view of a store that
is gigabytes long and still being written.

## What was chosen
The leader runs plain sequential code against the committed state under its own uncommitted writes, and the log carries
the *writes* (as in Zab, or CockroachDB's proposer-evaluated writes). It serves only once it has applied an entry of its
own term. One rule makes it safe: **nothing leaves the leader until everything written before it is committed.**

What follows from it:
- Followers run no program code and read nothing. A difference between builds cannot make replicas diverge.
- Any number of takes from one counter in an entry are one write. That *is* the combining owner.
- A read waited for the next entry, even an empty one; [now](reads.md) it needs only a round of messages. There is no lease and no clock in any answer.
- A step's intent goes in the same entry as the outcome before it, for free: admission and the seal's lock are one round.
- A snapshot can be fuzzy. The follower takes a base index, then copies stored keys as they are at that index or later,
  then replays the log. Stored keys are never deleted, so it needs no wipe and no frozen view.

State that comes and goes (journals, markers) is bounded by the work in progress, and is kept in memory and in the
checkpoint's header. The store never holds a tombstone, so a new leader does not scan through millions of them.

## Workflows as coroutines
A flow is compiled to an `async fn` that awaits nothing but operations, and is resumed by hand. Its journal is its event
and its steps' outcomes; a new leader replays it. The other way was a generated state machine with a serialised state
for each step: no replay, but unreadable output, and the live variables logged again at every step. Locks on keys are not
stored at all: replaying the journals rebuilds them.

## Members
A member's id is its replica's life ([coming-back.md](coming-back.md)). The design's learner stage was dropped: a learner
protects availability while a *working* member is replaced, and here the old member's vote is already gone.

## Wrong guesses
- Snapshots were first served only by a leader that had applied its term's first entry. A new cluster never started: that
  entry needed a follower, and the follower needed the snapshot. The same would have hung a shard with one member down
  and one far behind. The first scripted test found it.
- raft-rs panics if it stands for election on a snapshot that is not durable yet. Found by reading; ticks now wait.
