"""`reconcile calls` shows neither a call's address nor more than 2,000 bytes of its body. So calls cannot be looked up, as the manual says to.

1. `capture` calls `POST /payments/{payment}/capture`, with no body. `send` posts a gift card's message of 2,100 bytes, and then its id.
   (With --control, `capture` also has the payment in a body, and the message is short.)
2. Two calls of each are made, and their responses are lost. A backup is taken, and restored.
3. `reconcile calls` lists the four calls.

Expected: each row shows the payment or the card that its call was for.
The promise (docs/operations/backups.md, Reconciling, step 2): "Look each call up by the fields in `sent`, however old it is. Fill in
the `status` and the `body` that its service gave, or those of a refusal if it has no record of the call."
"""

import time

from _user import CONTROL, Provider, Server, becalm, conclude, must, restore, write

PROGRAM = """setting pay_url: Text
role Desk by order: Text, replicas 3
service take_money(payment: Text) = POST "{pay_url}/payments/{payment}/capture" {
  %s
  retry for 23 hours
  answer 200 taken: { id: Text }
}
service issue(message: Text, card: Text) = POST "{pay_url}/cards" {
  json { message, card }
  retry for 23 hours
  answer 200 issued: { id: Text }
}
request capture(order: Text, payment: Text) = POST "/orders/{order}/capture"
request send(order: Text, message: Text, card: Text) = POST "/orders/{order}/card"
capture |> once order at Desk[order] ordered "the first body counts" |> early reply 202 {} |> call take_money(payment) as it |> done
send |> once order at Desk[order] ordered "the first body counts" |> early reply 202 {} |> call issue(message, card) as it |> done
""" % ("json { payment }" if CONTROL else "")


def run():
    provider, settings = Provider(), f"--memory 128MiB --set pay_url={Provider.url}"
    write("desk/desk.calm", PROGRAM)
    server = Server(f"up desk {settings}")
    provider.is_silent = True
    for n in "12":
        server.ok("POST", f"/orders/o{n}/capture", {"payment": f"pi_{n}"})
        server.ok(
            "POST", f"/orders/o{n}/card", {"message": "Happy birthday " * (1 if CONTROL else 140), "card": f"card_{n}"}
        )
    end = time.time() + 30
    while len(provider.calls) < 4:
        assert time.time() < end, provider.calls
        time.sleep(0.1)
    must("backup desk --to place")
    restore(server, "desk", settings)
    listed = must("reconcile calls restored")
    print(listed.replace("Happy birthday " * 130, "…"))
    assert all(key in listed for key in provider.calls), listed
    missing = [name for name in ("pi_1", "pi_2", "card_1", "card_2") if name not in listed]
    elsewhere = becalm("workflows restored --json --program desk").stdout + becalm("status restored --json").stdout
    return (
        missing
        and f"no row of `reconcile calls` names {missing}; `workflows --json` and `status --json` name {[it for it in missing if it in elsewhere]}"
    )


conclude(run, "each listed call names its payment or its card")
