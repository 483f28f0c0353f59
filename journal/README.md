# The journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses. Much was
measured on machines that were busy with other work; where that matters, the entry says so.
Entries keep the words of their time, and [names.md](names.md) translates those that have changed since.
Eight commits that entries name are not in the history: `d8be383`, `27b3e0d`, `0068ad4`, `8556573`, `519b100`, `f10b619`, `2bdfbdb` and `f4df5c3`. They were steps between `591b265` and `9e96c2a`, and only the result of those was kept.

| | |
| --- | --- |
| The job | [How we know its number](main-job.md) · [where the time goes on 30 machines](where-the-time-goes.md) · [the generator](generator.md) · [tuning the Redis peer](redis.md) · [the worst moments](worst-moments.md) · [where the CPU goes, and what was tried](speed.md) · [making the one path cheap](cheap-requests.md) · [batches and rows](batches.md) · [where the other 20 µs are](cache-misses.md) · [cold reads, and other attempts](cold-reads.md) · [0.4.0 against its opponents](against-6791b508.md) · [0.6.0 against Redis](against-redis.md) · [its rates, and its scorecard](rates-of-0.6.0.md) · [its final rates, and other traffic](final-rates-of-0.6.0.md) · [a leaner checkout](lean-checkout.md) · [with fewer copies](fewer-copies.md) · [in epochs](epochs.md) · [and why not with fewer waits](fewer-waits.md) · [answers in fewer bytes](packed-answers.md) · [a saturated gateway](saturated-gateways.md) · [sharing eight cores](cores.md) · [roles that share nodes](tiers.md) · [two tiers, and the pace](two-tiers.md) · [lag, and grants that survive a stall](lag.md) · [avoiding a slow machine sooner](avoiding-sooner.md) · [cells](cells.md) · [runs of the benchmarks](benchmark-runs.md) · [what is left of a request's cost](request-costs.md) |
| The language | [Its design](language.md) · [the checker](checker.md) · [stream types](stream-types.md) · [lower bounds](so-far.md) · [coming to rest](coming-to-rest.md) · [what it let through](unmarked.md) · [the front end](front-end.md) · [the reference](reference-interpreter.md) · [steps on several keys](several-keys.md) · [a first use](new-user.md) · [tests of business rules](business-tests.md) · [shared flows](shared-flows.md) · [time and ids](time-and-ids.md) · [webhooks](webhooks.md) · [pages](pages.md) · [live reads](live-reads.md) · [installing](installing.md) · [watching](watch.md) · [timing requests](metrics.md) · [why no timing gets through](why-no-timing.md) |
| The compiler | [Emitted code](emitted-code.md) · [the encoding of values](value-encoding.md) · [settings travel with the event](settings.md) · [edits and versions](versions.md) · [edits by clauses](clauses.md) · [guards](guards.md) · [the tag of a `?` field](tags.md) · [ids that outlast edits](lasting-ids.md) · [the budget](budget.md) · [the size of a step](code-size.md) · [the plan](plan.md) · [rewrites](rewrites.md) · [deltas](deltas.md) · [compiled ends](compiled-ends.md) · [a fault after a call](after-a-call.md) · [judging what has served](judging-old-edits.md) · [a version is served once](served-once.md) · [a workflow logs its budget and its stop](logged-budget.md) · [added roles](added-roles.md) · [one consent for old data](old-data.md) · [accepting an edit by a proof](proving-edits.md) · [which versions can still act](acting-versions.md) |
| The protocols | [One lattice](one-lattice.md) · [checking for room](checking-for-room.md) · [why that takes a round trip](one-round-trip.md) · [large values](big-values.md) · [consensus on changes](replicating-changes.md) · [coming back](coming-back.md) · [starting](starting.md) · [its commands](prepare-and-init.md) · [several groups](groups.md) · [changing leaders](failover.md) · [journals](journals.md) · [suspended workflows](suspended-workflows.md) · [long waits and calls](long-waits.md) · [going on after the answer](early-answers.md) · [deadlines](deadlines.md) · [signed tokens](signed-tokens.md) · [weights](weights.md) · [costly work](costly-work.md) · [wrong clocks](clocks.md) · [who gathers the majority](relays.md) · [reads without a sync](reads.md) · [two reads in one message](joint-reads.md) · [reading a held key](held-keys.md) · [old disks](old-disks.md) · [shares of waiting work](shares.md) · [sure time](sure-time.md) · [no single clock decides](no-single-clock.md) · [times that outlast a term](times-across-terms.md) |
| Paying once | [Naming the effects](naming-the-effects.md) · [calls in doubt](calls-in-doubt.md) · [unsent calls](unsent-calls.md) · [pinning a call to its account](pinned-accounts.md) · [the hold after a forced recovery](the-hold.md) · [recounts](recounts.md) · [lending answers](lending.md) · [receipts before resuming](receipts.md) · [a count names its increments](named-increments.md) · [a forced recovery assumes the worst](assuming-the-worst.md) · [a deposed leader's answer](lost-answers.md) · [forgotten flags](forgotten-flags.md) |
| Stored data | [Formats](formats.md) · [data of earlier releases](fixtures.md) · [expiry](expiry.md) · [erasure](erasure.md) · [overtaken merges](overtaken-merges.md) · [deleting on proof](deleting-on-proof.md) · [a model of resharding](resharding.md) · [names by partition](names-by-partition.md) · [images](images.md) · [export](export.md) · [importing](send.md) · [with no guesses](send-guesses-nothing.md) · [showing one key](show.md) · [backup and restore](backup.md) · [splitting and merging](recuts.md) · [the map and the agents](moving.md) · [growing under load](growing.md) · [shorter switches](short-switches.md) · [why splits refused requests](unnoticed-splits.md) · [the audit of keys](audit-of-keys.md) · [placing nodes](placing.md) · [converting old formats](migrate.md) · [every copy is accounted for](copies.md) · [leftovers that peers vouch for](leftovers.md) |
| The server | [The anchor](anchor.md) · [the store](store.md) · [full disks and rot](disk-trouble.md) · [HTTP](http.md) · [HTTP/2 and TLS](http2.md) · [routing by key](routing.md) · [the client for calls](call-client.md) · [calls over HTTP/2](calls-over-http2.md) · [peers](peers.md) · [pacing](pacing.md) · [one flow control](flow-control.md) · [the edge](edge.md) · [surges at the edge](surges-at-the-edge.md) · [clients' sockets](client-sockets.md) · [a gateway's roofline, and its send thread](send-thread.md) · [overload, before it](admission.md) · [hogs](hogs.md) · [who may speak to a node](authentication.md) · [fixed costs](fixed-costs.md) · [the pace and the cores](pace-and-cores.md) · [cold data](cold.md) · [cold keys](cold-keys.md) · [the cache](cache.md) · [the cost of the store and the log](store-costs.md) · [the slow seconds of a long run](slow-seconds.md) · [why backlogs lasted](backlogs.md) · [power cuts](power-cuts.md) · [consent to clear text](clear-text.md) · [output and signals](output-and-signals.md) · [host names](host-names.md) · [proxies and certificates](proxies.md) · [web pages](origins.md) · [the last reported scripts and leads](reported-leads.md) |
| At scale | [Narrow coordination](narrow-coordination.md) · [reclaiming](reclaiming.md) · [a hot counter](hot-counter.md) · [many processes](many-machines.md) · [before hubs](before-hubs.md) · [hubs](hubs.md) · [slowness adds no traffic](slowness-adds-no-traffic.md) · [fewer packets](packets.md) · [resends](resends.md) · [the collapse on 30 machines](admitting-workflows.md) · [copies for a slow shard](copies-for-a-slow-shard.md) · [real machines](real-machines.md) · [iterations that begin together](aligned-iterations.md) · [a pipelined log](pipelined-log.md) · [one limit on admissions](one-admission-limit.md) · [the test of ends](ends.md) |
| Bugs | [One file for each](bugs/README.md): how it showed, its cause, its fix and its test · [the documents' caveats, judged](caveats.md) · [the known faults of 0.4.0, judged](known-faults.md) · [its documents' contradictions](contradictions.md) · [the fixes of 0.6.0](fixes-of-0.6.0.md) · [its known issues, judged](judging-known-issues.md) |
| Testing | [The simulator](simulator.md) · [simulating the rewrites](simulating-rewrites.md) · [simulating overload](simulating-overload.md) · [random programs](random-programs.md) · [fuzzing](fuzzing.md) · [mutation testing](mutation.md) · [bugs found](bugs-found.md) · [changes to tests](test-changes.md) · [operators and clocks in it](sequels.md) · [crashing the disk code](crash-tests.md) · [bugs that no test was written for](planted.md) · [a recorder that stalls](stalled-recorder.md) · [following the manual](following-the-manual.md) · [shortening it](the-manual.md) · [a service's first weeks](first-weeks.md) · [testers](testers.md) · [those of 0.6.0's edits](testers-0.6.0-edits.md) · [of its recoveries](testers-0.6.0-recoveries.md) · [of its path of an add](testers-batches.md) · [of its new features](testers-features.md) · [and of both on real processes](testers-processes.md) · [a reading of the changes after them](testers-reading.md) · [epochs and the send thread, forced on](testers-epochs.md) · [the last reading](testers-last-reading.md) · [of splits and silent leaders](testers-splits-and-silence.md) · [the last changes, under heavy load](testers-last-changes.md) · [the tests that led to 0.7.0](testers-0.7.0.md) · [the log of runs](runs.md) · [code that was tried](patches/README.md) · [tests that can fail](tests-that-can-fail.md) · [a faster CI, and quicker builds](faster-ci.md) |
