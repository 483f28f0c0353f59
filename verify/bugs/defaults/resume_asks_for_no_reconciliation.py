"""After a restore, the commands themselves lead the operator to `resume` with nothing reconciled. A cart is then charged twice.

Steps: take a backup, buy a cart, lose the cluster, and restore it. `becalm reconcile list` succeeds, and its last line is a `resume` command.
Run that line. No payment has been barred, no key marked, and no counter counted. The shopper sees an open cart, and checks it out.
Expected: `resume` refuses until `bar`, `sealed` and `lower` have been run for this founding, if only with empty files, or are waived by name.
Promise: the brief, "Each checkout is charged exactly once"; the contract, a cart has at most one order; P20.
--control: the payment is barred, the cart is marked, and the counter is counted first."""

import time

from _common import CONTROL, Shop, main, need, until


def test():
    with Shop(options="--quiet-seconds 1") as old:
        old.stock()
        need(old.add("c", "a") == 200, "the add failed")
        need(old.run(f"backup cluster.toml --to {old.dir}/place")[0], "no backup was taken")
        need(old.checkout("c", "k1") == ["a"], "the cart was not bought")
        old.stop(*old.procs)
        with old.restored(f"{old.dir}/place", Shop.SECRETS) as new:
            need(not new.refusal, new.refusal)
            if CONTROL:
                new.write("payments.csv", "cart,id\nc,k1\n")
                new.write("counts.csv", "sku,seen,unsold\ntea,1000,999\n")
                for words in (
                    "bar cluster.toml checkout payments.csv",
                    "sealed cluster.toml contents payments.csv",
                    "lower cluster.toml units counts.csv",
                ):
                    need(until(lambda: new.run(f"reconcile {words}")[0], 40), "`reconcile` failed")  # noqa: B023
            is_resumed = new.resume()
            need(is_resumed or not CONTROL, "the cluster could not be resumed")
            second = new.checkout("c", "k2", patience=10)
            if second == "unavailable":
                time.sleep(3)
                second = new.checkout("c", "k3", patience=10)
            charges = [it["description"] for it in old.provider.charges.values()]
            return (
                len(charges) > 1,
                f"resumed: {is_resumed}; a second checkout gets {second}; charges: {charges}; `status` passes: {new.healthy(5)}",
            )


main(test)
