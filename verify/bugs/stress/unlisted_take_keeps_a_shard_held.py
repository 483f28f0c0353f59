"""Unchanged Quillmart on six machines, with two shards. An item has one unit.

1. A checkout takes it. A follower crashes while that step is under way.
2. The card is declined, so the unit is released. Another shopper buys it.
3. The shard's other two replicas lose their disks. Recover it by docs/operations/recovery.md, and count the item truly, as 0 unsold.

Expected: `lower` succeeds, or some command names the workflow that holds the unit, so that the operator can "end some of those workflows
with their takes released, and bar those that cannot be ended" (step 12). The same step says "`becalm workflows` shows those units".
With --control the follower crashes only after the call has been sent."""

import json
import time

from _common import conclude, say
from _pending_take import PAYMENT, with_a_shop


def case(shop):
    shop.provider.respond = lambda *_: (time.sleep(2), (402, {"error": {"type": "card_error"}}))[1]
    shop.check_out_as_a_follower_crashes()
    assert shop.ask("POST", f"/carts/{shop.cart}/checkouts", PAYMENT)["reason"] == "payment_declined"
    shop.provider.respond = shop.provider.charge
    time.sleep(1)
    assert shop.buy(shop.other_cart, shop.near)["status"] == "confirmed"
    time.sleep(1)
    shop.lose_two_disks()
    lowered = shop.reconcile('402,"{""error"": {""type"": ""card_error""}}"', {shop.near: 0})
    if "too_many_held" not in lowered.stdout:
        assert lowered.returncode == 0
        return
    said = "".join(
        r.stdout + r.stderr
        for r in (lowered, shop.step("reconcile list cluster.toml"), shop.step("status cluster.toml"))
    )
    listed = shop.listed()
    say(listed)
    if any(
        it["takes"] or it["units"] or shop.near in json.dumps(it["in_words"]) or str(it["workflow"]) in said
        for it in listed
    ):
        return
    for it in listed:
        shop.step(f"cancel cluster.toml {it['node']} {it['workflow']} --abandon {it['effects_digest']}")
    shop.step("reconcile lower cluster.toml units counts.csv")
    return (
        shop.step(shop.resume).returncode
        and "`lower` says `too_many_held` and `resume` refuses, but no command shows who holds the unit, and `cancel` does not end the hold"
    )


conclude(lambda: with_a_shop(case), "the counter was lowered, or its holder was named")
