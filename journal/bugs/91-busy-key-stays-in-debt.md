# 91. A busy key stays in debt after its burst is over

**Part of this is still open**: the case in which it first showed, where the shard is often short of time. No answer is wrong.

## How it showed
Random program 900073, at overload seed 900073, has three keys that most requests use. A greedy client kept its gateway busy for 4 s, without using any key. Four seconds later a quarter of all requests were still late,
while every shard granted all its credits. With debts turned off (`--plant NoDebts`), all are prompt.

## Cause
A key runs up a debt whenever one of its requests queues, and a key that was deep in debt could use only an eighth of the credits. If its usual traffic needed more than that, it queued because of its debt, and so stayed in debt.
On a real node that took over 512 requests of one key in flight at one gateway.

## Fix
A debt always decides the order of the queue, but it limits a key's share of the window only as far as the receiver is short (`Window::has_room`). Each of the first three steps of debt used to halve that share.
It now multiplies it by the part of the greatest grant that is still granted, and by a half at worst. So a key that its shard can bear stops queueing, and its debt drains, while a greedy one shrinks the grant and is soon back at an eighth.

A receiver also counts as short while its answers take over 100 ms longer than its quickest, and for 0.9 s after a timeout. Debtors always leave a sixteenth of the window, and a credit more for each ordinary request that has had to queue under the greatest grant. That number halves every second. Expensive requests are limited as before.

An earlier attempt let debtors have half of the window while the grant was at its greatest. That only moved the boundary: 84% were prompt, and not 77%.

## The watches of waiting requests
With that fix, program 900073 still had only 78% prompt. Counting messages showed why its shard stayed short of time: a thousand requests a second waited at thresholds, each at a key with no debt, so all their watches went ahead of the three busy keys.
We made the watches of requests pay into one account for each shard as well, and all 1,194 clients were then prompt. But a tester showed on real processes that 3,000 waiters on one key then got 22 to 50 of 150 bystanders refused,
although their thresholds were reached. So that was undone.

Putting every watch last did as well there. It was left out, since one greedy client would then have delayed every wait at its shard by 0.9 s.

## What is left
While a shard grants half of its credits or less, a key that is deep in debt has an eighth of those. If it needs more, it stays in debt.

A fix was built that charged a key only when requests came faster than the whole window could carry them. It passed the test below, and changed no verdict in 172 overload seeds.
But a greedy client with a fixed number of requests in flight asks only as fast as it is served, so it was forgiven too: with 300 in flight it had 27 of 64 credits on average, and not 11. Such a client, held back, asks for less than the honest key does, so no rule about rates can tell them apart.

## Test
`a_busy_key_is_served_as_before_once_its_burst_is_over`, in `node/tests/protocols/after_a_burst.rs`, was expected to fail. It now passes, and also with a key that needs seven eighths of the credits. The tests of greedy clients and of expensive keys are unchanged.
`requests_that_wait_do_not_keep_busy_keys_in_debt`, in `sim-tests/tests/overload.rs`, runs program 900073, and is expected to fail too.
`so_is_one_whose_shard_is_short_of_time` is expected to fail.

## Cost
A greedy key now uses whatever its shard can do in an iteration of 8 ms, so others can wait that long there. At a shard that is bound by its disk they can wait 100 ms longer before the key is held back. Both are reasoned, and not measured.
A key can still stay in debt if it needs over fifteen sixteenths of the credits, or for as long as its shard's answers keep timing out. No format changes, and [the standard traffic](costs.md#the-standard-traffic) costs the same.

## Review
An independent review found two flaws in the first version, which judged a receiver by its newest answer, against 50 ms, and kept none of the window back. A second review found the third.
- A greedy key whose writes waited for slow syncs took every credit, and other keys' reads waited up to 85 ms for one (`a_greedy_key_whose_writes_wait_for_the_disk_holds_up_no_reads_of_others`).
- A key stayed in debt at a healthy shard that was 80 ms away (`so_is_one_whose_shard_is_far_away`).
- Other keys' writes used up the sixteenth, and their reads waited again (`nor_does_it_if_others_write_too`). So what is kept back now follows what ordinary work lacks.
