"""One unchanged program, run by release 0.4.0 and then by this one, as docs/operations/upgrades.md says.
BECALM_OLD_21 names the `becalm` of 901701b5. Its build cache is BECALM_OLD_CACHE, or else a folder beside BECALM_CACHE."""

import os

from _edits import CONTROL, need

PROGRAM = """
setting pay_url: Text
role Shop by shop: Text, replicas 3
enum Method { cash, card({ last4: Text }) }
type Payment = { id: Int, cents: Int(1..1000), method: Method, note?: Text }
type Payer = { method: Method, note?: Text }
state payments at Shop: Set<Payment>
state takings at Shop: Counter
state copies at Shop: Set<Payment>
state settled at Shop: Counter
state basket at Shop: Set<Payment> sealed with Int
state few at Shop: Set<Payment> limit 1 ordered "the first stays"
state latest at Shop: Max<{ payer: Payer, version: Int }>
service charge(cents: Int) = POST "{pay_url}/charge" { json { cents } retry for 23 hours answer 200 paid: {} }

watch payments[shop] as all |> merge one.cents into takings[shop] by one for one in all
watch payments[shop] as all |> merge one into copies[shop] for one in all

request pay(shop: Text, payment: Payment) = POST "/pay/{shop}"
pay |> merge payment into payments[shop] |> reply {}
request settle(shop: Text) = POST "/settle/{shop}"
settle |> read payments[shop] as all |> merge one.cents into settled[shop] by one for one in all |> reply {}
request add(shop: Text, payment: Payment) = POST "/add/{shop}"
add |> merge payment into basket[shop] else sealed => error 409 "sealed" "It is not in the order." |> reply {}
request keep(shop: Text, payment: Payment) = POST "/keep/{shop}"
keep |> merge payment into few[shop] else full => error 413 "full" "Nothing was stored." |> reply {}
request finish(shop: Text) = POST "/finish/{shop}"
finish
  |> once 1 at Shop[shop]
  |> seal basket[shop] as order ordered "later adds are refused"
       else sealed, busy, unavailable => error 409 "sealed" "Sealed."
  |> commit order with 1
  |> reply { order }
request set(shop: Text, payer: Payer, version: Int) = POST "/set/{shop}"
set |> merge { payer, version } into latest[shop] |> reply {}
request bill(shop: Text) = POST "/bill/{shop}"
bill
  |> once 1 at Shop[shop]
  |> read payments[shop] as all ordered "later payments are not billed"
  |> if count([one for one in all if one.note != none]) > 0 => error 409 "has_notes" "Nothing was charged."
  |> call charge(100) as receipt
  |> reply { charged: 100 }
request show(shop: Text) = GET "/show/{shop}"
show
  |> read takings[shop] as takings |> read copies[shop] as copies |> read settled[shop] as settled |> read latest[shop] as latest
  |> reply so far { takings, copies, settled, latest }
"""
METHOD = "cash" if CONTROL else {"card": {"last4": "4242"}}
PAYER = {"method": METHOD, "note": "a gift"}
PAYMENT = {"id": 1, "cents": 100, **PAYER}


def start_old(it):
    need(os.environ.get("BECALM_OLD_21"), "BECALM_OLD_21 must name the `becalm` of 901701b5")
    saved = dict(os.environ)
    os.environ["BECALM"] = os.path.abspath(saved["BECALM_OLD_21"])
    os.environ["BECALM_CACHE"] = saved.get("BECALM_OLD_CACHE") or saved.get("BECALM_CACHE", f"{it.dir}/cache") + "-21"
    try:
        it.start(PROGRAM)
    finally:
        os.environ.clear()
        os.environ.update(saved)
