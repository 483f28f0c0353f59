"""A snapshot from between `prepare --moved` and the first start has the operator's word in it, which counts again when the disk is reverted.

Steps: machine 3 is down. Machine 1 is stopped, and is truly vouched for with `prepare --moved`. It gets a snapshot, and starts. An add is
acknowledged. Machine 1 is reverted, and boots. It and machine 3 start while machine 2 is paused. The shopper checks out.
Expected: the order has the add. Only one disk has gone back, and nobody has vouched for it since.
Promise: "A node that comes back with an old or empty disk catches up before it votes or answers"; P57.
--control: the snapshot is taken just before `prepare --moved`."""

import signal
import time

from _boots import cut_power
from _common import CONTROL, Shop, main, need


def test():
    with Shop() as shop:
        shop.stock()
        need(shop.add("c", "a") == 200, "the first add failed")
        time.sleep(2)
        one = shop.replicas("1")
        shop.stop(*shop.zone("3"))
        cut_power(shop, *shop.zone("1"))
        if CONTROL:
            shop.snapshot(*one)
        for n in one:
            shop.must(f"prepare --data data/{n} --anchor anchors/{n} --moved")
        if not CONTROL:
            shop.snapshot(*one)
        shop.start(*shop.zone("1"))
        need(shop.add("c", "b") == 200, "the second add failed")
        cut_power(shop, *shop.zone("1"))
        shop.revert(*one)
        shop.signal(signal.SIGSTOP, *shop.zone("2"))
        shop.start(*shop.zone("1"), *shop.zone("3"))
        shop.ready(4)
        order = shop.checkout("c", "k1", patience=6)
        shop.signal(signal.SIGCONT, *shop.zone("2"))
        need(shop.ready(), "the cluster did not recover")
        for id in "k1", "k2":
            if not isinstance(order, list):
                order = shop.checkout("c", id)
        need(isinstance(order, list), f"the checkout got {order}")
        return "b" not in order, f"adds a and b got 200; the order has {order}; `status` then passes: {shop.healthy(2)}"


main(test)
