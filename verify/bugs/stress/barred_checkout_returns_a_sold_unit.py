"""Unchanged Quillmart on six machines, with two shards. A cart has the only unit of an item in each shard.

1. Its checkout begins its take. The other shard's leader is slow for a moment, and a follower of the cart's shard crashes just then.
2. The checkout goes on, and the provider charges it. That shard's other two replicas lose their disks before the response comes.
3. The shard is recovered from the follower, by all steps of docs/operations/recovery.md. The payment is barred and kept, its cart is
   marked, and both items are truly counted as 0 unsold.
4. Another shopper buys the item of the other shard.

Expected: that checkout is not confirmed. P92: "After the manual's steps ... no more is sold than was restocked", and
docs/guarantees.md: "a counter has no more units than the operator has counted".
With --control the follower crashes only after the call has been sent."""

import threading

from _common import conclude, say, until
from _pending_take import with_a_shop


def case(shop):
    is_lost = threading.Event()
    shop.provider.respond = lambda *call: (shop.provider.charge(*call), is_lost.wait(60))[0]
    shop.check_out_as_a_follower_crashes()
    assert until(lambda: shop.provider.charges, 5)
    shop.lose_two_disks()
    is_lost.set()
    shop.reconcile('200,"{""id"": ""x"", ""status"": ""succeeded""}"', {shop.near: 0, shop.far: 0})
    shop.step(shop.resume)
    shop.finish_those_listed()
    say("healthy:", shop.healthy(10))
    second = shop.buy(shop.other_cart, shop.far)
    say("the second checkout:", second, "- charges:", [it["description"] for it in shop.provider.charges.values()])
    return (
        isinstance(second, dict)
        and second["status"] == "confirmed"
        and "an item's only unit was paid for, kept and counted as sold, and was sold again after `resume`"
    )


conclude(lambda: with_a_shop(case), "the unit was sold once")
