# 150. In a surge at a few keys, the less busy ones take the shard

**Part of this is still open.** No answer is wrong.

## How it showed
The simulator's program `rules` writes to two keys, and reads those and two others. In most of its surges the reads nearly doubled, and the writes fell to as little as 7% of their rate (`score`, at seed 10).

## Cause
A queue is served in order of debt, and a debt counts what a key asks for. So the two keys that were only read got all that they asked for, and the busier two got less than those did.

## Fix
A deep debt is multiplied by one more than the request's [rank](92-surge-starves-some-requests.md), so keys that are deep in debt are served equally. In eight of nine surges no kind of request then falls under 30% of its rate, and `score` keeps 40% at seed 10.

An equal share for each key is still not an equal share for each kind of request, because the reads are dearer. Counting no kind for more than its rate before, eight of those nine surges keep only 50 to 69% of the capacity, where 70% is asked.

## What was tried
Letting the best ranks of a debtor pass ordinary work met the 70% in the four seeds that were tried. It also let greedy clients through: 8 of 20 of their scenarios failed, some with a third of the bystanders prompt.
To a gateway, two keys with most of the traffic look the same in both cases. Multiplying slight debts too made a light load be refused on slow disks.

## Test
`the_busiest_keys_keep_a_share_in_a_surge`, in `sim-tests/tests/overload.rs`, fails without the fix. `a_surge_at_a_few_keys_leaves_most_of_each_kind_of_request` is expected to fail.

## Cost
A busy key that is itself deep in debt no longer goes wholly before a greedy one, unless that owes sixteen times as much. It still gets as much as the greedy one does. That is reasoned, and not measured.
