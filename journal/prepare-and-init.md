# `prepare`, `init` and `status --ready`

[Starting](starting.md) has the rules. These are the choices in the commands that carry them out.

**What makes a folder a data folder?** An empty mount point must not count. The identity file cannot be the sign, since setting
damaged data aside deletes it first, and a crash at that moment must not stop the node for good. So `prepare` makes an empty file,
`prepared`, that nothing ever removes. It needs neither the program nor the secrets, so an init container can run it. It syncs nothing:
the node syncs both names before it relies on them, and the crash tests now begin with the real `prepare`, stopped at every step.

**`--restored` moved from the node to `prepare`.** A flag stays in a unit file or a script, and then erases the anchor at every start.

**`start` refuses before it writes anything**, even for the machine's gateways. Its files of process ids would go on the bare disk, the
mount would hide them, and the next `start` would not know what was running.

**`up` prepares and founds until its first start is complete**, which it already recorded in order to seed only once. "Until it has a
cluster file" would leave an interrupted first start waiting for ever.

**`init` and `force-recover` look, send and look again.** A kill undoes a command that is not yet synced. Both ask for a majority of every
shard, for the highest term, so the audit's forced recovery now restarts the other roles' replicas first. `init`'s command says "only if blank",
so that a late copy cannot become a forced recovery. `force-recover` at first reported success when the founder was ready and no longer
asked to be founded. That is also true of a founder whose peer has just died, so it now waits until no replica of the shard waits.
In 39 rounds of each command, with random nodes and the command itself killed part of the way, running it again always ended healthy, with the data.

**A wrong clock does not make `status` fail.** A shard bears one, and the audit expects health with a clock that is a day out. It is measured against
the median of the machines, and not the operator's own clock. The two minutes allow for the time that asking a large cluster takes.

**What is left.** An operator can still prepare a bare mount point. One replica at a time, that rebuilds each on the bare disk with no loss. If the old volumes are
then mounted together, only the gateways know better, and a replica is contradicted only when one of them sends it something: in one run the third replica
of each shard still said that it was ready after 30 s of quiet. Its shard served nothing, since the other two waited.
