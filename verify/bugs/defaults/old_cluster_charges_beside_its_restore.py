"""A backup is restored and resumed while its own cluster still answers at the addresses in that backup. Nothing notices, and a cart is charged twice.

Steps: take a backup. Restore it on three other machines, with the real secrets, while the old cluster runs, as when it has come back after an outage.
Reconcile, which finds no payment, and resume. A shopper checks out at the old cluster, finds the cart open at the new one, and checks out there.
Expected: `restore plan`, `restore finish` or `resume` refuses while a node of the old cluster answers, or the old cluster is fenced.
Promise: the brief, "Each checkout is charged exactly once"; the contract, a cart has at most one order; P20.
--control: the old cluster is stopped before the restore."""

import time

from _common import CONTROL, Shop, main, need, until


def test():
    with Shop(options="--quiet-seconds 1") as old:
        old.stock()
        need(
            old.add("c", "a") == old.add("paid", "a") == 200 and old.checkout("paid", "k") == ["a"],
            "the shop does not work",
        )
        need(old.run(f"backup cluster.toml --to {old.dir}/place")[0], "no backup was taken")
        if CONTROL:
            old.stop(*old.procs)
        with old.restored(f"{old.dir}/place", Shop.SECRETS) as new:
            if new.refusal:
                need(not CONTROL, new.refusal)
                return False, f"the restore was refused: {new.refusal}"
            new.write("payments.csv", "cart,id\npaid,k\n")
            new.write("counts.csv", "sku,seen,unsold\ntea,999,999\n")
            for words in (
                "bar cluster.toml checkout payments.csv",
                "sealed cluster.toml contents payments.csv",
                "lower cluster.toml units counts.csv",
            ):
                until(lambda: new.run(f"reconcile {words}")[0], 10)  # noqa: B023
            is_resumed = new.resume()
            need(is_resumed or not CONTROL, "the cluster could not be resumed")
            first, second = old.checkout("c", "k1", patience=3), new.checkout("c", "k2", patience=10)
            if second == "unavailable":
                time.sleep(3)
                second = new.checkout("c", "k3", patience=10)
            charges = [it["description"] for it in old.provider.charges.values() if it["description"].startswith("c/")]
            return len(charges) > 1, (
                f"resumed: {is_resumed}; the old cluster's checkout gets {first}, and the new one's {second}; charges: {charges}; "
                f"`status` passes at the old: {old.healthy(2)}, and at the new: {new.healthy(5)}"
            )


main(test)
