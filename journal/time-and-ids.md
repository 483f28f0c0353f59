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
