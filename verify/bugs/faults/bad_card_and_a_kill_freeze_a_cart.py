"""A checkout's node is killed while the provider is refusing its card: the cart takes no add until an operator acts.

1. Quillmart runs in its default layout. The provider refuses one payment method with 400 `resource_missing`, after a second, and charges nothing.
2. A shopper checks out with it. Meanwhile the nodes of the checkout tier are killed, and start again at once.
3. For 90 s the provider answers every retry, and nothing is failing. The shopper repeats the checkout, and tries to add.

It breaks P23 and P42 (a checkout runs to its end, and every hold is settled once faults end). The control kills nothing."""

import threading

from _shop import CONTROL, Shop, now, sleep, verdict

with Shop() as shop:
    sleep(10)
    shop.stock()
    shop.add("mine", "a")
    checkout = "POST", "/carts/mine/checkouts", {"id": "k", "payment_method": "pm_mistyped"}

    def refuse(form, attempt):
        sleep(1)
        return 400, {"error": {"type": "invalid_request_error", "code": "resource_missing"}}

    shop.provider.respond = refuse
    threading.Thread(target=shop.once, args=checkout, daemon=True).start()
    end = now() + 20
    while not shop.provider.calls and now() < end:
        sleep(0.01)
    if not shop.provider.calls:
        verdict(2, "the provider was never called")
    if not CONTROL:
        tier = [it for it in shop.nodes if it.startswith("checkout")]
        shop.kill(*tier)
        shop.start(*tier)
    status, answer = shop.ask(*checkout, patience=90)
    added = shop.add("mine", "b")
    if status == 200 and added == 200:
        verdict(0, f"the checkout ended as {answer.get('reason')}, and the cart takes adds")
    verdict(
        1,
        f"90 s after the kill the checkout gets {status} and an add {added}, though the provider has refused {len(shop.provider.calls)} attempts",
    )
