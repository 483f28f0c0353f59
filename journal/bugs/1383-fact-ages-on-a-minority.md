# 1383. A fact aged on a minority, and its key expired just after the fact's 200

## How it showed
Independent testing of the core found it, with `core/add_that_raced_a_seal_does_not_renew` and `core/add_on_a_minority_does_not_renew`.
An add raced with a checkout's fence, and one replica stored it. The add got 504 while the seal was held, and 200 after its release. With a lifetime of 40 s and a hold of 50 s, the cart got 410 from 1 to 18 s after that 200.
The same happened with no seal, while three of five replicas were down.

## Cause
A replica stamps a key when it stores a fact, even if it alone has that. Its word was enough to nominate the key, and the leader only compared the value with what its fence read.

## Fix
A nomination goes to the replica's peers first. Each that has held the same facts for a lifetime supports it, and only a majority sends it to the leader. A fact can be acknowledged or read as soon as a majority has it, so that is when its lifetime begins.
A new disk takes its ages from one peer, which may be the early one. So a nomination that has such an age needs every replica.

Restamping at a release would have mended the first case alone, and let rejected checkouts keep a cart for ever. Asking every replica would let one slow clock delay every expiry.

## Test
`a_fact_that_raced_with_a_seal_renews_…` and `a_new_disk_that_adopts_…`, in `protocols/expiry.rs`. With its part of the fix taken out, each found the key expired.

## Cost
With three replicas, a message to one peer for each batch of nominations, and a read there. Asking both peers made expiry add 17.4% to the bytes sent, where a test allows 16.6%. An open key goes when a majority finds it due, and not the first replica. After a disk is replaced, its older keys wait while another replica is down.

## Still open
If every other disk of the shard is replaced within that lifetime, and each takes the early age, the key is early by as much as before.
`nor_do_two_that_adopt_it_in_turn` shows that, and is expected to fail.

A fix is left to try: a new disk takes the least of all its peers' ages, and none where one lacks the key. That must be done at the first replacement, since by the last both peers have the early age.
Ages come only with entries, so it would copy each key from every peer, or need a new message. It was not built. To take no age would keep a key for as long as disks are replaced.

## Closed
A new disk takes no age for an open key, and `status` reports keys that new disks keep late. `two_disks_that_are_replaced_in_turn_take_no_early_age` found the key expired before. [The design](../no-single-clock.md) has the rule and the attacks on it.
