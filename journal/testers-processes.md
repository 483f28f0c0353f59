# Independent testing of 0.6.0 on real processes

Batches, compiled ends, cold keys and calls over HTTP/2 had been attacked only [by reading and in the simulator](testers-batches.md), and time, ids and `send` never across an upgrade on machines.
A tester who wrote none of it wrote [drivers](../verify/bugs/README.md#drivers) for those, and ran the scripts of all earlier bugs. [The log of runs](runs.md#new-drivers-and-the-scripts-of-earlier-bugs) has each run.

## Found
| What | Outcome |
| --- | --- |
| [A new leader queued first calls as retries](bugs/2370-new-leader-queues-first-calls-as-retries.md), so carts stayed frozen for 26 s | Fixed |
| A split or a merge may not end while its sources are killed more often than a copy takes | Not changed. [It was seen](runs.md#new-drivers-and-the-scripts-of-earlier-bugs) at loads of over 190, and the shards served meanwhile |

No loss or wrong answer was found.

## What was tried
| Against | How |
| --- | --- |
| A refusal that was stored after all (B1 to B4) | Every attempt has an item of its own, and up to five race for a key's last places. A 409, 410, 413, 503, refused stream or `GOAWAY` must mean that it never shows. An edit raises the limit, and is rolled back. At the end each key is read with each of two machines down, so an item on any one replica would show |
| Expiry, erasure and seals beside rows (B5, B8) | Five kinds of state: plain, limited and sealable, expiring in 6 s, erasable, and both limited and erasable |
| Old disks (B2, B9) | One machine is blank, or reverted in place and booted, while the only other copy of the latest writes is paused |
| The first lap after a power cut | All machines boot, one of them 3 s behind |
| The cache and cold keys | Nodes have 16 MiB, three visits in ten are to old keys, and the files leave the page cache every few seconds. Some values have several items of 9 KB (B10) |
| Overload and lag | All nodes share a quarter of a core for 5 s, and half of the surges ignore the limit on streams. Nodes also stutter, and one add in a hundred is hung up on |
| Layouts | Two tiers, one tier and fronts, each split into 2 or 4 shards and merged again. A backup under load is restored, and read |
| Calls over HTTP/2 | Resets, `GOAWAY` for streams that were charged, a refusal's body followed by a reset, hangs, long responses, limits on streams down to 0, and refusals that are not saved |
| Live reads and pages | 120 streams on 30 keys that are written and erased, amid the same faults, an upgrade and a split. No event may go back, and no stream stay stale |
| Time, ids, `wait` and flows | An upgrade adds them to a request that had none, and is rolled back and made again. Another moves steps into a flow. `send` is killed and run again throughout |

## The tester's own mistakes
- The first surges asked for under twice what was served, since the clients were too slow. The nodes now get less CPU instead.
- `_loans.py` gave `send` five tries, and then counted its file as sent. `send` refuses while nodes serve two versions, and says so. So one run reported totals that were too low.
- The build caches of twelve jobs filled the disk for a moment, and one script's linker died.

## Not tried
Unsynced writes were lost only in the audit's `power-cuts`: the drivers' boots keep the page cache. No driver has five replicas, wrong clocks or tokens, so B6 was not tried.

## The scripts of earlier bugs
There are 275, written against earlier releases. They ran on 49f1eb608, with `--separate` for new clusters. Those that could not tell, or that showed, were traced:

| Scripts | Cause | Afterwards |
| --- | --- | --- |
| 8, of which one showed | They read `/metrics` with no token | Gone |
| 5 | `resume` now needs more files or waivers | Gone |
| 2, of which one showed | They restart on a build that lacks the served version, which is now refused without `--forget` | Gone |
| 2 | They serve clients off loopback without `--clear-text` | Gone |
| 1 each | It needs `--no-old-data`; it ran without `--separate`; it lacked `faketime`; the disk was full | Gone |
| 1 | It counted on views to bring on a checkpoint, and now makes adds instead | Gone |
| 1 | It found no leader in one look at a busy cluster | Gone, unchanged |
| 1, which showed | Bug 2370 | Gone in three runs of three, at loads of up to 210 |
| 1 | The busy machine made too few reservations in time | Gone, unchanged |
| 1 | The busy machine began too few checkouts, in two runs: at most 215,000, with the replicas at 62 MiB | **No verdict** |
| 1 | It needs a build of 0.1.0 | Not run |
