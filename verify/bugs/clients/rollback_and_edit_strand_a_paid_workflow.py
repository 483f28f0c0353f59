"""After a rollback, the next edit replays a paid workflow with a smaller budget, and it never ends (bug 2004).

Steps: version 2 adds a state with a `limit`, which raises the budget from 8 MiB to 24. An order takes a seat, spends about
12 MiB, and is charged, but the provider's answers are lost. Version 2 is rolled back. Version 3 keeps the state, and changes
the order's reply. Its build lists 3, 1, 2, 1, and a node takes the first program that has the workflow's version.
Expected: the order is confirmed once the provider answers.
Promise: P60, "A workflow is finished by the version and the settings that admitted it".
--control: there is no rollback."""

from _clients import CONTROL, Live, bug, edited, main, need, ok, until
from _rig import Provider

PROGRAM = """setting pay_url: Text
role Desk by id: Text, replicas 3
state seats at Desk: Bounded
service charge(cents: Int) = POST "{pay_url}/charges" {
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request stock(id: Text) = PUT "/seats/{id}"
request buy(id: Text, prices: List<Int(1..9999)>) = PUT "/orders/{id}"
stock |> merge 5 into seats[id] by id |> reply {}
buy
  |> once id at Desk[id] ordered "the first order under an id counts"
  |> take 1 from seats[id] as seat ordered "the last goes to one buyer" else short, busy, unavailable => reply 0
  |> let cents = sum([a for a in prices if count([b for b in prices if b > a]) >= 3])
  |> call charge(cents) as receipt
  |> commit seat
  |> reply cents
"""
SECOND = PROGRAM + 'state tags at Desk: Set<Text> limit 10 ordered "racing tags may overshoot"\n'
THIRD = edited(SECOND, "=> reply 0", "=> reply -1")
BUY = "PUT", "/orders/a", {"prices": list(range(1, 501))}


def test():
    provider = Provider()
    provider.respond = lambda *attempt: (500, provider.charge(*attempt)[1])
    with Live() as it:
        it.start(PROGRAM)
        it.edit(SECOND)
        need(it.ask("PUT", "/seats/a") == {}, "the seats were not stocked")
        need(until(lambda: it.once(*BUY) and provider.charges, 40), "the order was not charged")
        if not CONTROL:
            it.go_back()
        it.upgrade(THIRD)
        provider.respond = provider.charge
        answer = it.ask(*BUY, patience=70)
        status = it.becalm("status", it.cluster).stdout
        it.becalm("workflows", it.cluster)
    if answer == 504 and "awaiting their version" in status:
        bug("a paid order gets 504 for 70 s after the upgrade, and `status` says that it awaits its version")
    need(answer == 123753, f"the order got {answer}")
    ok("the order is confirmed")


main(test)
