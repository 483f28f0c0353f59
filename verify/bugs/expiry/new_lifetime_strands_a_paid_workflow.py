"""An edit gives a state a lifetime while a workflow that will use it is at a call. That workflow pays, and then never answers.

1. Under version 1, nothing expires. A request is at a call to a service that is down. After the call it merges a receipt.
2. Version 2 lets the receipts expire, and has the `expired` arm that the checker demands. `becalm upgrade --accept-expiry` rolls it out.
3. The key expires. (Control: its lifetime is 5 days.) The service comes back, and charges.

Expected: the request gets an answer, or the upgrade is refused, or the key stays. docs/edits.md: "Workflows in flight finish as they began".
docs/language.md: an event that is past its `once` "runs to its end whatever fails".
"""

import threading

from _common import CONTROL, Rig, need, until, verdict


def program(lifetime="", arm=""):
    return f"""
setting pay_url: Text
role Till by who: Text, replicas 3
state receipts at Till: Set<Text> {lifetime}
request note(who: Text, text: Text) = POST "/receipts/{{who}}"
request view(who: Text) = GET "/receipts/{{who}}"
request pay(who: Text, id: Text) = PUT "/payments/{{who}}/{{id}}"
service charge(id: Text) = POST "{{pay_url}}/charges" {{
  json {{ id }}
  retry for 23 hours
  answer 200 paid: {{ id: Text }}
}}
note |> merge text into receipts[who] |> reply {{}}
view |> read receipts[who] as all |> reply so far {{ receipts: all }}
pay
  |> once id at Till[who]
  |> call charge(id) as payment
  |> merge payment.id into receipts[who] {arm}
  |> reply {{ receipt: payment.id }}
"""


def case():
    with Rig(program()) as r:
        up = threading.Event()
        r.provider.respond = lambda *call: r.provider.charge(*call) if up.is_set() else (503, {})
        need(r.ask("POST", "/receipts/ann", {"text": "old"}) == {}, "the write failed")
        need(r.once("PUT", "/payments/ann/a", {})[0] == 504 and r.provider.attempts, "the request is not at its call")
        r.write(
            "v2.calm",
            program(
                f'expires after 5 {"days" if CONTROL else "seconds"} at Till ordered "a last receipt saves the key, or finds it gone"',
                '\n else expired => error 409 "no_receipt" "The card was charged, but the account has expired."',
            ),
        )
        code, said = r.rollout("upgrade", "cluster.toml", "v2.calm", "--accept-expiry")
        print(said)
        if code:
            need("workflow" in said and "expir" in said, f"the upgrade failed: {said[-300:]}")
            return False, "the upgrade was refused"
        is_gone = until(lambda: r.ask("GET", "/receipts/ann") == 410, 15 if CONTROL else 60)
        up.set()
        need(until(lambda: r.provider.charges, 90), "the call was not retried")
        answer = r.ask("PUT", "/payments/ann/a", {}, patience=25)
        print(r.status())
        return answer in (
            503,
            504,
        ), f"the key {'expired' if is_gone else 'stayed'}, the card was charged, and the request gets {answer}"


verdict(case)
