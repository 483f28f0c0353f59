"""One machine is dead and another reboots, with its disk intact: every add is refused until an operator acts.

1. Quillmart runs in its default layout. Machine 1 is killed for good, and adds go on.
2. Machine 2 reboots: its nodes are killed, its part of /dev/shm goes, and they start again on their disks.
3. Two of each cart's three replicas now run, and every gateway reaches both. Adds are sent for 30 s.

It breaks the brief's fifth promise (P36), and P39 as the contract's item 6 states it. The control keeps /dev/shm."""

from _shop import CONTROL, Shop, now, sleep, verdict

with Shop() as shop:
    shop.kill(*shop.on(1, 7))
    sleep(2)
    if shop.ask("POST", "/carts/before/lines", {"id": "a", "sku": "pen", "qty": 1})[0] != 200:
        verdict(2, "adds failed beside one dead machine")
    shop.kill(*shop.on(2, 8))
    if not CONTROL:
        shop.forget_memory(*shop.on(2, 8))
    shop.start(*shop.on(2, 8))
    sleep(5)
    began, statuses = now(), []
    while now() < began + 30 and 200 not in statuses:
        statuses.append(shop.add(f"after-{len(statuses)}", "a", gateway=1 + len(statuses) % 3))
    if 200 in statuses:
        verdict(0, "adds went on after the restart")
    code, _ = shop.becalm("trust-disk cluster.toml", *shop.on(2, 8))
    sleep(2)
    verdict(
        1,
        f"all {len(statuses)} adds from 5 to 35 s after the reboot got {sorted(set(statuses))}, with a majority in reach; after `trust-disk` one got {shop.add('last', 'a')}",
    )
