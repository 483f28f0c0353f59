"""The rules that have a clock in them. A busy machine can cause these findings, so they are reported apart."""

from math import inf

from answers import contention
from client import NO_ANSWER, NOT_FINAL
from history import Finding, fact_of, missing_from


def timed(history, rule, a, why):
    state = history.world.at(a["t0"])
    context = (f"sent {a['t0'] - state['from']:.2f} s into '{state['name']}', took {a['t1'] - a['t0']:.2f} s, "
               f"own delay {history.own_delay(a['t0'] - 1, a['t1']):.2f} s")
    return Finding(rule, a["key"], f"{why} ({context})", a, timed=True)


def hung_up(a):
    """Whether the client gave up on purpose, before an answer was due."""
    return a["status"] <= NO_ANSWER and a["impatient"]


def gateway_ran(history, a):
    return not any(a["gateway"] in state["down"] for state in history.world.during(a["t0"], a["t1"]))


def refused_for_want_of_data(state, a):
    """Whether the attempt was refused by a front whose own data may be blank or old. Nothing else of that front's is excused."""
    return a["status"] == 503 and a["gateway"] in state["unsure"] and not state.get("data_is_whole")


def dropped(history, a):
    """Whether a gateway closed the connection that this attempt was about to use, without having been killed. That counts
    as no answer. A pause is no excuse, since the process keeps its connections."""
    states = history.world.during(a["found_closed"], a["t1"]) if "found_closed" in a else []
    return bool(states) and not any(a["gateway"] in state["down"] and a["gateway"] not in state.get("paused", ())
                                    for state in states)


def deadlines(history):
    for a in history.attempts:
        limit = 10 if a["op"] == "checkout" else 2
        took = a["t1"] - a["t0"]
        if took > limit and took - history.own_delay(a["t0"], a["t1"]) > limit and gateway_ran(history, a):
            yield timed(history, "deadline", a, f"no answer within {limit} s")
        if a.get("last_try") and a["status"] in NOT_FINAL:
            yield Finding("stuck", a["key"], "no final answer in a minute with nothing failing", a)


def may_hold(history, checkout, a):
    """Whether the contract lets this checkout be in the way of this request."""
    world = history.world
    late = min(a["t1"], a["t0"] + 1 + history.own_delay(a["t0"], a["t1"]))
    if checkout.start > late or (checkout.end < a["t0"] and world.calm(checkout.start, checkout.end)):
        return False
    if not world.quorate("checkout", a["t0"] - 10, a["t1"]):
        # A hold may outlast its answer until its replicas have had a quiet spell.
        return checkout.end > a["t0"] or not (world.untouched("checkout", checkout.start, checkout.end + 10)
                                              or world.had_quiet_spell(checkout.end, a["t0"]))
    if checkout.end < a["t0"]:
        return checkout.start > a["t0"] - 10 or checkout.end > a["t0"] - 1
    # Any attempt may be the one that got through, and one sent to a paused gateway gets through late.
    # But a call to the provider shows that one had got through by then.
    if not any(call["t"] < a["t0"] - 10 for call in checkout.calls):
        failing = world.touched(a["t0"] - 10, a["t1"])
        if any(attempt["t0"] < late and (attempt["t0"] > a["t0"] - 10 or attempt["gateway"] in failing)
               for attempt in checkout.live):
            return True
    last = checkout.calls[-1] if checkout.calls else None
    return bool(last) and (last["event"] != "told" or last["t"] > a["t0"] - 1)


def progress(history, cart):
    world = history.world
    for a in cart.attempts:
        if a["op"] == "checkout" or hung_up(a):
            continue
        write = a["op"] != "view"
        failed = a["status"] in NOT_FINAL or dropped(history, a)
        if failed or a["t1"] - a["t0"] > 1 + history.own_delay(a["t0"], a["t1"]):
            state = world.steady(a["t0"] - 1, min(a["t1"], a["t0"] + 1))
            due = state and (write or world.calm(a["t0"], a["t1"])) and gateway_ran(history, a)
            if (due and not refused_for_want_of_data(state, a)
                    and min(world.reached(state, a["gateway"], "cart", unsure_count=False)) >= world.majority
                    and not world.excuses_as_full(cart, a)
                    and not any(may_hold(history, checkout, a) for checkout in cart.checkouts.values())):
                yield timed(history, "adds-go-on", a, f"{a['op']} failed or was slow, with a majority in reach")
        if not write:
            continue
        state = world.steady(a["t0"], a["t1"])
        if not state or a["gateway"] in state["down"]:
            continue
        if max(world.reached(state, a["gateway"], "cart", unsure_count=True)) < world.majority:
            if (a["status"] in (NO_ANSWER, 504) or dropped(history, a)) and a["t0"] - state["from"] > 2:
                yield timed(history, "refusal", a, f"{a['status']}, not 503, after 2 s without a majority")
            if a["status"] == 200 and cart.possible[fact_of(a)] > state["from"]:
                yield Finding("majority", cart.key, "a new write was acknowledged without a majority", a)


def freshness(history, cart):
    for a in cart.attempts:
        if a["op"] != "view" or a["status"] != 200 or not history.world.calm(a["t0"] - 1, a["t1"]):
            continue
        lost = missing_from(a["reply"]["lines"], [fact for fact, t in cart.known.items() if t < a["t0"] - 1])
        is_open = a["reply"]["state"] == "open"
        if a["token"] and (lost or (is_open and cart.sealed < a["t0"] - 1)):
            yield timed(history, "lag", a, f"a session lags others by over 1 s: {lost or 'the seal'}")
        if is_open and any(checkout.charged < a["t0"] - 30 for checkout in cart.checkouts.values()):
            yield timed(history, "runs-to-end", a, "open 30 s after it was charged")


def rejections(history, checkout):
    world, reason = history.world, checkout.reply.get("reason")
    if reason not in ("unavailable", "contended") or not world.calm(checkout.start, checkout.end):
        return

    def holding(other, grace):
        return other.end + grace > checkout.start or not world.calm(checkout.start - 5, checkout.start) and (
            other.end + grace + 10 > checkout.start)

    if reason == "unavailable":
        yield timed(history, "unavailable", checkout.finals[0], "unavailable while nothing was failing")
    elif not contention(history, checkout, holding):
        yield timed(history, "holds", checkout.finals[0], "contended, but every rival had been answered in good time")


def without_hubs(history):
    """Nothing depends on a hub: from 1 s into a fault of hubs alone, reads, stock and checkouts are served too."""
    for a in history.attempts:
        if "expect" in a or hung_up(a) or a["op"] in ("add", "remove"):
            continue
        if a["op"] == "checkout":
            checkout = history.carts[a["key"]].checkouts[a["body"]["id"]]
            failed = a["status"] == 503 or (a["reply"].get("reason") == "unavailable" and checkout.start == a["t0"])
        else:
            failed = a["status"] in NOT_FINAL or dropped(history, a)
        if failed and history.world.only_hubs_fail(a["t0"] - 1, a["t1"]):
            rivals = history.carts[a["key"]].checkouts.values() if a["op"] == "view" else ()
            if not any(may_hold(history, checkout, a) for checkout in rivals):
                yield timed(history, "hubs", a, f"{a['op']} failed, though only hubs were failing")


def quiet_reads(item):
    """Reads of an item about which everything was answered at least 5 s before, each with the time of the last answer."""
    spans = [(checkout.start, checkout.end) for checkout, _ in item.claims]
    spans += [(since, item.known[op].get(fact, inf))
              for op in item.possible for fact, since in item.possible[op].items()]
    for a in item.attempts:
        if a["op"] != "item" or a["status"] not in (200, 404):
            continue
        if any(start < a["t1"] and end > a["t0"] - 5 for start, end in reversed(spans)):
            continue
        yield a, max((end for start, end in spans if start < a["t1"]), default=-inf)


def counts(history, sku, item):
    for a, _ in quiet_reads(item):
        price = item.known_price(a["t0"])
        exact = price and {"price_cents": price[1], "available": item.least_restocked(a["t0"]) - item.sold(a["t0"])}
        if exact != (a["reply"] if a["status"] == 200 else None):
            if "last_try" in a:
                yield Finding("leak", sku, f"at the end it should be {exact}", a)
            else:
                yield timed(history, "stock-exact", a, f"after 5 quiet seconds it should be {exact}")


def check(history):
    yield from deadlines(history)
    yield from without_hubs(history)
    for cart in history.carts.values():
        yield from progress(history, cart)
        yield from freshness(history, cart)
        for checkout in cart.checkouts.values():
            yield from rejections(history, checkout)
    for sku, item in list(history.items.items()):
        yield from counts(history, sku, item)
