# Time and ids

Users had to trust the client for a time, and to call a service for an id. Neither addition has a protocol or a stored type of its own.

**`from now` and `from random` are `let`s that the gateway runs just before a `once`.** Their names come into scope after it. They then travel in the workflow's event as any variable does, and the checker needs no new rule about retries.
The reference is told their values: by the clock under `run`, by a fixed date under `test`, and by a trace under `sim`.

**An id is a hash**, of the seed and of the same names and bytes as a call's idempotency key. True chance would give a request that a restore has forgotten a new id under its old key.
The price is that whoever has the seed can work an id out.

**The gateway judges its clock by the readings that every packet already has.** It gives a time only if most replicas of some shard have agreed with it in the last minute, and asks them before it refuses. At first it doubted only if most of those that it had heard disagreed, which [let a machine confirm its own clock](bugs/2245-machine-confirms-its-own-clock.md).

**`wait` names a flag.** The first design had none, and read a hidden state that nobody sets. But an erasure must end a wait, so that state had to be erased.
It would then have had tombstones, rules for edits, and a need to be retired, under a name that no author wrote. With the author's own flag, `wait` is a deadline whose arm and main line have changed places, and everything after the resolver knows it already.
Most waits want a way to be called off in any case.

**The functions know only ASCII and UTC**, since their results become keys. The reference counts the calendar out month by month and the runtime uses a formula, so the test that compares them has two sources.

## Judging clocks in every seed
This was tried in the simulator, and is not in it. A time over two minutes from every replica's clock had to be refused, which held in 3,000 seeds of a small program, and failed at once with the check off.
The hard part is when to let a client give up.

| It gives up | Result |
| --- | --- |
| At the 503 that names the clock, while some replica's clock differs | Those seeds passed. Seed 340 of random program 17 did not finish: a request that merges before its `once` gets 504 instead |
| At any 503 or 504, while no shard's majority agrees with its gateway | One seed in 2,000 of the small program did not finish, and the cause is not known. A guess: a gateway asks only the request's shard and the first two, so it may never hear the one that agrees |
