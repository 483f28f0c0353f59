"""An edit takes `user` from the token's `sub` in place of the body, and needs no `--accept-repeats`. The same bytes, sent again, are then another request, and pay twice.

Steps: a client sends its token, which the first version ignores, and its login name in the body. Its `sub` is the provider's number for it. The edit goes out, and the client repeats.
Expected: the edit asks for `--accept-repeats`, or the repeat gets the first receipt.
Promise: P124, "a repeat under another [version] takes effect once, and gets the first answer".
--control: the name in the body is the `sub`."""

from _clients import CONTROL, Up, bug, edited, key_set, main, need, ok, token
from _rig import Provider

OLD = """setting pay_url: Text
role Till by user: Text, replicas 3
service charge(user: Text, id: Text) = POST "{pay_url}/charges" {
  json { user, id }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(user: Text, id: Text) = POST "/payments"
pay |> once id at Till[user] |> call charge(user, id) as receipt |> reply receipt
"""
NEW = 'setting user_keys: Secret\ntoken User signed by user_keys from "https://id.example" for "app"\n' + edited(
    OLD, "pay(user: Text", 'pay(user: Text from "sub"', '"/payments"', '"/payments" bearer User'
)


def test():
    provider, bearer = Provider(), token(sub="ada" if CONTROL else "248289761001")
    with Up() as it:

        def pay():
            return it.ask("POST", "/payments", {"user": "ada", "id": "7"}, token=bearer)

        it.start(OLD)
        first = pay()
        need(len(provider.charges) == 1, f"the payment got {first}")
        it.write("keys", key_set())
        it.edit(NEW, "--set-file", "user_keys=keys")
        again = pay()
        if again != first or len(provider.charges) != 1:
            bug(
                f"the edit needed no consent; the same bytes got {first} and then {again}, with {len(provider.charges)} charges"
            )
        ok("the repeat got the first receipt")


main(test)
