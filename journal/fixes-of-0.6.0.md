# The fixes of 0.6.0

[The changelog](../CHANGELOG.md) has the steps to take. This page has the rest, and [each bug](bugs/README.md#found-since-040) has a file.

## Fixed
- A test of the operands spares a warning of overflow or division. The checker believes a guard on the first field of a `Max`, and accepts a copy of its fields in their order. `becalm workflows` shows identities as values.
- **Upgrades.** An edit that has served is never judged again, so a build carries every version that an earlier release did. A program with rules on a record can follow itself. An added role that needs Raft groups no longer stops every node.
- **Edits.** Nodes list the versions that they have served, and serve a new one only if it was judged against them all. So old binaries bring back no former secret, and a rollback makes no repeat count twice. A workflow keeps its budget, and one that has stopped for an operator stays stopped.
- **Values.** Requests and new workflows show a `?` field that 0.3.0 or 0.4.0 hid, and every merge into a `Max` is compared by it.
- **Clocks and expiry.** A backup is consistent whatever any clock says. A call is still retried after two clocks were wrong in turn. No key expires early when disks are replaced, and a forced recovery of its replicas reopens none. A stored merge gets 504, and not 410, if its gateway's clock stood still.
- **Recoveries and restores.** No call is made against an operator's forgotten decision. Under `up`, a lock keeps a cluster and its restores apart. A restored folder carries every version of its backup.
- **Reconciling.** A recount lists the increments that your count lacks, and stores those that were forgotten. Each command refuses keys that a spreadsheet has changed, and rows of totals, and warns of unknown keys. `--increments` also refuses a changed identity, and an increment that is listed twice. It demands the forgotten increments of unfinished workflows, which `reconcile bar` lists, so both need a leader in every group.
- **Output and signals.** No node, agent or `up` waits or ends because its output is full, closed or failing. It drops lines, and later logs how many. Another command that fails to write a line exits with 1, unless its pipe was closed.
  Nodes of `start` and of an agent outlive their terminal. `run`, `agent`, `balancer` and `routes` end at SIGTERM and SIGINT as process 1 too.
- **Machines.** A disk that stalls now and then neither puts off a split, nor fails a forced recovery or a restore. Names work with IPv4, IPv6 or both, and may begin alike. One slow lookup delays no other. `up` fits its budgets to its container's limit, and `prepare --once` syncs what it made.
- **Requests and calls.** A body that is too long gets 413 as soon as that is known. An attempt that got no connection no longer puts its call in doubt. A deposed leader repeats no answer that its successor has erased.

## What the fixes cost
Update your runbooks and scripts for these.

| In | What has changed |
| --- | --- |
| A forced recovery | **No call in flight is retried.** Run `reconcile calls`, which waits five minutes, and [`reconcile answers`](../docs/operations/recovery.md#finish-what-was-in-flight). |
| | A request whose answer the survivor does not know to be committed may get 500 `lost`. So does a key that was just expiring. |
| | To overwrite [a partial copy](../docs/operations/recovery.md#a-partial-copy) needs `--overwrite NODE`. `reconcile abandon` works only after a restore, so use `becalm cancel`. |
| `resume` | After a recount it needs [`reconcile counters --increments`](../docs/operations/recovery.md#what-resume-needs), or `--waive increments:STATE`. If a `once` adds to a counter that is taken from, the shards of both need that, and the `once`'s bars. Every `once` that takes needs `reconcile bar`, or its waiver. `--only-listed` is taken only after a run without it. |
| | It refuses while a node disputes a bare key, or a recovered shard has no record of one. Write the secret as `account=NAME address=URL key=KEY`. |
| | A restore needs [`--old-cluster-is-stopped`](../docs/operations/backups.md#the-old-cluster), unless it is a drill or both run under this release's `up`. The command that `reconcile list` prints has it. |
| An export | It fails for an erasable state while a shard is held, since that may have forgotten an erasure. Export after `resume`. |
| A file for `reconcile` | A true key that looks changed, such as `17` beside `0017`, needs `--exact-keys`. Without that, each command reads one replica of every shard. |
| A build by hand | It must `--keep` the version that is served, and any that was rolled back, even before this upgrade. In a new folder it needs [`--history`](../docs/operations/upgrades.md#what-the-cluster-has-served) too. A text that has served before goes out as a new version, so take `serve` from what `build` prints. |
| | An edit needs [`--no-old-data`](../docs/operations/upgrades.md#edits-after-an-upgrade) if it raises the budget, adds a state to an `erase`, or makes some changes of an enum, since `build` cannot see the data. |
| An edit | More need [`--accept-repeats`](../docs/edits.md#repeats): a route's first field; a merge, fold, take or call that gives way to another, or to a `once`; and a changed request that was removed and is put back. `--accept-repeats=NAME` covers one request. |
| | More [are refused](../docs/edits.md#what-is-refused): retiring a state whose `limit` raises the budget, and some changes of an enum that workflows or old tags use. |
| | One that raises the budget, such as a first `limit`, must wait until this release has replayed the old workflows. Run `up` once with the unchanged program. By hand, wait until `status` shows no leader that has yet to examine its workflows. |
| | One that adds a state to an `erase` needs [`reconcile erase` and `reconcile spare`](../docs/operations/expiry.md#the-audit-of-keys), if keys were erased before 0.5.0. `up` must first run once with the unchanged program. |
| | The nodes that run an added role need the binary `all-roles` beside their own. |
| Expiry | An open key stays until most of its shard's disks have served for its lifetime, which `status` reports. A sealed key expires only while its deciding role has a leader, and `expired_keys` counts it there. |
| A backup | A node that can reach no shard during the cut answers 504 after 1.5 s. |
| Scaling | A shard is not split or merged while it lists a forgotten take of 0.1.0 or 0.2.0. Run `reconcile takes`. |
| A merge | It reads its key first if its value has a `?` field after an enum's payload, now also in a workflow, in a rule or into a `Max`. |
| A body that is too long | Over HTTP/1.1, its connection is closed after the 413. |
| Input | `check` refuses an empty file. A list of machines may not have `0.0.0.0`, loopback beside other addresses, or two Unicode spellings of one zone. A machine's `address` may not have a port. |
