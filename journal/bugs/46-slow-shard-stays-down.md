# 46. A shard that was slow for 4 s stayed down for 48 more

## How it showed
In the simulator, `ledger` at overload seed 98: twenty seconds after a shard had been slow, at 40% of the capacity, it still answered nothing. The oracle excused that shard even after its trouble.

## Cause
A caller whose leader is silent asks the followers to forward its request. Each resent every copy several times, and a forwarder needs no credits. So the slower the leader, the more it was sent.

## Fix
A follower forwards a request once, and leaves resending to its owner, whose credits bound that. It still relays a reply that comes late.

## Test
`a_follower_forwards_each_request_once_and_still_relays_a_late_reply`, in `protocols/forwarding.rs`, failed before. The simulator can now run calm traffic on after an overload, with no shard excused,
and `the_followers_of_a_slow_leader_do_not_multiply_its_load` does so for that seed. Other fixes have since changed that seed's story, so that it passes even without this one. Of 72 seeds with a slow shard, only 122
now fails without the fix, and none with it. The test has both.

## Cost
A packet that is lost between a follower and its leader costs the owner's resend, of up to 400 ms, and not the follower's of 100 ms. That is reasoned, and not measured.

## Review
Read by someone who had not written it. A forward that is lost is made again at the owner's next resend, so nothing waits for ever. No flaw was found, and no further test was written.

Later it turned out that the simulator had made this look worse than it was: an iteration that began while the shard was slow stayed slow to its end. Without that, the shard recovers with the bug too, but has about twice the resends.
`the_followers_of_a_slow_leader_do_not_multiply_its_load` measures those, and replaces the test of seeds 98 and 122. Every seed now requires a shard that was in trouble to serve again.
