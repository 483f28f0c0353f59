# 284. Carts stayed frozen for 21 s after a long outage of their shard

## How it showed
A tester found it with Quillmart, on real processes. A cart shard was down for 14 minutes, in which some payments were declined and 4,000 other checkouts were told `unavailable`.
Once it served again, adds to the declined carts waited for up to 21 s, with every node up. No answer was wrong.

## Cause
A workflow that owes a release or a commit to a dead shard is suspended, and sends that again only at its next look. With thousands suspended, looks are up to 30 s apart.
The replicas reported the frozen keys within 2 s, but the leader found them locked, and did nothing.

## Fix
If a reported key's lock is changing and its owner is suspended, the leader looks at that owner at once, unless it is short of memory for workflows. Then the next report, or the usual look, does it.

## Test
`keys_do_not_stay_frozen_until_the_next_look_…`, in `protocols/owing.rs`, failed before. Another tester ran the script again, and the longest wait was 1.4 s.

## Cost
While replicas can report a key but do not hear its leader, its owner is looked at with each report. Such looks are charged like any other. That is reasoned, and not measured.
