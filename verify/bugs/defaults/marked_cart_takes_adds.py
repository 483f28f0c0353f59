"""After a restore and all of the manual's steps, a cart that is marked as sealed acknowledges adds that can never be bought.

Steps: take a backup, buy a cart, lose the cluster, and restore it. Bar the payment, mark the cart, recount, and resume. Add to the cart, and check it out.
Expected: a cart that answers a checkout with `cart_sealed` answers a new add so too.
Promise: docs/guarantees.md, a key "is never open once anyone was told `sealed`"; P220, P223.
--control: the backup is taken after the checkout."""

import time

from _common import CONTROL, Shop, main, need, until


def test():
    with Shop(options="--quiet-seconds 1") as old:

        def backup():
            return need(old.run(f"backup cluster.toml --to {old.dir}/place")[0], "no backup was taken")

        old.stock()
        need(old.add("c", "a") == 200, "the add failed")
        if not CONTROL:
            backup()
        need(old.checkout("c", "k1") == ["a"], "the cart was not bought")
        if CONTROL:
            time.sleep(1)
            backup()
        old.stop(*old.procs)
        with old.restored(f"{old.dir}/place", Shop.SECRETS) as new:
            need(not new.refusal, new.refusal)
            new.write("payments.csv", "cart,id\nc,k1\n")
            new.write("counts.csv", f"sku,seen,unsold\ntea,{1000 - CONTROL},999\n")
            for words in (
                "bar cluster.toml checkout payments.csv",
                "sealed cluster.toml contents payments.csv",
                "lower cluster.toml units counts.csv",
            ):
                need(until(lambda: new.run(f"reconcile {words}")[0], 40), "`reconcile` failed")  # noqa: B023
            need(new.resume(), "the cluster could not be resumed")
            time.sleep(3)
            need(new.checkout("c", "k2") == 409, "a new checkout was not told `cart_sealed`")
            added = new.add("c", "b", patience=5)
            return (
                added == 200,
                f"a checkout gets 409 `cart_sealed`; a new add then gets {added}, and the cart reads {new.view('c', patience=5)}; `status` passes: {new.healthy(5)}",
            )


main(test)
