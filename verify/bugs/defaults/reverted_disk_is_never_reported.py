"""A reverted replica loses an acknowledged add from an order, restarts once more, and `status` never says so (bug 337, the first gap).

Steps: machine 3 is down, a snapshot is taken of machine 1, and an add is acknowledged. Machine 2 goes down with its disk intact. Machine 1 is
reverted in place, and serves with machine 3: a checkout, and 300 other adds. Machine 1 is restarted. Machine 2 comes back.
Expected: the order has the add, or at least `status` fails, so that an operator looks for the loss.
Promise: docs/guarantees.md, "any reachable node that remembers the machine's later state exposes it", and "A replica that is exposed only after
it has served fails `status`"; P105.
--control: machine 1 is not restarted again."""

import signal
import time

from _common import CONTROL, Shop, main, need


def test():
    with Shop() as shop:
        shop.stock()
        need(shop.add("c", "a") == 200, "the first add failed")
        time.sleep(2)
        shop.stop("cart-3")
        shop.signal(signal.SIGSTOP, "cart-1")
        time.sleep(0.2)
        shop.snapshot("cart-1")
        shop.signal(signal.SIGCONT, "cart-1")
        need(shop.add("c", "b") == 200, "the second add failed")
        for n in range(10):
            shop.add(f"before-{n}", "a")
            time.sleep(0.3)
        shop.stop("cart-1", "cart-2", "gateway-1", *(n for n in shop.nodes if n.startswith(("checkout", "stock"))))
        shop.revert("cart-1")
        shop.start(*(n for n in shop.nodes if n != "cart-2"))
        shop.ready(5)
        order = shop.checkout("c", "k1", patience=10)
        if isinstance(order, list):
            need(all(shop.add(f"after-{n}", "a") == 200 for n in range(300)), "the later adds failed")
            if not CONTROL:
                shop.stop("cart-1")
                shop.start("cart-1")
                shop.add("last", "a")
        shop.start("cart-2")
        time.sleep(5)
        need(shop.ready(), shop.status())
        for id in "k1", "k2":
            if not isinstance(order, list):
                order = shop.checkout("c", id)
        need(isinstance(order, list), f"the checkout got {order}")
        time.sleep(10)
        is_healthy = shop.healthy(5)
        print(shop.status())
        return (
            "b" not in order and is_healthy,
            f"adds a and b got 200; the order has {order}; with every node back, `status` passes: {is_healthy}",
        )


main(test)
