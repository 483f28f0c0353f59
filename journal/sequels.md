# Simulating what operators and clocks do

**The problem.** A review found six ways to a wrong answer or a stuck shard that 100,000 seeds had passed. None was rare.
The simulated world simply lacked the causes: settings and code never changed, a start took no time, clocks only jumped
ahead, the service never forgot a key, volumes were always mounted, and only lattices were compared between replicas.
Of three one-line bugs planted in the runtime, one showed at seed 12,869 and two in none of 100,000.

| Option (only the last was built) | Why not |
| --- | --- |
| More kinds of fault in the same storm | Every seed would change, the ones that once found bugs too. And a storm lasts 12 s at most, which no `retry for` fits in. |
| Only scripted tests | They hold the schedule that their author thought of. They exist too, and missed both bugs below. |
| **A second storm, the *sequel*, with one theme** | Chosen. |

Three seeds in five have a sequel. It comes after all else and has a random stream of its own, so the first storm of
each seed has the requests and faults that it always had. A theme arranges the setting in which its fault can do harm,
and leaves the timing, the victims and the requests to chance. They are in `crates/sim/src/scenario/sequel.rs`.

## What is judged
- **A workflow is a run of one version,** from its first step to its answer, with the settings that its gateway had. The
  oracle tries both versions. If a leader shows a parked workflow, the simulated operator brings back the other code.
- **The service forgets a key** once `retry for` and a margin have passed: 5 s, and what sound clocks can be out by. A
  retry after that takes effect again, which the oracle already counts. `shop.calm` retries for 15 s, so that runs get there.
- **No call is stranded:** none is shown as expired while it is young, or after ten fair seconds in which it could have
  succeeded. A shard without two sound clocks in reach may be early by as much as one of them has jumped.
- **Replicas' consensus state is equal** whenever a shard is settled.
- **A cancelled workflow stops where it was,** gives back what it held, and had neither called nor answered. That theme, in which
  disks also run low, was added last, and takes a quarter of the seeds that had no sequel.
- **A new member wastes at most two snapshots.** A deadline would not do, since a snapshot's length varies with the seed.

A node cannot be copied, so a snapshot with its memory is made by giving a new node the same inputs.

## On the runtime as it was
The first 1,500 seeds, with the first five themes, on fbb993e:

| Theme | Program | Seeds that failed | The first | How |
| --- | --- | ---: | ---: | --- |
| Changed settings | shop | 105 | 17 | two settings in one workflow; at 89 a charge that no workflow knows of |
| Edited code | shop | 62 | 2 | a run of neither version; at 82 units leak |
| Rollback, slow start | Quillmart | 3 | 63 | a refused add appears; at 241 a read lacks a write |
| Rollback with memory | Quillmart | 33 | 48 | a replica never settles; at 103 a read lacks a write |
| Wrong clock | shop | 12 | 20 | a second charge |
| Wrong clock | Quillmart | 4 | 673 | a young call is given up |
| Volumes not mounted | Quillmart | 75 | 7 | the shard never serves again |
| Replacement under load | shop | 12 | 127 | snapshot after snapshot |

## On the fixes
The same themes found two new bugs in them, which are mended.

- **A workflow could go back to the shelf before its read, or its round of the clocks, was over.** With a round trip
  longer than a visit, a call was never retried. It now stays until the attempt has had its time.
- **Late beats made a sound leader step down.** An old reading and then a new one looked like a peer's clock leaping
  ahead, so the leader took its own for slow. One shard had no leader for 15 s.

A third showed in one of 30,000 seeds of the shop (22,132). A leader that is suspended for longer
than `retry for`, and keeps its lead because a second replica is out, may begin a call before it has heard its peers'
clocks again. The call then looked old at once, and was left to the operator. Its start is now [noted again](clocks.md).

They also showed two limits that no fix removes. With one replica away and one clock wrong, a call can be neither retried nor
known to be too old, so it is shown to the operator. And a machine that is restored with its memory answers from its old
state until a witness's next packet, at most a beat later. The theme keeps other callers from it until that packet.

## The three planted bugs
| Bug | Seeds in 2,000 that catch it | Theme |
| --- | ---: | --- |
| An ended life's acknowledgement still counts | 16 (Quillmart) | the only copy is lost before the second is made |
| A read joins a round already in flight | 34 (ledger) | confirmations are held up while the leader sleeps |
| A stale piece of a snapshot is accepted | 0 | |

The third beat us. Restarting a leader during a transfer had a stale piece accepted in 64 of 3,000 seeds, and never to
any harm, since the transfer was then abandoned. Sending every packet twice caught it in one of 4,500 seeds, nearly all
of whose sequels had that theme. It is scripted instead, in `crates/node/tests/protocols/late.rs`.

## Cost
A seed of Quillmart takes 22 ms of a busy machine's CPU in the tests' profile, so the 20,000 in `cargo test` take about
seven minutes of CPU, spread over every core. Full optimisation made that 17 ms, which did not seem worth a slower build.

## Where the simulator was wrong
- It took a step that a leader had only planned for one that it had begun. That was harmless until another version could
  take the step before it again, get the same outcome, and go another way.
- It let a leader that had been cut off say where a workflow stood, and so missed that the workflow was at a limit.
- It counted a read that a restored machine had in hand as begun at the restoring, and so called its old value stale.

Two more judgements failed at 950eb7d, each in about one seed of 10,000 to 100,000. Both [have been mended](test-changes.md#two-false-judgements-and-a-recorder-that-stalls).
- A leader that is resumed with its memory gives up a step, and *plans* a release before it is exposed. Nothing of that is committed, but
  the oracle did not see the step's second end, and called the plan a stray (Quillmart 235,396; oddments 213,738; several keys 202,745).
- One replica is suspended while another has a bad disk and cannot catch up without it, so there can be no leader. That time was
  counted as a fair chance to retry a call (shop 205,821).

## What it does not show
An edit here changed only expressions after a `once`, and not the update of a `fold`; [it now has every kind](versions.md). Secrets do not change, and nor does
a setting that a rule or a function reads. A suspended node first acts on what it has heard, and loses its connections.
