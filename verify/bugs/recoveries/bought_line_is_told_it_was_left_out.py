"""A seal with no note tells the repeat of an add, whose line was bought, that the cart was checked out without that line.

Steps: one replica of `Cart` is down while a line is added and bought. The other two lose their disks. `Checkout` loses nothing. Force the
recovery, and resume. Send the add again, as its client does, or as step 11 of the manual says.
Expected: 200, since the line is in the order; or 500 `lost`, as a read gets, since the replicas cannot know.
Promise: the contract: on a sealed cart an add gets 200 if its line is in the order, and 409 `cart_sealed` only if it is not.
--control: the replica goes down after the add, and so misses only the checkout."""

import time

from _common import CONTROL, Shop, main, need


def test():
    with Shop() as shop:
        shop.stock()
        if not CONTROL:
            shop.stop("cart-3")
        need(shop.add("c", "a") == 200, "the add failed")
        if CONTROL:
            time.sleep(2)
            shop.stop("cart-3")
        need(shop.checkout("c", "k1") == ["a"], "the cart was not bought")
        time.sleep(3)
        shop.lose_disks("cart-1", "cart-2")
        shop.start(*(n for n in shop.nodes if n not in shop.procs))
        shop.force_recover("cart-3")
        need(shop.ready() and shop.resume(), "the shard was not resumed")
        status, body = shop.send("POST", "/carts/c/lines", {"id": "a", "sku": "tea", "qty": 1})
        need(status in (200, 409, 500), f"the repeat gets {status}")
        shop.run("export cluster.toml contents --to carts.jsonl")
        return status == 409, (
            f"the order has {shop.checkout('c', 'k1')}; the repeat of the add of `a` gets {status} {body}; "
            f"an export has {shop.read('carts.jsonl')}"
        )


main(test)
