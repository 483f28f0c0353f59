# 2596. Waits stood still under a replica that was catching up, and under short terms

## How it showed
An independent test had a replica with a new disk elected while another was down. Six of 30 waits of 5 s had not ended after 90 s. By reading, it also expected no wait to end in a group whose leader changes more often than every 3.5 s.

## Cause
A group's elapsed time followed its leader's sure time. That stops while the replica does not serve, for the sake of its lattices. And it may hold 3.5 s from before the term, which each leader left out.

## Fix
Each term has a count of its own, which begins at nothing and so has no earlier time. A new leader logs it after a quarter of a second, and then whenever the term has doubled. See [the design](../times-across-terms.md).

## Test
In `protocols/deadlines.rs`: `a_wait_ends_under_a_leader_whose_new_disk_…` and `a_wait_ends_though_no_leader_lasts_…`.

## Cost
Each packet from a peer updates one more count for each group that the replica leads. A term logs up to eight more entries. A count begins with a peer's first echo, so a term of under a second may still add nothing.
