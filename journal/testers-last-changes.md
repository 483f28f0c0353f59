# The last changes of 0.6.0, under heavy load

The check of the promises sends 600 requests a second, so it hardly meets epochs, queued rows or the send thread. A tester who wrote none of the product ran [joint reads](joint-reads.md), [backlogs](backlogs.md),
[quick elections](avoiding-sooner.md), [splits and merges](unnoticed-splits.md) and [leftovers](leftovers.md) on real processes, at up to 150,000 offered.
**No wrong answer, loss or crash was found, and each loaded cluster that finished its run recovered.** [The log of runs](runs.md#the-last-changes-under-heavy-load) has each run.

The host was shared with the whole test suite, at loads of up to 230. So several runs served far less than was offered, every run of the generator missed its limits on latency, and none says anything of speed.

## A check of joint reads
The generator never changes a price, so it cannot see the order of a stock read's two halves. A second client ran beside it in all of its runs but the upgrade. It had 12 items and 48 readers.
On six items a writer restocked and then raised the price. On the others the two raced. Each read had to show:

1. nothing that had not been sent;
2. the last price and count that were acknowledged, or shown to anyone, before it was sent;
3. every unit that was acknowledged or shown before its price was sent, or before any read began that showed a lower price. That is what [equal facts alone](joint-reads.md#options) would break.

None of 1,227,725 reads broke a rule. Four lies were planted in each record, and all were found. Where gateways' counters were read, 2 to 5% of joint reads were declined.

## Splits and merges
Three machines went from one shard of each tier to three, and back. Agents were killed in copies and 80 ms after commits. Heirs were killed 0.35 s after they started, on one machine or on all three.
Afterwards no replica had an unconfirmed bucket, and `repair_bytes` stood still for 2 s, which is how agreement of the digests was judged. Three exports of all carts, each without another machine, were identical.

## An operator's steps
- **Waits.** Of 204 loans, 20 were returned before a backup and 80 after it. The restore was held past every deadline, and fined none. `resume` refused until the file of `reconcile waits` was filled in and given to `set`.
  Four keys had a comma, a quote, a leading space or leading zeros, and were marked as returned. Just the other 100 were then fined.
- **An edit that 0.5.0 had rolled back** was built with `--carry` and `--history`, and then the other way round with `--rolled-back`. Its repeat got 503 and counted once, and new requests were served.

## The scripts of earlier bugs
Of 275, **263 were gone, 2 showed, 9 could not tell,** and `release_refuses_an_edit_that_was_made_before_it` was cut short. They had the changelog's steps for scripts. The eleven are no passes, and only the first was run again.

| Scripts | Cause |
| --- | --- |
| `hanging_calls_stop_honest_checkouts` showed | Probably the host. It says to run it alone, and ran beside 13 others. Its last 10 s had a median of 6.4 s. On four cores with no other script, it had 0.3 s |
| `retired_state_in_a_journal_stops_a_shard` showed | Its age. Its build lacks the served version, so gateways give 503 and `status` asks for `--forget`. Nothing panicked |
| `cancel_of_half_a_transfer_makes_money` | Probably the same, since it builds in the same way. `cancel` refused all 14 transfers |
| `recount_is_undone_by_a_workflow_in_flight`, `comma_in_a_heading_hides_the_columns`, `thousands_comma_shifts_a_row`, `marked_cart_takes_adds` | Their age: `resume` needs more files |
| `clock_step_skips_the_quiet_time` | Its age: it copies the note about `--increments` into its file |
| `erasure_misses_a_state_that_became_erasable` | Its age: it needs `--no-old-data` |
| `backup_copied_over_a_folder_is_trusted` | Its age: it counts on views for a checkpoint |
| `payments_are_retried_far_too_rarely_after_an_outage` | It found no leader in one look at a busy cluster. Why there was none was not traced |

Two more first failed because the wrapper repeated their `--separate`. They are counted by their second runs.

## What was not shown
- **The change of shedding in 4866dff2 was not run at all.** Only two runs have the fix of bug 2410.
- Erasure after a merge ran only at 600 requests a second, in `diaries`.
- With the service on one core and impatient clients, it answered about 6,000 a second of 15,000, before its surge and after it. The generator was itself 28 s behind. That was not traced.
- On three cores, with 13,000 stock reads a second, the second tier refused 5,000 to 25,000 a second for the last 25 s of its faults. That run's traffic ended with them. One with more cores and fewer such reads recovered between the same faults.
- Over a few connections of HTTP/2, an overload waits in the client, and hardly anything is refused. So refused adds were checked over HTTP/1.1.
