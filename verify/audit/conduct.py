"""The rules that come from the operator's manual, and counts that show a fault to have taken effect."""

from collections import Counter

from history import RECOVERY, Finding
from programs import MARGIN
from timing import quiet_reads, timed


def called(checkout):
    return [call for call in checkout.calls if call["event"] == "called"]


def payments(history, checkout):
    key, calls, retry_for = checkout.cart.key, called(checkout), history.world.retry_for
    if not calls:
        return
    if len({call.get("door") for call in calls}) > 1:
        yield Finding("one-address", key, f"{checkout.id} was sent to two addresses", calls)
    second = "edition" in calls[0]["form"]
    if second and checkout.live and history.world.serves_first(checkout.start, calls[0]["t"]):
        yield Finding("served-version", key, f"{checkout.id} ran a version that was not being served", calls)
    if checkout.reply.get("reason") == "payment_declined" and ("edition" in checkout.reply) != second:
        yield Finding("one-version", key, f"{checkout.id} was finished by another version", [checkout.reply, calls])
    if not retry_for:
        return
    span = calls[-1]["t"] - calls[0]["t"]
    if span > retry_for + MARGIN:
        yield Finding("retry-for", key, f"{checkout.id} was sent again after {span:.1f} s", calls)
    if span < retry_for / 2 and any(call["event"] == "looked_up" for call in checkout.calls):
        yield Finding("abandoned", key, f"{checkout.id} was left to the operator, though last sent after {span:.1f} s",
                      checkout.calls, timed=True)


def only_a_delay(history, checkout):
    if checkout.reply.get("reason") == "unavailable":
        states = history.world.during(checkout.start - 1, checkout.end)
        if any(s.get("only_a_delay") for s in states) and all(s.get("only_a_delay") or s["name"] == "calm" for s in states):
            yield timed(history, "only-a-delay", checkout.finals[0], "unavailable, where clients should see only a delay")


def should_be_well(world, poll):
    """What the documents have `status` say, or None if they leave it open."""
    if not (state := world.steady(poll["t0"], poll["t1"])):
        return None
    if state["down"]:
        return False
    if state.get("well") is not None:
        return state["well"]
    if world.calm(poll["t0"], poll["t1"]):
        return True
    shards = [shard for role in world.shards.values() for shard in role]
    if poll["t0"] - state["from"] > RECOVERY and any(
            all([a, b] in state["cuts"] for b in shard if b != a) for shard in shards for a in shard):
        return False
    return None


def status(history):
    for poll in history.world.polls:
        if poll["healthy"] != (poll["exit"] == 0) or (poll["healthy"] and poll["problems"]):
            yield Finding("status", "status", "its verdict, its problems and its exit code disagree", poll)
        elif (due := should_be_well(history.world, poll)) not in (None, poll["healthy"]):
            why = f"unhealthy, with {poll['problems']}" if due else "healthy, though it should not be"
            if due and "disk_slow" in poll["problems"]:
                # This excuses nothing, but tells a slow disk from a false alarm. A disk counts as slow for 5 s afterwards.
                stalled = sum(took for start, took in history.world.slow_fsyncs if poll["t0"] - 7 < start + took and start < poll["t1"])
                why = f"the audit's own slow syncs took {stalled:.2f} s of the last 7; {why}"
            yield timed(history, "status", {**poll, "key": "status"}, why)


def check(history):
    yield from status(history)
    for cart in history.carts.values():
        for checkout in cart.checkouts.values():
            yield from payments(history, checkout)
            yield from only_a_delay(history, checkout)


def effects(history):
    world, seen = history.world, Counter()
    checkouts = [checkout for cart in history.carts.values() for checkout in cart.checkouts.values() if checkout.calls]
    calls = [call for checkout in checkouts for call in called(checkout)]
    moved = min((call["t"] for call in calls if call.get("door")), default=None)
    for checkout in checkouts:
        first, last = called(checkout)[0], called(checkout)[-1]
        span, state = last["t"] - first["t"], world.at(last["t"])["name"]
        leads = world.at(first["t"])["name"], state
        seen.update(name for name, so in {
            "cards that needed authentication": "pm_authenticate" in first["form"]["payment_method"] and checkout.finals,
            "calls at the new address": first.get("door"),
            "calls with the new secret": last.get("new_secret"),
            "calls that kept their address": moved and not last.get("door") and state == "new settings everywhere",
            "payments of the second edition": "edition" in first["form"],
            "payments finished by an earlier edition": "edition" not in last["form"] and span > 5
                                                       and state == "the second edition everywhere",
            "payments finished by a later edition": "edition" in last["form"] and span > 5
                                                    and state == "the first edition served again",
            "payments begun while only the first edition was served": checkout.live
                                                                      and world.serves_first(checkout.start, first["t"]),
            "payments handed to the optimised build": leads == ("the unoptimised build leads", "the optimised build leads"),
            "payments handed to the unoptimised build": leads == ("the optimised build leads", "the unoptimised build leads"),
            "payments that settled after over a minute": span > 60 and checkout.finals,
            "calls retried to the end of their time": world.retry_for and span > world.retry_for - 5,
            "calls resolved by the operator": any(call["event"] == "looked_up" for call in checkout.calls),
        }.items() if so)
    for item in history.items.values():
        for a, last_answer in quiet_reads(item):
            state = world.steady(last_answer, a["t1"])
            seen["exact counts within a partition"] += bool(state and state["cuts"] and item.claims)
    for a in history.attempts:
        if world.at(a["t0"])["name"] == "every disk nearly full":
            seen["writes refused for want of room"] += a["op"] == "add" and a["status"] == 503
            seen["reads served for want of room"] += a["op"] == "view" and a["status"] == 200
    for poll in world.polls:
        seen[{True: "status due to be healthy", False: "status due to be unhealthy", None: "status left open"}[
            should_be_well(world, poll)]] += 1
    return +seen
