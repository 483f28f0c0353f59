"""1. A gift calls the bank, and then merges a voucher into two inboxes. It has arms for `sealed` and `expired`.
2. To close an inbox, one request seals it, tells a service, commits the seal, and erases the key.
3. Gifts are sent while inboxes are being closed. No node fails.

Expected, as at 901701b5: a gift that the seal has left out takes its `sealed` or `expired` arm.
What happens: some take neither. They get only 504, and wait for an operator.
With the argument `one`, each gift is for one inbox. With --control the inbox is sealed and not erased."""

import collections
import sys
import threading
import time

from _user import CONTROL, Provider, Server, becalm, conclude, write

PROGRAM = """
setting bank_url: Text
role Wallet by user: Text, replicas 3
role Inbox by user: Text, replicas 3
state vouchers at Inbox: Set<Text> sealed with Int expires after 100 years at Inbox ordered "a late gift gets 410"
service pay(cents: Int) = POST "{bank_url}/payouts" { json { cents } retry for 1 day answer 200 paid: {} }
request give(user: Text, id: Text, to: List<Text>) = POST "/wallets/{user}/gifts"
request shut(user: Text, erases: Bool) = POST "/inboxes/{user}"
give
  |> once id at Wallet[user] ordered "the first counts"
  |> call pay(1) as payment
  |> merge id into vouchers[one] for one in to
       else sealed, expired => error 409 "closed" "An inbox is closed."
  |> reply "given"
shut
  |> once user at Inbox[user] for 1 hour ordered "the first counts"
  |> seal vouchers[user] as all ordered "a gift lands on one side" else sealed, busy, unavailable => reply -1
  |> let total = count(all)
  |> call pay(total) as payout
  |> commit all with total
  |> if erases == false => reply total
  |> erase Inbox[user] within 1 days ordered "it is sealed by now"
  |> reply total
"""


def run():
    provider = Provider()
    write("p/p.calm", PROGRAM)
    server = Server(f"up p --memory 128MiB --set bank_url={provider.url}")
    told, stuck = collections.Counter(), []
    for round in range(60):
        is_over = threading.Event()

        def give(client):
            for n in range(10**6):
                gift = {"id": f"{round}-{client}-{n}", "to": [f"u{round}"] + [f"v{round}"] * ("one" not in sys.argv)}  # noqa: B023
                status, answer = server.ask("POST", "/wallets/ann/gifts", gift, patience=5)
                told[status] += 1
                if status not in (200, 409):
                    stuck.append(gift)
                if is_over.is_set():  # noqa: B023
                    return

        givers = [threading.Thread(target=give, args=(it,)) for it in range(20)]
        [it.start() for it in givers]
        time.sleep(0.2)
        server.ok("POST", f"/inboxes/u{round}", {"erases": not CONTROL})
        is_over.set()
        [it.join() for it in givers]
        if stuck:
            break
    print(f"{round + 1} inboxes were closed; the gifts got {dict(told)}")
    assert told[409] or stuck, "no gift met a seal"
    if stuck:
        print(becalm("workflows p").stdout[-900:])
        status = server.ask("POST", "/wallets/ann/gifts", stuck[0], patience=5)[0]
        if status not in (200, 409):
            return f"with no fault, {len(stuck)} paid gifts took no arm when inbox {round + 1} was closed: a repeat gets {status}, and they wait for an operator"


conclude(run, "each gift was given, or took an arm")
