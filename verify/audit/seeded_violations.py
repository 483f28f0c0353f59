"""Shows that the checker can fail: each violation is planted in a real record, and must be found under its rule."""

from math import inf

from client import NOT_FINAL
from conduct import called, should_be_well
from history import fact_of, facts_told
from shoppers import FULL
from timing import quiet_reads
from unnoticed import SILENCE, after_a_death, after_a_silence, due_at_once, in_drains, payment, shown_while_held, views_during_payments

VIOLATIONS = []


def violation(rule):
    """A violation takes a `History`, and alters the record beneath it (or the ledger). It says whether it found a place."""
    return lambda plant: VIOLATIONS.append((rule, plant))


def attempts(history, op, status=200):
    return ((cart, a) for cart in history.carts.values() for a in cart.attempts
            if a["op"] == op and a["status"] == status)


def open_views(history):
    return ((cart, a) for cart, a in attempts(history, "view") if a["reply"]["state"] == "open")


def sold(history):
    return (cart for cart in history.carts.values() if cart.orders)


def drop_old_line(cart, a, age):
    for line in a["reply"]["lines"]:
        if cart.known["line", line["id"], line["sku"], line["qty"]] < a["t0"] - age:
            a["reply"]["lines"].remove(line)
            return True
    return False


def reword(history, reason, fits, **more):
    for cart in history.carts.values():
        for checkout in cart.checkouts.values():
            if checkout.reply.get("reason") == "payment_declined" and fits(checkout):
                for a in checkout.finals:
                    a["reply"].update(reason=reason, **more)
                return checkout
    return None


def plain(checkout):
    """Alone on its cart, with lines that nobody touched, of items that never run out."""
    surely, maybe = checkout.cart.live_lines(checkout.start, checkout.end)
    return len(checkout.cart.checkouts) == 1 and surely and surely == maybe and all("staple" in f[2] for f in maybe)


def false_reason(reason, fits=plain):
    def plant(history, ledger):
        if checkout := reword(history, reason, fits):
            ledger[:] = [call for call in ledger if call not in checkout.calls]
            for a in checkout.finals if reason == "out_of_stock" else ():
                a["reply"]["skus"] = list(checkout.may_want())
        return checkout

    plant.__name__ = f"false_{reason}"
    return plant


for reason in ("empty_cart", "cart_changed", "out_of_stock", "contended"):
    violation("reason")(false_reason(reason))


@violation("reason")
def unavailable_after_a_call(history, ledger):
    return reword(history, "unavailable", plain)


def declined(history, across_a_recovery):
    return (checkout for cart in history.carts.values() for checkout in cart.checkouts.values()
            if checkout.calls and checkout.reply.get("reason") == "payment_declined"
            and history.world.recovered("checkout", checkout.start, checkout.end) == across_a_recovery)


def lose(checkout):
    for a in checkout.finals:
        a.update(status=500, reply={"status": 500, "code": "lost", "detail": "-"}, headers={"content-type": "application/problem+json"})
    return True


@violation("reason")
def unsent_with_no_recovery(history, ledger):
    for call in next(declined(history, False)).calls:
        call["event"] = "never_came"
    return True


@violation("reason")
def declined_by_nobody(history, ledger):
    checkout = next(it for cart in history.carts.values() for it in cart.checkouts.values() if it.refusals and it.finals and not it.calls)
    ledger[:] = [call for call in ledger if call["t"] not in checkout.refusals]
    return True


@violation("form")
def lost_with_no_recovery(history, ledger):
    return lose(next(declined(history, False)))


@violation("reason")
def lost_after_a_call(history, ledger):
    return lose(next(declined(history, True)))


@violation("saved")
def lost_add(history, ledger):
    return any(drop_old_line(cart, a, 0) for cart, a in open_views(history) if not a["token"])


@violation("lag")
def stale_session(history, ledger):
    for cart, a in open_views(history):
        if history.world.calm(a["t0"] - 1, a["t1"]) and drop_old_line(cart, a, 1):
            a["token"] = "some"
            return True


@violation("session")
def shrinking_cart(history, ledger):
    for cart, a in open_views(history):
        earlier = (b for b in cart.attempts if a["session"] and b["session"] == a["session"] and b["t1"] < a["t0"])
        told = set().union(*map(facts_told, earlier))
        for line in a["reply"]["lines"]:
            if ("line", line["id"], line["sku"], line["qty"]) in told:
                a["reply"]["lines"].remove(line)
                return True
    return False


@violation("refused-appears")
def refused_add_shown(history, ledger):
    for cart, a in open_views(history):
        if a["reply"]["lines"]:
            for add in cart.attempts:
                if add["op"] == "add":
                    add["status"], add["headers"] = 503, {"content-type": "", "retry-after": "1"}
            return True


@violation("sealed-exactly")
def late_add_acknowledged(history, ledger):
    for _, a in attempts(history, "add", 409):
        a["status"] = 200
        return True


@violation("sealed-exactly")
def add_in_the_order_turned_away(history, ledger):
    for cart, a in attempts(history, "add"):
        if cart.orders:
            a["status"], a["headers"] = 409, {}
            return True


@violation("sealed-for-good")
def reopened(history, ledger):
    for cart, a in attempts(history, "view"):
        if cart.sealed < a["t0"] and not a["token"]:
            a["reply"] = {"state": "open", "lines": a["reply"]["lines"]}
            return True


@violation("charged-once")
def second_charge(history, ledger):
    ledger.append({**next(call for call in ledger if call["event"] == "charged"), "charge": "pi_again"})
    return True


@violation("charged-once")
def no_charge(history, ledger):
    ledger.remove(next(call for call in ledger if call["event"] == "charged"))
    return True


@violation("charged-once")
def charged_though_rejected(history, ledger):
    next(call for call in ledger if call["event"] == "declined").update(event="charged", charge="pi_stray")
    return True


@violation("final")
def answer_changes(history, ledger):
    for cart in history.carts.values():
        for checkout in cart.checkouts.values():
            if len(checkout.finals) > 1 and checkout.reply.get("reason") == "payment_declined":
                checkout.finals[-1]["reply"]["reason"] = "contended"
                return True


@violation("seen")
def bought_unseen(history, ledger):
    cart = next(sold(history))
    for a in cart.checkouts[cart.orders[0]["id"]].attempts:
        a["body"]["seen"] = ["another"]
    return True


@violation("total")
def wrong_total(history, ledger):
    next(sold(history)).orders[0]["total_cents"] += 1
    return True


@violation("price")
def beaten_price(history, ledger):
    sku, item = next((sku, item) for sku, item in history.items.items() if "staple" in sku and item.sales)
    item.attempts[0]["body"].update(version=2**53, price_cents=7 * 10**8 + 1)
    return True


@violation("oversold")
def fewer_restocked(history, ledger):
    item = next(item for item in history.items.values() if item.sold(inf) > 1 and item.most_restocked(inf) < 99)
    for a in item.attempts:
        if a["op"] == "restock":
            a["body"].update(id="r", qty=1)
        elif a["op"] == "item" and a["status"] == 200:
            a["reply"]["available"] = 0
    return True


@violation("leak")
def unit_leaks(history, ledger):
    next(a for a in history.attempts if a["op"] == "item" and "last_try" in a and a["reply"].get("available"))[
        "reply"]["available"] -= 1
    return True


@violation("deadline")
def slow_answer(history, ledger):
    for _, a in attempts(history, "add"):
        # Where the recorder was itself a second behind, the answer would not be late, and so this would be no violation.
        if history.world.calm(a["t0"], a["t1"] + 3) and history.own_delay(a["t0"], a["t1"] + 3) < 1:
            a["t1"] += 3
            return True


@violation("adds-go-on")
def add_fails_with_a_majority(history, ledger):
    for cart, a in attempts(history, "add"):
        if not cart.checkouts and history.world.calm(a["t0"], a["t1"]) and a["t1"] - a["t0"] < 0.5:
            a["status"] = 0
            return not a["impatient"]


@violation("adds-go-on")
def running_gateway_closes_a_connection(history, ledger):
    for cart, a in attempts(history, "add"):
        if not cart.checkouts and history.world.calm(a["t0"], a["t1"]) and a["t1"] - a["t0"] < 0.5:
            a["found_closed"] = a["t0"] - 1
            return True


@violation("hubs")
def read_needs_a_hub(history, ledger):
    for a in history.attempts:
        if a["op"] == "item" and not a["impatient"] and history.world.only_hubs_fail(a["t0"] - 1, a["t1"]):
            a["status"] = 0
            return True


@violation("refusal")
def unknown_without_a_majority(history, ledger):
    world = history.world
    for _, a in attempts(history, "add", 503):
        state = world.steady(a["t0"] - 2, a["t1"])
        if state and a["gateway"] not in state["down"] and max(world.reached(state, a["gateway"], "cart", unsure_count=True)) < 2:
            a["status"] = 504
            return True


@violation("majority")
def acknowledged_by_one(history, ledger):
    world = history.world
    for cart, a in attempts(history, "add", 503):
        state = world.steady(a["t0"], a["t1"])
        if (state and a["gateway"] not in state["down"] and not cart.possible
                and max(world.reached(state, a["gateway"], "cart", unsure_count=True)) < 2):
            a["status"] = 200
            return True


@violation("stuck")
def never_settles(history, ledger):
    next(a for a in history.attempts if a["status"] in NOT_FINAL)["last_try"] = True
    return True


def paid(history):
    return (checkout for cart in history.carts.values() for checkout in cart.checkouts.values() if checkout.calls)


@violation("charged-once")
def confirmed_without_authentication(history, ledger):
    checkout = next(c for c in paid(history)
                    if c.finals and not c.cart.orders and "pm_authenticate" in c.calls[0]["form"]["payment_method"])
    for a in checkout.finals:
        a["reply"] = {"status": "confirmed", "id": checkout.id, "lines": [], "total_cents": 0, "charge_id": "pi_0"}
    return True


@violation("one-address")
def retried_elsewhere(history, ledger):
    next(calls for calls in map(called, paid(history)) if len(calls) > 1)[-1]["door"] = 2
    return True


@violation("one-version")
def finished_by_another_version(history, ledger):
    for checkout in paid(history):
        if checkout.reply.keys() == {"status", "id", "reason"}:
            checkout.reply["edition"] = 2
            return True


@violation("served-version")
def served_too_soon(history, ledger):
    calls = next(called(c) for c in paid(history) if c.live and history.world.serves_first(c.start, c.calls[0]["t"]))
    for call in calls:
        call["form"]["edition"] = "2"
    return True


@violation("retry-for")
def retried_when_forgotten(history, ledger):
    call = called(next(paid(history)))[0]
    ledger.append({**call, "t": call["t"] + 36})
    return history.world.retry_for


@violation("abandoned")
def given_up_at_once(history, ledger):
    ledger.append({**next(calls for calls in map(called, paid(history)) if len(calls) == 1)[0], "event": "looked_up"})
    return history.world.retry_for


@violation("only-a-delay")
def turned_away_by_a_restart(history, ledger):
    def gentle(checkout):
        return all(state.get("only_a_delay") for state in history.world.during(checkout.start - 1, checkout.end))

    return reword(history, "unavailable", gentle)


@violation("stock-exact")
def count_is_off_in_a_partition(history, ledger):
    for item in history.items.values():
        for a, _ in quiet_reads(item):
            if a["status"] == 200 and history.world.at(a["t0"])["cuts"]:
                a["reply"]["available"] += 1
                return True


def held_views(history):
    return ((checkout, a) for checkout, views in views_during_payments(history) for a in shown_while_held(checkout, views))


@violation("held")
def view_lacks_what_the_seal_gave(history, ledger):
    return next(a for checkout, a in held_views(history) if checkout.charges and a["reply"]["lines"])["reply"]["lines"].pop()


@violation("held")
def add_taken_during_a_payment(history, ledger):
    a = next(a for checkout, _ in views_during_payments(history) for a in checkout.cart.attempts
             if a["op"] == "add" and a["status"] in (0, 504) and a["t1"] < payment(checkout)[1]
             and payment(checkout)[0] < checkout.cart.possible[fact_of(a)])
    a["status"] = 200
    return True


@violation("held-view")
def view_waits_for_a_payment(history, ledger):
    next(a for checkout, a in held_views(history) if due_at_once(history, checkout, a))["status"] = 504
    return True


@violation("drain")
def refused_in_a_drain(history, ledger):
    next(a for a in in_drains(history) if a["op"] == "item" and a["status"] == 200)["status"] = 503
    return True


@violation("no-store")
def cacheable_view(history, ledger):
    next(attempts(history, "view"))[1]["may_be_cached"] = True
    return history.world.judges_caching


@violation("stays-full")
def late_line_in_a_full_cart(history, ledger):
    def is_late(cart, a):
        return fact_of(a) not in cart.possible and sum(t < a["t0"] for t in cart.known.values()) >= FULL

    next(a for cart, a in attempts(history, "add", 413) if is_late(cart, a)).update(status=200, reply={})
    return True


@violation("election")
def slow_election(history, ledger):
    next(a for a, _ in after_a_death(history) if a["op"] == "item")["status"] = 504
    return True


@violation("resumption")
def slow_resumption(history, ledger):
    late = (a for a, _ in after_a_silence(history) if a["t0"] > history.world.at(a["t0"])["from"] + SILENCE)
    next(a for a in late if a["op"] == "item")["status"] = 504
    return True


def false_status(healthy):
    def plant(history, ledger):
        poll = next(p for p in history.world.polls if p["healthy"] == should_be_well(history.world, p) != healthy)
        poll.update(healthy=healthy, exit=int(not healthy), problems={})
        return True

    plant.__name__ = f"falsely_{'healthy' if healthy else 'unhealthy'}"
    return plant


for healthy in True, False:
    violation("status")(false_status(healthy))
