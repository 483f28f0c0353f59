# 80. With two leaders cut apart, a heavy load of checkouts got none confirmed

## How it showed
Only the link between Quillmart's Checkout leader and its Stock leader was cut. With 64 checkouts in flight, 80 a second were confirmed, where 1,300 had been.
With 800 in flight, none of 1,700 was confirmed in the last 12 s of the cut, where 8,000 a second had been. `status` passed.

## Cause
A follower forwarded requests to its leader, but only from their third send, and nothing remembered that. So each take and each settlement first waited 0.2 s in vain.
The leader's silence also cut the caller's window to 32 credits, and only a packet from the leader could have restored it. Takes then waited in the queue until they gave up.

## Fix
A follower through which an outcome has come becomes the caller's *relay* for that group, and is sent its requests at once. The leader is pinged meanwhile, and its answer or a new term ends that.
A follower that forwards also passes on its leader's grant, so the caller's window still follows what the leader can do. And it passes on that a workflow is waiting, which gives the caller its credits back;
a review on paper found that slow payments would otherwise fill the window (`workflows_that_wait_behind_a_relay_hold_no_credits`).

## Test
`a_heavy_load_is_served_although_two_leaders_cannot_reach_each_other`, in `node/tests/protocols/forwarding.rs`, failed before the fix. It cuts the link in both directions, and in each alone.
`a_relay_is_given_up_when_it_dies_and_when_the_leader_can_be_reached_again` guards the way back.

On real processes with 800 in flight, all 180,600 checkouts in the 16 s of the cut were confirmed (one run).

## Cost
The format of messages changes. Each forwarded request brings one more short message.

## Review
Someone who had not written the fix read it for relays that die, lose their own link to the leader or outlast a term, and found no flaw. They wrote no test of it.
