"""A workflow that had stopped for an operator goes on after an edit that raises the budget (bug 2003).

Steps: an order takes a seat and is charged. It then overruns its 8 MiB, and `workflows` says that it waits for an operator,
who may now refund it (step 2 of "Abandon a workflow"). An edit adds the program's first `limit`, which raises the budget
to 24 MiB. The order is shipped and confirmed.
Promise: P60, "A workflow is finished by the version and the settings that admitted it".
--control: the edit retires an unused state with no `limit`, which leaves the budget as it is."""

from _clients import CONTROL, Up, bug, edited, main, need, ok, until
from _rig import Provider

TAGS = "state tags at Desk: Set<Text>"
PROGRAM = f"""{TAGS}
setting pay_url: Text
role Desk by id: Text, replicas 3
state seats at Desk: Bounded
service charge(id: Text) = POST "{{pay_url}}/charges" {{ json {{ id }} retry for 23 hours answer 200 paid: {{ id: Text }} }}
service ship(weight: Int) = POST "{{pay_url}}/parcels" {{ json {{ weight }} retry for 23 hours answer 200 sent: {{}} }}
request stock(id: Text) = PUT "/seats/{{id}}"
request buy(id: Text, weights: List<Int(1..9999)>) = PUT "/orders/{{id}}"
stock |> merge 5 into seats[id] by id |> reply {{}}
buy
  |> once id at Desk[id] ordered "the first order under an id counts"
  |> take 1 from seats[id] as seat ordered "the last goes to one buyer" else short, busy, unavailable => reply 0
  |> call charge(id) as receipt
  |> let weight = sum([a for a in weights if count([b for b in weights if b > a]) >= 3])
  |> call ship(weight) as parcel
  |> commit seat
  |> reply weight
"""
LIMITED = PROGRAM + 'state notes at Desk: Set<Text> limit 10 ordered "racing notes may overshoot"\n'
EDIT = edited(PROGRAM, TAGS, "retired state tags") if CONTROL else LIMITED
BUY = "PUT", "/orders/a", {"weights": list(range(1, 501))}


def test():
    provider = Provider()
    with Up() as it:
        it.start(PROGRAM)
        need(it.ask("PUT", "/seats/a") == {}, "the seats were not stocked")
        it.once(*BUY, timeout=3)
        need(until(lambda: "operator" in it.becalm("workflows", it.cluster).stdout, 20), "the order has not stopped")
        it.edit(EDIT)
        is_shipped = until(lambda: any(path == "/parcels" for path, *_ in provider.attempts), 20)
        answer = it.ask(*BUY, patience=1)
    if is_shipped:
        bug(f"an order that waited for an operator was shipped by itself, and its client is told {answer}")
    need(answer == 504, f"the order got {answer}")
    ok("the order still waits for an operator")


main(test)
