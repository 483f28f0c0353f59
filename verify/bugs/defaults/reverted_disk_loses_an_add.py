"""One disk is reverted in place while another machine pauses, and an order is confirmed without an acknowledged add (bug 337).

Steps: machine 3 is down, and a snapshot is taken of machine 1. An add is acknowledged. Machine 1 is reverted to its snapshot, and it and machine 3
start while machine 2 is paused, for at most 20 s. The shopper checks out. Only one disk has gone bad.
Expected: the order has the add. The checkout may wait for machine 2.
Promise: the brief, "A sealed cart contains exactly the acknowledged adds"; "A node that comes back with an old or empty disk catches up before
it votes or answers"; P3, P11, P213.
--control: machine 1 restarts with its disk as it is."""

import signal
import time

from _common import CONTROL, Shop, main, need


def test():
    with Shop() as shop:
        shop.stock()
        need(shop.add("c", "a") == 200, "the first add failed")
        time.sleep(2)
        one = shop.replicas("1")
        shop.stop(*shop.zone("3"))
        shop.signal(signal.SIGSTOP, *one)
        time.sleep(0.2)
        shop.snapshot(*one)
        shop.signal(signal.SIGCONT, *one)
        need(shop.add("c", "b") == 200, "the second add failed")
        shop.stop(*shop.zone("1"))
        if not CONTROL:
            shop.revert(*one)
        shop.signal(signal.SIGSTOP, *shop.zone("2"))
        began = time.time()
        shop.prepare(*one)
        shop.start(*shop.zone("1"), *shop.zone("3"))
        shop.ready(4)
        order = shop.checkout("c", "k1", patience=6)
        shop.signal(signal.SIGCONT, *shop.zone("2"))
        pause = time.time() - began
        need(shop.ready(), shop.status())
        for id in "k1", "k2":
            if not isinstance(order, list):
                order = shop.checkout("c", id)
        need(isinstance(order, list), f"the checkout got {order}")
        return (
            "b" not in order,
            f"adds a and b got 200; machine 2 paused for {pause:.0f} s; the order has {order}; `status` then passes: {shop.healthy(5)}",
        )


main(test)
