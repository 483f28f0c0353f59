"""A replica whose machine reboots under a steady load is unconfirmed for a time that grows with the store, up to a copy of most of it.

The promise (docs/operations/disks.md): if all its peers run, it counts again after "a second or two, and longer the more writes one of them
has missed, however much is stored". Until it counts, its shard has no spare replica: one more fault stops it, and a reboot of a peer too.

1. Clients write 15,000 small keys a second. One machine reboots, and is back at once. The time until its replica counts is taken.
2. The store is filled with 1.5 million keys of 300 bytes, which takes 0.7 to 1 GB.
3. Step 1 is done again, at the same rate, so the replica has missed as few writes.

With --control, step 2 is left out."""

import time

from _stock import Stock
from replicas import CONTROL, Unknown, conclude, own_mounts


def reboot_under_load(stock):
    if not stock.ready():
        raise Unknown("the cluster is not ready")
    finish = stock.steady_load(15_000)
    time.sleep(2)
    sent = stock.metric("shelf-2", "repair_bytes")
    try:
        took = stock.reboot("shelf-1", patience=100) or 100
    finally:
        finish()
    sent, stored = (stock.metric("shelf-2", "repair_bytes") - sent) / 1e6, stock.stored("shelf-2") / 1e6
    return took, f"with a store of {stored:.0f} MB it was unconfirmed for {took:.1f} s, and one peer sent {sent:.0f} MB"


def run():
    own_mounts()
    with Stock() as stock:
        small, of_small = reboot_under_load(stock)
        if not CONTROL:
            stock.fill(1_500_000)
            time.sleep(5)
        large, of_large = reboot_under_load(stock)
    if small > 5:
        raise Unknown(f"this machine is too busy: {of_small}")
    return large < max(7, 4 * small), f"{of_small}; {of_large}"


conclude(run)
