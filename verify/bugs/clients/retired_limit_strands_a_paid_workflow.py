"""An edit retires an unused state, which was the last with a `limit`. A paid workflow in flight then never ends (bug 2001).

Steps: an order takes a seat, computes its price for about 12 MiB of its 24, and is charged, but the provider's answers are lost.
An upgrade retires `tags`, which no request uses. That cuts every event's budget to 8 MiB. The provider then answers again.
Expected: the order is confirmed. The workflow's version does not cover the budget, so the new code replays it, and faults before
the logged call. `status` asks for a version that the build has.
Promise: P60, "A workflow is finished by the version and the settings that admitted it"; P23; P125.
--control: the edit only adds a request."""

from _clients import CONTROL, HARMLESS, Live, bug, edited, main, need, ok, until
from _rig import Provider

TAGS = 'state tags at Desk: Set<Text> limit 10 ordered "racing tags may overshoot"'
PROGRAM = f"""{TAGS}
setting pay_url: Text
role Desk by id: Text, replicas 3
state seats at Desk: Bounded
service charge(cents: Int) = POST "{{pay_url}}/charges" {{
  json {{ cents }}
  retry for 23 hours
  answer 200 paid: {{ id: Text }}
}}
request stock(id: Text) = PUT "/seats/{{id}}"
request buy(id: Text, prices: List<Int(1..9999)>) = PUT "/orders/{{id}}"
stock |> merge 5 into seats[id] by id |> reply {{}}
buy
  |> once id at Desk[id] ordered "the first order under an id counts"
  |> take 1 from seats[id] as seat ordered "the last goes to one buyer" else short, busy, unavailable => reply 0
  |> let cents = sum([a for a in prices if count([b for b in prices if b > a]) >= 3])
  |> call charge(cents) as receipt
  |> commit seat
  |> reply cents
"""
EDIT = PROGRAM + HARMLESS if CONTROL else edited(PROGRAM, TAGS, "retired state tags")
BUY = "PUT", "/orders/a", {"prices": list(range(1, 501))}


def test():
    provider = Provider()
    provider.respond = lambda *attempt: (500, provider.charge(*attempt)[1])
    with Live() as it:
        it.start(PROGRAM)
        need(it.ask("PUT", "/seats/a") == {}, "the seats were not stocked")
        need(until(lambda: it.once(*BUY) and provider.charges, 40), "the order was not charged")
        it.edit(EDIT)
        provider.respond = provider.charge
        answer = it.ask(*BUY, patience=90)
        status = it.becalm("status", it.cluster).stdout
    if answer == 504 and "awaiting their version" in status:
        bug("a paid order gets 504 for 90 s after the upgrade, and `status` says that it awaits its version")
    need(answer == 123753, f"the order got {answer}")
    ok("the order is confirmed")


main(test)
