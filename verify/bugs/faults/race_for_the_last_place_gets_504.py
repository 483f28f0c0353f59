"""Adds that race for a cart's last place get 504, and not 413, if a replica has just gone silent.

1. Quillmart runs in its default layout. Three carts are filled to one fact below their limit.
2. For each cart, one replica is paused, and twenty new lines are sent at once. The gateway reaches the other two replicas.

It breaks P10: a new line for a full cart gets 413 wherever the gateway reaches a majority. The control pauses nothing."""

import collections
import json
import signal

from _shop import CONTROL, Shop, each, sleep, verdict

with Shop() as shop:
    statuses = collections.Counter()
    for cart in "abc":
        each(
            lambda n, cart=cart: shop.ask("POST", f"/carts/{cart}/lines", {"id": f"a{n}", "sku": "pen", "qty": 1}),
            range(1023),
            8,
        )
        sleep(3)
        links = [shop.link(1) for _ in range(20)]
        [it.connect() for it in links]
        if not CONTROL:
            shop.signal(signal.SIGSTOP, "cart-3")
        for n, link in enumerate(links):
            link.request("POST", f"/carts/{cart}/lines", json.dumps({"id": f"b{n}", "sku": "pen", "qty": 1}))
        statuses.update(it.getresponse().status for it in links)
        shop.signal(signal.SIGCONT, "cart-3")
        sleep(3)
    if statuses.keys() <= {200, 413}:
        verdict(0, f"the racing adds got {dict(statuses)}")
    verdict(1, f"with a majority in reach, the racing adds got {dict(statuses)}")
