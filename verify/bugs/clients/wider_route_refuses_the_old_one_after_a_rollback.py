"""An edit makes a fixed segment of a route a parameter. While the old version is served beside it, every request of the old route gets 503: in the upgrade, and for good after a rollback.

Steps: `/prices/usd/{sku}` becomes `/prices/{currency}/{sku}`. Clients go on sending what they always sent, during `becalm upgrade` and after `becalm rollback`.
Expected: the old version serves its own route.
Promise: P125, "`upgrade` and `rollback` work while the cluster serves"; P303 gives 503 only "to a request that only the new one understands".
--control: the edit leaves the route as it is."""

import threading
import time

from _clients import CONTROL, HARMLESS, Live, bug, edited, main, need, ok

OLD = """role Shop by sku: Text, replicas 3
state best at Shop: Map<Text, Max<Int>>
request offer(sku: Text, cents: Int) = PUT "/prices/usd/{sku}"
request price(sku: Text) = GET "/prices/usd/{sku}"
offer |> merge cents into best[sku]["usd"] |> reply {}
price |> read best[sku] as all |> reply so far { cents: get(all, "usd") }
"""
NEW = (
    OLD + HARMLESS
    if CONTROL
    else edited(OLD, "(sku: Text", "(currency: Text, sku: Text", "/usd/", "/{currency}/", '"usd"', "currency")
)


def test():
    with Live() as it:
        it.start(OLD)
        need(it.ask("PUT", "/prices/usd/pen", {"cents": 5}) == {}, "the first write failed")

        def everywhere():
            return [it.once("GET", "/prices/usd/pen", gateway=g, timeout=3) for g in (1, 2, 3)]

        def is_refused_by_all():
            return all(status == 503 and "version" in body["detail"] for status, body in everywhere())

        moments, is_over = [], threading.Event()

        def client():
            while not is_over.wait(0.05):
                if is_refused_by_all():
                    moments.append(time.time())

        threading.Thread(target=client, daemon=True).start()
        try:
            it.edit(NEW)
        finally:
            is_over.set()
        need(it.ask("GET", "/prices/usd/pen") == {"cents": 5}, "the new version does not serve the route")
        it.go_back()
        is_healthy = it.becalm("status", it.cluster, "--wait", "30").returncode == 0
        got = [it.ask("GET", "/prices/usd/pen", gateway=g, patience=3) for g in (1, 2, 3)] + [
            it.ask("PUT", "/prices/usd/pen", {"cents": 5}, patience=3)
        ]
        if 503 in got or moments:
            bug(
                f"after the rollback, reads at three gateways and a write of the old route got {got}, and `status` {'passes' if is_healthy else 'fails'}; in the upgrade, all gateways refused it in {len(moments)} rounds"
            )
        ok(f"the old route is served: {got}")


main(test)
