# 48. One cut link stopped deduplication records from being reclaimed

## How it showed
With only the link between the Checkout and Stock leaders cut, checkouts went on, and Stock's deduplication records grew without end.

## Cause
Followers forward takes for a caller that cannot reach their leader. They dropped requests for the watermark that lets those takes' records go.

## Fix
A request for a watermark says whether the last one went unanswered. If so, followers relay it to their leader, and relay the answer back (`storage_node/watermarks.rs`).

## Test
`deduplication_records_are_reclaimed_although_two_leaders_cannot_reach_each_other`, in `protocols/forwarding.rs`, failed before.

## Cost
The format changes. While the link is cut, a watermark comes every other second, once through each follower.

## Review
Read by someone who had not written it. A relayed watermark still waits for its leader's commit, like any other. No flaw was found, and no further test was written.
