# 07. Workflows passed a limit without bound

## How it showed
Adds went through a `once` into a set with `limit 50`, and waited while a slow payment held it. When they went on, the set grew to 6,574 facts, with no fault.
The purchase that followed was charged, went over its budget, and was never answered. A leader's first merges into a full key passed its limit too.

## Cause
`full` promises that the facts can never land, and a workflow cannot answer "unknown". So whenever it could not be sure, it ignored the limit: if it had been
suspended or inherited, if an incarnation had ended, or if its leader had merely never heard of the shard's incarnations.

## Fix
A key now holds at most its `limit` times its replicas. Bugs [36](36-workflow-hangs-at-a-full-key.md) and [37](37-full-key-gets-504.md) share the design.

1. A new fact enters only at a replica that has room for it. Nothing is forced for want of knowledge.
2. A *forced* write copies only what some replicas have durably said that they hold, and names the incarnations of these *suppliers*. That covers a merge's second round,
   read repair, a fence's write-back and a rule's saving of its cause. A replica that knows a later incarnation of a supplier refuses the write, and the caller starts again in a new round.
3. An inherited merge is sent like any other, and is `full` when every replica says so.

Every peer records a new incarnation before it answers its pull. So a copy of what only the old one had has either landed, and is pulled and counted, or is refused for ever.
Each replica, over all of its incarnations, therefore admits no more than `limit` facts that survive.

An attempt to break the fix found an older way for a refused merge to land. A better value for a path that the key has needs no room. So once another merge had brought that path, a late copy of one
that was told `full` raised it. Now a merge that is not forced changes nothing in a key which it would leave past its limit, and only a caller that is still waiting forces a better value in.
That costs such keys a second round. `protocols/limits_and_values.rs` failed before.

**A volume that comes back.** This fix caused a wrong answer of its own. One replica alone stored a workflow's merge, and then caught up on a blank volume. The workflow was told `full`.
The old volume was mounted again, and the fact appeared. So data is now *vetted* if it is not of the incarnation that the peers last knew (`crdt/vetting.rs`):

- Until then the replica is as good as blank to others. It answers their pulls with nothing, takes no writes, and runs no rules. That is logged, and lasts through restarts and further incarnations.
- It pulls each run of buckets from every peer, of which a majority of the shard must have caught up. A key with a limit, unless it is sealed, then gives up whatever none of them has.

That leaves the replica with what a blank one would have, so it does not matter whether the stand-in ever caught up. Two simpler rules were rejected on paper. To erase such data when it is admitted would lose
acknowledged facts if a second disk then failed. To have it wait for an operator would need the operator to erase it, at the same risk.

**A forced recovery before the vetting has ended** still brought the refused fact back. With the stand-in and a second disk gone, a fact that only the old volume had was either refused, or acknowledged by that volume
and the lost disk. We first took this to be beyond fixing, since the disks that were left were the same in both cases. But that was only because a stand-in left no trace on them. Now it does (`crdt/handing.rs`):

- Before it serves, it *hands* each peer whatever that lacks, and the peer logs that it has all that the earlier incarnations acknowledged. A frozen key takes such facts, and goes mute.
- A replica that catches up from that peer inherits the record. A forced recovery is founded by a replica with the latest records.
- A volume whose stand-in has handed over to the founder is vetted, and for that one such peer is enough. Any other volume is kept whole: its stand-in never served, so none of its facts was told `full`.

Such a volume may by chance have a fact that only the stand-in and the second lost disk acknowledged, later. That is forgotten with them.
Until it is vetted it can hold its old facts beside those that it is handed, and so more than the bound, but it shows them to nobody.

**An old volume alone.** Every disk that knew of the stand-in may be lost too. The old volume then has the same bytes whether its fact was acknowledged or refused, so no rule for the recovery is right in both cases.
So such a fact must never be stored. A gateway never says `full` once a replica that it asked has lost its disk. And a workflow now sends facts only to a key whose [reservation](36-workflow-hangs-at-a-full-key.md) it has committed,
after which they cannot be refused. The old volume has at most a reservation, which the recovery voids. Three kinds of merge had been sent with none:

- **Several facts for one key.** They now reserve too, but are refused only as their merge was: when every replica that may have been asked lacks room. So no replica that is in use has a refused one, and they can be promoted like any other.
  A promotion covers all of a key's reservations, so that a merge's facts stay together, and its first round no longer stores anything. Nor does a late copy of a reservation, where the key has no room for it.
- **One into several keys, for a key that is frozen with no place left.** That reservation is now *deferred*: it waits beside the merges into the other keys, and is committed after them. So is one for several facts that waits for a silent replica.
- **One whose grant a forced recovery had voided.** We found this while fixing the others, and it needed a second recovery. A grant and its facts now name the shard's founding. A replica takes none under an earlier one, and the workflow reserves again.

If it is then refused, facts that it had sent before the recovery can be only on a volume of [the earlier history](../../docs/operations/recovery.md#data-of-another-history). An operator who goes back to that gives up all that has happened since, and the refusal with it.
A refused fact can also come back on an old volume that starts with its anchor while no node that knows better answers, which is the [assumption about rollbacks](04-rolled-back-replica-never-asks.md).

**An attempt that failed.** We gave workflows the gateway's rule, so that they did not say `full` once a replica that they had asked had lost its disk. The wrong answer was then never given, but nor was any other.
After one lost disk the workflow still got 504 two minutes later, with its holds, and nobody could cancel it. So did an inherited merge with no disk lost, since a new leader does not know which incarnations were asked.
Three tests of faults that must be tolerated failed, so it was undone.

## Test
`protocols/limits.rs`. Each of its tests failed on the old code, some of them in setting up, which relies on the check. Three also fail when only the refusal in rule 2 is taken out.
The rule's cause has no test of its own. The model of the seal has the fence that starts again, and its case `disk-safe` holds.

`protocols/remounted.rs` has the volume that comes back: with a restart or a second lost disk at each of the vetting's first 60 packets, with frozen, sealed and large keys, with rules, and with two such volumes among five.
Five of its tests fail without vetting, and the one about a second lost disk fails if one peer's answer is enough. `a_peer_that_has_not_caught_up_is_no_evidence_against_a_fact` fails without the need for a majority that has caught up. It plants a bug to get there,
since no schedule was found in which admission lets that majority be lacking. The model of the seal has no vetting.
The simulator vets volumes, but no seed that was looked at had a fact to give up, so only the scripted tests guard that.

`protocols/stand_ins.rs` has the forced recoveries. The first of its tests failed before the handing. Taking out the handed facts, the frozen keys' taking them, their muting, the inheriting, the founder's rank,
or the note that a volume has pulled again each makes at least one fail. `shuffled_volumes.rs` also forces a recovery from a random choice of all the volumes that a schedule has had. In 600 schedules nothing that those had acknowledged
was lost, and three planted mistakes were each caught. The model of the seal already lets a frozen replica take any fact at any time if it goes mute, which covers the handing.

`a_forced_recovery_from_an_old_volume_alone_does_not_keep_its_refused_fact` failed until several facts reserved. `protocols/refused_facts.rs` has the other two kinds, each of which fails without its part of the fix.
The tests of vetting switch reservations off while they set up, so that they still have a refused fact to find. No test isolates the two changes to promotion, the late copy of a reservation, or the mends that [review](#review) asked for.

## Cost
The format changes: a byte in each packet's header and each correlation id, and the suppliers in a forced write. A rule that watches a state with a limit waits for one more sync,
and stands still at a replica that is catching up. A volume that is vetted pulls the buckets that differ once more from each peer, so it takes longer to catch up.
That adds a kind of record, a flag in the logged identity, and two fields in the answer to a pull. These are reasoned, and not measured.

In a role that has a limit, catching up goes through the buckets three times and not twice, or seven times and not four with five replicas. The further laps copy only the buckets that have changed meanwhile, which under a heavy load may be most.
That adds two messages, and the records in the logged identity, in heartbeats and in the answer to a pull. With three replicas, 500,000 carts and 100,000 requests a second, a cart replica with an emptied disk
[caught up in 11.1 s, where it took 7.3 s](costs.md#catching-up-on-an-emptied-disk). That includes the other fixes between the two commits. The cost with five replicas is reasoned, and not measured.

A workflow's merge of several facts now has [a reservation's cost](36-workflow-hangs-at-a-full-key.md#cost): four more hops, two more syncs, and a second copy of its facts. Its journal lists the keys that have granted.
Deferred keys take one more commit, which those that are [decided together](283-lost-race-takes-a-commit-for-each-key.md) share, and after which the facts for the other keys are sent again. A promotion sends all of a key's reservations, and takes a further round trip if a peer lacks some.
That changes the format. Quillmart does no more work. These are reasoned, and not measured.

A tester measured workflows that filled one key to 20 MB, on real processes. With 128 MiB of `memory` they took 4 to 6 s and peaked at 210 to 264 MiB, where they had taken 2 s and 139 to 175 MiB (two runs each).
With 32 MiB they took 21 s, where they had taken 1.7 s (one run). The cause has not been confirmed. One lead is that `lacks_room_for` in `crdt/mod.rs` looks only at the key, and not at its reservations.

## Review
The simulator now holds every replica, read and sealed value to the bound. Its `--push-limits` reaches a key's replicas one at a time, loses disks, and kills leaders whose merges have found room. The program `limits.calm` has
limits of 1, five replicas, workflows that merge into several keys, seals, and rules that watch a state with a limit. Over 9,000 seeds of it and of three other programs broke no promise, and hundreds took a key exactly to its bound.
With inherited merges forced again (`InheritedMergeIsForced`), seed 3 passes it. With the refusal in rule 2 taken out, 1,000 seeds noticed nothing, so only the scripted tests guard that.

Scripted schedules found two wrong answers that no seed did. One is the late copy that raised a value, which is fixed. The other is the volume that comes back: a workflow is told `full`, and its fact then appears.
That was new, since the old code forced such a merge, and vetting fixes it. Nothing that a rule derived from such a fact can be left, since a rule saves its cause on a majority first.

Someone who had not written the vetting read it, and found no flaw. `protocols/shuffled_volumes.rs` mounts blank and old volumes at random, on three replicas and on five, among cuts, late packets and restarts. In 300 such schedules
keys gave up facts 284 times, no acknowledged add was lost, and every catch-up ended. Those schedules pass without the need for a majority that has caught up, which is why that has a test of its own.
On real processes with 16 MiB, a volume whose tables had facts of its own was mounted again as the manual says, and once more with six kills just after its starts. The shard was then recovered from it alone.
All 52,541 carts had exactly their acknowledged lines.

An attempt to break the handing found that it **lost data**. Its last message was not tied to the receiver's incarnation, so a blank disk could take a late copy, or the rest of a lap that its predecessor had begun.
That disk then claimed to have everything, and the only real copy was vetted against it. Each such message now names its receiver, and catching up starts again whenever an incarnation of the shard changes.
`a_late_handing_does_not_make_a_blank_disk_vouch_…` and `a_disk_that_is_replaced_during_the_handing_…` failed before.

A second reader found one way round the vetting. A machine that was resumed from an image of its memory could be in the middle of a repair, and a late answer then made it send its facts before they were vetted.
A replica that is catching up now ignores such an answer. `a_machine_that_is_resumed_does_not_finish_a_repair_…` failed before.

On the mended code, 800 random schedules made 697 forced recoveries, and lost nothing that a present volume had acknowledged. Such schedules had not found the flaw in the handing, so only the scripted tests guard that.

The rule that every merge of a workflow reserves was attacked on paper, which found two flaws. A deposed leader could copy refused values on the word of a replica that had only their paths, for other merges. A reservation is now copied or promoted only on the word of one that has the values.
And a founder keeps its incarnation, so a forced write from before its founding was not outdated. Every forced reservation and promotion now names the founding too.

On real processes, the code before that rule brought back all 5 refused merges in both of a tester's runs, and the code after it none. 101,000 requests with 55 forced recoveries gave no wrong answer. The same tester found [bug 283](283-lost-race-takes-a-commit-for-each-key.md), which the rule had caused.
