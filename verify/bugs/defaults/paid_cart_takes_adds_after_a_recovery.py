"""After a forced recovery of the carts' shard alone, a paid cart reads as open and acknowledges adds that can never be bought (bug 105).

Steps: one replica of `Cart` is down while a cart is bought. The other two lose their disks. `Checkout` loses nothing, and has the seal and the
order. Force the recovery, bar the payment, mark the cart and resume, as the manual says. Read the cart, add to it, and check it out.
Expected: the cart reads as sealed, and the add gets 409 `cart_sealed`. At least, the add is not acknowledged.
Promise: the contract, a cart "never reopens", and on a sealed cart an add that is not in the order gets 409; P11, P33, P220, P223.
--control: no replica is down during the checkout."""

import time

from _common import CONTROL, Shop, main, need, until


def test():
    with Shop() as shop:
        shop.stock()
        need(shop.add("c", "a") == 200, "the first add failed")
        time.sleep(2)
        if not CONTROL:
            shop.stop("cart-3")
        need(shop.checkout("c", "k1") == ["a"] and shop.view("c")[0] == "sealed", "the cart was not bought")
        time.sleep(3)
        shop.lose_disks("cart-1", "cart-2")
        shop.start(*(n for n in shop.nodes if n not in shop.procs))
        shop.force_recover("cart-3")
        need(shop.ready(), shop.status())
        shop.write("payments.csv", "cart,id\nc,k1\n")
        for words in "bar cluster.toml checkout", "sealed cluster.toml contents":
            need(shop.run(f"reconcile {words} payments.csv")[0], "`reconcile` failed")
        is_resumed = shop.resume()
        until(lambda: shop.view("c", patience=2)[0] != "open", 30)
        seen, added, second = (
            shop.view("c", patience=5),
            shop.add("c", "b", patience=5),
            shop.checkout("c", "k2", patience=5),
        )
        return seen[0] == "open" or added == 200, (
            f"resumed: {is_resumed}; the paid cart reads {seen}; a new add gets {added}; a new checkout gets {second}; "
            f"the first one's order is still {shop.checkout('c', 'k1', patience=5)}; the cart then reads {shop.view('c', patience=5)}; `status` passes: {shop.healthy(5)}"
        )


main(test)
