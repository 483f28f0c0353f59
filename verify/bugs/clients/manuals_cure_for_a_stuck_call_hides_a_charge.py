"""The line that docs/edits.md gives for ending a stuck call makes a checkout that was charged end as `payment_declined`, with no warning.

Steps: the provider charges a checkout, and its response is lost. For a while its front end then answers every request with 404.
Add the manual's own line to Quillmart, `answer 404 declined: { error: { type: Text } }`, and run `becalm upgrade`. The shopper then pays again.
A stuck call is always in doubt, and each other `declined` of Quillmart has `when in doubt`. The added one has none, so it settles every such call.
Expected: the checkout is not declined; or the edit is refused, or `becalm upgrade` warns that calls in doubt may have taken effect.
Promise: the contract's 3, "There is no other charge"; docs/guarantees.md, "`payment_declined` is true".
--control: the added line has `when in doubt needs "Idempotent-Replayed: true"`."""

from _common import CONTROL, Cluster, main, need, send

OLD = open("examples/quillmart/quillmart.calm").read()
LINE = (
    "  answer 404 declined: { error: { type: Text } }\n"
    + '    when in doubt needs "Idempotent-Replayed: true"\n' * CONTROL
)
NEW = OLD.replace("  answer 402 declined", LINE + "  answer 402 declined", 1)


def test():
    need(NEW != OLD, "Quillmart has no `answer 402 declined`")
    with Cluster(OLD, secrets=["admin_token", "payments_key"]) as rig:
        for request in [
            ("PUT", "/items/pen", {"price_cents": 500, "version": 1}),
            ("POST", "/items/pen/restocks", {"id": "r", "qty": 9}),
            ("POST", "/carts/c/lines", {"id": "a", "sku": "pen", "qty": 1}),
        ]:
            need(rig.ask(*request) == {}, "the shop does not serve")

        def broken(*attempt):
            if rig.provider.charges:
                return 404, {"error": {"type": "api_error"}}
            rig.provider.charge(*attempt)
            raise ConnectionError

        def checkout(id, patience):
            return send("POST", "/carts/c/checkouts", {"id": id, "payment_method": "pm_card_visa"}, patience=patience)

        rig.provider.respond = broken
        need(checkout("k1", 0)[0] == 504 and rig.provider.charges, "the call is not stuck")
        is_done, said = rig.upgrade(NEW)
        if "doubt" in said and not CONTROL:
            return False, "`becalm upgrade` speaks of calls in doubt"
        need(is_done, said)
        checkout("k1", 0)
        rig.provider.respond = rig.provider.charge
        status, answer = checkout("k1", 90)
        need(status == 200, f"the checkout got {status}")
        checkout("k2", 20)
        return (
            answer["status"] != "confirmed",
            f"the checkout that was charged is told {answer.get('reason', 'confirmed')}; its cart ends with {len(rig.provider.charges)} charges",
        )


main(test)
