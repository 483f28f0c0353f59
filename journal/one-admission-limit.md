# One limit on admitting workflows

## The problem
A leader admitted either every waiting event or one in 50 ms. Five gates decided which, each by its own signal. None saw one busy counter among many: a window counted for at most three times its answers, and on 30 machines
a hot item has about a tenth of a leader's steps. That fits the flash sale there, in which checkouts got worse after a zone had come back. **It is from reading, and the new rule has not run at that size.**

## The rule
1. A workflow is *at work* while it waits for a step, a commit or a turn to run. A leader admits one only while fewer than its limit are. So each that stops working lets one in, and none come in a burst.
2. Every 50 ms the limit falls to seven eighths of those at work, if either holds:
   - half of the workflows meet a queue of 100 ms for credits. Windows that answer under half as much as their like are left out;
   - more are at work than the node's own steps have credits for. It then falls no lower than that, so a flood of reads leaves workflows a share.
3. Otherwise it rises, ever faster, and is lifted in about a second. There is none at first.
4. The header says how many events each gateway may have waiting at the leader. They have a window of their own, so the rest wait where they can be refused, and hold up no read.

| Attack on paper | Answer |
| --- | --- |
| A leader refuses a `once`, and a copy lands later | It never refuses. Only a gateway does, and only what it has not sent |
| The header is a round trip old, and there are 120 gateways | The leader counts for itself. The header only keeps its queue short |
| All at work wait for a dead shard | That window has no answers, so the limit rises. One event in 50 ms is admitted anyway |
| One shard of 60 is at half speed | Few workflows need it, so it cuts nobody's |
| A slow provider | Those workflows are not at work |
| A key or a gateway starves | The leader's queue is served oldest first. The gateway's has the ranks that it had |
| Steps or settlements are cut | The limit applies only to new events. [A full leader did drop settlements](bugs/2900-full-leader-drops-settlements.md) |

## What it deleted
| | Deleted | Added |
| --- | --- | --- |
| Limiters | The precedence of shared nodes; the grant's cautious growth; half a grant for steps at another tier; admitting all or nearly none | The limit; the events' window |
| Detectors | A grant that is shrinking; a node that is short of time; a long queue of arrivals | |

So the review's 47 become 42. Even shedding, ranks, the eightfold weight of steps and debts remain. A full leader still says so, in [each group's](bugs/3000-full-group-stops-its-neighbours.md) number of events.

## Options
**DAGOR's level, which the review proposed, was not built.** On paper, each rise of a level releases up to 0.9 s of waiting requests at once, unless they are refused at once, which [has always cost answers](admission.md).
And one level for a shard sheds a few workflows along with a flood of reads. Sparing them needs the memory of what is usual, which is even shedding again.

The others are in [a patch](patches/admission-variants.patch). These are seeds 0 to 8 of `bundles --overload --large`, each with one change from the first prototype, whose limit followed the grant at once.

| | Seeds that miss a target | Capacity kept: mean and least, % | Orders kept | Reads kept | Prompt 3 s later |
| --- | --- | --- | --- | --- | --- |
| The five gates | 5 | 81, 56 | 138 | 78 | 91 |
| The first prototype | 3 | 92, 80 | 101 | 119 | 90 |
| Gateways are not told | 5 | 93, 81 | 97 | 120 | 82 |
| They may have half as many waiting (**kept**) | 1 | 93, 77 | 101 | 119 | 94 |
| The leader's own loop is no signal | 5 | 91, 67 | 120 | 105 | 89 |
| It is one, with no floor | 1 | 96, 90 | 94 | 149 | 90 |
| No weight for steps | 2 | 90, 80 | 73 | 178 | 89 |
| The leader serves its newest event first | 2 | 95, 78 | 105 | 120 | 90 |

- **No floor** did best there, and collapsed on real processes, to 254 checkouts a second. A loop that shares a core is late whatever it admits.
- **Following the grant at once** swung with it, from 4 to 4,096 credits and back in under a second. The limit now moves by eighths.
- **Cutting while the last cut had not taken effect** took a real limit to 21, with 400 at work. Regrowing by a fixed share then took seconds.
- **No weight for steps** ended more of the test of ends' troubles, with a half to a sixth of the retries in four seeds of six. But orders fell to 59% in one surge, and a test asks for 70%. That trade is still open.
- **The small trial, that a backlog of entries shrinks the grant, lost.** At a round trip of 100 ms that was 400 ms for 2 s, real processes refused 5,463 attempts with it, 2,802 if the backlog lowered the limit instead, 165 with neither, and 668 with the five gates. Those are single runs, on busy cores.
- **Even shedding behind limited events** starved requests of several steps, at 2 a second of 20. That queue now counts only while there is no limit.

## Two slow machines
With the new rules for handing over groups, seeds with two slow replicas failed, and [no variant](patches/admission-shared-window.patch) of the limit helped: not even having none. Thirty were tried before anybody read the trace, which showed groups with no leader.
The cause was [how slowly the grant fell](bugs/2902-grant-falls-too-slowly.md). These are seeds 1, 2, 5, 8 and 11.

| An iteration of long work takes away | Capacity kept, % | Prompt once retries are over, % | Resends for 100 requests |
| --- | --- | --- | --- |
| At most half | 92, 85, 88, 93, 84 | 98, 49, 71, 100, 45 | 4, 31, 60, 15, 40 |
| In proportion, from 100 ms | 93, 99, 98, 100, 87 | 97, 100, 100, 100, 70 | 4, 21, 47, 12, 27 |
| In proportion, from 32 ms (**kept**) | 97, 100, 100, 100, 94 | 99, 100, 100, 100, 100 | 4, 15, 13, 5, 13 |

## On real processes
Three machines of one core each ran Quillmart, with HTTP/2 and impatient clients. The computer's other cores and its disk were very busy, so runs of one build differ widely. No history broke a promise.
The limit is as it was before the fix of 2902, and is the only change from 0.7.0. Each figure is one run.

| Traffic | Measure | The five gates | The limit |
| --- | --- | --- | --- |
| Checkouts alone, from 7,000 to 35,000 a second for 5 s | Confirmed a second, in its last 4 s | 10,300; 9,000; 10,100 | 12,300; 12,400 |
| | Seconds after it with refusals | 5; 8; 8 | 6; 5 |
| The standard traffic, from 50,000 to 250,000 | Confirmed a second, in its last 4 s | 4,500; 3,500 | 3,000; 3,900 |
| | Seconds after it with refusals | 3; 8 | 5; 5 |
| One tier, half checkouts, from 10,000 to 40,000 | Confirmed a second, in its last 4 s | 8,700; 9,700 | 9,700; 11,000 |
| | Attempts with no answer, in those | 36,000; 35,700 | 6,600; 6,100 |
| | Seconds after it with refusals | 5; 4 | 8; 5 |
| One tier, 900,000 views a second beside 900 checkouts | Confirmed a second | 580 | 630 |
| Eight shards on nine cores in a flash sale, with the hot one starved of CPU | Workflows on all replicas, from 25,000 | 110,000; 32,000 | 35,000; 36,000; 39,000 |

So checkouts alone gain about a quarter, and more of the excess is refused where it was left in doubt. **The standard surge shows no gain, and the flash sale proves none:** with eight shards the old rule sees the hot one too.
A later build had 89,000 workflows there once. That run and the old one of 110,000 both ended with calls being retried, so the stand-in provider may have been starved.

**With the fix of 2902 and all other changes of this release, one pair of runs went the other way.** The disk was then so busy that neither build carried the calm load. Checkouts alone kept 1,700 a second, against 0.7.0's 4,800,
and the standard surge kept 1,800 against 2,700, though with half as many attempts in doubt. It is not known whether the limit or the disk did that.
In a later turn of checkouts alone, also busy, that build kept 8,300 and 7,100, and 0.7.0 5,400. No build had stopped refusing 7 s after that surge, and ours then refused over three times as many.

In the test of ends at 1,600 a second, surges and slow networks that had lasted now ended (seeds 9, 16, 19 and 26), and a cut zone that had ended now lasted (seed 0). Stalls, elections and surges at 100 ms lasted in both, with a third to two thirds of the retries.

## An independent check
It asked whether the collapses above are the limit's doing. **They came in both builds, and the limit did not stay near nothing.** Quillmart ran on three machines of one or two cores, beside other work.
The figures are checkouts confirmed a second, from the fourth second of a run to its tenth, or to its eighth in a surge. Each is one run, with a provider of 300 ms.
Runs on one core went in pairs, at the same time and on one disk, but a row has several turns, which differ by as much as the builds do. [A patch](patches/overload-switches.patch) has the variants.

| Traffic | 0.7.0 | The limit | With steadier epochs |
| --- | --- | --- | --- |
| Two cores, 25,000 checkouts a second, of which 15,300 can be confirmed | All | All | All |
| Two cores, 40,000 | 17,700; 21,500 | 21,400; 23,900 | 20,100; 21,700 |
| One core, 11,250 | 7,000; 6,900 | 7,500; 6,000 | 5,600; 7,100 |
| One core, 15,000, on busier cores | 4,900; 2,400 | 3,700 | 7,400; 5,300 |
| One core, a surge from 7,000 to 35,000, and impatient clients | 3,400 | 8,900 | |
| The same, with syncs of 20 ms and one in twenty of 200 | 1,390; 840; 710; 930; 420 | 1,060; 770; 770 | 310 |

- **A slow disk defeats both.** No signal sees the time of a commit, so a leader keeps 3,000 to 8,000 workflows at work, and each outlasts its client's patience of 1.5 s. With no limit it kept 510, and with fewer entries in flight and no drain 670.
  A queue of events that is half as long, and at most 254 for a gateway, gave 1,090 to 1,450. Serving its newest first gave 750 to 1,180. Neither is a cure, and neither was kept.
- **Epochs do lapse in an overload,** for three quarters of the time or more on one core. Long iterations take in few packets, so the node seems to have nothing to batch. Counting a long iteration as batching kept them for 97% of the time, and gained nothing that these runs can show. We had taken it for the cause.
- **The limit swings, about every 2 s.** It rises until it is lifted, the workflows come back from their provider together, and it falls to between 50 and 300. On one core it was below 200 for 5 to 15% of the time, while the core stayed busy. Raising it by only a thirty-second while the loop hardly rests gained nothing.
- **One early run had 133 violations, whose kind was not recorded.** Its provider took 500 ms, and about 2,800 checkouts had no answer for 20 s. A provider that runs out of files leaves them so in both builds, and the generator had been told to give up after 5 s. Told to give up after 1 s, it reported 9 against 0.7.0, of progress, charges and stock. No other run had any.

On a shared node that is short of time, the test of shares admits these, in half a second. A commit takes at least an iteration, so the first row cannot happen at iterations of 20 ms.

| The leader hears its peers | Of 750 workflows beside 10,000 adds: 0.7.0 | The limit | Of a flood of 5,000: 0.7.0 | The limit |
| --- | --- | --- | --- | --- |
| At once | 750 | 750 | 1,655 | 5,000 |
| Every 2 ms | 750 | 750 | 1,964 | 2,890 |
| Every 5 ms | 513 | 735 | 1,236 | 1,919 |
| Every 10 ms | 377 | 501 | 1,099 | 1,440 |

## What is left
- At a round trip of 100 ms the grant itself swings, since it regrows in half a second, and replicas stay a third idle while reads are refused. Growing it more slowly did not help.
- Debts are unchanged. Turning them off ended none of four lasting seeds.
- A gateway's backlog leaves out the requests that wait for a full disk or a full leader.
