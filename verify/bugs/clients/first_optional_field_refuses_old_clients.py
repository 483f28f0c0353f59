"""A route whose parameters are all in its path gains an `Option` parameter. Every client that sends no body then gets 400, even for the repeat of a payment.

Steps: a client pays with `POST /invoices/7/payment` and no body. An edit adds `note: Option<Text>`, and is accepted with no option. The client repeats its request, and pays another invoice.
Expected: the repeat gets its receipt, and the new request is served; or the edit is refused.
Promise: P124, "A repeat under another version takes effect once, and gets the first answer"; docs/edits.md, "Using a new `Option` parameter is no change";
docs/language.md, "an `Option` may be missing".
--control: the client has always sent the body `{}`."""

from _clients import CONTROL, Up, bug, edited, main, need, ok
from _rig import Provider

OLD = """setting pay_url: Text
role Till by invoice: Text, replicas 3
service charge(invoice: Text, note: Text) = POST "{pay_url}/charges" {
  json { invoice, note }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(invoice: Text) = POST "/invoices/{invoice}/payment"
pay |> once invoice at Till[invoice] ordered "the first request counts" |> call charge(invoice, "") as receipt |> reply receipt
"""
NEW = edited(
    OLD,
    "pay(invoice: Text)",
    "pay(invoice: Text, note: Option<Text>)",
    'charge(invoice, "")',
    'charge(invoice, note ?? "")',
)


def test():
    provider, body = Provider(), {} if CONTROL else None
    with Up() as it:
        it.start(OLD)
        first = it.ask("POST", "/invoices/7/payment", body)
        need(isinstance(first, dict) and len(provider.charges) == 1, f"the payment got {first}")
        it.edit(NEW)
        again, fresh = it.ask("POST", "/invoices/7/payment", body), it.ask("POST", "/invoices/8/payment", body)
        if again != first or isinstance(fresh, int):
            bug(f"after an accepted edit, the repeat of a charged request got {again}, and a new request got {fresh}")
        ok("the repeat got its receipt, and a new request was served")


main(test)
