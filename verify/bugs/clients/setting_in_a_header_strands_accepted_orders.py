"""A setting that a call sends in a header is not ASCII. The cluster starts, and accepts orders of which none can ever be sent, even once the setting is corrected.

Steps: `up --set shop=Café`. Five orders take a unit each, and are answered early with 202. The setting is corrected, `up` is run again, and the clients repeat.
Expected: the start is refused and names the setting, as it does for an address; or the orders reach the warehouse.
Promise: P100, "A setting that cannot work stops the start, and is named"; P152, each call after an early answer "reaches its service".
--control: the setting is `Cafe` from the start."""

from _clients import CONTROL, Up, bug, main, need, ok, until
from _rig import Provider

PROGRAM = """setting ship_url: Text
setting shop: Text
role Desk by order: Text, replicas 3
state units at Desk: Bounded
service ship(order: Text) = POST "{ship_url}/orders" {
  header "X-Shop" shop
  json { order }
  retry for 365 days
  answer 200 accepted: {}
}
request stock(sku: Text) = PUT "/stock/{sku}"
request left(sku: Text) = GET "/stock/{sku}"
request place(order: Text, sku: Text) = PUT "/orders/{order}/{sku}"
stock |> merge 10 into units[sku] by sku |> reply {}
left |> read units[sku] as now ordered "it changes" |> reply { now }
place
  |> once order, sku at Desk[order]
  |> take 1 from units[sku] as unit ordered "the last goes to one buyer" else short, busy, unavailable => error 409 "none" "None is left."
  |> early reply 202 { order }
  |> call ship(order) as receipt
  |> commit unit
  |> done
"""


def test():
    provider = Provider()
    with Up() as it:
        if not it.up(PROGRAM, "--set", "shop=Cafe" if CONTROL else "shop=Café"):
            need(not CONTROL and "`shop`" in it.said, f"`up` failed: {it.said[-300:]}")
            ok("the start is refused, and names the setting")

        def place():
            return [it.ask("PUT", f"/orders/{n}/pen") for n in range(5)]

        it.ask("PUT", "/stock/pen")
        need(place() == [{"order": str(n)} for n in range(5)], "an order was not accepted")
        it.start(PROGRAM, "--set", "shop=Cafe")
        place()
        if not until(lambda: len(provider.charges) == 5, 20):
            it.becalm("workflows", it.cluster)
            bug(
                f"5 orders got 202, and 20 s after the setting was corrected {len(provider.charges)} have been sent; of 10 units, {it.ask('GET', '/stock/pen')['now']} are free"
            )
        ok("all 5 orders were sent")


main(test)
