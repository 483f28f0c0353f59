# 29. Swapped anchors were erased

## How it showed
Two replicas were started on each other's anchors, and waited. When the anchors were swapped back, both were blank, and the shard needed a forced recovery.

## Cause
Opening an anchor wrote the whole file, so that it had no holes. If it held no anchor of this node's, that wrote zeros.

## Fix
Such a file is left as it is until the first commit, which a waiting replica never makes. That commit erases all of it first, so its owner cannot later find an old copy in it.

## Test
`anchors_that_were_swapped_can_be_swapped_back` fails without the fix. `the_first_write_to_anothers_anchor_erases_all_of_it` guards the other half.

## Cost
One write and one sync move from a blank node's start to its first commit.

## Review
An independent review read the first write to a blank or foreign anchor, with a full disk and a crash at each step, and ran the existing tests. It found nothing.
