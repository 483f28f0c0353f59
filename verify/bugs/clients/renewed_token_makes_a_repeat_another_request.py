"""A claim that changes when a token is renewed may decide a `once`, an increment, or a test before them. So a repeat pays twice, counts twice, or is refused.

Steps: Ada sends three requests. Her token is renewed, and by then her e-mail address and her plan have changed. She repeats each, with the same path and body.
Expected: `becalm check` refuses each such use, as it does for a setting; or each repeat does nothing, and gets its first answer.
Promise: docs/language.md, "Repeats do no harm. A retry merges nothing that its first try could not have, unless a setting has changed",
"A retry must come to the same `once` with the same key and identity", and "a retry may have a newer token".
--control: the renewed token differs only in `exp` and `jti`."""

import time

from _common import CONTROL, Cluster, check, key_set, main, need, send, token

BASE = """setting user_keys: Secret
setting pay_url: Text
token User signed by user_keys from "https://id.example" for "app"
role Account by user: Text, replicas 3
state points at Account: Counter
request total(user: Text) = GET "/points/{user}"
total |> read points[user] as sum |> reply so far { sum }
service charge(what: Text, receipt_to: Text) = POST "{pay_url}/charges" {
  json { what, receipt_to }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
"""
PARTS = {
    "buy": """request buy(user: Text from "sub", email: Text from "email", id: Text) = POST "/buy" bearer User
buy |> once id, email at Account[user] |> call charge("buy", email) as receipt |> reply receipt
""",
    "earn": """request earn(user: Text from "sub", plan: Text from "plan", id: Text) = POST "/earn" bearer User
earn |> let amount = if plan == "gold" then 20 else 10 |> merge amount into points[user] by id |> reply {}
""",
    "book": """request book(user: Text from "sub", plan: Text from "plan", id: Text) = POST "/book" bearer User
book
  |> if plan != "gold" => error 403 "forbidden" "Only for gold members. Nothing was charged."
  |> once id at Account[user] ordered "the first request under an id counts"
  |> call charge("book", user) as receipt
  |> reply receipt
""",
}


def test():
    verdicts = {name: check(BASE + part) for name, part in PARTS.items()}
    for is_accepted, said in verdicts.values():
        need(is_accepted or "claim" in said or "token" in said, said)
    names = [name for name in PARTS if verdicts[name][0]]
    if not names:
        return False, "`becalm check` refuses all three"
    with Cluster(BASE + "".join(PARTS[name] for name in names), secrets={"user_keys": key_set()}) as rig:
        claims = {"sub": "ada", "email": "ada@old.example", "plan": "gold", "jti": "1"}
        renewed = (
            claims
            | {"jti": "2", "exp": int(time.time()) + 1800}
            | ({} if CONTROL else {"email": "ada@new.example", "plan": "basic"})
        )
        first, again = (
            {name: send("POST", f"/{name}", {"id": "a"}, token(**it)) for name in names} for it in (claims, renewed)
        )
        need(all(status == 200 for status, _ in first.values()), f"the first tries got {first}")
        charges, points = [it["what"] for it in rig.provider.charges.values()], send("GET", "/points/ada")[1]["sum"]
        wrong = [f"`buy` was charged {charges.count('buy')} times"] * (charges.count("buy") > 1) + [
            f"`earn` gave {points} points, not 20"
        ] * (points > 20)
        if again.get("book") != first.get("book"):
            wrong.append(f"`book` was charged, and its repeat got {again['book'][0]}")
        return wrong, "; ".join(wrong) or f"repeats of {names} with a renewed token changed nothing"


main(test)
