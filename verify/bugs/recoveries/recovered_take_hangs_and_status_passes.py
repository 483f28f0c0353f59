"""After a forced recovery by the manual, a declined checkout holds an item's units until its leader changes. `status` passes, and no operator can end it.

The survivor knows only that the take had begun. The other shard had released it and raised its watermark, so it now drops the
take's repeats unanswered, while the recovered shard's counter holds its part. The step never gives up, since it once met the hold.
Promises: P30 and contract 4, no units leak; P23, P42; P56, plain `status` fails unless all is well; P62, P102.

1. Quillmart has two shards, and a cart has the only unit of an item in each. A follower of the cart's shard crashes during the checkout's take.
2. The card is declined, and all is released. Five seconds later, that shard's other two replicas lose their disks.
3. The shard is recovered from the follower, by all steps of recovery.md, and resumed. That cart paid nothing, and both units are counted as unsold.
4. For 75 s the operator ends all that waits for one. The units must then be on sale, or `status` must fail.

With --control the follower crashes only after the call has been sent."""

import os
import time

from _pending_take import PAYMENT, with_a_shop
from replicas import conclude, until


def case(shop):
    assert (
        shop.buy("earlier", next(f"s{n}" for n in range(3) if f"s{n}" not in (shop.near, shop.far)))["status"]
        == "confirmed"
    )
    shop.provider.attempts.clear()
    shop.provider.respond = lambda *call: (time.sleep(1), (402, {"error": {"type": "card_error"}}))[1]
    shop.check_out_as_a_follower_crashes()

    def check_out():
        return shop.once("POST", f"/carts/{shop.cart}/checkouts", PAYMENT)

    assert until(lambda: check_out()[0] == 200, 20)
    time.sleep(5)
    shop.lose_two_disks()
    shop.reconcile('402,"{""error"": {""type"": ""card_error""}}"', {shop.near: 1, shop.far: 1})
    assert shop.step(shop.resume + " --waive increments:units").returncode == 0
    until(lambda: shop.finish_those_listed() or not shop.listed(), 75)
    stuck, code, repeat = shop.listed(), shop.step("status cluster.toml").returncode, check_out()[0]
    for it in stuck:
        shop.step(f"cancel cluster.toml {it['node']} {it['workflow']}")
        shop.step(f"cancel cluster.toml {it['node']} {it['workflow']} --abandon {it['effects_digest']} --reopen")
    left, units = shop.listed(), [shop.ask("GET", f"/items/{it}")["available"] for it in (shop.near, shop.far)]
    rival = shop.buy(shop.other_cart, shop.near)
    print("left:", left, "units:", units, "rival:", rival)
    if not stuck or code:
        return True, "nothing is left waiting in silence"
    return (
        False,
        f"75 s after `resume`, `status` passes, though a checkout still waits for `{stuck[0]['waits_for']}` and gets {repeat}. After `cancel` and `--abandon`, {len(left)} is left, the two unsold units read as {units}, and a buyer gets {rival}",
    )


os.umask(0o077)
conclude(lambda: with_a_shop(case))
