# 1425. One page of a scan cost as much as all the workflows in the cache

## How it showed
By independent testing of the core, as the cause of `core/new_leader_hangs_on_suspended_waits`. Its first fix only paced a new leader's survey. A listing, a snapshot or a refill could still stall a leader.

## Cause
A group's first partition is in one hash table of the cache, and each page of a scan passed all of it. In the store it passed any number of deletions.

## Fix
A table of over 512 items keeps an ordered index of its groups' keys. The store's deletions count towards a page. The survey's growing pages are gone.

## Test
`a_leader_does_no_more_in_one_iteration_beside_ten_times_as_many_…`, in `protocols/shares.rs`. With 1,000 and 10,000 workflows, the most work at a time was 309,955 and 1,348,941 before.

## Cost
One insertion into a B-tree, and 8 bytes of the cache's budget, for each group's key that enters a crowded table.
