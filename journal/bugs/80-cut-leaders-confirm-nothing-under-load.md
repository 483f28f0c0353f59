# 80. With two leaders cut apart, a heavy load of checkouts gets none confirmed

**This is still open.**

## How it showed
Only the link between Quillmart's Checkout leader and its Stock leader was cut. With 64 checkouts in flight, 80 a second were confirmed, where 1,300 had been.
With 800 in flight, none of 1,700 was confirmed in the last 12 s of the cut, where 8,000 a second had been. `status` passed.

## Cause
A follower forwards requests to its leader, but only from their third send, and nothing remembered that. So each take and each settlement first waited 0.2 s in vain.
The leader's silence also cut the caller's window to 32 credits, and only a packet from the leader could have restored it. Takes then waited in the queue until they gave up.

## Test
`a_heavy_load_is_served_although_two_leaders_cannot_reach_each_other`, in `node/tests/protocols/forwarding.rs`, is expected to fail.
