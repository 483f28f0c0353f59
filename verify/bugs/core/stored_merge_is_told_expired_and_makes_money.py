"""1. A gift takes one unit from a wallet, merges a voucher into an inbox, and commits. If the inbox is gone, the unit is released.
2. The wallets' leader is paused for 2 s, while gifts are being sent.
3. Meanwhile the recipients close their inboxes. That reads one, pays out its vouchers, and erases it.

Expected: a gift that was paid out is debited. language.md: "410 says that this attempt stored nothing" (P296, P101, P69).
What happens: the next leader sends the merge again, and meets the tombstone. It releases the unit, and answers 410.
With the argument `expiry`, nothing is erased: the wallets' shard is down until the inboxes, which were read, have expired.
With --control nothing is paused, and the inboxes are closed in the same race."""

import itertools
import os
import signal
import sys
import threading
import time

from _fleet import CONTROL, bug, main, need, ok, say, until
from _nodes import leader, nodes

PROGRAM, BY_EXPIRY = (
    """
role Wallet by user: Text, replicas 3
role Inbox by user: Text, replicas 3
state balance at Wallet: Bounded
state vouchers at Inbox: Set<Text> expires after 10 seconds at Inbox ordered "a gift at the last moment saves the inbox, or gets 410"
request fund(user: Text, amount: Int) = POST "/wallets/{user}"
request show(user: Text) = GET "/wallets/{user}"
request give(user: Text, to: Text) = POST "/wallets/{user}/gifts/{to}"
request look(user: Text) = GET "/inboxes/{user}"
request cash(user: Text) = POST "/inboxes/{user}"
fund |> merge amount into balance[user] by user |> reply {}
show |> read balance[user] as units ordered "it moves" |> reply units
look |> read vouchers[user] as all ordered "gifts arrive" |> reply count(all)
give
  |> once to at Wallet[user]
  |> take 1 from balance[user] as unit ordered "one gift gets the last unit" else short, busy, unavailable => reply "refused"
  |> merge user into vouchers[to]
  |> commit unit
  |> reply "given"
cash
  |> once user at Inbox[user] for 1 hour
  |> read vouchers[user] as all ordered "a later gift is not paid out"
  |> erase Inbox[user] within 1 days ordered "a later gift is erased, or gets 410"
  |> reply count(all)
""",
    "expiry" in sys.argv,
)


def case(f):
    f.found(PROGRAM)
    need(f.ask(1, "POST", "/wallets/ann", {"amount": 10**6})[0] == 200, "no funds")
    numbers, gifts, paid_out = itertools.count(), {}, {}

    def give(is_over):
        while not is_over.is_set():
            gifts[to := f"u{next(numbers)}"] = None
            gifts[to] = f.ask(1, "POST", f"/wallets/ann/gifts/{to}", {}, patience=90)

    def cash(to):
        paid_out[to] = f.ask(2, "GET" if BY_EXPIRY else "POST", f"/inboxes/{to}", None if BY_EXPIRY else {}) == (200, 1)

    def wrong():
        return [to for to in paid_out if paid_out[to] and gifts[to] != (200, "given")]

    for round in range(1, 7):
        need(f.ready(), "not ready")
        is_over = threading.Event()
        victims = (
            []
            if CONTROL
            else [pid for _, pid in nodes(f, "wallet").values()]
            if BY_EXPIRY
            else [leader(f, "wallet")[2]]
        )
        givers = [threading.Thread(target=give, args=(is_over,), daemon=True) for _ in range(20)]
        for it in givers:
            it.start()
            time.sleep(0.013)
        time.sleep(0.5)
        [os.kill(it, signal.SIGSTOP) for it in victims]
        is_over.set()
        f.each(cash, open_gifts := [to for to, answer in list(gifts.items()) if not answer])
        time.sleep(2)
        if BY_EXPIRY:
            until(lambda: all(f.once(2, "GET", f"/inboxes/{to}")[0] == 410 for to in open_gifts if paid_out[to]), 50, 1)
        [os.kill(it, signal.SIGKILL if BY_EXPIRY else signal.SIGCONT) for it in victims]
        [it.join() for it in givers]
        say(
            f"round {round}: {len(gifts)} gifts, {sum(paid_out.values())} paid out while in flight, {len(wrong())} of those refused"
        )
        if wrong():
            break
    need(all(it[0] in (200, 410, 500) for it in gifts.values()), "some gift has no answer")
    time.sleep(2)
    debited, given = 10**6 - f.ask(1, "GET", "/wallets/ann")[1], sum(it == (200, "given") for it in gifts.values())
    if wrong():
        bug(
            f"{len(wrong())} gifts that their recipients were paid got {gifts[wrong()[0]][0]} `{gifts[wrong()[0]][1]['code']}`: {given + len(wrong())} units were delivered, and {debited} debited"
        )
    need(
        any(paid_out.values()) and debited == given,
        f"{debited} debited, {given} given, {sum(paid_out.values())} paid out",
    )
    ok(f"each of {sum(paid_out.values())} gifts that were paid out while in flight was debited")


main(case)
