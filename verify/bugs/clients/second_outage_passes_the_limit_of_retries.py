"""After one outage has drained, a second one gets far more than 64 retries at a time from one leading node.

Steps: 3,000 orders are answered early while the warehouse gives 503, and are then delivered. It goes down again for 600 more: each first attempt gets 503, and each retry hangs.
Expected: at most 64 retries in flight.
Promise: P309, "While a service is down, each leading node has at most 64 retries in flight for workflows that have answered early".
--control: the first 3,000 orders meet no outage."""

import concurrent.futures
import threading
import time

from _clients import CONTROL, Up, bug, main, need, ok, until
from _rig import Provider

PROGRAM = """setting ship_url: Text
role Desk by order: Text, replicas 3
service ship(order: Text) = POST "{ship_url}/orders" {
  json { order }
  retry for 365 days
  answer 200 accepted: {}
}
request place(order: Text) = PUT "/orders/{order}"
place |> once order at Desk[order] |> early reply 202 {} |> call ship(order) as receipt |> done
"""


def test():
    provider, seen, hanging, is_over = Provider(), set(), [], threading.Event()

    def hang(path, key, *_):
        if key in seen:
            hanging.append(time.time())
            is_over.wait()
        seen.add(key)
        return 503, {}

    with Up() as it:
        it.start(PROGRAM, "--nodes", "desk=3", "--groups", "1")

        def place(numbers):
            with concurrent.futures.ThreadPoolExecutor(8) as pool:
                return list(pool.map(lambda n: it.once("PUT", f"/orders/{n}")[0], numbers)).count(202)

        if not CONTROL:
            provider.respond = lambda *_: (503, {})
        placed = place(range(3000))
        time.sleep(1)
        provider.respond = provider.charge
        need(
            placed > 2500 and until(lambda: len(provider.charges) >= placed, 90), "the first orders were not delivered"
        )
        time.sleep(5)
        provider.respond = hang
        place(range(3000, 3600))
        need(until(lambda: hanging, 10), "nothing was retried")
        time.sleep(15)
        # An attempt ends after 30 s, so all of these were open together.
        most = sum(at < hanging[0] + 20 for at in hanging)
        is_over.set()
        if most > 64:
            bug(f"one leader had {most} retries in flight at a service that was down")
        ok(f"{most} retries were in flight")


main(test)
